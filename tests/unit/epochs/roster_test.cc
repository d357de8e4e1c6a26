#include <gtest/gtest.h>

#include "core/epochs/roster_sync.h"

namespace pagelend {
namespace {

/// Hosts with one port, one host with many, and hosts that are far apart.
std::vector<Peer> mixed_peers() {
  std::vector<Peer> peers;
  for (uint16_t i = 0; i < 700; ++i) {
    peers.push_back({{0x0a000000U + i * 3U, 7400}, {1, i}});
    peers.push_back({{0x7f000001U, static_cast<uint16_t>(9000 + i)}, {2, i}});
    if (i < 20) peers.push_back({{0xc0000000U + i * 100'000U, 7400}, {3, i}});
  }
  return peers;
}

Roster roster_of(const std::vector<Peer>& members, const std::vector<Address>& doubted = {}) {
  Roster roster(members.front());
  roster.replace(members, doubted);
  return roster;
}

TEST(RosterOutline, IsFilledInFromFormerMembersAndLeavesOutThoseThatAreGone) {
  const std::vector<Peer> all = mixed_peers();
  Roster known = roster_of(all);
  known.replace({all.front()}, {});
  std::vector<Peer> some = all;
  std::erase_if(some, [](const Peer& peer) { return Hash()(peer) % 8 == 0; });
  const Roster wanted = roster_of(some, {some[5].address, some[1000].address});

  const std::vector<RosterSlice> slices = recall(outline_of(wanted), known);
  ASSERT_EQ(slices.size(), 3);
  for (size_t part = 0; part < slices.size(); ++part) {
    EXPECT_EQ(slices[part].members, slice_of(wanted, part).members);
    EXPECT_EQ(slices[part].doubted, slice_of(wanted, part).doubted);
  }
}

TEST(RosterOutline, LeavesOnlyThePartWithARestartedMemberToBeCopied) {
  const Roster known = roster_of(mixed_peers());
  std::vector<Peer> members = known.members();
  members[kMembersInPart + 7].boot = {9, 9};
  std::vector<size_t> sizes;
  for (const RosterSlice& slice : recall(outline_of(roster_of(members)), known)) {
    sizes.push_back(slice.members.size());
  }
  EXPECT_EQ(sizes, (std::vector<size_t>{kMembersInPart, 0, members.size() - 2 * kMembersInPart}));
}

TEST(RosterOutline, FitsAPlanWhenTenThousandMembersAreScatteredAndDoubted) {
  std::vector<Peer> members;
  RosterChange change;
  for (uint32_t host = 0; host < 20'000; ++host) {
    if (mix(host) % 2 == 0) members.push_back({{host, 7400}, {1, host}});
    if (mix(host) % 4 == 0) change.silent.push_back({host, 7400});
  }
  const RosterNews news = news_of(roster_of(members, change.silent), change);
  EXPECT_TRUE(fits(news));
  EXPECT_FALSE(news.outline.parts.empty());
}

TEST(Roster, AMemberThatCameByHearsayLeavesAfterOneSilentRound) {
  const std::vector<Peer> peers = mixed_peers();
  Roster roster(peers[0]);
  roster.apply({roster.digest(), {peers[1], peers[2]}, {}, {peers[2].address}});
  roster.apply({roster.digest(), {}, {peers[1].address, peers[2].address}});
  EXPECT_TRUE(roster.contains(peers[1]));
  EXPECT_EQ(roster.former(), std::vector{peers[2]});
}

}  // namespace
}  // namespace pagelend
