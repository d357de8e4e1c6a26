#include "files/mapped/file_leases.h"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/inotify.h>

#include <atomic>
#include <csignal>
#include <fstream>

namespace pagelend::pager {
namespace {

constexpr Duration kLookInterval = 10ms;

std::atomic<int> signalled_fd = -1;

void on_signal(int /*signal*/) {
  const int error = errno;
  eventfd_write(signalled_fd, 1);
  errno = error;
}

/// False if it only tells of watches that have ended. The events of a file carry no name.
bool read_changes(int inotify) {
  bool any = false;
  for (inotify_event event{}; read(inotify, &event, sizeof event) > 0;)
    any |= event.mask != IN_IGNORED;
  return any;
}

bool has_size(int file, uint64_t bytes) {
  struct stat status{};
  return fstat(file, &status) == 0 && std::cmp_equal(status.st_size, bytes);
}

}  // namespace

// The size comes first, or the file could grow again between the two looks.
bool is_lease_intact(int file, uint64_t bytes) {
  return has_size(file, bytes) && fcntl(file, F_GETLEASE) == F_RDLCK;
}

// F_GETLEASE gives the same for a lease that a writer waits for as for none, but it does remove
// one whose time is up.
bool has_kept_writers_out(int file, uint64_t bytes) {
  if (!has_size(file, bytes)) return false;
  if (fcntl(file, F_GETLEASE) == F_RDLCK) return true;
  std::ifstream facts(fmt::format("/proc/self/fdinfo/{}", file));
  for (std::string line; std::getline(facts, line);) {
    if (line.starts_with("lock:") && line.find(" LEASE ") != std::string::npos) return true;
  }
  return false;
}

std::string unseen_change_of(std::string_view name) {
  return fmt::format(
      "{} may have changed unseen while it was paged, so the job may have read old bytes", name);
}

FileLeases::FileLeases(EventLoop& loop)
    : loop_(loop),
      signalled_(must(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")),
      watch_(loop, signalled_.get(), EPOLLIN, [this](uint32_t) { check_all(); }),
      look_(loop.timers(), [this] { check_all(); }) {
  signalled_fd = signalled_.get();
  struct sigaction action{};
  action.sa_handler = on_signal;
  action.sa_flags = SA_RESTART;
  sigaction(SIGIO, &action, nullptr);
  sigaddset(&action.sa_mask, SIGIO);
  pthread_sigmask(SIG_UNBLOCK, &action.sa_mask, nullptr);
}

FileLeases::~FileLeases() { signalled_fd = -1; }

int FileLeases::notice_changes_to(int file) {
  if (!changed_) changed_ = Fd(inotify_init1(IN_CLOEXEC | IN_NONBLOCK));
  if (changed_ && !watch_changed_) {
    watch_changed_.emplace(loop_, changed_.get(), EPOLLIN, [this](uint32_t) {
      if (read_changes(changed_.get())) check_all();
    });
  }
  const int number =
      inotify_add_watch(changed_.get(), fmt::format("/proc/self/fd/{}", file).c_str(), IN_MODIFY);
  if (number < 0) look_.no_later_than(loop_.timers().now() + kLookInterval);
  return *noticed_.insert(number);
}

void FileLeases::stop_noticing(int number) {
  noticed_.erase(noticed_.find(number));
  if (!noticed_.contains(number)) inotify_rm_watch(changed_.get(), number);
}

void FileLeases::check_all() {
  eventfd_t ignored = 0;
  eventfd_read(signalled_.get(), &ignored);
  if (noticed_.contains(-1)) look_.start_in(kLookInterval);
  for (FileLease* lease : leases_) {
    const OfferedFile& file = lease->file_;
    if (lease->is_wanted_ || is_lease_intact(file.content.get(), file.bytes())) continue;
    lease->is_wanted_ = true;
    lease->wanted_();
  }
}

FileLease::FileLease(FileLeases& leases, const OfferedFile& file, std::function<void()> wanted)
    : leases_(leases),
      file_(file),
      wanted_(std::move(wanted)),
      noticed_(leases.notice_changes_to(file.content.get())) {
  leases_.gate_.add(file);
  if (!is_lease_intact(file.content.get(), file.bytes())) {
    if (!has_kept_writers_out(file.content.get(), file.bytes())) {
      leases_.gate_.remove(file);
      leases_.stop_noticing(noticed_);
      throw std::system_error(EAGAIN, std::generic_category());
    }
    leases_.look_.soon();
  }
  leases_.leases_.insert(this);
}

// The descriptor is closed only later, and a writer may be waiting.
FileLease::~FileLease() {
  fcntl(file_.content.get(), F_SETLEASE, F_UNLCK);
  leases_.gate_.remove(file_);
  leases_.stop_noticing(noticed_);
  leases_.leases_.erase(this);
}

}  // namespace pagelend::pager
