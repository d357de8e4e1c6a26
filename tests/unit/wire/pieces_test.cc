#include "wire/pieces.h"

#include <gtest/gtest.h>

#include "unit/wire/packet_of.h"

namespace pagelend {
namespace {

using Packet = std::vector<std::byte>;

struct Pieces : testing::Test {
  static constexpr size_t kLongest = 50'000;

  Packet datagram(size_t bytes) {
    Packet made(bytes);
    std::ranges::generate(made, [this] { return static_cast<std::byte>(random()); });
    return made;
  }
  std::vector<Packet> packets_of(const Packet& whole, size_t room = 1472) {
    std::vector<Packet> packets;
    for (const auto& [header, part] : cut(whole, room, ++number)) {
      packets.push_back(packet_of(header, part));
    }
    return packets;
  }
  std::vector<Packet> join(std::span<const Packet> packets, uint32_t host = 1) {
    std::vector<Packet> joined;
    for (const Packet& packet : packets) {
      EXPECT_TRUE(is_piece(packet));
      if (auto whole = joiner.add({host, 1}, packet, now)) joined.push_back(*whole);
    }
    return joined;
  }

  Random random{1};
  uint32_t number = 0;
  Time now{};
  Joiner joiner{kLongest};
};

TEST_F(Pieces, FitTheirRoomAndJoinInAnyOrder) {
  for (int round = 0; round < 500; ++round) {
    const Packet whole = datagram(1 + random() % kLongest);
    const size_t room = 800 + random() % 9000;
    std::vector<Packet> packets = packets_of(whole, room);
    for (const Packet& packet : packets) ASSERT_LE(packet.size(), room);
    std::ranges::shuffle(packets, random);
    ASSERT_EQ(join(packets), std::vector<Packet>{whole});
  }
  EXPECT_EQ(joiner.unfinished(), 0);
}

TEST_F(Pieces, ATinyMtuStillCarriesTheLongestDatagram) {
  const Packet whole = datagram(kLongest);
  EXPECT_EQ(join(packets_of(whole, 40)), std::vector<Packet>{whole});
}

TEST_F(Pieces, ARepeatedPieceDoesNotStandInForALostOne) {
  std::vector<Packet> packets = packets_of(datagram(8000));
  packets[3] = packets[2];
  EXPECT_TRUE(join(packets).empty());
  joiner.expire(now + 1s);
  EXPECT_EQ(joiner.unfinished(), 0);
  EXPECT_EQ(joiner.lost(), 1);
}

TEST_F(Pieces, AnyNumberOfLossesLeavesRoomForTheNextDatagram) {
  for (uint32_t lost = 0; lost < 5000; ++lost, now += 50us) {
    const std::vector<Packet> packets = packets_of(datagram(3000));
    EXPECT_TRUE(join(std::span(packets).subspan(1), lost % 200).empty());
    ASSERT_LE(joiner.unfinished(), Joiner::kMaxUnfinished);
    const Packet whole = datagram(3000);
    ASSERT_EQ(join(packets_of(whole), lost % 200), std::vector<Packet>{whole});
  }
}

TEST_F(Pieces, WhenTooManySendersAlternateAsManyFinishAsFit) {
  const Packet whole = datagram(33'000);
  size_t finished = 0;
  for (const Packet& packet : packets_of(whole)) {
    for (uint32_t host = 0; host < 3 * Joiner::kMaxUnfinished; ++host, now += 1us) {
      finished += join({&packet, 1}, host).size();
    }
  }
  EXPECT_EQ(finished, Joiner::kMaxUnfinished);
}

TEST_F(Pieces, AHeaderThatMakesNoSenseIsCounted) {
  for (const PieceHeader header : {PieceHeader{.step = 0, .datagram_bytes = 100},
                                   {.step = 100, .datagram_bytes = 0},
                                   {.index = 2, .step = 100, .datagram_bytes = 200},
                                   {.step = 100, .datagram_bytes = 6401},
                                   {.step = 1000, .datagram_bytes = 2000},
                                   {.step = 100, .datagram_bytes = ~0U}}) {
    const Packet packet = packet_of(header, Packet(100));
    EXPECT_TRUE(join({&packet, 1}).empty());
  }
  EXPECT_EQ(joiner.unfinished(), 0);
  EXPECT_EQ(joiner.lost(), 6);
}

TEST(JoinInPlace, TakesOnlyAllPiecesOfOneDatagramInOrder) {
  constexpr size_t kRoom = 1472;
  std::vector<std::byte> datagram(5000);
  for (size_t at = 0; at < datagram.size(); ++at) datagram[at] = static_cast<std::byte>(at % 251);
  const std::vector<Piece> own = cut(datagram, kRoom, 1);
  const std::vector<Piece> other = cut(datagram, kRoom, 2);
  const auto join = [](const std::vector<Piece>& pieces) {
    std::vector<std::byte> packets;
    for (const auto& [header, part] : pieces)
      std::ranges::copy(packet_of(header, part), back_inserter(packets));
    const std::vector<std::byte> before = packets;
    const Bytes joined = join_in_place(packets, kRoom);
    EXPECT_TRUE(!joined.empty() || packets == before);
    return std::vector(joined.begin(), joined.end());
  };
  EXPECT_EQ(join(own), datagram);
  EXPECT_TRUE(join({own[0], own[1], own[2]}).empty());
  EXPECT_TRUE(join({own[0], own[2], own[1], own[3]}).empty());
  EXPECT_TRUE(join({own[0], other[1], own[2], own[3]}).empty());
}

}  // namespace
}  // namespace pagelend
