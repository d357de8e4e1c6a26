#pragma once

#include <fcntl.h>
#include <sys/ioctl.h>

#include <iterator>
#include <optional>

#include "agent/base/system.h"

namespace pagelend::agent {

/// Tells which halves of this process have content, in memory or in swap. mincore would take a
/// swapped one for a missing one.
class PageMap {
 public:
  PageMap() : file_(sys(SYS_open, "/proc/thread-self/pagemap", O_RDONLY | O_CLOEXEC)) {}
  PageMap(const PageMap&) = delete;
  PageMap& operator=(const PageMap&) = delete;
  ~PageMap() { sys(SYS_close, file_); }

  /// Gives an entry for each half. False if the process may not look, having changed its user.
  bool read(Range range, uint64_t* entries) const {
    const auto bytes = static_cast<long>(range.bytes() / kOsPageBytes * sizeof *entries);
    return sys(SYS_pread64, file_, entries, bytes, range.start / kOsPageBytes * sizeof *entries) ==
           bytes;
  }
  /// At least the range's resident bytes. It is quick in a range that is mostly untouched.
  size_t most_resident_bytes(Range range) const {
    return most_bytes(range, kPresent).value_or(range.bytes());
  }
  bool is_surely_empty(Range range) const { return most_bytes(range, kPresent | kSwapped) == 0; }
  /// Until somebody clears them every page shows one, on a kernel that has them.
  bool has_all_soft_dirty_bits() const { return shows_soft_dirty_bit(&kNeverWritten, 1); }
  bool has_cleared_soft_dirty_bits() const {
    if (!shows_soft_dirty_bit(&kNeverWritten, 0)) return false;
    const volatile char written = 1;
    return shows_soft_dirty_bit(&written, 1);
  }
  /// The top two bits mean present and swapped.
  static bool has_content(uint64_t entry) { return entry >> 62U != 0; }
  static bool is_present(uint64_t entry) { return entry >> 63U != 0; }
  /// It is present, and mapped nowhere else.
  static bool is_own(uint64_t entry) { return is_present(entry) && (entry >> 56U & 1U) != 0; }
  static bool is_swapped(uint64_t entry) { return entry >> 62U == 1; }

 private:
  /// Kinds of page in PAGEMAP_SCAN, of Linux 6.7.
  static constexpr uint64_t kPresent = 8;
  static constexpr uint64_t kSwapped = 16;

  static constexpr char kNeverWritten = 1;

  bool shows_soft_dirty_bit(const volatile void* byte, uint64_t bit) const {
    const uintptr_t half = round_down(reinterpret_cast<uintptr_t>(byte), kOsPageBytes);
    uint64_t entry = 0;
    return read(pages_at(half, kOsPageBytes), &entry) && (entry >> 55U & 1U) == bit;
  }

  std::optional<size_t> most_bytes(Range range, uint64_t kinds) const {
    struct Run {
      Range range;
      uint64_t kinds;
    } runs[16] = {};
    struct {
      uint64_t bytes, flags;
      Range range;
      uint64_t reached;
      Run* runs;
      uint64_t most_runs, most_pages, inverted, all_of, any_of, returned;
    } scan{.bytes = sizeof scan,
           .range = range,
           .runs = runs,
           .most_runs = std::size(runs),
           .any_of = kinds};
    const long found = sys(SYS_ioctl, file_, _IOWR('f', 16, scan), &scan);
    if (failed(found)) return std::nullopt;
    size_t bytes = range.end - scan.reached;
    for (const Run& run : runs) bytes += run.range.bytes();
    return bytes;
  }

  long file_;
};

}  // namespace pagelend::agent
