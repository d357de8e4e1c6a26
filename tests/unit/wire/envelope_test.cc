#include "wire/envelope.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace pagelend {
namespace {

using Datagram = std::vector<std::byte>;

struct Node {
  explicit Node(const KeyRing& keys) : envelope(self, keys, counters) {}

  Datagram wrap(const Node& to, Envelope::Kind kind = Envelope::Kind::message) {
    const Bytes payload = std::as_bytes(std::span("page"));
    const Outgoing message{.header = std::as_bytes(std::span("a secret")),
                           .payload = {&payload, 1}};
    Datagram datagram(Envelope::size_of(message));
    envelope.wrap(kind, to.self.boot, message, datagram);
    return datagram;
  }
  bool accepts(Datagram datagram) { return envelope.open(datagram).has_value(); }

  Peer self{{1, 2}, random_boot_id()};
  WireCounters counters;
  Envelope envelope;
};

struct EnvelopeTest : testing::Test {
  Key key = random_key();
  Node a{{key}};
  Node b{{key}};
};

TEST_F(EnvelopeTest, CarriesTheSenderAndHidesTheHeader) {
  Datagram datagram = a.wrap(b);
  const Bytes secret = std::as_bytes(std::span("a secret"));
  EXPECT_TRUE(std::ranges::search(datagram, secret).empty());
  const auto opened = b.envelope.open(datagram);
  ASSERT_TRUE(opened);
  EXPECT_EQ(opened->from, a.self);
  EXPECT_TRUE(std::ranges::equal(opened->header, secret));
  EXPECT_TRUE(std::ranges::equal(opened->payload, std::as_bytes(std::span("page"))));
}

TEST_F(EnvelopeTest, RejectsEveryFlippedBitBeforeThePayloadAndEveryOtherLength) {
  const Datagram datagram = a.wrap(b);
  for (size_t bit = 0; bit < 8 * (datagram.size() - sizeof "page"); ++bit) {
    Datagram changed = datagram;
    changed[bit / 8] ^= std::byte{1} << (bit % 8);
    EXPECT_FALSE(b.accepts(changed)) << bit;
  }
  for (size_t size = 0; size < datagram.size() + 9; ++size) {
    Datagram changed = datagram;
    changed.resize(size);
    EXPECT_EQ(b.accepts(changed), size == datagram.size()) << size;
  }
  EXPECT_EQ(b.counters.other_version, 8);
  EXPECT_EQ(b.counters.bad_key, 32);
}

TEST_F(EnvelopeTest, AcceptsEachDatagramOnceInAnyOrder) {
  Node other({key});
  std::vector<Datagram> datagrams;
  for (size_t i = 0; i < ReplayWindow::kWidth; ++i) {
    datagrams.push_back(a.wrap(b));
    for (int j = 0; j < 5; ++j) a.wrap(other);
  }
  std::ranges::shuffle(datagrams, Random(1));
  for (const Datagram& datagram : datagrams) EXPECT_TRUE(b.accepts(datagram));
  for (const Datagram& datagram : datagrams) EXPECT_FALSE(b.accepts(datagram));
  for (int i = 0; i < 1000; ++i) EXPECT_TRUE(b.accepts(a.wrap(b)));
  for (const Datagram& datagram : datagrams) EXPECT_FALSE(b.accepts(datagram));
  EXPECT_EQ(b.counters.replays, 2 * datagrams.size());
}

TEST_F(EnvelopeTest, ALaterBootIgnoresWhatWasForAnEarlierOne) {
  Node restarted({key});
  EXPECT_FALSE(restarted.accepts(a.wrap(b)));
  EXPECT_EQ(restarted.counters.other_boot, 1);
}

TEST_F(EnvelopeTest, ABootThatWasForgottenIsStillUnderstood) {
  for (int i = 0; i < 3; ++i) EXPECT_TRUE(b.accepts(a.wrap(b)));
  Node other({key});
  for (uint64_t i = 1; i <= 2 * Envelope::kRememberedBoots + 1; ++i) {
    other.self.boot = {i, i};
    a.wrap(other);
  }
  EXPECT_TRUE(b.accepts(a.wrap(b)));
}

TEST_F(EnvelopeTest, ABootThatWasLongSilentCannotBeReplayed) {
  const Datagram early = a.wrap(b);
  ASSERT_TRUE(b.accepts(early));
  Node other({key});
  for (uint64_t i = 1; i <= 2 * Envelope::kRememberedBoots + 1; ++i) {
    other.self.boot = {i, i};
    b.wrap(other);
  }
  EXPECT_FALSE(b.accepts(early));
  EXPECT_EQ(b.counters.replays, 1);
  EXPECT_TRUE(b.accepts(a.wrap(b)));
}

TEST_F(EnvelopeTest, ACoveredPayloadCanBeNeitherReadNorAltered) {
  const Bytes page = std::as_bytes(std::span("page"));
  Datagram datagram = a.wrap(b, Envelope::Kind::covered);
  EXPECT_TRUE(std::ranges::search(datagram, page).empty());
  for (size_t at = 0; at < datagram.size(); ++at) {
    Datagram altered = datagram;
    altered[at] ^= std::byte{1};
    EXPECT_FALSE(b.accepts(altered)) << at;
  }
  const auto opened = b.envelope.open(datagram);
  ASSERT_TRUE(opened);
  EXPECT_EQ(opened->kind, Envelope::Kind::message);
  EXPECT_TRUE(std::ranges::equal(opened->header, std::as_bytes(std::span("a secret"))));
  EXPECT_TRUE(std::ranges::equal(opened->payload, page));
}

TEST_F(EnvelopeTest, NodesOneStepApartInAChangeOfKeyUnderstandEachOther) {
  const Key next = random_key();
  Node stranger({key});
  for (const KeyRing& ring : {KeyRing{key, next}, KeyRing{next, key}, KeyRing{next}}) {
    for (Node* node : {&a, &b}) {
      node->envelope.set_keys(ring);
      EXPECT_TRUE(b.accepts(a.wrap(b)));
      EXPECT_TRUE(a.accepts(b.wrap(a)));
    }
  }
  EXPECT_FALSE(a.accepts(stranger.wrap(a)));
  EXPECT_EQ(a.counters.bad_key, 1);
}

TEST(PageCipherTest, OpensOnlyUnderItsKeyAndExactName) {
  AesPageCipher cipher(random_key());
  const Datagram page(kPageBytes, std::byte{7});
  Datagram encrypted(kPageBytes + kTagBytes);
  Datagram out(kPageBytes);
  cipher.encrypt({{1, 2}, 3, 4}, page, encrypted);
  for (const PageName& wrong : {PageName{{1, 9}, 3, 4}, {{1, 2}, 9, 4}, {{1, 2}, 3, 9}}) {
    EXPECT_FALSE(cipher.decrypt(wrong, encrypted, out));
  }
  EXPECT_FALSE(AesPageCipher(random_key()).decrypt({{1, 2}, 3, 4}, encrypted, out));
  EXPECT_FALSE(cipher.decrypt({{1, 2}, 3, 4}, Bytes(encrypted).first(5), out));
  ASSERT_TRUE(cipher.decrypt({{1, 2}, 3, 4}, encrypted, out));
  EXPECT_EQ(out, page);
  encrypted[100] ^= std::byte{1};
  EXPECT_FALSE(cipher.decrypt({{1, 2}, 3, 4}, encrypted, out));
}

}  // namespace
}  // namespace pagelend
