#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "agent/control.h"
#include "ahead/stubs/window.h"
#include "core/base/types.h"
#include "os/fd.h"

namespace pagelend::lines {

using job::Range;

/// The daemon's side of one process's window and seats. One thread calls it.
class SharedWindow {
 public:
  /// Names one way of the cache for as long as it is meant for one line.
  using Ticket = uint64_t;
  struct Place {
    enum class State : uint8_t { fresh, awaited, filled };
    Ticket ticket;
    State state;
  };

  /// `lines` is a power of two, from 256 to LineCache::kMaxLines. Throws std::system_error.
  explicit SharedWindow(size_t lines);

  /// Nobody can write the window through its descriptor, or resize either file.
  int window_fd() const { return window_.fd.get(); }
  int seats_fd() const { return seats_.fd.get(); }
  Window& window() const { return *static_cast<Window*>(window_.memory); }
  Seats& seats() const { return *static_cast<Seats*>(seats_.memory); }
  size_t lines() const { return ways_.size(); }

  /// At most Window::kMaxPatches.
  void add_patch(const Patch& patch) {
    window().patches.at(window().patch_count) = patch;
    ++window().patch_count;
  }

  bool is_absent(uint64_t address) const { return window().map.is_absent(address); }
  /// `range` is whole pages of the kernel. What lies beyond the map's last leaf stays unmarked.
  void mark_absent(Range range);
  /// Clears the range's marks, drops its lines and voids their tickets.
  void withdraw(Range range);

  /// Finds the line's way, or else takes the one of its set that was used longest ago.
  Place place(uint64_t line);
  bool has(uint64_t line) const;
  /// Whether the ticket's line has been asked for urgently. The ticket is not void.
  bool is_hurried(Ticket ticket) const;
  void set_hurried(Ticket ticket);
  /// Starts to load what `place` will read for this line.
  void expect_place(uint64_t line) const;
  /// Starts to load what `fill` will write.
  void expect_fill(Ticket ticket) const;
  /// These do nothing if the ticket is void. `bytes` is one line.
  void fill(Ticket ticket, Bytes bytes);
  void cancel(Ticket ticket);

  /// These two are for a ticket that is not yet filled. The first gives parts of the line that
  /// `fill` must leave alone: a bit for each kPresetBytes, and those parts in a row. Parts that
  /// were preset before stay so, since the answer to an earlier request may still come.
  void preset(Ticket ticket, uint32_t parts, Bytes bytes);
  static constexpr size_t kPresetBytes = kLineBytes / 32;
  /// Lets the process write in the line, if the window takes edits.
  void open_edits(Ticket ticket);
  /// From now on it does.
  void take_edits() { window().cache.takes_edits = 1; }
  bool takes_edits() const { return window().cache.takes_edits != 0; }
  /// Hears of each line that has been written, as it is dropped. It must not use the window.
  using Edited = std::function<void(uint64_t address, Bytes before, Bytes after)>;
  Edited edited;
  /// Seals the edits in the files of a daemon that has gone, and reports them. It may be repeated,
  /// and the last that the daemon reported may come again. The addresses come from the job. Throws
  /// std::system_error.
  static void collect_abandoned(int window_fd, int seats_fd, const Edited& edited);
  /// Drops up to this many of the lines that can be written. False if there is none left.
  bool drop_editable(size_t count);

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

  std::optional<size_t> way_of(uint64_t line) const;
  std::optional<size_t> way_for(Ticket ticket) const;
  void use(size_t way);
  void empty(size_t way);
  /// Gives how many of them were set.
  size_t clear_marks(Range range);

  SharedFile window_;
  SharedFile seats_;
  /// The tag that each way has once it is filled. An empty way keeps only its turn.
  std::vector<uint64_t> ways_;
  /// For each set, its ways in order of use, four bits each, the latest lowest.
  std::vector<uint32_t> orders_;
  /// For each way, the parts that are preset, whether its edits are open, and `is_hurried`.
  struct Extras {
    uint32_t preset = 0;
    bool is_editable = false;
    bool is_hurried = false;
  };
  std::vector<Extras> extras_;
  size_t editable_ = 0;
  /// Where the search for editable lines stands.
  size_t hand_ = 0;
  uint16_t leaves_ = 1;
};

}  // namespace pagelend::lines
