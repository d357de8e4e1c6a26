#pragma once

#include <functional>
#include <optional>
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
  /// Those of the present that nobody has heard from lately. They come in as doubted.
  std::vector<Address> hearsay;

  static auto fields(auto& self) {
    return std::tie(self.base, self.present, self.silent, self.hearsay);
  }
};

/// The members of the cluster as this node knows them: one boot an address, in the order of their
/// addresses' hashes. That order scatters a rack, and makes the roster a ring. It is only a hint.
class Roster {
 public:
  using Listener = std::function<void(std::span<const Peer> joined, std::span<const Peer> left)>;
  static constexpr size_t kMaxMembers = 32768;
  /// The order of the ring. No two addresses have the same key.
  struct Key {
    uint64_t operator()(const Address& address) const { return Hash()(address); }
    uint64_t operator()(const Peer& peer) const { return Hash()(peer.address); }
  };

  explicit Roster(const Peer& self) { replace({self}, {}); }

  const std::vector<Peer>& members() const { return members_; }
  size_t size() const { return members_.size(); }
  bool doubts(const Address& address) const;
  /// Equal on nodes whose members and doubts are equal.
  uint64_t digest() const { return digest_; }

  std::optional<size_t> position(const Address& address) const;
  /// Null if the address is not a member's.
  const Peer* find(const Address& address) const;
  bool contains(const Peer& peer) const;
  /// The members that are not doubted.
  std::vector<Peer> trusted() const;
  /// Those of the peers, which are in the ring's order, whose addresses are not members'.
  std::vector<Peer> strangers_among(std::span<const Peer> peers) const;

  /// Who has left and not come back, the latest last. There is room for as many as there ever were
  /// members, and for 1,024 at least.
  const std::vector<Peer>& former() const { return former_; }
  /// Members and former members, in the ring's order.
  std::vector<Peer> everyone() const;

  /// Does nothing unless the roster is the change's base.
  void apply(const RosterChange& change);
  /// Takes members in any order.
  void replace(std::vector<Peer> members, std::vector<Address> doubted);

  /// The listener is called after each change of the members. A restart both leaves and joins.
  void on_change(Listener listener) { listeners_.push_back(std::move(listener)); }

  /// The digest that a roster with this content would have.
  static uint64_t digest_of(std::span<const Peer> members, std::span<const Address> doubted);

 private:
  void remember(std::span<const Peer> joined, std::span<const Peer> left);

  std::vector<Peer> members_;
  /// In the ring's order too.
  std::vector<Address> doubted_;
  std::vector<Peer> former_;
  size_t most_former_ = 1024;
  uint64_t digest_ = 0;
  std::vector<Listener> listeners_;
};

}  // namespace pagelend
