#include "heap/linux/mapping_lock.h"

#include <fmt/format.h>
#include <linux/futex.h>
#include <sys/syscall.h>

#include <algorithm>
#include <csignal>
#include <map>
#include <thread>

#include "os/processes.h"
#include "os/thread_names.h"
#include "os/time_slice.h"

namespace pagelend::pager {
namespace {

constexpr Duration kLongestSpin = 5ms;

std::string name_of_thread(uint32_t name) { return fmt::format("{}{:08x}", kCallingThread, name); }

// A daemon whose first thread has ended stays a zombie until the last one has.
std::map<std::string, std::vector<pid_t>> threads_of_dead_daemons() {
  std::map<std::string, std::vector<pid_t>> by_name;
  for (const pid_t process : all_processes()) {
    if (!status_line(process, "State:\t").starts_with('Z') ||
        !status_line(process, "Uid:\t").starts_with(fmt::format("{}\t", getuid()))) {
      continue;
    }
    for (const pid_t thread : threads_of(process))
      by_name[status_line(thread, "Name:\t")].push_back(thread);
  }
  return by_name;
}

}  // namespace

/// The thread that makes another's calls, until it is left behind in one.
class MappingLock::Caller {
 public:
  /// Throws std::system_error.
  Caller() {
    sigset_t all;
    sigset_t before;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before);
    const std::shared_ptr<void> restore(
        nullptr, [&](void* /*none*/) { pthread_sigmask(SIG_SETMASK, &before, nullptr); });
    thread_ = std::thread([desk = desk_] { work(*desk); });
    pthread_getcpuclockid(thread_.native_handle(), &clock_);
  }
  Caller(const Caller&) = delete;
  Caller& operator=(const Caller&) = delete;
  ~Caller() {
    if (desk_->state == State::left_behind) {
      thread_.detach();
    } else {
      desk_->change(State::idle, State::dismissed);
      thread_.join();
    }
  }

  bool run(const MappingLock& lock, std::function<void()> call) {
    share_core();
    desk_->name = lock.name_;
    desk_->call = std::move(call);
    desk_->change(State::idle, State::asked);
    if (await_return(lock.patience_)) return true;
    ++lock.stalls_->calls;
    desk_->stalls = lock.stalls_;
    if (desk_->change(State::asked, State::left_behind)) return false;
    desk_->end_stall();
    return true;
  }

 private:
  enum class State : uint32_t { idle, asked, left_behind, dismissed };  // NOLINT(*-enum-size)

  struct Desk {
    bool change(State from, State to) {
      if (!state.compare_exchange_strong(from, to)) return false;
      syscall(SYS_futex, &state, FUTEX_WAKE_PRIVATE, 1);
      return true;
    }
    /// False if the time is up.
    bool wait(State present, const timespec* most = nullptr) {
      return syscall(SYS_futex, &state, FUTEX_WAIT_PRIVATE, present, most) == 0 ||
             errno != ETIMEDOUT;
    }
    void end_stall() {
      --stalls->calls;
      std::exchange(stalls, {})->ended();
    }

    std::atomic<State> state = State::idle;
    std::atomic<pid_t> thread = 0;
    uint32_t name = 0;
    std::function<void()> call;
    std::shared_ptr<Stalls> stalls;
  };

  static void work(Desk& desk) {
    desk.thread = gettid();
    ask_for_short_time_slices();
    for (std::optional<uint32_t> name;;) {
      while (desk.state == State::idle) desk.wait(State::idle);
      if (desk.state == State::dismissed) return;
      if (std::exchange(name, desk.name) != desk.name)
        pthread_setname_np(pthread_self(), name_of_thread(desk.name).c_str());
      std::exchange(desk.call, {})();
      if (!desk.change(State::asked, State::idle)) return desk.end_stall();
    }
  }

  // Waking another core takes ten times as long as changing threads on this one.
  void share_core() {
    const int core = sched_getcpu();
    if (std::exchange(core_, core) == core) return;
    cpu_set_t only{};
    CPU_SET(static_cast<size_t>(core), &only);
    pthread_setaffinity_np(thread_.native_handle(), sizeof only, &only);
  }

  // A thread that wants the lock sleeps or spins. One that only waits for a core does neither.
  bool await_return(Duration patience) {
    const timespec most{patience / 1s, patience % 1s / 1ns};
    for (std::optional<Duration> used; desk_->state == State::asked;) {
      if (desk_->wait(State::asked, &most) || desk_->thread == 0) continue;
      timespec time{};
      clock_gettime(clock_, &time);
      const Duration by_now = time.tv_sec * 1s + time.tv_nsec * 1ns;
      used = used.value_or(by_now);
      if (by_now - *used > kLongestSpin || !status_line(desk_->thread, "State:\t").starts_with('R'))
        return desk_->state != State::asked;
    }
    return true;
  }

  std::shared_ptr<Desk> desk_ = std::make_shared<Desk>();
  std::thread thread_;
  clockid_t clock_{};
  int core_ = -1;
};

bool MappingLock::run(std::function<void()> call) const {
  thread_local std::optional<Caller> caller;
  try {
    if (!caller) caller.emplace();
  } catch (const std::system_error&) {
    call();  // The node may have no more threads, and all jobs would wait for certain.
    return true;
  }
  if (caller->run(*this, std::move(call))) return true;
  caller.reset();
  return false;
}

std::string MappingLock::thread_name() const { return name_of_thread(name_); }

void MappingLock::await_earlier_daemons() const {
  static const auto kLeft = threads_of_dead_daemons();
  const auto found = kLeft.find(thread_name());
  if (found == kLeft.end()) return;
  run([name = found->first, threads = found->second] {
    const auto lives = [&](pid_t thread) { return status_line(thread, "Name:\t") == name; };
    while (std::ranges::any_of(threads, lives)) std::this_thread::sleep_for(20ms);
  });
}

}  // namespace pagelend::pager
