#include "agent/opened_files.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

#include <algorithm>

#include "agent/grant.h"

namespace pagelend::agent {
namespace {

/// Descriptors share places, and one that has lost its place is not offered.
constinit std::atomic<uint64_t> digests[1024];

std::atomic<uint64_t>& digest_place(int fd) {
  return digests[static_cast<unsigned>(fd) % std::size(digests)];
}

/// False for a file on a block device, or no regular file.
bool may_have_server(int fd, int freshness, struct statx& status) {
  return !failed(sys(SYS_statx, fd, "", AT_EMPTY_PATH | freshness, STATX_BASIC_STATS, &status)) &&
         S_ISREG(status.stx_mode) && status.stx_dev_major == 0;
}

uint64_t digest_of(int fd, const struct statx& status) {
  uint64_t digest = fd;
  for (const uint64_t field :
       {uint64_t{status.stx_dev_minor}, uint64_t{status.stx_ino}, uint64_t{status.stx_size},
        static_cast<uint64_t>(status.stx_ctime.tv_sec), uint64_t{status.stx_ctime.tv_nsec},
        static_cast<uint64_t>(status.stx_mtime.tv_sec), uint64_t{status.stx_mtime.tv_nsec}}) {
    digest = (digest ^ field) * 0x9e3779b97f4a7c15U;
    digest ^= digest >> 32U;
  }
  return digest;
}

// Asking takes a round trip, so the last answer is kept.
bool may_work_by_name(int fd, uint32_t device) {
  constexpr uint32_t kTypes[] = {FUSE_SUPER_MAGIC, CIFS_SUPER_MAGIC, SMB2_SUPER_MAGIC, V9FS_MAGIC};
  static uint32_t last_by_handle = 0;
  if (device == last_by_handle) return false;
  struct statfs system{};
  if (failed(sys(SYS_fstatfs, fd, &system))) return true;
  if (std::ranges::count(kTypes, static_cast<uint32_t>(system.f_type)) > 0) return true;
  last_by_handle = device;
  return false;
}

}  // namespace

// The program's own seccomp filter may not allow statx.
// What the kernel has cached is from before the open, or else costs only the paging of the file.
void note_opened(int fd) {
  struct statx status{};
  if (may_open_files() && may_have_server(fd, AT_STATX_DONT_SYNC, status))
    digest_place(fd) = digest_of(fd, status);
}

void forget_opened(int fd) {
  if (digest_place(fd) != 0) digest_place(fd) = 0;
}

bool is_still_named(int fd) {
  if (!may_open_files()) {
    struct stat file{};
    return !failed(sys(SYS_fstat, fd, &file)) &&
           (major(file.st_dev) != 0 || !may_work_by_name(fd, minor(file.st_dev)));
  }
  struct statx status{};
  if (!may_have_server(fd, AT_STATX_DONT_SYNC, status) ||
      !may_work_by_name(fd, status.stx_dev_minor))
    return true;
  return may_have_server(fd, AT_STATX_FORCE_SYNC, status) &&
         digest_place(fd) == digest_of(fd, status);
}

}  // namespace pagelend::agent
