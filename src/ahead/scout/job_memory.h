#pragma once

#include <unistd.h>

#include <algorithm>
#include <vector>

#include "ahead/sighting.h"
#include "core/base/types.h"
#include "os/fd.h"

namespace pagelend::ahead {

/// A process's memory as /proc shows it, for its code and its symbols. Runs read data in place.
class JobMemory {
 public:
  /// The first address of a mapping, and the one after its last.
  using Span = std::pair<uint64_t, uint64_t>;

  /// Takes descriptors of /proc/PID/mem and pagemap.
  JobMemory(Fd memory, Fd pagemap) : memory_(std::move(memory)), pagemap_(std::move(pagemap)) {}

  /// Returns how many bytes could be read, from the start. Reading an absent page would have
  /// effects: it fills a hole in shared memory, waits for a file's server, or makes page tables.
  size_t read_present(uint64_t address, MutableBytes into) const {
    if (!can_be_mapped(address)) return 0;
    size_t bytes = 0;
    while (bytes < into.size() && is_present(address + bytes)) {
      bytes += kSmallPageBytes - (address + bytes) % kSmallPageBytes;
    }
    if (bytes == 0) return 0;
    const ssize_t got = pread(memory_.get(), into.data(), std::min(bytes, into.size()),
                              static_cast<off_t>(address));
    return got < 0 ? 0 : static_cast<size_t>(got);
  }

  /// A page of shared memory can become a hole just after it was seen present. So of all pages that
  /// are not anonymous, `read_present` reads only those of these mappings, which are in order.
  void allow_files(std::vector<Span> mappings) { files_ = std::move(mappings); }

  /// Whether the page can be read without any effect.
  bool is_present(uint64_t address) const {
    uint64_t entry = 0;
    const auto offset = static_cast<off_t>(address / kSmallPageBytes * sizeof entry);
    if (pread(pagemap_.get(), &entry, sizeof entry, offset) <= 0 || (entry & kPresent) == 0)
      return false;
    if ((entry & kOfFile) == 0) return true;
    const auto file = std::ranges::upper_bound(files_, address, {}, &Span::second);
    return file != files_.end() && file->first <= address;
  }

 private:
  static constexpr uint64_t kPresent = uint64_t{1} << 63U;
  static constexpr uint64_t kOfFile = uint64_t{1} << 61U;

  Fd memory_;
  Fd pagemap_;
  std::vector<Span> files_;
};

}  // namespace pagelend::ahead
