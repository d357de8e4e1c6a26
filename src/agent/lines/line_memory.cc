#include "agent/lines/line_memory.h"

#include <sys/mman.h>

#include <span>
#include <string_view>
#include <utility>

#include "abi/line_window.h"
#include "agent/attaching/link.h"
#include "agent/base/apart.h"
#include "agent/base/folder.h"
#include "agent/process.h"

namespace pagelend::agent {
namespace {

constexpr uint64_t kMillisecond = 1'000'000;
/// A pass through a stub takes microseconds of a processor.
constexpr uint64_t kRunOfExit = kMillisecond;
constexpr uint64_t kLongestWait = 10'000 * kMillisecond;
/// Nothing is evicted while the agent's thread waits.
constexpr uint64_t kAgentsWait = 100 * kMillisecond;

constinit std::array<AtomicRange, 4 * lines::Window::kMaxPatches> mapped{};
constinit std::atomic<size_t> mapped_count = 0;
/// Daemons are counted. Each range has the number of its own.
constinit uint32_t last_daemon = 0;
constinit std::array<uint32_t, mapped.size()> daemons{};

bool any_overlaps(std::span<const AtomicRange> ranges, Range range) {
  return std::ranges::any_of(ranges, [&](const AtomicRange& each) { return each.overlaps(range); });
}

uint64_t now() {
  timespec time{};
  sys(SYS_clock_gettime, CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000 * kMillisecond + time.tv_nsec;
}

void rest() {
  constexpr timespec kPause{.tv_nsec = 200'000};
  sys(SYS_nanosleep, &kPause, nullptr);
}

/// One of a thread's files in /proc.
class ThreadFile {
 public:
  ThreadFile(int thread, std::string_view name) {
    char path[64] = "/proc/self/task/";
    char* const end = std::to_chars(path + std::strlen(path), std::end(path), thread).ptr;
    std::ranges::copy(name, end);
    const long file = sys(SYS_open, path, O_RDONLY | O_CLOEXEC);
    result_ = failed(file) ? file : sys(SYS_read, file, text_, sizeof text_);
    sys(SYS_close, file);
  }

  bool has_gone() const { return result_ == -ENOENT || result_ == -ESRCH; }
  std::string_view text() const { return {text_, static_cast<size_t>(std::max(result_, 0L))}; }

 private:
  char text_[192] = {};
  long result_;
};

uint64_t number_at(std::string_view text, size_t start, int base) {
  uint64_t number = 0;
  std::from_chars(text.data() + start, text.data() + text.size(), number, base);
  return number;
}

// The line ends with the stack pointer and the address.
bool sleeps_in_stub(std::string_view call) {
  const size_t address = call.rfind('x');
  return std::ranges::any_of(std::array{address, call.rfind('x', address - 1)}, [&](size_t at) {
    return is_for_lines(pages_at(round_down(number_at(call, at + 1, 16), kOsPageBytes), 1));
  });
}

/// In nanoseconds. It is 0 if the kernel does not count it.
uint64_t time_on_cores(int thread) {
  return number_at(ThreadFile(thread, "/schedstat").text(), 0, 10);
}

/// A thread that may be inside a stub. The kernel does not show where a thread is that can run, but
/// only for how long it has run.
struct Watched {
  bool has_left() {
    const ThreadFile call(thread, "/syscall");
    if (call.has_gone()) return true;
    if (call.text().empty()) return false;
    if (call.text().front() != 'r') {
      goal = 0;
      return !sleeps_in_stub(call.text());
    }
    const uint64_t run = time_on_cores(thread);
    if (run == 0) return false;
    if (goal == 0) goal = run + kRunOfExit;
    return run >= goal;
  }

  int thread;
  uint64_t goal;
};

/// The caller's stack may be small.
constinit std::array<Watched, 1024> watched{};

// Each thread must get a turn on a core. One after another, each would wait for all the others'.
bool wait_for_exits(std::span<Watched> threads, uint64_t longest) {
  for (const uint64_t end = now() + longest; now() < end; rest()) {
    size_t staying = 0;
    for (Watched& each : threads) {
      if (!each.has_left()) threads[staying++] = each;
    }
    if (staying == 0) return true;
    threads = threads.first(staying);
  }
  return false;
}

bool are_stubs_left_within(uint64_t longest) {
  bool is_blind = true;
  bool are_left = true;
  size_t count = 0;
  const auto wait = [&] {
    are_left = are_left && wait_for_exits(std::span(watched).first(count), longest);
    count = 0;
  };
  for_each_number("/proc/self/task", [&](long /*folder*/, const char* /*name*/, int thread) {
    is_blind = false;
    watched[count++] = {.thread = thread};
    if (count == watched.size()) wait();
  });
  wait();
  return are_left && !is_blind;
}

// A hook that finds its range free goes on at once, so each is forgotten only when it has gone.
void unmap(AtomicRange& range) {
  if (range.end != 0) sys(SYS_munmap, range.start.load(), range.end - range.start);
  range.end = 0;
}

}  // namespace

// A hook lists its range before it looks at these, so one of the two sees the other.
bool map_for_lines(Range range, int protection) {
  constexpr int kFlags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED_NOREPLACE;
  size_t place = 0;
  while (place < mapped_count && mapped[place].end != 0) ++place;
  if (place == mapped.size()) return false;
  daemons[place] = last_daemon;
  mapped[place].start = range.start;
  mapped[place].end = range.end;
  if (place == mapped_count) ++mapped_count;
  if (process->lines.unlisted != 0 || any_overlaps(process->lines.changing, range) ||
      failed(sys(SYS_mmap, range.start, range.bytes(), protection, kFlags, -1, 0))) {
    mapped[place].end = 0;
    return false;
  }
  advise(range, job::kNeverPagedAdvice);
  return true;
}

bool is_for_lines(Range range) {
  return any_overlaps(std::span(mapped).first(mapped_count), range);
}

void unmap_all_for_lines() {
  for (; mapped_count > 0; --mapped_count) unmap(mapped[mapped_count - 1]);
}

KeptFree::KeptFree(Range range) {
  for (AtomicRange& place : process->lines.changing) {
    uintptr_t free = 0;
    if (!place.end.compare_exchange_strong(free, std::max<uintptr_t>(range.end, 1))) continue;
    place.start = range.start;
    place_ = &place;
    return;
  }
  ++process->lines.unlisted;
}

KeptFree::~KeptFree() {
  if (place_ == nullptr) {
    --process->lines.unlisted;
  } else {
    place_->start = 0;
    place_->end = 0;
  }
}

bool can_watch_threads() {
  bool has_time = false;
  for_each_number("/proc/self/task", [&](long /*folder*/, const char* /*name*/, int thread) {
    has_time = has_time || time_on_cores(thread) != 0;
  });
  return has_time;
}

// The first wait may run out because the job was stopped, or because a fault in a stub waits for a
// node that is away. The call returns only once that is back.
void wait_until_stubs_are_left() {
  bool are_left = false;
  const auto wait = [&] { are_left = are_stubs_left_within(kLongestWait); };
  const auto call = [](const Session& session) { session.call(job::Call::Kind::wake_agent, {}); };
  run_apart(wait);
  if (are_left) return;
  Session::is_this_threads() ? call(*process->session) : call(Session());
  run_apart(wait);
  if (!are_left)
    end_job(
        "a thread was not seen to leave a redirected instruction; see pagelend run --lines off");
}

void count_new_daemon() { ++last_daemon; }

bool retire_stubs(uint32_t age) {
  bool are_left = false;
  for (size_t i = 0; i < mapped_count; ++i) {
    AtomicRange& stub = mapped[i];
    if (stub.end == 0 || stub.start == lines::Layout::kBase || daemons[i] + age > last_daemon)
      continue;
    if (!std::exchange(are_left, true) && !are_stubs_left_within(kAgentsWait)) return false;
    unmap(stub);
  }
  return true;
}

}  // namespace pagelend::agent
