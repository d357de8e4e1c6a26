#include "seal/change_watch.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/inotify.h>

#include <array>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "os/fd.h"
#include "seal/file_system.h"

namespace pagelend {
namespace {

using Clock = std::chrono::steady_clock;

constexpr uint32_t kNewStatus = IN_ATTRIB | IN_MOVE_SELF;
/// A little over a tick of the ctime.
constexpr std::chrono::milliseconds kStatusSettles(25);

bool may_have_writer(int file) try {
  require_no_writer(file);
  return false;
} catch (const std::runtime_error&) {
  return true;
}

}  // namespace

/// A user gets few inotify instances, so the process has one.
class ChangeWatch::Events {
 public:
  static Events& all() {
    static Events& events = *new Events;  // Its thread lasts as long as the process.
    return events;
  }

  void add(ChangeWatch& watch, int file) {
    if (!events_) events_ = Fd(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
    read_all();
    watch.watch_ = inotify_add_watch(events_.get(), name_in_proc(file).c_str(),
                                     IN_MODIFY | IN_CLOSE_WRITE | kNewStatus);
    if (watch.watch_ >= 0) watches_.emplace(watch.watch_, &watch);
  }

  void start_thread() {
    if (!std::exchange(has_thread_, true)) std::thread([this] { run(); }).detach();
  }

  void remove(ChangeWatch& watch) {
    std::erase_if(watches_, [&](const auto& each) { return each.second == &watch; });
    stirred_.erase(&watch);
    settling_.erase(&watch);
    if (!watches_.contains(watch.watch_)) inotify_rm_watch(events_.get(), watch.watch_);
  }

  void read_all() {
    for (inotify_event event{}; read(events_.get(), &event, sizeof event) > 0;) {
      const bool is_overflow = (event.mask & IN_Q_OVERFLOW) != 0;
      auto [each, end] = is_overflow ? std::pair(watches_.begin(), watches_.end())
                                     : watches_.equal_range(event.wd);
      for (; each != end; ++each) {
        ChangeWatch& watch = *each->second;
        watch.was_written_ |= (event.mask & IN_MODIFY) != 0;
        watch.may_have_had_writer_ |= is_overflow || (event.mask & IN_CLOSE_WRITE) != 0;
        watch.is_deaf_ |= (event.mask & IN_IGNORED) != 0;
        if (watch.followed_ >= 0) stirred_.insert(&watch);
        if (watch.followed_ >= 0 && (event.mask & kNewStatus) != 0) {
          settling_[&watch] = Clock::now() + kStatusSettles;
          eventfd_write(wake_.get(), 1);
        }
      }
      // Nothing more can be learnt of that file, and its writer might never let the queue run dry.
      if ((event.mask & IN_MODIFY) != 0) inotify_rm_watch(events_.get(), event.wd);
    }
  }

  /// It takes no file lease, which would refuse a writer that does not wait.
  void look_at_stirred() {
    for (ChangeWatch* watch : std::exchange(stirred_, {})) watch->has_same_ctime(watch->followed_);
  }

  /// Whoever calls another member holds it.
  std::mutex mutex;

 private:
  [[noreturn]] void run() {
    pthread_setname_np(pthread_self(), "pagelend-watch");
    std::array<pollfd, 2> ready{{{events_.get(), POLLIN}, {wake_.get(), POLLIN}}};
    for (int wait_ms = 0;; poll(ready.data(), ready.size(), wait_ms)) {
      const std::scoped_lock lock(mutex);
      eventfd_t ignored = 0;
      eventfd_read(wake_.get(), &ignored);
      read_all();
      accept_settled();
      look_at_stirred();
      wait_ms = settling_.empty() ? -1 : static_cast<int>(kStatusSettles.count());
    }
  }

  /// After a later opener, nothing could tell who has moved the ctime.
  void accept_settled() {
    for (const auto& [watch, time] : std::exchange(settling_, {})) {
      if (time > Clock::now()) {
        settling_.emplace(watch, time);
      } else if (!watch->may_have_had_writer_ && !watch->was_written_) {
        watch->look(watch->followed_);
      }
    }
  }

  Fd events_;
  /// Other threads read events too.
  Fd wake_{eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)};
  std::map<ChangeWatch*, Clock::time_point> settling_;
  bool has_thread_ = false;
  std::multimap<int, ChangeWatch*> watches_;
  std::set<ChangeWatch*> stirred_;
};

ChangeWatch::ChangeWatch(int file, const Version& version, std::chrono::nanoseconds seen_for)
    : ChangeWatch(version) {
  if (FileSystem(file).shows_every_writer()) {
    const std::scoped_lock lock(Events::all().mutex);
    Events::all().add(*this, file);
  }
  settle(file, version, seen_for);
}

ChangeWatch::~ChangeWatch() {
  if (watch_ < 0) return;
  const std::scoped_lock lock(Events::all().mutex);
  Events::all().remove(*this);
}

void ChangeWatch::follow(int file) {
  const std::scoped_lock lock(Events::all().mutex);
  if (watch_ < 0) {
    Events::all().add(*this, file);
    may_have_had_writer_ = !still_has(file, version_);
  }
  followed_ = file;
  if (watch_ >= 0) Events::all().start_thread();
}

ChangeWatch::Verdict ChangeWatch::judge(int file) {
  if (watch_ < 0) return still_has(file, version_) ? Verdict::unchanged : Verdict::unknown;
  const std::scoped_lock lock(Events::all().mutex);
  const Verdict verdict = look(file);
  Events::all().look_at_stirred();
  return verdict;
}

bool ChangeWatch::has_same_ctime(int file) try {
  if (!FileSystem(file).has_true_ctime() || !still_has(file, version_)) return false;
  may_have_had_writer_ = false;
  return true;
} catch (const std::system_error&) {
  return false;
}

// A writer is either still there, or has had its event as it left. So that is the order of the
// looks.
ChangeWatch::Verdict ChangeWatch::look(int file) try {
  if (has_same_ctime(file)) return Verdict::unchanged;
  const Version now = present_version(file);
  const bool is_past_tick = now.file.rest_of_tick().count() < 0;
  const bool has_writer = may_have_writer(file);
  Events::all().read_all();
  const bool has_new_mtime = now.file.mtime_ns != version_.file.mtime_ns;
  if (was_written_ || now.file.size != version_.file.size || (has_new_mtime && has_writer))
    return Verdict::written;
  if (has_new_mtime || has_writer || may_have_had_writer_) return Verdict::unknown;
  if (is_past_tick) version_ = now;
  return Verdict::unchanged;
} catch (const std::system_error&) {
  return Verdict::unknown;
}

}  // namespace pagelend
