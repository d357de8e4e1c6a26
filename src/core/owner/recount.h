#pragma once

#include <set>

#include "core/owner/lent_copies.h"

namespace pagelend {

/// Mends a set's records after news from its lenders was lost. It goes through the set in slices,
/// and tells each lender that has too few pages which it should have.
class Recount {
 public:
  Recount(Context& context, const SetId& set, const LentCopies& copies, Duration epoch)
      : context_(context),
        set_(set),
        copies_(copies),
        epoch_(epoch),
        timer_(context.timers, [this] { list_some(); }) {}

  /// The lender has fewer pages than are recorded at it. All of those lie below `end`.
  void doubt(const Peer& lender, PageIndex end);
  /// Call it when a lender has pages that are recorded at another. True until that one has had the
  /// time to say that it has passed them on.
  bool may_explain_strays();

 private:
  void list_some();

  Context& context_;
  SetId set_;
  const LentCopies& copies_;
  Duration epoch_;
  /// Of this pass, and of the next.
  std::set<Peer> doubted_;
  std::set<Peer> waiting_;
  size_t next_ = 0;
  size_t end_ = 0;
  /// The first and the last sign of the present strays.
  Time strays_since_{};
  Time strays_seen_ = Time::min();
  Timer timer_;
};

}  // namespace pagelend
