#include "core/epochs/roster_outline.h"

#include <algorithm>

namespace pagelend {
namespace {

/// A longer gap takes more bytes than a new block.
constexpr size_t kLongestGap = 80;

/// Which bit of the block the address would have, which is not before its first.
std::optional<size_t> bit_of(const AddressBlock& block, const Address& address) {
  const auto [host, port] = block.first;
  if (block.of_hosts)
    return address.port == port ? std::optional(address.host - host) : std::nullopt;
  return address.host == host ? std::optional(address.port - port) : std::nullopt;
}

std::vector<AddressBlock> blocks_of(std::span<const Peer> members) {
  std::vector<Address> addresses(members.size());
  std::ranges::transform(members, addresses.begin(), &Peer::address);
  std::ranges::sort(addresses);
  std::vector<AddressBlock> blocks;
  for (auto at = addresses.begin(); at != addresses.end(); ++at) {
    auto bit = blocks.empty() ? std::nullopt : bit_of(blocks.back(), *at);
    if (!bit || *bit > 8 * blocks.back().present.bytes.size() + kLongestGap) {
      blocks.push_back({*at, at + 1 != addresses.end() && at[1].host != at->host});
      bit = 0;
    }
    blocks.back().present.set(*bit);
  }
  return blocks;
}

bool covers(std::span<const AddressBlock> blocks, const Address& address) {
  const auto after = std::ranges::upper_bound(blocks, address, {}, &AddressBlock::first);
  if (after == blocks.begin()) return false;
  const auto bit = bit_of(*std::prev(after), address);
  return bit && std::prev(after)->present[*bit];
}

}  // namespace

size_t parts_of(const Roster& roster) {
  return (roster.size() + kMembersInPart - 1) / kMembersInPart;
}

RosterSlice slice_of(const Roster& roster, size_t part) {
  const auto rest = std::span(roster.members()).subspan(part * kMembersInPart);
  RosterSlice slice;
  for (const Peer& member : rest.first(std::min(kMembersInPart, rest.size()))) {
    slice.members.push_back(member);
    if (roster.doubts(member.address)) slice.doubted.push_back(member.address);
  }
  return slice;
}

RosterOutline outline_of(const Roster& roster) {
  RosterOutline outline{blocks_of(roster.members())};
  for (size_t index = 0; index < parts_of(roster); ++index) {
    const auto [members, doubted] = slice_of(roster, index);
    RosterOutline::Part part{members.front().address, Roster::digest_of(members, doubted)};
    for (size_t i = 0; i < members.size(); ++i) {
      if (roster.doubts(members[i].address)) part.doubted.set(i);
    }
    outline.parts.push_back(std::move(part));
  }
  return outline;
}

std::vector<RosterSlice> recall(const RosterOutline& outline, const Roster& known) {
  if (outline.parts.empty()) return {};
  std::vector<Peer> peers = known.everyone();
  std::erase_if(peers, [&](const Peer& peer) { return !covers(outline.addresses, peer.address); });
  std::vector<RosterSlice> slices;
  for (const RosterOutline::Part& part : outline.parts) {
    RosterSlice& slice = slices.emplace_back();
    auto next = std::ranges::lower_bound(peers, Roster::Key()(part.first), {}, Roster::Key());
    for (size_t i = 0; i < kMembersInPart && next != peers.end(); ++i, ++next) {
      slice.members.push_back(*next);
      if (part.doubted[i]) slice.doubted.push_back(next->address);
    }
    if (Roster::digest_of(slice.members, slice.doubted) != part.digest) slice = {};
  }
  return slices;
}

}  // namespace pagelend
