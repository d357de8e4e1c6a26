#pragma once

#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "core/base/types.h"

namespace pagelend {

/// What turns one roster into the next.
struct RosterChange {
  /// The digest of the roster that it applies to.
  uint64_t base = 0;
  /// New members, new boots of members, and doubted members that have answered.
  std::vector<Peer> present;
  /// Members that did not answer. The first time they are doubted, and the second time removed.
  std::vector<Address> silent;

  static auto fields(auto& self) { return std::tie(self.base, self.present, self.silent); }
};

/// The members of the cluster as this node knows them: one boot an address, in the order of their
/// addresses' hashes. That order scatters a rack, and makes the roster a ring. It is only a hint.
class Roster {
 public:
  using Listener = std::function<void(std::span<const Peer> joined, std::span<const Peer> left)>;
  static constexpr size_t kMaxMembers = 32768;

  explicit Roster(const Peer& self) { replace({self}, {}); }

  const std::vector<Peer>& members() const { return members_; }
  size_t size() const { return members_.size(); }
  const std::set<Address>& doubted() const { return doubted_; }
  /// Equal on nodes whose members and doubts are equal.
  uint64_t digest() const { return digest_; }

  std::optional<size_t> position(const Address& address) const;
  /// Null if the address is not a member's.
  const Peer* find(const Address& address) const;
  bool contains(const Peer& peer) const;

  /// Does nothing unless the roster is the change's base.
  void apply(const RosterChange& change);
  /// Takes members in any order.
  void replace(std::vector<Peer> members, std::set<Address> doubted);

  /// The listener is called after each change of the members. A restart both leaves and joins.
  void on_change(Listener listener) { listeners_.push_back(std::move(listener)); }

  /// The digest that a roster with this content would have.
  static uint64_t digest_of(std::span<const Peer> members, const std::set<Address>& doubted);

 private:
  std::vector<Peer> members_;
  std::set<Address> doubted_;
  uint64_t digest_ = 0;
  std::vector<Listener> listeners_;
};

}  // namespace pagelend
