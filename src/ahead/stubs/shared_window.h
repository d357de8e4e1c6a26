#pragma once

#include <optional>
#include <vector>

#include "abi/control.h"
#include "abi/line_window.h"
#include "core/base/published_words.h"
#include "core/base/types.h"
#include "os/fd.h"

namespace pagelend::lines {

using job::Range;

/// The daemon's side of one process's window and seats. One thread places and settles lines. The
/// loop marks and withdraws pages meanwhile, and neither waits for the other.
class SharedWindow {
 public:
  using Way = uint32_t;
  struct Place {
    /// `none`: all ways of its set await other lines.
    enum class State : uint8_t { fresh, awaited, filled, none };
    Way way;
    State state;
  };
  /// Where a line can be had for as long as its page stays marked.
  struct Origin {
    uint64_t version = 0;
    PageIndex page = 0;
    uint16_t route = 0;
    uint8_t line = 0;
  };

  /// `lines` is a power of two, from 256 to LineCache::kMaxLines. Throws std::system_error.
  explicit SharedWindow(size_t lines);

  /// Nobody can write the window through its descriptor, or resize either file.
  int window_fd() const { return window_.fd.get(); }
  int seats_fd() const { return seats_.fd.get(); }
  Window& window() const { return *static_cast<Window*>(window_.memory); }
  Seats& seats() const { return *static_cast<Seats*>(seats_.memory); }
  size_t lines() const { return sets_.size() * LineCache::kWays; }

  /// At most Window::kMaxPatches.
  void add_patch(const Patch& patch) {
    window().patches.at(window().patch_count) = patch;
    ++window().patch_count;
  }

  bool is_absent(uint64_t address) const { return window().map.is_absent(address); }
  bool may_have_line(uint64_t address) const {
    return address >= job::kOsPageBytes && LineCache::can_have(address >> kLineBits) &&
           is_absent(address);
  }
  /// `range` is whole pages of the kernel. What lies beyond the map's last leaf stays unmarked.
  void mark_absent(Range range);
  /// Clears the range's marks and origins, and drops its lines, also those that are awaited.
  void withdraw(Range range);
  /// For the loop. It holds for all lines of that one of the kernel's pages, if that is marked.
  void set_origin(uint64_t address, const std::optional<Origin>& origin);
  std::optional<Origin> origin_of(uint64_t address) const;
  size_t bytes_of_origins() const { return origins_.bytes(); }

  void set_listening(bool is_listening) const;
  void wake(size_t seat) const;

  /// Finds the line's way, or else takes the one of its set that was used longest ago. The bytes of
  /// a fresh one are the caller's until `settle`, even if its line is dropped, and any thread may
  /// write them.
  Place place(uint64_t line);
  std::byte* bytes_of(Way way) const { return window().cache.bytes[way].data(); }
  /// Zero if it has been dropped.
  uint64_t line_in(Way way) const;
  /// True if the process can now read the line, which takes that it `has_come`.
  bool settle(Way way, bool has_come);
  bool has(uint64_t line) const;
  /// Starts to load what `place` will use for this line.
  void expect_place(uint64_t line) const;
  void expect_settle(Way way) const;

 private:
  struct SharedFile {
    SharedFile(size_t bytes, int seals);
    SharedFile(const SharedFile&) = delete;
    SharedFile& operator=(const SharedFile&) = delete;
    ~SharedFile();

    Fd fd;
    size_t bytes;
    void* memory = nullptr;
  };

  struct Set {
    /// Its ways in order of use, four bits each, the latest lowest.
    uint32_t order = 0;
    /// A bit for each way.
    uint8_t awaited = 0;
  };

  std::atomic<uint64_t>& tag_of(size_t way) const { return window().cache.tags[way]; }
  std::optional<size_t> way_of(uint64_t line) const;
  void use(size_t way);
  /// Empties the way if it has one of these lines.
  void drop(size_t way, Range lines);
  /// Gives how many of them were set.
  size_t clear_marks(Range range);

  SharedFile window_;
  SharedFile seats_;
  /// Two words for each bit of the map: all but the version, and the version.
  PublishedWords origins_;
  std::vector<Set> sets_;
  uint16_t leaves_ = 1;
};

}  // namespace pagelend::lines
