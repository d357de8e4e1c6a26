#include "files/mount/open_folder.h"

#include <dirent.h>
#include <sys/syscall.h>

#include "files/mount/errors.h"
#include "seal/file_system.h"

namespace pagelend::mount {

bool is_shown(std::string_view name, mode_t mode) {
  return !name.ends_with(kSealSuffix) && (S_ISREG(mode) || S_ISDIR(mode) || S_ISLNK(mode));
}

OpenFolder::OpenFolder(const Found& found, const Version& version)
    : folder_(open_for_reading(found.fd())), version_(version) {}

std::vector<char> OpenFolder::read_from(uint64_t offset, size_t room) const {
  std::vector<char> batch(room);
  must(lseek(folder_.get(), static_cast<off_t>(offset), SEEK_SET), "lseek");
  batch.resize(static_cast<size_t>(
      must(syscall(SYS_getdents64, folder_.get(), batch.data(), batch.size()), "getdents64")));
  return batch;
}

std::string OpenFolder::list(uint64_t offset, size_t room, Inodes& inodes) {
  const std::scoped_lock lock(mutex_);
  if (!has_begun_ && offset != 0) {
    // The offset is another opening's. A source that counts positions takes its list at the start.
    read_from(0, room);
    require(FileSystem(folder_.get()).keeps_ctime() ||
                Version::of(fresh_status(folder_.get())) == version_,
            EIO);
  }
  has_begun_ = true;
  std::string entries;
  while (entries.empty()) {
    const std::vector<char> batch = read_from(offset, room);
    if (batch.empty()) break;
    for (size_t at = 0; at < batch.size();) {
      const auto* entry = reinterpret_cast<const dirent64*>(&batch[at]);
      const std::string_view name = &batch[at + offsetof(dirent64, d_name)];
      at += entry->d_reclen;
      offset = static_cast<uint64_t>(entry->d_off);
      if (!is_shown(name, entry->d_type == DT_UNKNOWN ? S_IFREG : DTTOIF(entry->d_type))) continue;
      const size_t end = entries.size() + FUSE_DIRENT_ALIGN(FUSE_NAME_OFFSET + name.size());
      if (end > room) return entries;
      const fuse_dirent head{inodes.number_of(version_.device, entry->d_ino), offset,
                             static_cast<uint32_t>(name.size()), entry->d_type};
      entries.append(reinterpret_cast<const char*>(&head), FUSE_NAME_OFFSET)
          .append(name)
          .resize(end);
    }
  }
  return entries;
}

}  // namespace pagelend::mount
