#pragma once

#include <sys/mman.h>

#include <memory>

#include "core/base/types.h"
#include "os/fd.h"

namespace pagelend::holder {

/// A whole file, for reading.
class MappedMemory {
 public:
  /// Throws std::system_error.
  explicit MappedMemory(int file) : size_(static_cast<size_t>(lseek(file, 0, SEEK_END))) {
    if (size_ == 0) return;
    start_ = mmap(nullptr, size_, PROT_READ, MAP_SHARED | MAP_NORESERVE, file, 0);
    must(start_ == MAP_FAILED ? -1 : 0, "cannot map what the last daemon has left");
    madvise(start_, size_, MADV_DONTDUMP);
  }
  MappedMemory(const MappedMemory&) = delete;
  MappedMemory& operator=(const MappedMemory&) = delete;
  ~MappedMemory() {
    if (size_ != 0) munmap(start_, size_);
  }

  Bytes bytes() const { return {static_cast<const std::byte*>(start_), size_}; }

 private:
  size_t size_;
  void* start_ = nullptr;
};

}  // namespace pagelend::holder
