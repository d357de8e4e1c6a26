#pragma once

#include "core/epochs/control_link.h"
#include "core/epochs/messages.h"
#include "core/epochs/pace.h"

namespace pagelend {

/// Brings this node's roster up to another's: by the change between them, from memory and an
/// outline, or by copying the parts that are left. It also serves such copies.
class RosterSync {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    /// The roster was replaced by another, not changed. These were its trusted members.
    virtual void replaced(const std::vector<Peer>& trusted) = 0;
    /// The roster that `catch_up` had to wait for is in place.
    virtual void roster_arrived() = 0;
  };

  RosterSync(Context& context, ControlLink& link, Pace pace, Roster& roster, Listener& listener);

  /// False if parts have to be copied first. That replaces any earlier copy of another roster, and
  /// gives up silently after a few tries.
  bool catch_up(const Peer& from, const RosterNews& news);
  /// The messages that the last `catch_up` cost its source, if nothing was lost.
  size_t cost() const { return cost_; }

 private:
  void ask();
  void serve(const Peer& from, const AskRoster& ask);
  void receive(const RosterPart& part);
  void take(size_t part, const RosterSlice& slice);
  bool install();

  ControlLink& link_;
  Pace pace_;
  Roster& roster_;
  Listener& listener_;
  Peer source_;
  AskRoster wanted_;
  int tries_left_ = 0;
  size_t cost_ = 0;
  RosterSlice copy_;
  Timer retry_;
};

/// What tells others of the roster, which `change` has led to.
RosterNews news_of(const Roster& roster, RosterChange change);
/// If there is room for it.
void add_outline(RosterNews& news, const Roster& roster);
/// Whether there is room for the news in any poll or plan.
bool fits(const RosterNews& news);

}  // namespace pagelend
