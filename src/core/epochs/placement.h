#pragma once

#include <functional>
#include <optional>

#include "core/base/ages.h"
#include "core/base/types.h"
#include "core/epochs/admission.h"
#include "core/epochs/needs.h"
#include "core/epochs/racks.h"

namespace pagelend {

/// Where evicted pages go. The daemon has one policy; the simulator adds yardsticks.
class Placement {
 public:
  virtual ~Placement() = default;

  /// Whether a page of this age has anywhere to go. Cheap, and it spends nothing. Age 0 asks
  /// whether anything can be placed, and the last age whether some memory is truly free. It may be
  /// true while `draw` finds nothing, if asking a lender may bring more budget.
  virtual bool would_place(Age age) = 0;

  /// Draws a lender for up to `pages` neighbours. None means that they stay on disk only.
  virtual std::optional<Peer> draw(size_t pages, Age age) = 0;
  /// Draws one of those lenders by its room alone, however near it is.
  virtual std::optional<Peer> draw_among(const std::function<bool(const Peer&)>& suits) = 0;
  /// Whether its round trips are far longer than others'. The verdict lapses unless it is repeated.
  virtual void set_far(const Peer& /*lender*/, bool /*far*/) {}
  virtual Racks::Rack rack_of(const Peer& node) const { return Hash()(node.address); }
  /// Whether that lender's memory counts in the plans.
  virtual bool plans_for(const Peer& /*lender*/) const { return true; }
  /// About what part of all lent memory is free.
  virtual double free_part() const { return 1; }

  /// Spends budget on one page for a lender that was drawn for it or its neighbours. False if that
  /// lender should get no more.
  virtual bool spend(const Peer& lender, Age age) = 0;

  /// Draws a lender to ask for room, for when `draw` finds none.
  virtual std::optional<Peer> draw_to_ask(Age /*age*/) { return std::nullopt; }
  /// The lender's answer, or zero if none came. The budget lapses unless it is spent at once.
  virtual void granted(const Peer& /*lender*/, size_t /*pages*/) {}

  /// A lender's reply said how many more pages it takes now, and how many it just refused.
  /// With no room at all, it does not even take pages in place of those that are freed.
  virtual void heard(const Peer& lender, size_t room, size_t refused) = 0;

  /// The owner has freed copies on this lender, which earns it the budget to put as many back.
  virtual void freed(const Peer& /*lender*/, size_t /*pages*/) {}

  /// The lender does not answer. It is not drawn until it is heard again.
  virtual void silent(const Peer& lender) = 0;

  /// Whether idle memory is short, so that nothing should be lent that can do without.
  virtual bool scarce() const = 0;
  /// Whether any node has lately had pages to lend.
  virtual bool in_demand() const { return true; }
  /// Whether a fetch should free the lender's copy. Keeping it saves a push, which is worth more
  /// than a page that nobody uses.
  virtual bool frees_duplicates() const { return scarce(); }
  /// Whether all idle memory is taken, so that one more page there means one fewer of another.
  virtual bool full() const { return false; }
  /// Whether free memory will soon be taken, by victims or by its node's next job.
  virtual bool fleeting() const { return false; }

  /// Null if jobs do not take turns in a shortage.
  virtual Admission* admission() { return nullptr; }
  /// Null if hosted pages do not give way to holes.
  virtual Needs* needs() { return nullptr; }
};

}  // namespace pagelend
