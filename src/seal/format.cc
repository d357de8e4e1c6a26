#include "seal/format.h"

#include <linux/magic.h>
#include <sys/statvfs.h>
#include <sys/vfs.h>

#include <algorithm>

#include "core/base/codec.h"
#include "os/fd.h"

namespace pagelend {
namespace {

constexpr std::string_view kSuffix = ".pagelend-seal";

/// NFS, Ceph, Lustre, GPFS and BeeGFS.
constexpr std::array<int64_t, 5> kFileServers{NFS_SUPER_MAGIC, CEPH_SUPER_MAGIC, 0x0bd00bd0,
                                              0x47504653, 0x19830326};

struct statfs file_system_of(int file) {
  struct statfs system{};
  must(fstatfs(file, &system), "cannot examine its file system");
  return system;
}

int64_t nanoseconds(const timespec& time) {
  return static_cast<int64_t>(static_cast<uint64_t>(time.tv_sec) * std::nano::den + time.tv_nsec);
}

}  // namespace

FileIdentity FileIdentity::of(const struct stat& status) {
  return {static_cast<uint64_t>(status.st_size), status.st_ino, nanoseconds(status.st_ctim),
          nanoseconds(status.st_mtim)};
}

Duration FileIdentity::rest_of_tick() const {
  const Duration tick = ctime_ns % std::nano::den == 0 ? Duration(2s) : Duration(20ms);
  const Duration age = std::chrono::system_clock::now().time_since_epoch() - Duration(ctime_ns);
  return std::min(tick - age, tick);
}

Sha256 fingerprint_of(uint64_t file_bytes, std::span<const Sha256> groups) {
  std::vector<std::byte> input;
  encode(SealHeader::kVersion, input);
  encode(file_bytes, input);
  encode(sha256(std::as_bytes(groups)), input);
  return sha256(input);
}

std::filesystem::path seal_path(const std::filesystem::path& file) {
  return file.parent_path() / ("." + file.filename().string() + std::string(kSuffix));
}

bool is_seal_path(const std::filesystem::path& path) {
  return path.filename().string().find(kSuffix) != std::string::npos;
}

bool is_in_memory(int file) {
  const auto type = file_system_of(file).f_type;
  return type == TMPFS_MAGIC || type == RAMFS_MAGIC || type == HUGETLBFS_MAGIC;
}

bool has_true_ctime(int file) {
  const auto type = file_system_of(file).f_type;
  return type == EXT4_SUPER_MAGIC || type == XFS_SUPER_MAGIC || type == BTRFS_SUPER_MAGIC;
}

bool is_served_by_program(int file) { return file_system_of(file).f_type == FUSE_SUPER_MAGIC; }

bool has_true_owners(int file) {
  const struct statfs system = file_system_of(file);
  return (system.f_flags & ST_NOSUID) == 0 || std::ranges::count(kFileServers, system.f_type) > 0;
}

size_t read_at(int file, uint64_t offset, MutableBytes out) {
  size_t done = 0;
  while (done < out.size()) {
    const ssize_t count =
        must(pread(file, &out[done], out.size() - done, static_cast<off_t>(offset + done)),
             "cannot read it");
    if (count == 0) break;
    done += count;
  }
  return done;
}

}  // namespace pagelend
