#include "swap/raw_store.h"

#include <fcntl.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/random.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>

#include "store/disk.h"

namespace pagelend::swap {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kUnitBytes = uint64_t{1} << 20U;
constexpr uint32_t kPlainExtent = FIEMAP_EXTENT_LAST | FIEMAP_EXTENT_UNWRITTEN;

// Such a device writes to a file or to a program in its turn.
bool needs_more_than_a_disk(const fs::path& entry) {
  fs::path device = fs::canonical(entry);
  if (fs::exists(device / "partition")) device = device.parent_path();
  const auto is_a = [name = device.filename().native()](const char* kind) {
    return name.starts_with(kind);
  };
  std::error_code none;
  return std::ranges::any_of(std::array{"loop", "nbd", "ublk", "zd"}, is_a) ||
         std::ranges::any_of(fs::directory_iterator(device / "slaves", none),
                             needs_more_than_a_disk);
}

Reservation extents_of(const Fd& file, uint64_t bytes) {
  Reservation extents;
  for (uint64_t at = 0; at < bytes;) {
    alignas(fiemap) std::array<std::byte, sizeof(fiemap) + sizeof(fiemap_extent)> buffer{};
    auto* map = reinterpret_cast<fiemap*>(buffer.data());
    map->fm_start = at;
    map->fm_length = bytes - at;
    map->fm_extent_count = 1;
    must(ioctl(file.get(), FS_IOC_FIEMAP, map), "cannot find a file's blocks");
    const fiemap_extent& found = map->fm_extents[0];
    if (map->fm_mapped_extents != 1 || found.fe_logical != at || found.fe_length == 0 ||
        (found.fe_flags & ~kPlainExtent) != 0 ||
        (found.fe_physical | found.fe_length) % kSectorBytes != 0) {
      throw std::system_error(std::make_error_code(std::errc::not_supported),
                              "a file's blocks are encrypted, shared or not aligned");
    }
    if (extents.empty() || extents.back().offset + extents.back().bytes != found.fe_physical) {
      extents.push_back({found.fe_physical, 0});
    }
    const uint64_t length = std::min<uint64_t>(found.fe_length, bytes - at);
    extents.back().bytes += length;
    at += length;
  }
  return extents;
}

// A write to a wrong place would destroy somebody's file, so the map is not taken on trust.
void check_block(const Fd& file, uint64_t in_file, const Fd& device, uint64_t on_device) {
  alignas(kSectorBytes) std::array<std::byte, kSectorBytes> written{};
  alignas(kSectorBytes) std::array<std::byte, kSectorBytes> found{};
  must(getrandom(written.data(), 32, 0), "getrandom");
  must(pwrite(file.get(), written.data(), kSectorBytes, static_cast<off_t>(in_file)), "write");
  must(pread(device.get(), found.data(), kSectorBytes, static_cast<off_t>(on_device)), "read");
  if (found == written) return;
  throw std::system_error(std::make_error_code(std::errc::not_supported),
                          "a file's blocks are not where its file system says");
}

// Nothing may move them, not even a defragmenter that opens files by their numbers.
void pin_blocks(const Fd& file) {
  int flags = 0;
  must(ioctl(file.get(), FS_IOC_GETFLAGS, &flags), "cannot make a file immutable");
  flags |= FS_IMMUTABLE_FL;
  must(ioctl(file.get(), FS_IOC_SETFLAGS, &flags), "cannot make a file immutable");
}

}  // namespace

RawStore::RawStore(fs::path folder) : folder_(std::move(folder)) {
  struct statfs system = {};
  struct stat status = {};
  must(statfs(folder_.c_str(), &system), "cannot examine {}", folder_.native());
  must(stat(folder_.c_str(), &status), "cannot examine {}", folder_.native());
  number_ = status.st_dev;
  const fs::path entry = fmt::format("/sys/dev/block/{}:{}", major(number_), minor(number_));
  if ((system.f_type != EXT4_SUPER_MAGIC && system.f_type != XFS_SUPER_MAGIC) ||
      std::cmp_not_equal(system.f_bsize, kSectorBytes) || needs_more_than_a_disk(entry)) {
    throw std::runtime_error(
        fmt::format("swapping to {} could deadlock the machine. Put store_dir on ext4 or XFS with "
                    "blocks of 4 KiB, on a disk and not on a loop device, NBD or a ZFS volume",
                    folder_.native()));
  }
  const fs::path name = "/dev" / fs::canonical(entry).filename();
  device_ = std::make_shared<const Fd>(
      must(open(name.c_str(), O_RDWR | O_DIRECT | O_CLOEXEC),
           "swap must write to {}, which has store_dir. Run it outside containers, and if the "
           "device is busy, boot with bdev_allow_write_mounted=1",
           name.native()));
}

Reservation RawStore::reserve(uint64_t bytes) {
  Fd file(must(open(folder_.c_str(), O_TMPFILE | O_EXCL | O_RDWR | O_DIRECT | O_CLOEXEC, S_IRUSR),
               "cannot create a file in {}", folder_.native()));
  struct statfs system = {};
  must(fstatfs(file.get(), &system), "cannot examine {}", folder_.native());
  bytes = std::min(bytes, system.f_bavail * kSectorBytes / 2);
  bytes = std::max(bytes / kUnitBytes, uint64_t{1}) * kUnitBytes;
  must(fallocate(file.get(), 0, 0, static_cast<off_t>(bytes)), "cannot reserve space in {}",
       folder_.native());
  Reservation extents = extents_of(file, bytes);
  for (uint64_t at = 0; const Extent& extent : extents) {
    check_block(file, at, *device_, extent.offset);
    at += extent.bytes;
  }
  pin_blocks(file);
  // It could have been moved until now.
  if (extents_of(file, bytes) != extents) {
    throw std::system_error(std::make_error_code(std::errc::device_or_resource_busy),
                            "a file's blocks have moved");
  }
  files_.push_back(std::move(file));
  return extents;
}

}  // namespace pagelend::swap
