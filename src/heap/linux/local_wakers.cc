#include "heap/linux/local_wakers.h"

#include <sys/ioctl.h>
#include <sys/resource.h>

#include <csignal>

#include "os/cores.h"
#include "os/time_slice.h"

namespace pagelend::pager {
namespace {

/// How long a sitter stays for a page, in units of the patience, and for its thread's next fault.
constexpr int kLongestWait = 40;
constexpr Duration kLingering = 150us;
/// Finding a thread's core costs as much as waking it from another.
constexpr Duration kBetweenLooks = 2ms;
/// With fewer installs awaited, threads wait for the flow of pages and not for round trips.
constexpr double kMostlyAwaited = 0.75;
constexpr int kRecalledInstalls = 256;
/// Sitters that are seldom ready share their cores with others, and only get in the way. And
/// most of a long wait is some queue, which they do not shorten.
constexpr int kShortWait = 14;
constexpr size_t kReviewedWaits = 1000;
constexpr size_t kEnoughHelped = 600;
constexpr Duration kRest = 500ms;

Time now() { return Time::clock::now(); }

long times_preempted() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nivcsw;
}

}  // namespace

class LocalWakers::Sitter {
 public:
  explicit Sitter(int core)
      : thread_([this, core](const std::stop_token& stop) { run(core, stop); }) {}
  Sitter(const Sitter&) = delete;
  Sitter& operator=(const Sitter&) = delete;
  ~Sitter() {
    const sched_param usual{};
    pthread_setschedparam(thread_.native_handle(), SCHED_OTHER | SCHED_RESET_ON_FORK, &usual);
    thread_.request_stop();
    if (stay_until(kNever)) is_awake_->notify_one();
  }

  /// True if it must be notified.
  bool stay_until(Time time) {
    until_ = time;
    return *is_awake_ == 0 && is_awake_->exchange(1) == 0;
  }
  std::function<void()> notifier() const {
    return [word = is_awake_] { word->notify_one(); };
  }
  bool is_ready(Time since) const { return seen_.load() >= since && posted_ - done_ < kOrders; }
  uint32_t post(const Wait& wait, Range range) {
    orders_.at(posted_ % kOrders) = {wait, range};
    return posted_++;
  }
  bool has_done(uint32_t number) const { return static_cast<int32_t>(done_ - number) > 0; }

 private:
  static constexpr uint32_t kOrders = 8;

  void run(int core, const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), "pagelend-sitter");
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, nullptr);
    // On a busy core it waits for hundreds of its slices, and until then its daemon cannot end.
    ask_for_short_time_slices();
    if (!take_idle_time_of(core)) return;
    while (!stop.stop_requested()) {
      sit(stop);
      *is_awake_ = 0;
      now() < until_.load() ? is_awake_->store(1) : is_awake_->wait(0);
    }
  }

  void sit(const std::stop_token& stop) {
    constexpr Duration kLongestTurn = 10us;
    Duration idle{};
    for (Time last = now(); (last < until_.load() || done_ != posted_) && !stop.stop_requested();) {
      seen_ = last;
      done_ != posted_ ? carry_out() : std::this_thread::yield();
      const Time before = std::exchange(last, now());
      if (last - before < kLongestTurn) idle += last - before;
      if (idle > 1ms) count_as_idle(std::exchange(idle, {}));
    }
    seen_ = Time();
    count_as_idle(idle);
  }

  // The descriptor may have been closed by now. To any other, the call means nothing or is
  // harmless.
  void carry_out() {
    auto [wait, range] = orders_.at(done_ % kOrders);
    uffdio_range request{range.start, range.bytes()};
    const long before = times_preempted();
    ioctl(wait.userfaultfd, UFFDIO_WAKE, &request);
    if (times_preempted() == before) std::this_thread::yield();
    // If the thread has not run, it is elsewhere, or its cgroup must wait for this core.
    const bool has_run = times_preempted() != before;
    if (!has_run) wait.thread->may_have_moved = true;
    until_.compare_exchange_strong(wait.until, has_run ? now() + kLingering : Time());
    ++done_;
  }

  std::shared_ptr<std::atomic<uint32_t>> is_awake_ = std::make_shared<std::atomic<uint32_t>>(1);
  std::array<std::pair<Wait, Range>, kOrders> orders_{};
  alignas(kCacheLine) std::atomic<Time> until_{};
  std::atomic<uint32_t> posted_ = 0;
  alignas(kCacheLine) std::atomic<Time> seen_{};
  std::atomic<uint32_t> done_ = 0;
  std::jthread thread_;
};

LocalWakers::LocalWakers(EventLoop& loop, Duration patience)
    : loop_(loop), patience_(patience), follow_up_(loop.timers(), [this] { follow_up(); }) {}

LocalWakers::~LocalWakers() = default;

bool LocalWakers::pay() const {
  return awaited_part_ > kMostlyAwaited && loop_.workers().longest_sleep() == 0ns &&
         loop_.timers().now() >= rest_until_;
}

bool LocalWakers::take(const Userfault& userfault, const ProcessMemory::Install& install) {
  awaited_part_ += ((install.waiters > 0 ? 1 : 0) - awaited_part_) / kRecalledInstalls;
  if (install.waiters == 0 || !pay()) return false;
  const Wait* wait = find(userfault, install.range);
  const bool takes = ready_sitter(wait) != nullptr;
  if (takes && wait->until - loop_.timers().now() > (kLongestWait - kShortWait) * patience_)
    ++helped_;
  if (++tried_ == kReviewedWaits) {
    if (helped_ < kEnoughHelped) rest_until_ = loop_.timers().now() + kRest;
    tried_ = helped_ = 0;
  }
  return takes;
}

void LocalWakers::expect(const Userfault& userfault, pid_t process, const Fault& fault) {
  if (!threads_) {
    threads_ = std::make_shared<std::array<Thread, kPlaces>>();
    waits_.resize(kPlaces);
  }
  const Time time = loop_.timers().now();
  Thread& thread = threads_->at(static_cast<size_t>(fault.thread) % kPlaces);
  if (time >= thread.next_look && thread.may_have_moved && thread.may_have_moved.exchange(false)) {
    thread.next_look = time + kBetweenLooks;
    loop_.waker().run([kept = threads_, &thread, process, id = fault.thread, lock = looks_] {
      thread.core = lock.attempt([=] { return last_core_of(process, id); }).now.value_or(-1);
    });
  }
  const int core = thread.core;
  if (core < 0) return;
  if (std::cmp_less_equal(sitters_.size(), core)) sitters_.resize(core + 1);
  std::unique_ptr<Sitter>& sitter = sitters_[core];
  try {
    if (!sitter) sitter = std::make_unique<Sitter>(core);
  } catch (const std::system_error&) {
    thread.core = -1;  // The node may have no more threads.
    return;
  }
  const Wait wait{userfault.blocking().watcher_of(fault.address).fd(),
                  round_down(fault.address, kOsPageBytes), &thread,
                  time + kLongestWait * patience_};
  wait_at(wait.userfaultfd, wait.half) = wait;
  if (sitter->stay_until(wait.until)) loop_.waker().run(sitter->notifier());
}

LocalWakers::Wait& LocalWakers::wait_at(int userfaultfd, uintptr_t half) {
  return waits_[mix(half + static_cast<uintptr_t>(userfaultfd)) % kPlaces];
}

LocalWakers::Wait* LocalWakers::find(const Userfault& userfault, Range page) {
  if (waits_.empty() || page.bytes() > kPageBytes || userfault.blocking().first_piece(page) != page)
    return nullptr;
  const int watcher = userfault.blocking().watcher_of(page.start).fd();
  for (uintptr_t half = page.start; half < page.end; half += kOsPageBytes) {
    Wait& wait = wait_at(watcher, half);
    if (wait.userfaultfd == watcher && wait.half == half) return &wait;
  }
  return nullptr;
}

LocalWakers::Sitter* LocalWakers::ready_sitter(const Wait* wait) {
  if (wait == nullptr) return nullptr;
  const auto core = static_cast<size_t>(wait->thread->core.load());
  Sitter* sitter = core < sitters_.size() ? sitters_[core].get() : nullptr;
  if (sitter != nullptr && sitter->is_ready(loop_.timers().now() - patience_)) return sitter;
  wait->thread->may_have_moved = true;
  return nullptr;
}

bool LocalWakers::is_ready(const Userfault& userfault, Range page) {
  return ready_sitter(find(userfault, page)) != nullptr;
}

void LocalWakers::wake(const Userfault& userfault, Range range) {
  Wait* wait = find(userfault, range);
  if (Sitter* sitter = ready_sitter(wait)) {
    const uint32_t number = sitter->post(std::exchange(*wait, {}), range);
    handed_.push_back({sitter, number, userfault, range, now() + patience_});
    follow_up_.no_later_than(handed_.front().due);
  } else {
    wake_from_afar(userfault, range);
  }
}

void LocalWakers::wake_from_afar(Userfault userfault, Range range) {
  loop_.waker().run([userfault = std::move(userfault), range]() mutable { userfault.wake(range); });
}

// A sitter whose thread is still running looks like one that has not woken it.
void LocalWakers::follow_up() {
  for (; !handed_.empty(); handed_.pop_front()) {
    Handed& handed = handed_.front();
    if (handed.due > loop_.timers().now()) return follow_up_.start_at(handed.due);
    if (!handed.sitter->has_done(handed.number))
      wake_from_afar(std::move(handed.userfault), handed.range);
  }
}

}  // namespace pagelend::pager
