#pragma once

#include <optional>
#include <vector>

#include "abi/control.h"
#include "abi/line_window.h"
#include "core/base/types.h"
#include "os/fd.h"

namespace pagelend::lines {

using job::Range;

/// The daemon's side of one process's window and seats. One thread calls it.
class SharedWindow {
 public:
  using Way = uint32_t;
  struct Place {
    /// `none`: all ways of its set await other lines.
    enum class State : uint8_t { fresh, awaited, filled, none };
    Way way;
    State state;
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
  /// `range` is whole pages of the kernel. What lies beyond the map's last leaf stays unmarked.
  void mark_absent(Range range);
  /// Clears the range's marks, and drops its lines, also those that are awaited.
  void withdraw(Range range);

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

  /// The tag that each way of a set has once it is filled. An empty way keeps only its turn.
  struct alignas(64) Tags {
    std::array<uint64_t, LineCache::kWays> of;
  };
  struct Set {
    /// Its ways in order of use, four bits each, the latest lowest.
    uint32_t order = 0;
    /// A bit for each way.
    uint8_t awaited = 0;
  };

  uint64_t& tag_of(size_t way) { return tags_[way / LineCache::kWays].of[way % LineCache::kWays]; }
  std::optional<size_t> way_of(uint64_t line) const;
  void use(size_t way);
  void empty(size_t way);
  /// Gives how many of them were set.
  size_t clear_marks(Range range);

  SharedFile window_;
  SharedFile seats_;
  std::vector<Tags> tags_;
  std::vector<Set> sets_;
  uint16_t leaves_ = 1;
};

}  // namespace pagelend::lines
