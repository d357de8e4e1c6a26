// A seeded property test: memory_model SEED THREADS STEPS. Each thread makes random memory calls in
// an arena of its own, and compares all that it reads with a model. The digest that it prints
// depends on the arguments alone.

#include <sys/time.h>

#include <atomic>
#include <csignal>
#include <deque>
#include <random>
#include <span>
#include <thread>

#include "kit.h"

namespace {

using kit::kHalf;

constexpr size_t kAllHalves = 12288;
constexpr size_t kFileHalves = 1500;
constexpr uint64_t kFileTag = 0xf11e0000;

struct Half {
  enum class Kind : uint8_t { unmapped, anonymous, file };
  Kind kind = Kind::unmapped;
  int protection = PROT_NONE;
  bool wiped_on_fork = false;
  bool omitted_on_fork = false;
  uint64_t tag = 0;
};
using Kind = Half::Kind;

class Arena {
 public:
  Arena(size_t number, size_t halves, uint64_t seed, int file)
      : base_(reinterpret_cast<char*>((uintptr_t{1} << 44U) + (number << 32U))),
        model_(halves),
        random_(seed * 64 + number),
        file_(file) {
    map_anonymous({0, halves});
    write({0, halves});
  }

  uint64_t run(size_t steps, int forks_left) {
    for (size_t i = 0; i < steps; ++i) step(forks_left);
    read({0, model_.size()});
    return digest_;
  }

 private:
  struct Span {
    size_t first;
    size_t count;
  };

  size_t below(size_t limit) { return random_() % limit; }
  char* at(size_t half) const { return base_ + half * kHalf; }
  std::span<Half> halves(Span span) { return std::span(model_).subspan(span.first, span.count); }

  Span any_span() {
    const size_t count = 1 + below(below(8) == 0 ? 300 : 9);
    return {below(model_.size() - count), count};
  }

  /// A span of one kind of memory with one protection. It may be unmapped.
  Span uniform_span() {
    Span span = any_span();
    const Half& head = model_[span.first];
    const auto all = halves(span);
    span.count = std::ranges::find_if(all,
                                      [&](const Half& half) {
                                        return half.kind != head.kind ||
                                               half.protection != head.protection ||
                                               half.wiped_on_fork != head.wiped_on_fork ||
                                               half.omitted_on_fork != head.omitted_on_fork;
                                      }) -
                 all.begin();
    return span;
  }

  void step(int forks_left) {
    const size_t choice = below(1000);
    if (choice < 300) return write(any_span());
    if (choice < 600) return read(any_span());
    if (choice < 660) return copy_by_kernel();
    if (choice < 740) return map_anonymous(any_span());
    if (choice < 750) return map_file(any_span());
    if (choice < 775) return unmap(any_span());
    if (choice < 835) return protect(uniform_span());
    if (choice < 895) return remap(uniform_span());
    if (choice < 998) return advise(uniform_span());
    if (forks_left > 0) fork_and_go_on(forks_left - 1);
  }

  void write(Span span) {
    for (size_t i = span.first; i < span.first + span.count; ++i) {
      if (model_[i].protection != kit::kReadWrite) continue;
      model_[i].tag = below(16) == 0 ? 0 : random_();
      kit::fill(at(i), kHalf, model_[i].tag);
    }
  }

  void read(Span span) {
    for (size_t i = span.first; i < span.first + span.count; ++i) {
      if (model_[i].protection == PROT_NONE) continue;
      EXPECT(kit::holds(at(i), kHalf, model_[i].tag));
      digest_ = digest_ * 31 + *reinterpret_cast<const uint64_t*>(at(i));
    }
  }

  void copy_by_kernel() {
    const size_t from = below(model_.size());
    const size_t to = below(model_.size());
    if (model_[from].protection == PROT_NONE || model_[to].protection != kit::kReadWrite) return;
    int ends[2];
    EXPECT(pipe(ends) == 0 && ::write(ends[1], at(from), kHalf) == kHalf);
    EXPECT(::read(ends[0], at(to), kHalf) == kHalf && close(ends[0]) == 0 && close(ends[1]) == 0);
    model_[to].tag = model_[from].tag;
  }

  void map_anonymous(Span span) {
    EXPECT(mmap(at(span.first), span.count * kHalf, kit::kReadWrite, kit::kAnonymous | MAP_FIXED,
                -1, 0) != MAP_FAILED);
    std::ranges::fill(halves(span), Half{Kind::anonymous, kit::kReadWrite});
  }

  void map_file(Span span) {
    size_t place = below(kFileHalves - span.count);
    const int sharing = below(2) == 0 ? MAP_SHARED : MAP_PRIVATE;
    EXPECT(mmap(at(span.first), span.count * kHalf, PROT_READ, sharing | MAP_FIXED, file_,
                static_cast<off_t>(place * kHalf)) != MAP_FAILED);
    for (Half& half : halves(span))
      half = {Kind::file, PROT_READ, false, false, kFileTag + place++};
  }

  void unmap(Span span) {
    EXPECT(munmap(at(span.first), span.count * kHalf) == 0);
    std::ranges::fill(halves(span), Half{});
  }

  void protect(Span span) {
    const Kind kind = model_[span.first].kind;
    if (kind == Kind::unmapped) return;
    const int protections[] = {PROT_NONE,       PROT_READ,       PROT_READ,       kit::kReadWrite,
                               kit::kReadWrite, kit::kReadWrite, kit::kReadWrite, kit::kReadWrite};
    const int protection = protections[below(kind == Kind::file ? 3 : std::size(protections))];
    EXPECT(mprotect(at(span.first), span.count * kHalf, protection) == 0);
    for (Half& half : halves(span)) half.protection = protection;
  }

  // Neighbours that look alike may be separate mappings to the kernel, so they may have to be moved
  // one by one.
  void remap(Span from) {
    const Half head = model_[from.first];
    const size_t added = head.kind == Kind::anonymous ? below(3) * below(40) : 0;
    const Span to{below(model_.size() - from.count - added), from.count + added};
    if (head.kind == Kind::unmapped ||
        (to.first < from.first + from.count && from.first < to.first + to.count)) {
      return;
    }
    const auto move = [&](size_t skipped, size_t count, size_t new_count) {
      return mremap(at(from.first + skipped), count * kHalf, new_count * kHalf,
                    MREMAP_MAYMOVE | MREMAP_FIXED, at(to.first + skipped)) != MAP_FAILED;
    };
    if (!(added > 0 && move(0, from.count, to.count))) {
      for (size_t i = 0; i < from.count; ++i)
        EXPECT(move(i, 1, i + 1 < from.count ? 1 : 1 + added));
    }
    std::ranges::fill(halves(to),
                      Half{head.kind, head.protection, head.wiped_on_fork, head.omitted_on_fork});
    std::ranges::copy(halves(from), halves(to).begin());
    std::ranges::fill(halves(from), Half{});
  }

  void advise(Span span) {
    const Kind kind = model_[span.first].kind;
    const int any[] = {MADV_DONTNEED, MADV_DONTNEED, MADV_PAGEOUT,    MADV_PAGEOUT,
                       MADV_WILLNEED, MADV_DONTFORK, MADV_DOFORK,     MADV_FREE,
                       MADV_DONTNEED, MADV_PAGEOUT,  MADV_WIPEONFORK, MADV_KEEPONFORK};
    const int advice = any[below(kind == Kind::file ? 5 : std::size(any))];
    const bool rewritten = model_[span.first].protection == kit::kReadWrite;
    if (kind == Kind::unmapped || (advice == MADV_FREE && !rewritten)) return;
    EXPECT(madvise(at(span.first), span.count * kHalf, advice) == 0);
    for (Half& half : halves(span)) {
      if (advice == MADV_DONTNEED && kind == Kind::anonymous) half.tag = 0;
      if (advice == MADV_DONTFORK || advice == MADV_DOFORK)
        half.omitted_on_fork = advice == MADV_DONTFORK;
      if (advice == MADV_WIPEONFORK || advice == MADV_KEEPONFORK) {
        half.wiped_on_fork = advice == MADV_WIPEONFORK;
      }
    }
    if (advice == MADV_FREE) write(span);
  }

  // Both sides go on writing, each in its own way.
  void fork_and_go_on(int forks_left) {
    const uint64_t childs_seed = random_();
    const pid_t child = kit::start_child([&] {
      random_.seed(childs_seed);
      for (Half& half : model_) {
        if (half.wiped_on_fork) half.tag = 0;
        if (half.omitted_on_fork) half = {};
      }
      run(100, forks_left);
    });
    for (int i = 0; i < 50; ++i) step(0);
    EXPECT(kit::status_of(child) == 0);
  }

  char* base_;
  std::vector<Half> model_;
  std::mt19937_64 random_;
  int file_;
  uint64_t digest_ = 0;
};

int make_file(uint64_t seed) {
  const std::string name = "model-" + std::to_string(seed) + "-" + std::to_string(getpid());
  const int writer = open(name.c_str(), O_WRONLY | O_CREAT | O_EXCL, 0600);
  for (size_t i = 0; i < kFileHalves; ++i) {
    uint64_t half[kHalf / 8];
    kit::fill(half, kHalf, kFileTag + i);
    EXPECT(write(writer, half, kHalf) == kHalf);
  }
  const int reader = open(name.c_str(), O_RDONLY);
  EXPECT(close(writer) == 0 && unlink(name.c_str()) == 0);
  return reader;
}

// Not periodic, since on an emulated machine the handler would then leave no time for anything
// else.
void interrupt_soon() {
  const itimerval once{.it_value = {0, 20'000}};
  setitimer(ITIMER_REAL, &once, nullptr);
}

// A handler that faults, and maps memory, at any point of any thread.
void keep_interrupting() {
  static const char* table = kit::filled(2 * kit::kMiB, 7);
  struct sigaction action{};
  action.sa_flags = SA_RESTART;
  action.sa_handler = [](int /*signal*/) {
    static std::atomic<size_t> calls;
    const int error = errno;
    const size_t index = ++calls * 7919 * 512 % (2 * kit::kMiB / 8);
    EXPECT(reinterpret_cast<const uint64_t*>(table)[index] == kit::word_of(7, index));
    EXPECT(munmap(kit::filled(kHalf, 1), kHalf) == 0);
    interrupt_soon();
    errno = error;
  };
  sigaction(SIGALRM, &action, nullptr);
  interrupt_soon();
}

}  // namespace

int main(int count, char** arguments) {
  EXPECT(count == 4);
  const uint64_t seed = std::stoull(arguments[1]);
  std::vector<uint64_t> digests(std::stoull(arguments[2]));
  const size_t steps = std::stoull(arguments[3]);
  const int file = make_file(seed);
  keep_interrupting();
  {
    std::deque<std::jthread> threads;
    for (size_t i = 0; i < digests.size(); ++i) {
      threads.emplace_back(
          [&, i] { digests[i] = Arena(i, kAllHalves / digests.size(), seed, file).run(steps, 2); });
    }
  }
  for (const uint64_t digest : digests) std::printf("%016lx\n", digest);
}
