#pragma once

#include "core/directory/holdings.h"

namespace pagelend {

/// Keeps sets in the cluster's memory although nobody reads them. A node tells all members now and
/// then which sets it has pinned, so its pins lapse a while after it has gone.
class Pins {
 public:
  /// The most for one node.
  static constexpr size_t kMaxSets = 512;

  Pins(Context& context, const Homes& homes, Holdings& holdings, Duration epoch);

  /// Replaces this node's pins.
  void set_own(std::vector<SetId> sets);
  /// Also if the list is as it was: an earlier daemon may have told of more.
  void tell_anew();
  /// Whether the set, which is one of those, may have lost runs since the last call.
  bool take_doubt(const SetId& set) { return doubted_.erase(set) != 0; }
  void members_changed();

 private:
  struct Pinner {
    Peer peer;
    std::vector<SetId> sets;
    Time expires;
  };

  void tell_all();
  void review();

  Context& context_;
  const Homes& homes_;
  Holdings& holdings_;
  Duration epoch_;
  std::vector<SetId> own_;
  /// Until then a member may have a list that is not empty.
  Time tells_until_{};
  std::set<SetId> doubted_;
  /// The pinned sets that have lately lost runs here, with the reviews since.
  std::map<SetId, unsigned> shrunk_;
  /// By address, so that a node's next daemon takes its pins over.
  std::map<Address, Pinner> pinners_;
  Backlog telling_;
  Timer tell_all_;
  Timer review_;
};

}  // namespace pagelend
