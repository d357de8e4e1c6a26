#include "store/disk_space.h"

#include <sys/stat.h>
#include <sys/vfs.h>

namespace pagelend {

DiskSpace::File::File(std::shared_ptr<DiskSpace> space, Fd fd, bool temporary)
    : space_(std::move(space)), fd_(std::move(fd)), temporary_(temporary) {
  measure();
}

DiskSpace::File::~File() {
  fd_ = Fd();
  space_->measure();
  count(0);
}

void DiskSpace::File::measure() {
  {
    const std::scoped_lock lock(space_->measuring_);
    struct stat status{};
    if (fstat(fd_.get(), &status) == 0) count(static_cast<uint64_t>(status.st_blocks) * S_BLKSIZE);
  }
  space_->measure();
}

void DiskSpace::File::count(uint64_t stored_bytes) {
  const uint64_t before = stored_bytes_.exchange(stored_bytes);
  if (temporary_) space_->temporary_bytes_ += stored_bytes - before;
}

void DiskSpace::measure() {
  const std::scoped_lock lock(measuring_);
  struct statfs system{};
  if (fstatfs(folder_.get(), &system) == 0) {
    free_bytes_ = system.f_bavail * static_cast<uint64_t>(system.f_frsize);
  }
}

}  // namespace pagelend
