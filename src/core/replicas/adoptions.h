#pragma once

#include <map>

#include "core/owner/lent_copies.h"

namespace pagelend {

/// Asks mirrors to become the lenders of a set's lost pages, which then never pass their owner.
/// After a loss it goes through the set once, as fast as they answer, and takes no notice of the
/// disk. What is still a hole after that is refilled.
class Adoptions {
 public:
  class Source {
   public:
    virtual ~Source() = default;
    /// Whether the page is on the disk alone, and no fetch is bringing it.
    virtual bool is_hole(PageIndex index) const = 0;
    virtual bool may_lend_more() const = 0;
    /// This many pages are left to the refill.
    virtual void lost(size_t pages) = 0;
  };

  Adoptions(Borrowing& borrowing, const SetId& set, const LentCopies& copies, Source& source)
      : borrowing_(borrowing), set_(set), copies_(copies), source_(source) {}

  /// Pages among [first, end) may have lost their lender.
  void look_at(PageIndex first, PageIndex end);
  void answered(const AdoptedReplicas& reply);
  /// Whether a mirror has been asked for this hole, or will be.
  bool awaits(PageIndex index) const;
  /// Whether its mirror has said that it lacks the holes of this page's run.
  bool is_lacking(PageIndex index) const { return state_of(index / kRunPages) == State::lacking; }

 private:
  enum class State : uint8_t { done, due, lacking };
  struct Request {
    Peer mirror;
    uint32_t pages = 0;
    Time sent;
  };

  State state_of(uint32_t run) const { return run < runs_.size() ? runs_[run] : State::done; }
  const Mirror* mirror_of(PageIndex index, Health worst) const;
  void take_turn();
  void give_up_late();
  /// False if it must be tried again later.
  bool ask_for(uint32_t run);

  Borrowing& borrowing_;
  SetId set_;
  const LentCopies& copies_;
  Source& source_;
  std::vector<State> runs_;
  size_t due_ = 0;
  size_t next_ = 0;
  /// By run. Its pages may have had several lenders, and so have several mirrors.
  std::multimap<uint32_t, Request> requests_;
  Timer turn_{borrowing_.context.timers, [this] { take_turn(); }};
};

}  // namespace pagelend
