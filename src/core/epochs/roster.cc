#include "core/epochs/roster.h"

#include <algorithm>

namespace pagelend {
namespace {

constexpr Roster::Key kKey;

/// Sorts into the ring's order, and keeps the first of those with one address.
template <class T>
void put_in_order(std::vector<T>& all) {
  if (!std::ranges::is_sorted(all, {}, kKey)) std::ranges::stable_sort(all, {}, kKey);
  all.erase(std::ranges::unique(all, {}, kKey).begin(), all.end());
}

template <class T, class U>
std::vector<T> without(std::span<const T> some, const U& others) {
  std::vector<T> rest;
  rest.reserve(some.size());
  std::set_difference(some.begin(), some.end(), others.begin(), others.end(),
                      std::back_inserter(rest),
                      [](const auto& one, const auto& other) { return kKey(one) < kKey(other); });
  return rest;
}

template <class T>
std::vector<T> joined_with(const std::vector<T>& preferred, const std::vector<T>& others) {
  std::vector<T> all;
  all.reserve(preferred.size() + others.size());
  std::ranges::set_union(preferred, others, std::back_inserter(all), {}, kKey, kKey);
  return all;
}

std::vector<Peer> missing_from(std::span<const Peer> some, std::span<const Peer> others) {
  std::vector<Peer> missing;
  std::ranges::set_difference(
      some, others, std::back_inserter(missing), [](const Peer& one, const Peer& other) {
        return one.address == other.address ? one.boot < other.boot : kKey(one) < kKey(other);
      });
  return missing;
}

}  // namespace

std::optional<size_t> Roster::position(const Address& address) const {
  const auto found = std::ranges::lower_bound(members_, kKey(address), {}, kKey);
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

bool Roster::doubts(const Address& address) const {
  return std::ranges::binary_search(doubted_, kKey(address), {}, kKey);
}

std::vector<Peer> Roster::trusted() const { return without<Peer>(members_, doubted_); }

std::vector<Peer> Roster::strangers_among(std::span<const Peer> peers) const {
  return without(peers, members_);
}

std::vector<Peer> Roster::everyone() const {
  std::vector<Peer> former = former_;
  put_in_order(former);
  return joined_with(members_, former);
}

void Roster::apply(const RosterChange& change) {
  if (change.base != digest_ || (change.present.empty() && change.silent.empty())) return;
  std::vector<Peer> present = change.present;
  put_in_order(present);
  std::vector<Address> silent = change.silent;
  put_in_order(silent);
  std::erase_if(silent, [this](const Address& address) { return find(address) == nullptr; });

  const std::vector<Address> first_time = without<Address>(silent, doubted_);
  const std::vector<Address> removed = without<Address>(silent, first_time);
  const std::vector<Address> doubted = joined_with(first_time, without<Address>(doubted_, removed));
  std::vector<Peer> members = joined_with(present, without<Peer>(members_, removed));
  std::vector<Address> hearsay = change.hearsay;
  put_in_order(hearsay);
  if (members.empty()) return;
  replace(std::move(members), joined_with(hearsay, without<Address>(doubted, present)));
}

void Roster::replace(std::vector<Peer> members, std::vector<Address> doubted) {
  put_in_order(members);
  put_in_order(doubted);
  members.resize(std::min(members.size(), kMaxMembers));
  const std::vector<Peer> joined = missing_from(members, members_);
  const std::vector<Peer> left = missing_from(members_, members);
  members_ = std::move(members);
  doubted_ = std::move(doubted);
  digest_ = digest_of(members_, doubted_);
  if (joined.empty() && left.empty()) return;
  remember(joined, left);
  for (const Listener& listener : listeners_) listener(joined, left);
}

void Roster::remember(std::span<const Peer> joined, std::span<const Peer> left) {
  std::erase_if(former_, [&](const Peer& peer) {
    return std::ranges::binary_search(joined, kKey(peer), {}, kKey);
  });
  std::ranges::copy(without(left, joined), std::back_inserter(former_));
  most_former_ = std::max(most_former_, size());
  former_.erase(former_.begin(), former_.end() - std::min(former_.size(), most_former_));
}

uint64_t Roster::digest_of(std::span<const Peer> members, std::span<const Address> doubted) {
  uint64_t digest = 0;
  for (const Peer& member : members) digest += mix(Hash()(member));
  for (const Address& address : doubted) digest += mix(Hash()(address));
  return digest;
}

}  // namespace pagelend
