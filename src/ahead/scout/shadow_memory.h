#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "ahead/messages.h"
#include "ahead/scout/job_memory.h"
#include "ahead/scout/line_view.h"
#include "ahead/scout/machine_state.h"
#include "ahead/scout/stacks.h"

namespace pagelend::ahead {

/// Memory as each strand of a run sees it: copies of the lines that have been used lately.
///
/// A strand that is split off sees what the first had written until then, and its own stores. So a
/// line of the first strand gets a new version when it is written while others may need the old.
/// When the copies are full a cold one is dropped, at worst with what the first strand wrote there.
class ShadowMemory {
 public:
  /// Calls `sighted` when a line is taken from the job or is missing, and when it is first written.
  ShadowMemory(const JobMemory& job, LineTable& table, size_t bytes,
               std::function<void(Sighting)> sighted);

  /// Forgets every copy and all strands but the first, and copies its stack. If the run `waits`,
  /// `access` fails at a missing page. Otherwise that reads as zeros.
  void start(const Registers& registers, bool waits);

  /// Where these bytes are, until the next call. `size` is at most a line. Null if the strand must
  /// wait for `lacking`, or if that is 0 and the strand cannot go on.
  std::byte* access(uint64_t address, size_t size, bool write);
  /// The same for bytes that the view serves. What is written there is lost.
  std::byte* access_lines(const LineView& view, uint64_t address, size_t size);
  bool waits() const { return waits_; }
  uint64_t lacking() const { return lacking_; }
  /// False if `access` has failed. It may then have copied a part.
  bool copy(uint64_t to, uint64_t from, size_t size);

  /// Whether a strand that lacked this address can go on.
  bool has_come(uint64_t address);
  /// The page will not come, so it reads as zeros.
  void give_up(uint64_t address);

  /// Gives a strand the view that the first, which must be running, has now, but for the word at
  /// the top of the stack.
  void split(size_t strand, uint64_t stack_pointer, uint64_t top);
  void switch_to(size_t strand);
  void end(size_t strand);

  size_t bytes() const { return lines_.size() * kLineBytes; }
  /// Whether one more strand is likely to find room.
  bool has_room() const { return own_lines_ < lines_.size() * 3 / 8; }

 private:
  /// The owner of a line that is as the job has it.
  static constexpr uint16_t kJob = kMaxStrands;

  struct alignas(64) Copy : std::array<std::byte, kLineBytes> {};
  struct Line {
    uint64_t address = LineSlot::kNoLine;
    /// Newer versions come first.
    Line* next_in_bucket = nullptr;
    /// The epoch of the first strand that sees it, and of the first that sees a newer version.
    uint32_t since = 0;
    uint32_t until = UINT32_MAX;
    uint16_t owner = kJob;
    bool is_used = false;
  };
  struct View {
    /// How many strands were split off before it.
    uint32_t epoch = 0;
    bool is_live = false;
    /// What it has written, unless it is the first.
    std::vector<Line*> own;
  };

  static size_t slot_of(uint64_t address) {
    return (address >> kLineBits) % std::tuple_size_v<LineTable>;
  }
  std::byte* copy_of(const Line& line) { return copies_[&line - lines_.data()].data(); }
  Line*& bucket_of(uint64_t address, uint16_t owner);
  Line* find(uint64_t address, uint16_t owner);
  Line* load(uint64_t address);
  std::byte* read(uint64_t address);
  std::byte* write(uint64_t address);
  std::byte* show(uint64_t address, std::byte* copy, bool is_writable, bool is_for_all);
  Line& add(uint64_t address, uint16_t owner, const std::byte* bytes);
  Line& take_line();
  void drop(Line& line);
  void hide(uint64_t address);
  void hide_shown();
  void report(Sighting sighting) const;
  std::byte* join(uint64_t address, size_t size, bool write);
  void write_back_joined();

  const JobMemory& job_;
  LineTable& table_;
  std::function<void(Sighting)> sighted_;
  Stacks stacks_;
  std::unique_ptr<Copy[]> copies_;  // NOLINT(*-avoid-c-arrays): only the used ones take memory.
  std::vector<Line> lines_;
  std::vector<Line*> buckets_;
  std::vector<Line*> free_;
  /// The clock's hand. It starts again with each run.
  size_t taken_ = 0;
  /// Of the first strand, and of all others.
  size_t first_lines_ = 0;
  size_t own_lines_ = 0;

  std::array<View, kMaxStrands> views_;
  uint16_t strand_ = 0;
  uint32_t oldest_epoch_ = 0;
  /// Lines in the table that another strand may see differently, apart from the view's own.
  std::vector<uint64_t> shown_;

  bool waits_ = false;
  uint64_t lacking_ = 0;
  /// Numbers of pages, as far as a small table remembers.
  std::array<uint64_t, 256> given_up_{};

  /// Stands in for bytes that span two lines.
  Copy joined_{};
  uint64_t joined_address_ = 0;
  size_t joined_written_ = 0;
};

}  // namespace pagelend::ahead
