#include "seal/change_watch.h"

#include <fcntl.h>
#include <sys/inotify.h>

#include <map>
#include <mutex>

#include "os/fd.h"
#include "seal/file_system.h"

namespace pagelend {
namespace {

/// Counts the writes to watched files. A user gets few inotify instances, so the process has one.
class Writes {
 public:
  static Writes& all() {
    static Writes writes;
    return writes;
  }

  /// Negative if the kernel refuses.
  int watch(int file) {
    const std::scoped_lock lock(mutex_);
    if (!events_) events_ = Fd(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
    const int watch =
        inotify_add_watch(events_.get(), name_in_proc(file).c_str(), IN_MODIFY | IN_CLOSE_WRITE);
    if (watch >= 0) ++watches_[watch].users;
    return watch;
  }

  void forget(int watch) {
    const std::scoped_lock lock(mutex_);
    if (--watches_[watch].users > 0) return;
    inotify_rm_watch(events_.get(), watch);
    watches_.erase(watch);
  }

  uint64_t count(int watch) {
    const std::scoped_lock lock(mutex_);
    for (inotify_event event{}; read(events_.get(), &event, sizeof event) > 0;) {
      if ((event.mask & IN_Q_OVERFLOW) != 0) ++overflows_;
      if (const auto found = watches_.find(event.wd); found != watches_.end())
        ++found->second.writes;
    }
    return watches_.at(watch).writes + overflows_;
  }

 private:
  struct Watched {
    size_t users = 0;
    uint64_t writes = 0;
  };

  std::mutex mutex_;
  Fd events_;
  std::map<int, Watched> watches_;
  uint64_t overflows_ = 0;
};

}  // namespace

ChangeWatch::ChangeWatch(int file, const Version& version, std::chrono::nanoseconds seen_for)
    : ChangeWatch(version) {
  if (FileSystem(file).shows_every_writer()) {
    watch_ = Writes::all().watch(file);
    if (watch_ >= 0) writes_before_ = Writes::all().count(watch_);
  }
  settle(file, version, seen_for);
}

// A writer is either still there, or has been counted as it left. So that is the order of the
// looks.
bool ChangeWatch::is_unchanged(int file) const try {
  Version now = present_version(file);
  if (watch_ < 0) return now == version_;
  if (now == version_ && FileSystem(file).has_true_ctime()) return true;
  require_no_writer(file);
  now.file.ctime_ns = version_.file.ctime_ns;
  return now == version_ && Writes::all().count(watch_) == writes_before_;
} catch (const std::runtime_error&) {
  return false;
}

ChangeWatch::~ChangeWatch() {
  if (watch_ >= 0) Writes::all().forget(watch_);
}

}  // namespace pagelend
