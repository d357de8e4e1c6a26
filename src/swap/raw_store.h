#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "os/fd.h"

namespace pagelend::swap {

/// Space on a block device.
struct Extent {
  uint64_t offset = 0;
  uint64_t bytes = 0;

  bool operator==(const Extent&) const = default;
};
using Reservation = std::vector<Extent>;

/// The block device under the backing store. The kernel swaps from inside file systems, while it
/// holds their journals, so what it swaps to must not need one. As for the kernel's own swap files,
/// the file system only sets blocks aside, which are then read and written past it.
class RawStore {
 public:
  /// Throws std::runtime_error, with what to change, if `folder` does not allow that.
  explicit RawStore(std::filesystem::path folder);

  /// It is open for direct I/O.
  const std::shared_ptr<const Fd>& device() const { return device_; }
  dev_t number() const { return number_; }

  /// Sets aside `bytes`, or half of the free space if that is less, for as long as this object
  /// lives. It waits for the journal. One thread at a time may call it. Throws std::system_error.
  Reservation reserve(uint64_t bytes);

 private:
  std::filesystem::path folder_;
  dev_t number_ = 0;
  std::shared_ptr<const Fd> device_;
  std::vector<Fd> files_;
};

}  // namespace pagelend::swap
