// Walks incompressible data in one pattern, checks what it reads and times itself.
//
//   pagelend-access random|probes|crowded|writes|sequential|rewrite MIB THREADS SECONDS [OPTION...]
//
//   skewed       A tenth of the pages, scattered over the data, get over half of the accesses.
//   settled      Checks all of the data once before it warms up.
//   compute      Computes for about 100 us after each access.
//   apart        Takes other paths than any other process.
//   index=FILE   Maps a file of `pagelend-read-index make`, in place of a heap.
//
// It fills the heap, warms up, prints "measuring", and then one line of JSON.

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <ctime>
#include <iostream>
#include <map>
#include <nlohmann/json.hpp>
#include <span>
#include <string>
#include <thread>
#include <vector>

#include "mix.h"

namespace {

using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

constexpr size_t kPageBytes = 8192;
constexpr size_t kPageWords = kPageBytes / sizeof(uint64_t);
constexpr size_t kLongestWaitUs = 2000;     // Longer waits share the last bucket.
constexpr size_t kScatter = 2'654'435'761;  // A prime, so that ranks map onto all pages.
constexpr Seconds kWarmUp{3};
constexpr size_t kCrowdPages = 512;
constexpr size_t kComputeSteps = 25'000;
constexpr uint64_t kMostAdded = 1 << 20;  // To one word. More than that is damage.

struct Options {
  bool skewed = false;
  bool settled = false;
  bool compute = false;
  uint64_t seed = 0;
  std::string index;
};

uint64_t content(size_t word, uint64_t pass) { return mix(word + (pass << 40)); }

[[noreturn]] void wrong(size_t word) {
  std::cerr << "wrong data at byte " << word * sizeof(uint64_t) << '\n';
  std::_Exit(1);
}

/// One thread's view of the data. Each step touches one page.
class Walker {
 public:
  Walker(std::span<uint64_t> heap, const Options& options, size_t thread, size_t threads)
      : heap_(heap),
        skewed_(options.skewed),
        state_(mix(options.seed + thread)),
        next_word_(pages() * thread / threads * kPageWords) {}

  /// Each address depends on the last value read, so no prefetcher can know it.
  void random() { state_ = mix(state_ ^ read(word_for(state_))); }

  /// No address depends on what was read, as with look-ups of a batch of keys in a table.
  void probes() { read(word_for(mix(state_++))); }

  /// All threads together read each page of a random 4 MB once, out of order, and then move on.
  void crowded() {
    static std::atomic<uint64_t> steps;
    const uint64_t step = steps++;
    const uint64_t crowd = mix(step / kCrowdPages);
    size_t page = (step * kScatter + crowd) % kCrowdPages;
    page = (page ^ (page >> 4)) * kScatter % kCrowdPages;
    page += crowd % (pages() / kCrowdPages) * kCrowdPages;
    state_ = mix(state_ ^ read(page * kPageWords + state_ % kPageWords));
  }

  /// As `random`, but each access adds one to its word.
  void writes() {
    const size_t word = word_for(state_);
    const uint64_t value = std::atomic_ref(heap_[word]).fetch_add(1);
    if (value - content(word, 0) > kMostAdded) wrong(word);
    state_ = mix(state_ ^ value);
    ++added_;
  }

  /// Reads both 4 KB halves of the next page.
  void sequential() {
    const size_t word = next_word_ + mix(state_++) % (kPageWords / 2);
    read(word);
    read(word + kPageWords / 2);
    next_word_ = (next_word_ + kPageWords) % heap_.size();
  }

  /// Checks every word of the next page and replaces it with an unrelated one.
  void rewrite() {
    for (const size_t end = next_word_ + kPageWords; next_word_ < end; ++next_word_) {
      read(next_word_);
      heap_[next_word_] = content(next_word_, pass_ + 1);
    }
    if (next_word_ == heap_.size()) {
      next_word_ = 0;
      ++pass_;
    }
  }

  void compute() {
    for (size_t step = 0; step < kComputeSteps; ++step) state_ = mix(state_);
  }

  uint64_t added() const { return added_; }

 private:
  size_t pages() const { return heap_.size() / kPageWords; }

  size_t word_for(uint64_t draw) const {
    if (!skewed_) return draw % heap_.size();
    const double uniform = static_cast<double>(draw >> 11) * 0x1p-53;
    const double square = uniform * uniform;
    const auto rank = static_cast<size_t>(square * square * static_cast<double>(pages()));
    return rank * kScatter % pages() * kPageWords + draw % kPageWords;
  }

  uint64_t read(size_t word) const {
    const uint64_t value = heap_[word];
    if (value != content(word, pass_)) wrong(word);
    return value;
  }

  std::span<uint64_t> heap_;
  bool skewed_;
  uint64_t state_;
  size_t next_word_;
  uint64_t pass_ = 0;
  uint64_t added_ = 0;
};

using Pattern = void (Walker::*)();

/// Steps by the time that they took.
struct Times {
  std::vector<uint64_t> by_us = std::vector<uint64_t>(kLongestWaitUs + 1);
  std::map<size_t, uint64_t> long_by_us;  // The last bucket again, rounded up to 100 us.

  void count(size_t us) {
    ++by_us[std::min(us, kLongestWaitUs)];
    if (us >= kLongestWaitUs) ++long_by_us[us / 100 * 100 + 100];
  }
};

Times walk(std::vector<Walker>& walkers, Pattern step, bool compute, Seconds length) {
  std::vector<Times> parts(walkers.size());
  std::vector<std::jthread> threads;
  threads.reserve(walkers.size());
  const auto end = Clock::now() + length;
  for (size_t i = 0; i < walkers.size(); ++i) {
    threads.emplace_back([&, i] {
      Walker walker = walkers[i];  // Off the other threads' cache lines.
      for (auto before = Clock::now(); before < end;) {
        (walker.*step)();
        const auto after = Clock::now();
        parts[i].count((after - before) / std::chrono::microseconds(1));
        before = after;
        if (!compute) continue;
        walker.compute();
        before = Clock::now();
      }
      walkers[i] = walker;
    });
  }
  threads.clear();
  Times total;
  for (const Times& part : parts) {
    std::ranges::transform(total.by_us, part.by_us, total.by_us.begin(), std::plus{});
    for (const auto& [us, count] : part.long_by_us) total.long_by_us[us] += count;
  }
  return total;
}

/// Checks every word, and that no write was lost.
void check_all(std::span<const uint64_t> heap, uint64_t added) {
  uint64_t found = 0;
  for (size_t word = 0; word < heap.size(); ++word) {
    const uint64_t more = heap[word] - content(word, 0);
    if (more > std::min(added, kMostAdded)) wrong(word);
    found += more;
  }
  if (found != added) throw std::runtime_error("wrong data: a write was lost");
}

std::span<uint64_t> data_of(size_t bytes, const std::string& index) {
  void* start =
      index.empty()
          ? mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)
          : mmap(nullptr, bytes, PROT_READ, MAP_PRIVATE, open(index.c_str(), O_RDONLY), 0);
  if (start == MAP_FAILED) throw std::runtime_error("cannot map the data");
  const std::span heap(static_cast<uint64_t*>(start), bytes / sizeof(uint64_t));
  if (index.empty()) {
    for (size_t word = 0; word < heap.size(); ++word) heap[word] = content(word, 0);
  }
  return heap;
}

void measure(Pattern pattern, size_t bytes, size_t threads, Seconds length,
             const Options& options) {
  const std::span heap = data_of(bytes, options.index);
  if (options.settled) check_all(heap, 0);
  std::vector<Walker> walkers;
  walkers.reserve(threads);
  for (size_t i = 0; i < threads; ++i) walkers.emplace_back(heap, options, i, threads);
  walk(walkers, pattern, options.compute, kWarmUp);

  std::cout << "measuring\n" << std::flush;
  const auto began = Clock::now();
  const std::clock_t cpu_began = std::clock();
  const Times steps = walk(walkers, pattern, options.compute, length);
  const nlohmann::json result{
      {"seconds", Seconds(Clock::now() - began).count()},
      {"cpu_s", static_cast<double>(std::clock() - cpu_began) / CLOCKS_PER_SEC},
      {"accesses_by_us", steps.by_us},
      {"long_accesses_by_us", steps.long_by_us}};
  std::cout << result << '\n' << std::flush;
  uint64_t added = 0;
  for (const Walker& walker : walkers) added += walker.added();
  if (added > 0) check_all(heap, added);
}

Options options_of(std::span<char*> words) {
  Options options;
  for (const std::string_view word : words) {
    if (word == "skewed") {
      options.skewed = true;
    } else if (word == "settled") {
      options.settled = true;
    } else if (word == "compute") {
      options.compute = true;
    } else if (word == "apart") {
      options.seed = mix(static_cast<uint64_t>(getpid()));
    } else if (word.starts_with("index=")) {
      options.index = word.substr(word.find('=') + 1);
    } else {
      throw std::invalid_argument("the options are skewed, settled, compute, apart and index=FILE");
    }
  }
  return options;
}

}  // namespace

int main(int argc, char** argv) try {
  const std::map<std::string, Pattern> patterns{
      {"random", &Walker::random},         {"probes", &Walker::probes},
      {"crowded", &Walker::crowded},       {"writes", &Walker::writes},
      {"sequential", &Walker::sequential}, {"rewrite", &Walker::rewrite}};
  if (argc < 5 || !patterns.contains(argv[1])) {
    throw std::invalid_argument(
        "expected: random|probes|crowded|writes|sequential|rewrite MIB THREADS SECONDS "
        "[OPTION...]");
  }
  const Pattern pattern = patterns.at(argv[1]);
  const size_t threads = std::stoul(argv[3]);
  if (threads == 0 || (threads > 1 && pattern == &Walker::rewrite)) {
    throw std::invalid_argument("rewrite takes one thread, and the others one or more");
  }
  measure(pattern, std::stoul(argv[2]) << 20, threads, Seconds(std::stod(argv[4])),
          options_of({argv + 5, argv + argc}));
} catch (const std::exception& error) {
  std::cerr << "pagelend-access: " << error.what() << '\n';
  return 2;
}
