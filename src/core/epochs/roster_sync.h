#pragma once

#include "core/base/context.h"
#include "core/epochs/messages.h"
#include "core/epochs/pace.h"

namespace pagelend {

/// Copies a whole roster from another node, for a node that is new or has missed changes, and
/// serves such copies.
class RosterSync {
 public:
  using Arrived = std::function<void(const std::vector<Peer>& earlier)>;

  /// `arrived` is called when a copy has replaced the roster, with the `earlier` members that were
  /// not doubted.
  RosterSync(Context& context, Pace pace, Roster& roster, Arrived arrived);

  /// Replaces any earlier request for another digest. Gives up silently after a few tries.
  void fetch(const Peer& from, uint64_t digest);
  void cancel() { retry_.cancel(); }

 private:
  void ask();
  void serve(const Peer& from, const AskRoster& ask);
  void receive(const RosterPart& part);

  Context& context_;
  Pace pace_;
  Roster& roster_;
  Arrived arrived_;
  Peer source_;
  AskRoster wanted_;
  int tries_left_ = 0;
  std::vector<Peer> members_;
  std::set<Address> doubted_;
  Timer retry_;
};

}  // namespace pagelend
