#include "seal/file_system.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <linux/openat2.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

#include <algorithm>
#include <tuple>

namespace pagelend {
namespace {

constexpr uint32_t kZfs = 0x2fc12fc1;
constexpr uint32_t kLustre = 0x0bd00bd0;
constexpr uint32_t kGpfs = 0x47504653;
constexpr uint32_t kBeeGfs = 0x19830326;

bool is_among(uint32_t type, std::initializer_list<uint32_t> types) {
  return std::ranges::count(types, type) > 0;
}

timespec time_of(const statx_timestamp& time) { return {time.tv_sec, time.tv_nsec}; }

}  // namespace

FileSystem::FileSystem(int file) {
  struct statfs system{};
  must(fstatfs(file, &system), "cannot examine its file system");
  type_ = static_cast<uint32_t>(system.f_type);
  is_nosuid_ = (system.f_flags & ST_NOSUID) != 0;
}

bool FileSystem::shows_every_writer() const {
  return has_true_ctime() || is_among(type_, {F2FS_SUPER_MAGIC, kZfs, TMPFS_MAGIC, RAMFS_MAGIC,
                                              SQUASHFS_MAGIC, EROFS_SUPER_MAGIC_V1});
}

bool FileSystem::has_true_ctime() const {
  return is_among(type_, {EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC});
}

bool FileSystem::keeps_ctime() const {
  return has_true_ctime() || is_file_server() || is_among(type_, {F2FS_SUPER_MAGIC, kZfs});
}

bool FileSystem::is_in_memory() const {
  return is_among(type_, {TMPFS_MAGIC, RAMFS_MAGIC, HUGETLBFS_MAGIC});
}

bool FileSystem::is_file_server() const {
  return is_among(type_, {NFS_SUPER_MAGIC, CEPH_SUPER_MAGIC, kLustre, kGpfs, kBeeGfs});
}

bool FileSystem::is_overlay() const { return type_ == OVERLAYFS_SUPER_MAGIC; }

std::string name_in_proc(int file) { return fmt::format("/proc/self/fd/{}", file); }

Fd find_regular_file(const std::filesystem::path& path, struct stat& status, int root) {
  open_how how{.flags = O_PATH | O_CLOEXEC, .resolve = RESOLVE_NO_SYMLINKS};
  if (root != AT_FDCWD) how.resolve |= RESOLVE_IN_ROOT;
  Fd named(static_cast<int>(syscall(SYS_openat2, root, path.c_str(), &how, sizeof how)));
  return fstat(named.get(), &status) == 0 && S_ISREG(status.st_mode) ? std::move(named) : Fd();
}

bool read_past_cache(int file) {
  return FileSystem(file).is_file_server() &&
         fcntl(file, F_SETFL, fcntl(file, F_GETFL) | O_DIRECT) == 0;
}

struct stat fresh_status(int file) {
  struct statx fresh{};
  must(statx(file, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_BASIC_STATS, &fresh),
       "cannot examine it");
  return {.st_dev = makedev(fresh.stx_dev_major, fresh.stx_dev_minor),
          .st_ino = fresh.stx_ino,
          .st_nlink = fresh.stx_nlink,
          .st_mode = fresh.stx_mode,
          .st_uid = fresh.stx_uid,
          .st_gid = fresh.stx_gid,
          .st_size = static_cast<off_t>(fresh.stx_size),
          .st_mtim = time_of(fresh.stx_mtime),
          .st_ctim = time_of(fresh.stx_ctime)};
}

// The known file servers' clients do that themselves. A read-only file system has no sync.
struct stat settled_status(int file) {
  if (FileSystem(file).is_unknown() && fdatasync(file) != 0 && errno != EINVAL && errno != EROFS) {
    must(-1, "cannot save what has been written to it");
  }
  return fresh_status(file);
}

bool shows_own_ctime(const struct stat& status) {
  return std::tie(status.st_ctim.tv_sec, status.st_ctim.tv_nsec) >
         std::tie(status.st_mtim.tv_sec, status.st_mtim.tv_nsec);
}

}  // namespace pagelend
