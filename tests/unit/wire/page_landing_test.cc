#include <gtest/gtest.h>

#include "wire/udp_transport.h"

namespace pagelend {
namespace {

/// An owner whose workers receive, and a lender that answers as the test says. Ticket n asks for
/// page n, all of whose bytes are n.
struct PageLandingTest : testing::TestWithParam<std::optional<NetworkShape>> {
  static constexpr uint64_t kVersion = 5;

  void SetUp() override {
    owner.deliver_to(owner_router);
    owner_router.on<FetchedPages>([this](const Peer&, FetchedPages&, Bytes payload) {
      payload_bytes = payload.size();
      loop.stop();
    });
    loop.workers().fix_size(2);
  }
  static std::vector<std::byte> page(Ticket ticket) {
    return {kPageBytes, static_cast<std::byte>(ticket), std::allocator<std::byte>()};
  }
  void expect(Ticket ticket) {
    landing.expect(ticket, cipher, {{1, 2}, ticket, kVersion});
    loop.workers().tend(loop.refresh_time());
  }
  void send(const std::vector<Ticket>& tickets, uint64_t version = kVersion) {
    std::vector<std::byte> all;
    for (const Ticket ticket : tickets) {
      all.resize(all.size() + kPageBytes + kTagBytes);
      cipher.encrypt({{1, 2}, ticket, version}, page(ticket),
                     MutableBytes(all).last(kPageBytes + kTagBytes));
    }
    const Bytes payload = all;
    lender_router.send(owner.self(), FetchedPages{.found = tickets}, {&payload, 1});
  }
  bool has_landed(Ticket ticket) {
    return std::ranges::equal(landing.landed(ticket), page(ticket));
  }

  AesPageCipher cipher{random_key()};
  EventLoop loop;
  Key key = random_key();
  UdpTransport owner{loop, {{INADDR_LOOPBACK, 0}, random_boot_id()}, {key}, GetParam()};
  UdpTransport lender{loop, {{INADDR_LOOPBACK, 0}, random_boot_id()}, {key}, GetParam()};
  Router owner_router{owner};
  Router lender_router{lender};
  Landing& landing = owner.landing();
  size_t payload_bytes = 1;
};

TEST_P(PageLandingTest, ExpectedPagesLandAndTheirReplyComesWithoutThem) {
  expect(3);
  expect(4);
  send({4, 3});
  loop.run();
  EXPECT_EQ(payload_bytes, 0);
  EXPECT_TRUE(has_landed(3) && has_landed(4));
  EXPECT_EQ(owner.counters().received_bytes, lender.counters().sent_bytes);
}

TEST_P(PageLandingTest, AnotherVersionDoesNotLandAndLeavesRoomForTheRightOne) {
  expect(3);
  send({3}, kVersion - 1);
  loop.run();
  EXPECT_EQ(payload_bytes, kPageBytes + kTagBytes);
  EXPECT_TRUE(landing.landed(3).empty());
  for (const uint64_t version : {kVersion, kVersion - 1}) {
    send({3}, version);
    loop.run();
    EXPECT_TRUE(has_landed(3));
  }
}

TEST_P(PageLandingTest, AForgottenPageDoesNotLandInTheBufferOfTheNext) {
  loop.buffers().limit_to(1);
  for (Ticket ticket = 1; ticket < 40; ticket += 2) {
    expect(ticket);
    send({ticket});
    landing.forget(ticket);
    landing.settle();
    landing.expect(ticket + 1, cipher, {{1, 2}, ticket + 1, kVersion});
    loop.run();
    EXPECT_TRUE(landing.landed(ticket).empty() && landing.landed(ticket + 1).empty());
    send({ticket + 1});
    loop.run();
    EXPECT_TRUE(has_landed(ticket + 1));
    landing.forget(ticket + 1);
  }
}

INSTANTIATE_TEST_SUITE_P(, PageLandingTest,
                         testing::Values(std::nullopt, std::optional(NetworkShape{})),
                         [](const auto& each) { return each.param ? "Local" : "Real"; });

}  // namespace
}  // namespace pagelend
