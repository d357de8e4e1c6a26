#include "agent/files/opened_files.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

#include <algorithm>
#include <utility>

#include "agent/files/index_reads.h"
#include "agent/files/offer.h"
#include "agent/files/one_read.h"
#include "agent/files/open_indexes.h"
#include "agent/hooks/grant.h"

namespace pagelend::agent {
namespace {

/// Descriptors share places, and one that has lost its place is not offered.
constinit std::atomic<uint64_t> digests[1024];

std::atomic<uint64_t>& digest_place(int fd) {
  return digests[static_cast<unsigned>(fd) % std::size(digests)];
}

bool may_be_served(const struct stat& status) {
  return S_ISREG(status.st_mode) && may_have_server(status.st_dev);
}

uint64_t digest_of(int fd, const struct stat& status) { return name_of(Version::of(status)) + fd; }

// Asking takes a round trip, so the last answer is kept.
bool may_work_by_name(int fd, uint32_t device) {
  constexpr uint32_t kTypes[] = {FUSE_SUPER_MAGIC, CIFS_SUPER_MAGIC, SMB2_SUPER_MAGIC, V9FS_MAGIC};
  static constinit std::atomic<uint32_t> last_by_handle = 0;
  if (device == last_by_handle) return false;
  struct statfs system{};
  if (failed(sys(SYS_fstatfs, fd, &system))) return true;
  if (std::ranges::count(kTypes, static_cast<uint32_t>(system.f_type)) > 0) return true;
  last_by_handle = device;
  return false;
}

// The cached status may be out of date, or be that of a file which has taken the name since the
// open. So this looks at an index again, and makes its descriptor as if the program had opened it
// after that look. False if it cannot.
bool open_after_look(int fd, struct stat& status) {
  HandlersWait waiter;
  waiter.may_wait();
  if (waiter.on_own_stack([fd] { return is_named_or_sealed(fd); }) == 0) return true;
  const long flags = sys(SYS_fcntl, fd, F_GETFL);
  if ((flags & O_ACCMODE) != O_RDONLY) return false;
  const LocksKeptOut no_locks;
  if (waiter.on_own_stack([fd] { return LocksKeptOut::may_close_twin_of(fd); }) == 0) return false;
  if (!look_at(fd, AT_STATX_FORCE_SYNC, status)) return false;
  const long later = sys(SYS_open, name_in_proc(fd).data(), (flags & ~O_NOFOLLOW) | O_CLOEXEC);
  sys(SYS_dup3, later, fd, sys(SYS_fcntl, fd, F_GETFD) != 0 ? O_CLOEXEC : 0);
  sys(SYS_close, later);
  return !failed(later);
}

}  // namespace

uint64_t name_of(const Version& version) {
  const auto& file = version.file;
  return mixed(mixed(mixed(mixed(mixed(1, version.device), file.inode), file.size), file.ctime_ns),
               file.mtime_ns);
}

// Seccomp filters often forbid statx, and nothing tells of an inherited one. The older call takes
// its flags too, but only together with a path.
bool look_at(int fd, int freshness, struct stat& status) {
  return may_open_files() &&
         !failed(sys(SYS_newfstatat, AT_FDCWD, name_in_proc(fd).data(), &status, freshness));
}

std::optional<Version> cached_version(int fd) {
  struct stat status{};
  if (failed(sys(SYS_fstat, fd, &status)) && !look_at(fd, AT_STATX_DONT_SYNC, status)) return {};
  return Version::of(status);
}

// A root may have no /proc.
std::optional<Version> fresh_version(int fd) {
  struct stat status{};
  if (failed(sys(SYS_fstat, fd, &status))) return {};
  if (may_be_served(status)) {
    if (may_work_by_name(fd, minor(status.st_dev))) sys(SYS_fdatasync, fd);
    if (!look_at(fd, AT_STATX_FORCE_SYNC, status) && failed(sys(SYS_fstat, fd, &status))) return {};
  }
  return Version::of(status);
}

void note_opened(int fd) {
  struct stat status{};
  if (!look_at(fd, AT_STATX_DONT_SYNC, status)) return;
  if (may_be_served(status)) {
    const bool is_opened_file =
        !may_work_by_name(fd, minor(status.st_dev)) ||
        (status.st_size > 0 && has_own_streams() && open_after_look(fd, status));
    digest_place(fd) = is_opened_file ? digest_of(fd, status) : 0;
  }
  look_for_index(fd, status);
}

// The status may be another file's by the time that the copy is read, so it takes the opening over.
int as_duplicate(int fd, int copy) {
  if (copy < 0 || copy == fd) return copy;
  if (opened_version(fd) && std::cmp_less(copy, known.size())) {
    HandlersWait waiter;
    std::optional<Opening> opening = find_opening(fd);
    if (opening && opening->seal == 0 && is_served_by_name(fd, opening->version.device)) {
      digest_place(copy) = digest_place(fd) - fd + copy;
      forget_opening(opening->fd = copy);
      if (opening->handle != 0) opening->handle = kNoHandleYet;
      if (keep_opening(*opening)) return copy;
    }
  }
  return as_new(copy);
}

void forget_opened(int fd) {
  if (digest_place(fd) != 0) digest_place(fd) = 0;
  forget_index(fd);
}

bool is_served_by_name(int fd, dev_t device) {
  return may_have_server(device) && may_work_by_name(fd, minor(device));
}

bool may_be_same_file(int fd, const Version& opened, const Version& now) {
  return opened.is_of_same_file(now) ||
         (opened.device == now.device && is_served_by_name(fd, now.device));
}

bool is_still_named(int fd) {
  struct stat status{};
  if (!look_at(fd, AT_STATX_DONT_SYNC, status) && failed(sys(SYS_fstat, fd, &status))) return false;
  if (!may_be_served(status) || !may_work_by_name(fd, minor(status.st_dev))) return true;
  return look_at(fd, AT_STATX_FORCE_SYNC, status) && digest_place(fd) == digest_of(fd, status);
}

}  // namespace pagelend::agent
