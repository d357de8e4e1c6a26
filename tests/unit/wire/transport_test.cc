#include <gtest/gtest.h>

#include <algorithm>

#include "wire/udp_transport.h"

namespace pagelend {
namespace {

template <uint8_t kNumber, bool kReply>
struct Numbered {
  static constexpr uint8_t kType = kNumber;
  static constexpr bool kIsReply = kReply;
  uint32_t number = 0;
  static auto fields(auto& self) { return std::tie(self.number); }
};
using Ping = Numbered<1, false>;
using Pong = Numbered<2, true>;
template <class Message>
struct Extended : Message {
  std::string added = "default";
  static auto fields(auto& self) { return std::tie(self.number, self.added); }
};

Time clock_now() { return std::chrono::steady_clock::now(); }

/// Answers each ping, and notes what it hears.
struct Node {
  Node(EventLoop& loop, const Key& key, std::optional<NetworkShape> shape)
      : transport(loop, {{INADDR_LOOPBACK, 0}, random_boot_id()}, {key}, std::move(shape)) {
    transport.deliver_to(router);
    router.on<Ping>([this](const Peer& from, Ping& ping, Bytes payload) {
      pings.push_back(ping.number);
      payload_bytes += payload.size();
      router.send(from, Pong{ping.number});
    });
    router.on<Pong>([this](const Peer&, Pong& pong, Bytes) { pongs[pong.number] = clock_now(); });
  }

  UdpTransport transport;
  Router router{transport};
  std::vector<uint32_t> pings;
  std::map<uint32_t, Time> pongs;
  size_t payload_bytes = 0;
};

struct TransportTest : testing::Test {
  void run_until(const std::function<bool()>& done, Duration limit = 10s) {
    const Time end = loop.refresh_time() + limit;
    Timer poll(loop.timers(),
               [&] { done() || clock_now() > end ? loop.stop() : poll.start_in(20us); });
    poll.soon();
    loop.run();
  }
  void run_for(Duration time) {
    run_until([] { return false; }, time);
  }

  EventLoop loop;
  Key key = random_key();
  Node a{loop, key, NetworkShape{}};
  Node b{loop, key, NetworkShape{}};
  std::vector<std::byte> page = std::vector<std::byte>(kPageBytes + kTagBytes);
  std::vector<Bytes> pages = std::vector<Bytes>(kMaxPagesInMessage, page);
};

TEST_F(TransportTest, DatagramsOfAnySizeKeepTheirOrderAndBytes) {
  constexpr uint32_t kMessages = 600;
  Node x(loop, key, {});
  Node y(loop, key, {});
  const auto content = [](uint32_t number) {
    return std::vector(number < 200 ? 1 : mix(number) % 30'000, static_cast<std::byte>(number));
  };
  uint32_t next = 0;
  y.router.on<Ping>([&](const Peer&, Ping& ping, Bytes payload) {
    EXPECT_EQ(ping.number, next++);
    EXPECT_TRUE(std::ranges::equal(payload, content(ping.number)));
  });
  if (geteuid() != 0) GTEST_SKIP() << "only root's sockets hold that much";
  for (uint32_t number = 0; number < kMessages; ++number) {
    const std::vector<std::byte> bytes = content(number);
    x.router.send(y.transport.self(), Ping{number}, std::array{Bytes(bytes)});
  }
  run_until([&] { return next == kMessages; }, 60s);
  EXPECT_EQ(next, kMessages);
}

TEST_F(TransportTest, AReleaseWithMoreFieldsAndMessagesIsAnsweredAndUnderstood) {
  Node later(loop, key, NetworkShape{});
  std::optional<Extended<Pong>> answer;
  later.router.on<Extended<Pong>>([&](const Peer&, auto& pong, Bytes) { answer = pong; });
  later.router.send(a.transport.self(), Numbered<77, false>{});
  later.router.send(a.transport.self(), Extended<Ping>{{5}, "sent"});
  run_until([&] { return answer.has_value(); });
  EXPECT_EQ(answer.value_or(Extended<Pong>{}).number, 5);
  EXPECT_EQ(answer.value_or(Extended<Pong>{}).added, "default");
}

TEST_F(TransportTest, ARealNodeCarriesFullMessagesInBatches) {
  Node x(loop, key, {});
  Node y(loop, key, {});
  for (uint32_t i = 0; i < 4; ++i) x.router.send(y.transport.self(), Ping{i}, pages);
  for (uint32_t i = 4; i < 70; ++i) x.router.send(y.transport.self(), Ping{i});
  x.router.send(x.transport.self(), Ping{70});
  run_until([&] { return x.pongs.size() == 71; });
  EXPECT_EQ(x.pongs.size(), 71);
  EXPECT_EQ(y.payload_bytes, 4 * pages.size() * page.size());
  EXPECT_THROW(x.transport.set_faults({}), std::runtime_error);
}

TEST_F(TransportTest, AZeroBootReachesWhoeverHasTheAddressOnce) {
  a.transport.set_faults({.repeat = 1});
  b.transport.set_faults({.repeat = 1});
  a.router.send({b.transport.self().address}, Ping{7}, pages);
  run_until([&] { return a.transport.counters().received == 3; });
  run_for(30ms);
  EXPECT_EQ(b.pings, std::vector<uint32_t>{7});
  EXPECT_EQ(b.payload_bytes, pages.size() * page.size());
  EXPECT_EQ(b.transport.counters().replays, 1);
}

TEST_F(TransportTest, NoReplyIsUsedSoonerThanARoundTrip) {
  for (uint32_t i = 0; i < 300; ++i) {
    const Time left = clock_now();
    i % 2 == 0 ? a.router.send(b.transport.self(), Ping{i})
               : b.router.send(a.transport.self(), Pong{i});
    run_until([&] { return a.pongs.contains(i); });
    ASSERT_GE(a.pongs.at(i) - left, 150us);
  }
}

TEST_F(TransportTest, AReplyDoesNotWakeANodeBeforeItIsDueAndNothingIsLostMeanwhile) {
  Node x(loop, key, NetworkShape{.round_trip = 300ms});
  Node y(loop, key, NetworkShape{.round_trip = 300ms});
  const Time left = clock_now();
  x.router.send(y.transport.self(), Ping{1});
  b.router.send(x.transport.self(), Ping{2});
  run_until([&] { return x.transport.counters().received > 0; });
  EXPECT_GE(clock_now() - left, 299ms);
  run_until([&] { return x.pongs.contains(1) && b.pongs.contains(2); });
  EXPECT_TRUE(x.pongs.contains(1));
  EXPECT_TRUE(b.pongs.contains(2));
}

TEST_F(TransportTest, ALinkCarriesNoMoreThanItsRateEachWay) {
  const NetworkShape slow{.bits_a_second = 100'000'000};
  const Duration least = 6 * pages.size() * page.size() * 80ns;
  for (const bool gathering : {false, true}) {
    Node hub(loop, key, slow);
    Node x(loop, key, slow);
    Node y(loop, key, slow);
    const Time start = clock_now();
    for (uint32_t i = 0; i < 6; ++i) {
      Node& spoke = i % 2 == 0 ? x : y;
      (gathering ? spoke : hub)
          .router.send((gathering ? hub : spoke).transport.self(), Ping{i}, pages);
    }
    const auto arrived = [&] { return hub.pings.size() + x.pings.size() + y.pings.size() == 6; };
    run_until(arrived);
    EXPECT_TRUE(arrived());
    EXPECT_GE(clock_now() - start, least);
  }
}

TEST_F(TransportTest, APartitionMayCutOneWayAndHeals) {
  a.transport.set_faults({.cut_from = {b.transport.self().address}});
  a.router.send(b.transport.self(), Ping{1});
  run_until([&] { return a.transport.counters().received == 1; });
  a.transport.set_faults({.cut_to = {b.transport.self().address}});
  a.router.send(b.transport.self(), Ping{2});
  a.transport.set_faults({});
  a.router.send(b.transport.self(), Ping{3});
  run_until([&] { return a.pongs.contains(3); });
  EXPECT_EQ(b.pings, (std::vector<uint32_t>{1, 3}));
  EXPECT_EQ(a.pongs.size(), 1);
}

TEST_F(TransportTest, AMessageThatWasCutOffDoesNotLeaveInPlaceOfTheNext) {
  a.transport.set_faults({.cut_to = {b.transport.self().address}});
  a.router.send(b.transport.self(), Ping{1});
  a.transport.set_faults({});
  a.router.send(b.transport.self(), Ping{2});
  run_until([&] { return !a.pongs.empty(); });
  EXPECT_EQ(b.pings, std::vector<uint32_t>{2});
}

TEST_F(TransportTest, FaultsLoseDamageRepeatAndReorderButNothingArrivesTwice) {
  b.transport.set_faults({.loss = 0.1, .repeat = 0.2, .reorder = 0.2, .damage = 0.1});
  for (uint32_t i = 0; i < 200; ++i) a.router.send(b.transport.self(), Ping{i});
  run_until([&] { return b.transport.counters().received == 200; });
  run_for(40ms);
  EXPECT_FALSE(std::ranges::is_sorted(b.pings));
  EXPECT_EQ(std::set(b.pings.begin(), b.pings.end()).size(), b.pings.size());
  EXPECT_NEAR(b.pings.size(), 162, 30);
  EXPECT_GT(b.transport.counters().replays, 0);
  EXPECT_GT(b.transport.counters().damaged, 0);
}

}  // namespace
}  // namespace pagelend
