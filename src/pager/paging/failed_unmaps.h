#pragma once

#include <functional>
#include <optional>

#include "pager/paging/address_space.h"

namespace pagelend::pager {

/// The kernel tells of an unmap even if it then gives the call up, and leaves the memory watched.
/// After a success the same addresses are watched again if something has moved in, or if a raw
/// mremap has grown the mapping below, which no event reports. This tells the cases apart.
class FailedUnmaps {
 public:
  /// What the events around the unmap have done to its range, and to the half below that.
  struct Others {
    /// Moves, before it or after.
    std::vector<Range> filled;
    /// Unmaps and moves that were told before it, since the last calm.
    std::vector<Range> left_before;
    std::vector<Range> left_after;
    std::vector<Range> discarded_after;
  };
  /// About memory that is still watched, and could have been added to the mapping below.
  struct Question {
    Range unmapped;
    /// Of its areas, in order. No page can have come here since, if the call has succeeded.
    std::vector<Range> parts;
    /// Where a mapping would have ended that has grown over the first part.
    uintptr_t seam = 0;
    /// One mapping reaches from below that to the first part.
    bool is_joined = false;
    /// The tables have a resident page there. After MADV_FREE the kernel may have taken it.
    bool has_resident = false;
  };
  /// Nothing if the process does not show its memory.
  using Answer = std::optional<UnmapOutcome>;
  /// Calls its second argument, but not before it has returned.
  using Inquire = std::function<void(const Question&, std::function<void(Answer)>)>;

  /// `answered` is called when `judge` may know more.
  FailedUnmaps(AddressSpace& space, ProcessMemory& memory, std::function<void()> answered)
      : space_(space), memory_(memory), answered_(std::move(answered)) {}

  void use(Inquire inquire) { inquire_ = std::move(inquire); }

  /// Of the oldest event that the tables lack, until it is decided. No page may have been installed
  /// since it was read.
  /// `hook` is `none` for a raw call. One that has failed may still have unmapped the range.
  UnmapOutcome judge(Range unmapped, const Others& others, job::LayoutCall::State hook);
  /// Otherwise an undecided one waits for the kernel, which is busy with another event, or a hook.
  bool is_asking() const { return is_asking_; }

 private:
  /// Whether one watched mapping has it all. That means nothing once it has set `was_busy_`.
  bool is_watched(Range range);
  std::vector<Range> watched_parts(Range unmapped, const Others& others);
  bool cannot_have_grown(Range part, const Others& others);
  bool has_resident(Range part, const Others& others) const;
  bool has_stored(Range part) const;
  void ask(const Question& question);

  AddressSpace& space_;
  ProcessMemory& memory_;
  std::function<void()> answered_;
  Inquire inquire_;
  bool was_busy_ = false;
  bool is_asking_ = false;
  std::optional<std::pair<Question, Answer>> heard_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
