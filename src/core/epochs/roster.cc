#include "core/epochs/roster.h"

#include <algorithm>

namespace pagelend {
namespace {

/// No two addresses have the same.
uint64_t key_of(const Peer& peer) { return Hash()(peer.address); }

std::vector<Peer> missing_from(std::span<const Peer> some, std::span<const Peer> others) {
  std::vector<Peer> missing;
  std::ranges::set_difference(
      some, others, std::back_inserter(missing), [](const Peer& one, const Peer& other) {
        return one.address == other.address ? one.boot < other.boot : key_of(one) < key_of(other);
      });
  return missing;
}

}  // namespace

std::optional<size_t> Roster::position(const Address& address) const {
  const auto found = std::ranges::lower_bound(members_, Hash()(address), {}, key_of);
  if (found == members_.end() || found->address != address) return std::nullopt;
  return found - members_.begin();
}

const Peer* Roster::find(const Address& address) const {
  const auto at = position(address);
  return at ? &members_[*at] : nullptr;
}

bool Roster::contains(const Peer& peer) const {
  const Peer* member = find(peer.address);
  return member != nullptr && *member == peer;
}

void Roster::apply(const RosterChange& change) {
  if (change.base != digest_ || (change.present.empty() && change.silent.empty())) return;
  std::set<Address> doubted = doubted_;
  std::set<Address> removed;
  for (const Address& address : std::set(change.silent.begin(), change.silent.end())) {
    if (find(address) != nullptr && !doubted.insert(address).second) removed.insert(address);
  }
  for (const Address& address : removed) doubted.erase(address);
  for (const Peer& peer : change.present) doubted.erase(peer.address);

  // Of two peers with one address, `replace` keeps the first.
  std::vector<Peer> added = change.present;
  std::ranges::stable_sort(added, {}, key_of);
  std::vector<Peer> members;
  members.reserve(added.size() + members_.size());
  std::vector<Peer> kept = members_;
  std::erase_if(kept, [&](const Peer& peer) { return removed.contains(peer.address); });
  std::ranges::merge(added, kept, std::back_inserter(members), {}, key_of, key_of);
  if (!members.empty()) replace(std::move(members), std::move(doubted));
}

void Roster::replace(std::vector<Peer> members, std::set<Address> doubted) {
  if (!std::ranges::is_sorted(members, {}, key_of)) std::ranges::stable_sort(members, {}, key_of);
  members.erase(std::ranges::unique(members, {}, &Peer::address).begin(), members.end());
  members.resize(std::min(members.size(), kMaxMembers));
  const std::vector<Peer> joined = missing_from(members, members_);
  const std::vector<Peer> left = missing_from(members_, members);
  members_ = std::move(members);
  doubted_ = std::move(doubted);
  digest_ = digest_of(members_, doubted_);
  if (joined.empty() && left.empty()) return;
  for (const Listener& listener : listeners_) listener(joined, left);
}

uint64_t Roster::digest_of(std::span<const Peer> members, const std::set<Address>& doubted) {
  uint64_t digest = 0;
  for (const Peer& member : members) digest += mix(Hash()(member));
  for (const Address& address : doubted) digest += mix(Hash()(address));
  return digest;
}

}  // namespace pagelend
