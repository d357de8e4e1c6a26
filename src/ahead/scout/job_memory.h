#pragma once

#include <unistd.h>

#include "core/base/types.h"
#include "os/fd.h"

namespace pagelend::ahead {

/// A read-only view of a process's memory. Reading a page that awaits its userfaultfd neither
/// blocks nor tells the handler: it fails, as at an address that is not mapped.
class JobMemory {
 public:
  /// Takes a descriptor of /proc/PID/mem.
  explicit JobMemory(Fd memory) : memory_(std::move(memory)) {}

  /// Returns how many bytes could be read, from the start.
  size_t read(uint64_t address, MutableBytes into) const {
    if (!can_be_mapped(address)) return 0;
    const ssize_t got = pread(memory_.get(), into.data(), into.size(), static_cast<off_t>(address));
    return got < 0 ? 0 : static_cast<size_t>(got);
  }

  static bool can_be_mapped(uint64_t address) {
    return address >= uint64_t{1} << 16U && address < uint64_t{1} << 47U;
  }

 private:
  Fd memory_;
};

}  // namespace pagelend::ahead
