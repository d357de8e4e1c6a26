#pragma once

#include "ahead/runtime/job_view.h"

namespace pagelend::ahead::runtime {

/// Memory as each strand of a run sees it: the job's own, but for copies of the lines that have
/// been written. All zeros is new.
///
/// A strand that is split off sees what the first had written until then, and its own stores. So a
/// line of the first strand gets a new version when it is written while others may need the old.
/// When the copies are full a cold one is dropped, with what the first strand wrote there.
class Copies {
 public:
  /// Forgets every copy and all strands but the first, and copies its stack from this address up.
  void start(uint64_t stack);

  /// Where these bytes are, until the next call. `size` is at most a line. 0 if the strand must
  /// wait for MachineState::lacking, or if that is 0 and the strand cannot go on.
  Place access(uint64_t address, size_t size, bool write);
  /// The same for a patched load or store. What is written to a fetched line is lost.
  Place access_lines(uint64_t address, size_t size, bool write);
  /// The same as `access`, but the place is in the span.
  Place access_in_span(uint64_t address, size_t size, bool write);
  /// These are false if `access` has failed. They may then have done a part.
  bool copy(uint64_t to, uint64_t from, size_t size);
  bool fill(uint64_t to, uint64_t word, size_t size);

  size_t strand() const { return strand_; }
  void split(size_t strand);
  void switch_to(size_t strand);
  void end(size_t strand);
  /// Lines that are read in place are looked up anew.
  void forget(bool answers_too);
  /// Puts a store that spans two lines in its place.
  void write_back_joined();

 private:
  struct alignas(64) Copy : std::array<std::byte, kLineBytes> {};
  struct Line {
    uint64_t address;
    /// Newer versions come first.
    Line* next_in_bucket;
    /// Among its strand's, unless that is the first, or among the free.
    Line* next;
    /// The epoch of the first strand that sees it, and of the first that sees a newer version.
    uint32_t since;
    uint32_t until;
    uint16_t owner;
    bool is_taken;
    bool is_used;
  };
  struct View {
    /// How many strands were split off before it.
    uint32_t epoch;
    bool is_live;
    Line* own;
  };
  /// Slots of the line table.
  struct SlotList {
    /// If it is larger than the array, any slot may be meant.
    size_t count;
    std::array<uint16_t, 1024> slots;
  };

  Place place_of(const Line& line) { return runtime::place_of(&copies_[&line - lines_.data()]); }
  Line*& bucket_of(uint64_t address, uint16_t owner);
  Line* find(uint64_t address, uint16_t owner);
  Place read(uint64_t address);
  Place read_job(uint64_t address);
  Place write(uint64_t address);
  Place show(uint64_t address, Place place, bool is_writable, bool is_for_all);
  static void hide_all(SlotList& list);
  Line& take_line();
  void free_cold_lines();
  void drop(Line& line);
  void count_room() const;
  Place join(uint64_t address, size_t size, bool write);

  uint16_t strand_;
  uint32_t oldest_epoch_;
  size_t bucket_mask_;
  /// How many lines this run has ever used, and the clock's hand among them.
  size_t taken_;
  size_t hand_;
  Line* free_;
  /// The newest versions of the first strand, and the lines of all others.
  size_t first_lines_;
  size_t own_lines_;

  /// Only the latest missing lines stay in the table, where their zeros pass for real data.
  std::array<uint64_t, 16> made_up_;
  size_t made_up_count_;

  /// Stands in for bytes that span two lines.
  uint64_t joined_address_;
  size_t joined_written_;
  Copy joined_;

  std::array<View, kMaxStrands> views_;
  /// What this run has put in the table, and what of that another strand may see differently, apart
  /// from the view's own lines.
  SlotList filled_;
  SlotList shown_;
  JobView job_;
  std::array<Line*, 2 * kMaxCopies> buckets_;
  std::array<Line, kMaxCopies> lines_;
  std::array<Copy, kMaxCopies> copies_;
};
static_assert(Span::kCopies + sizeof(Copies) <= Span::kEndOfCopies);

[[gnu::always_inline]] inline Copies& copies() { return in_span<Copies>(Span::kCopies); }

}  // namespace pagelend::ahead::runtime
