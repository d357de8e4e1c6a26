#include "seal/change_watch.h"

#include <fcntl.h>
#include <sys/inotify.h>

#include <map>
#include <mutex>
#include <thread>

#include "os/fd.h"
#include "seal/file_system.h"

namespace pagelend {
namespace {

/// A ctime that is this old is not the present tick, even by a server's clock that is badly set.
constexpr Duration kLongPast = 24h;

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

// The kernel gives a read lease only then. It ends with the descriptor.
void require_no_writer(int file) {
  const Fd own(must(open(name_in_proc(file).c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK),
                    "the node cannot open it"));
  if (fcntl(own.get(), F_SETLEASE, F_RDLCK) == 0) return;
  if (errno == EAGAIN) throw std::runtime_error("it is open for writing");
  must(-1, "the node cannot tell whether it is being written");
}

}  // namespace

// A writer that has it mapped already could change it later without changing its ctime.
ChangeWatch::ChangeWatch(int file, const FileIdentity& identity) : ChangeWatch(identity) {
  const FileSystem system(file);
  if (system.shows_every_writer()) {
    watch_ = Writes::all().watch(file);
    if (watch_ >= 0) writes_before_ = Writes::all().count(watch_);
  }
  if (identity.age() < kLongPast) {
    std::this_thread::sleep_for(system.has_true_ctime() ? identity.rest_of_tick()
                                                        : identity.tick());
  }
  if (system.shows_every_writer()) require_no_writer(file);
  if (!is_unchanged(file)) throw std::runtime_error("it has just changed");
}

// A writer is either still there, or has been counted as it left. So that is the order of the
// looks.
bool ChangeWatch::is_unchanged(int file) const try {
  FileIdentity now = FileIdentity::of(fresh_status(file));
  if (watch_ < 0) return now == identity_;
  if (now == identity_ && FileSystem(file).has_true_ctime()) return true;
  require_no_writer(file);
  now.ctime_ns = identity_.ctime_ns;
  return now == identity_ && Writes::all().count(watch_) == writes_before_;
} catch (const std::runtime_error&) {
  return false;
}

ChangeWatch::~ChangeWatch() {
  if (watch_ >= 0) Writes::all().forget(watch_);
}

}  // namespace pagelend
