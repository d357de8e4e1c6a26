#pragma once

#include <functional>

#include "ahead/messages.h"
#include "ahead/scout/job_memory.h"
#include "ahead/scout/line_view.h"
#include "ahead/scout/machine_state.h"
#include "ahead/scout/runner.h"

namespace pagelend::ahead {

/// Memory as each strand of a run sees it, from the scout's side. runtime::Copies does the work in
/// the runner, mostly when that is next entered.
class ShadowMemory {
 public:
  /// Calls `sighted` when a page is used or is missing, and when one of its lines is first written.
  ShadowMemory(const JobMemory& job, const LineView& lines, Runner& runner, MachineState& state,
               size_t bytes, std::function<void(Sighting)> sighted);

  /// Forgets every copy and all strands but the first, and copies its stack. If the run `waits`,
  /// `access` fails at a missing page. Otherwise that reads as zeros.
  void start(const Registers& registers, bool waits);

  /// Gives the strand a turn, which ends at an exit that the runtime cannot serve. Entering the
  /// runner takes microseconds, so others have theirs in advance if their data has come, or if they
  /// have been offered one.
  Outcome take_turn(int64_t fuel);
  void offer_turn(size_t strand) { turns_[strand].is_offered = turns_[strand].is_live; }
  size_t strand() const { return strand_; }
  bool has_had_turn(size_t strand) const { return turns_[strand].is_untold; }
  /// Whether so few strands could go on at the last entry that it cost more than another strand
  /// would.
  bool lacks_turns() const { return lacks_turns_; }
  SavedStrand& saved(size_t strand) const {
    return reinterpret_cast<SavedStrand*>(runner_.span() + Span::kStrands)[strand];
  }
  SavedStrand& running() const { return saved(strand_); }

  /// Where these bytes are, until the next call. `size` is at most a line. Null if the strand must
  /// wait for `lacking`, or if that is 0 and the strand cannot go on. Off the stack, it takes
  /// microseconds.
  std::byte* access(uint64_t address, size_t size, bool write);
  bool waits() const { return waits_; }
  uint64_t lacking() const { return lacking_; }

  /// Whether a strand that lacked this address can go on.
  bool has_come(uint64_t address) const;
  /// The page will not come, so it reads as zeros.
  void give_up(uint64_t address);

  /// Gives a strand the view that the first, which must be running, has now, but for the word at
  /// the top of the stack.
  void split(size_t strand, uint64_t stack_pointer, uint64_t top);
  void switch_to(size_t strand) { strand_ = strand; }
  void end(size_t strand);

  size_t bytes() const { return bytes_; }
  /// Whether one more strand is likely to find room.
  bool has_room();
  /// The memory that the strand's stack has come to take. Of the first, only what is below its
  /// present frame counts.
  size_t stack_bytes(size_t strand) const;
  /// Frees the stacks of this strand and all later ones, which have ended.
  void free_stacks_from(size_t strand);

 private:
  /// A strand's last.
  struct Turn {
    void end() { is_untold = is_parked = is_offered = is_live = false; }

    Outcome outcome;
    std::vector<Sighting> sightings;
    bool is_untold = false;
    bool is_parked = false;
    bool is_offered = false;
    bool is_live = false;
  };

  bool can_go_on(const Turn& parked) const;
  void order(Order order);
  /// Has the runner carry out the orders.
  void enter();
  void note_trap();
  void forget_if_due();
  std::byte* on_stack(size_t strand, uint64_t address) const {
    return runner_.span() + stacks_.at(strand, address);
  }

  const JobMemory& job_;
  const LineView& lines_;
  Runner& runner_;
  MachineState& state_;
  size_t bytes_;
  std::function<void(Sighting)> sighted_;
  StackPlaces stacks_;
  size_t strand_ = 0;
  bool waits_ = false;
  bool lacks_turns_ = false;
  uint64_t lacking_ = 0;
  std::vector<Order> orders_;
  std::array<Turn, kMaxStrands> turns_;
  /// The first strand's stack has yet to be copied.
  bool is_starting_ = false;
  Time forgets_lines_at_{};
  Time forgets_answers_at_{};
};

}  // namespace pagelend::ahead
