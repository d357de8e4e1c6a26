#pragma once

#include "core/directory/layout.h"
#include "core/owner/links.h"

namespace pagelend {

/// Finds the nodes that keep a section's entries.
class Homes {
 public:
  /// `members` are the live nodes, as `homes_of` needs them. They may change between events.
  Homes(const std::vector<Peer>& members, const Links& links) : members_(members), links_(links) {}

  std::array<Peer, 2> of(const SectionId& section) const { return homes_of(section, members_); }
  /// The first, unless it is lost.
  Peer for_reading(const SectionId& section) const {
    const auto [first, second] = of(section);
    return links_.health(first) == Health::lost ? second : first;
  }
  const std::vector<Peer>& members() const { return members_; }
  bool is_member(const Peer& peer) const {
    const auto place = [](const Peer& each) { return Hash{}(each.address); };
    return std::ranges::count(std::ranges::equal_range(members_, place(peer), {}, place), peer) !=
           0;
  }

 private:
  const std::vector<Peer>& members_;
  const Links& links_;
};

}  // namespace pagelend
