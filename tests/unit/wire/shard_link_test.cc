// Shards' links against real lenders, over real sockets.

#include <gtest/gtest.h>
#include <poll.h>

#include <thread>

#include "core/lender/lender.h"
#include "wire/serving_threads.h"
#include "wire/socket_address.h"

namespace pagelend {
namespace {

using End = ShardFetch::End;
constexpr SetId kSet{1, 2};
constexpr PageIndex kPages = 64;
constexpr uint64_t kVersion = 7;

Time clock_now() { return std::chrono::steady_clock::now(); }

std::vector<std::byte> content(PageIndex index) {
  return {kPageBytes, static_cast<std::byte>(index + 1)};
}

struct Host {
  Host(EventLoop& loop, const Key& key, std::optional<NetworkShape> shape)
      : transport(loop, {{INADDR_LOOPBACK, 0}, random_boot_id()}, {key}, std::move(shape)),
        context{transport.self(), loop.timers(), random, router} {
    transport.deliver_to(router);
    lender.set_terms({.intake = kPages});
  }

  UdpTransport transport;
  Router router{transport};
  Random random{1};
  Context context;
  Memory memory{context.timers, 65536, kPageBytes};
  ResidentSet resident{context, memory};
  Lender lender{context, memory, 1h};
};

class ShardLinkTest : public testing::Test {
 protected:
  void start(const std::optional<NetworkShape>& shape = NetworkShape{},
             const std::optional<NetworkShape>& lenders_shape = {}) {
    owner.emplace(loop, key, shape);
    other.emplace(loop, key, lenders_shape ? lenders_shape : shape);
    owner->router.on<PushedPages>([](auto&&...) {});
    std::vector<std::byte> encrypted(other->memory.hosted_page_bytes());
    for (PageIndex index = 0; index < kPages; ++index) {
      cipher->encrypt_for_lender({kSet, index, kVersion}, content(index), encrypted);
      owner->router.send(lender(), PushPages{.set = kSet, .pages = {{index}}},
                         std::array{Bytes(encrypted)});
      run_until([&] { return other->memory.hosted() > index; });
      table.publish(index, lender(), kVersion);
    }
    link = owner->transport.open_shard_link(room);
  }

  const Peer& lender() const { return other->transport.self(); }

  void run_until(const std::function<bool()>& done, Duration limit = 30s) {
    const Time end = loop.refresh_time() + limit;
    Timer poll(loop.timers(),
               [&] { done() || clock_now() > end ? loop.stop() : poll.start_in(20us); });
    poll.soon();
    loop.run();
  }

  /// Nothing if the link has refused to ask for all that time.
  std::optional<ShardFetch> fetch_once(PageIndex index, Duration limit = 30s) {
    std::optional<ShardFetch> result;
    bool is_asked = false;
    const auto step = [&] {
      is_asked = is_asked || link->ask(0, table.find(index).value(), true);
      link->flush();
      link->receive([&](Ticket, Bytes page, const ShardFetch& fetch) {
        EXPECT_TRUE(fetch.end == End::found ? std::ranges::equal(page, content(index))
                                            : page.empty());
        result = fetch;
      });
      return result.has_value();
    };
    run_until(step, limit);
    if (is_asked && !result) run_until(step);
    return result;
  }

  /// A busy machine makes any answer late.
  ShardFetch fetch(PageIndex index) {
    for (;;) {
      const ShardFetch result = fetch_once(index).value();
      if (result.end != End::late && result.end != End::lost) return result;
    }
  }

  /// What a shard does, with `depth` requests at a time, until it has found `wanted` pages.
  void shard(ShardLink& own, size_t wanted, Ticket depth) const {
    std::vector<bool> is_open(depth);
    PageIndex next = 0;
    for (size_t found = 0; found < wanted;) {
      for (Ticket ticket = 0; ticket < depth; ++ticket) {
        const auto locator = table.find(++next % kPages);
        if (!is_open[ticket] && locator) is_open[ticket] = own.ask(ticket, *locator, true);
      }
      own.flush();
      const ShardLink::Wait wait = own.wait();
      pollfd readable{wait.descriptor, POLLIN};
      const timespec time{0, std::clamp<Duration>(wait.until - clock_now(), 0ns, 1ms).count()};
      ppoll(&readable, 1, &time, nullptr);
      own.receive([&](Ticket ticket, Bytes page, const ShardFetch& fetch) {
        is_open[ticket] = false;
        EXPECT_NE(fetch.end, End::rejected);
        if (fetch.end != End::found) return;
        EXPECT_TRUE(std::ranges::equal(page, content(fetch.index)));
        ++found;
      });
    }
  }

  /// Runs four shards on threads, and `meanwhile` on the loop.
  void run_shards(size_t pages_each, const std::function<void()>& meanwhile) {
    std::array<std::unique_ptr<ShardLink>, 4> links;
    std::atomic<size_t> finished = 0;
    std::vector<std::jthread> threads;
    for (auto& each : links) {
      each = owner->transport.open_shard_link(room);
      threads.emplace_back([&] {
        shard(*each, pages_each, 2);
        ++finished;
      });
    }
    run_until(
        [&] {
          meanwhile();
          return finished == links.size();
        },
        1h);
  }

  EventLoop loop;
  Key key = random_key();
  std::shared_ptr<PageCipher> cipher = std::make_shared<AesPageCipher>(random_key());
  Locators table{kSet, cipher};
  ShardRoom room;
  std::optional<Host> owner;
  std::optional<Host> other;
  std::unique_ptr<ShardLink> link;
};

TEST_F(ShardLinkTest, APageComesAfterARoundTripAndTheLeaseStaysItsOwners) {
  start(NetworkShape{.round_trip = 1ms});
  const ShardFetch fetched = fetch(3);
  EXPECT_EQ(fetched.end, End::found);
  EXPECT_GE(fetched.round_trip, 1ms);
  EXPECT_EQ(fetched.hosted, kPages);
  EXPECT_EQ(*other->lender.owner_of(kSet), owner->transport.self());
  EXPECT_GT(owner->transport.counters().received_bytes, kPageBytes);
}

TEST_F(ShardLinkTest, OnlyTheVersionThatWasAskedForIsGiven) {
  start();
  table.publish(3, lender(), kVersion + 1);
  EXPECT_EQ(fetch(3).end, End::rejected);
  table.publish(kPages, lender(), kVersion);
  EXPECT_EQ(fetch(kPages).end, End::missing);
}

TEST_F(ShardLinkTest, AForgottenRequestsAnswerIsNotTakenForTheNextOfItsTicket) {
  start();
  do fetch(1);
  while (!link->ask(0, table.find(2).value(), true));
  link->flush();
  link->forget(0);
  EXPECT_EQ(fetch(3).end, End::found);
  EXPECT_EQ(room.in_flight, 0);
}

TEST_F(ShardLinkTest, PagesComeInPiecesOverARealNetwork) {
  start(std::nullopt);
  other->transport.shape_packets(0, 1500);
  EXPECT_EQ(fetch(3).end, End::found);
}

TEST_F(ShardLinkTest, ALenderThatIsCutOffIsAskedOnceAndAgainWhenItAnswers) {
  start();
  const Address self = owner->transport.self().address;
  for (const auto& [host, faults] :
       {std::pair{&*owner, NetworkFaults{.cut_to = {lender().address}}},
        {&*owner, {.cut_from = {lender().address}}},
        {&*other, {.cut_to = {self}}},
        {&*other, {.cut_from = {self}}},
        {&*owner, {.delay = 2 * ShardLink::kPatience}}}) {
    EXPECT_EQ(fetch(1).end, End::found);
    host->transport.set_faults(faults);
    const ShardFetch first = fetch_once(2).value();
    EXPECT_GE(first.round_trip, ShardLink::kPatience);
    EXPECT_EQ(first.end, End::late);
    EXPECT_FALSE(fetch_once(2, 30ms));
    host->transport.set_faults({});
  }
}

TEST_F(ShardLinkTest, AShardThatWasKeptFromRunningBlamesNoLender) {
  start(std::nullopt);
  const auto pause = [&] {
    const uint64_t before = other->transport.counters().sent;
    link->flush();
    run_until([&] { return other->transport.counters().sent > before; });
    std::this_thread::sleep_for(4 * ShardLink::kPatience);
  };
  EXPECT_FALSE(link->ask(0, table.find(1).value(), true));
  pause();
  link->receive({});
  ASSERT_TRUE(link->ask(0, table.find(1).value(), true));
  pause();
  std::optional<End> end;
  link->receive([&](Ticket, Bytes, const ShardFetch& fetch) { end = fetch.end; });
  EXPECT_EQ(end, End::found);
}

TEST_F(ShardLinkTest, ItFollowsAChangeOfKey) {
  start();
  fetch(1);
  const Key next = random_key();
  for (Host* host : {&*owner, &*other}) {
    host->transport.set_keys({next});
    host->transport.cover_payloads(true);
  }
  EXPECT_EQ(fetch(2).end, End::found);
}

TEST_F(ShardLinkTest, TheNextLinkGoesOnWithTheNoncesOfTheLast) {
  start();
  for (int links = 0; links < 3; ++links) {
    link.reset();
    link = owner->transport.open_shard_link(room);
    EXPECT_EQ(fetch(1).end, End::found);
  }
  EXPECT_EQ(other->transport.counters().replays, 0);
}

TEST_F(ShardLinkTest, ShardsShareTheNodesRoomButEachHasOneRequest) {
  start();
  fetch(1);
  room.ahead = 2;
  const Locator locator = table.find(1).value();
  EXPECT_TRUE(link->ask(0, locator, false) && link->ask(1, locator, false));
  EXPECT_FALSE(link->ask(2, locator, false));
  EXPECT_TRUE(link->ask(2, locator, true));
  EXPECT_TRUE(owner->transport.open_shard_link(room)->has_room_ahead());
  room.closed_until = clock_now() + 1h;
  EXPECT_FALSE(link->ask(3, locator, true));
  link.reset();
  EXPECT_EQ(room.in_flight, 0);
}

TEST_F(ShardLinkTest, AllShardsTogetherGetNoMoreThanOneLink) {
  constexpr uint64_t kBits = 400'000'000;
  constexpr size_t kEach = 100;
  // Only the owner's side limits them.
  start(NetworkShape{.bits_a_second = kBits}, NetworkShape{.bits_a_second = 0});
  const Time began = clock_now();
  run_shards(kEach, [] {});
  EXPECT_GE(clock_now() - began,
            Duration((4 * kEach - 1) * kPageBytes * 8 * std::nano::den / kBits));
}

TEST_F(ShardLinkTest, ShardsFetchWhileTheLoopChangesCopiesKeysAndFaults) {
  start();
  PageIndex turn = 0;
  run_shards(200, [&] {
    table.withdraw(++turn % kPages);
    table.publish(turn % kPages, lender(), kVersion);
    table.publish(kPages + turn % 100'000, {{turn, 1}, {turn, turn}}, turn);
    table.withdraw(kPages + (turn - 1) % 100'000);
    owner->transport.set_keys({key, random_key()});
    owner->transport.set_faults({.loss = 0.01, .seed = turn});
    EXPECT_EQ(owner->transport.counters().damaged, 0);
  });
  EXPECT_EQ(room.in_flight, 0);
  EXPECT_GE(other->lender.counters().served, 800);
}

class ServingThreadsTest : public ShardLinkTest {
 protected:
  void serve(ServingThreads::Options options) {
    threads.emplace(loop.timers(), other->transport, other->lender, other->memory, other->resident,
                    std::move(options));
  }
  /// Returns once a thread has answered for the set.
  void serve_on_threads() {
    serve({.fixed = 2});
    while (threads->requests() < 3) fetch(0);
  }
  void run_for(Duration time) {
    run_until([] { return false; }, time);
  }

  std::optional<ServingThreads> threads;
};

TEST_F(ServingThreadsTest, TheyAnswerWhileTheLoopStandsStill) {
  start();
  serve_on_threads();
  HostedPages& pages = other->lender.pages();
  pages.redate(kSet, {1, ~0U}, kAgeBuckets - 1);
  const uint64_t before = other->lender.counters().served;
  const uint64_t sent = other->transport.counters().sent_bytes;
  owner->router.send(lender(), FetchPages{.set = kSet, .pages = {{1, 40}, {2, 41}, {3, 42}}});
  const auto is_answered = [&] {
    return other->transport.counters().sent_bytes > sent + 3 * kPageBytes;
  };
  for (const Time end = clock_now() + 30s; !is_answered() && clock_now() < end;)
    std::this_thread::sleep_for(1ms);
  ASSERT_TRUE(is_answered());
  // Within four hours of the machine's start, rounding can put it in the last bucket but one.
  run_until([&] { return pages.age({kSet, 40}) < kAgeBuckets - 2; });
  EXPECT_GE(other->lender.counters().served, before + 3);
  EXPECT_LT(pages.age({kSet, 40}), kAgeBuckets - 2);
}

TEST_F(ServingThreadsTest, TheLoopAnswersForMissingPagesAndNobodyForAStranger) {
  start(NetworkShape{.round_trip = 1ms});
  serve_on_threads();
  EXPECT_GE(fetch(1).round_trip, 1ms);
  table.publish(kPages, lender(), kVersion);
  EXPECT_EQ(fetch(kPages).end, End::missing);
  Host stranger(loop, key, NetworkShape{});
  const uint64_t before = threads->requests();
  stranger.router.send(lender(), FetchPages{.set = kSet, .pages = {{1, 1}}});
  stranger.router.send(lender(), FetchLines{.set = kSet, .lines = {{1, 1}}});
  run_until([&] { return threads->requests() >= before + 2; });
  run_for(20ms);
  EXPECT_EQ(stranger.transport.counters().received, 0);
}

TEST_F(ServingThreadsTest, NoPageIsTornWhileTheLoopReplacesAndPacksThem) {
  start();
  serve_on_threads();
  HostedPages& pages = other->lender.pages();
  std::vector<std::byte> page;
  PageIndex turn = 0;
  run_shards(500, [&] {
    pages.erase_some({3, 4}, SIZE_MAX);
    pages.copy({kSet, ++turn % kPages}, page);
    pages.erase({kSet, turn % kPages});
    for (PageIndex index = 0; index < 80; ++index) pages.put({{3, 4}, index}, page, 0);
    pages.put({kSet, turn % kPages}, page, 0);
    other->transport.set_keys({key, random_key()});
  });
  EXPECT_GT(threads->requests(), 100);
}

TEST_F(ServingThreadsTest, ARequestThatTheLoopHasTakenIsAReplayToThem) {
  start(std::nullopt);
  WireCounters unused;
  const Fd socket = bind_udp({INADDR_LOOPBACK, 0});
  Envelope envelope({address_of(socket), random_boot_id()}, {key}, unused);
  std::vector<std::byte> header;
  encode(FetchPages::kType, header);
  encode(FetchPages{kSet, {{1, 1}}, owner->transport.self()}, header);
  std::vector<std::byte> datagram(Envelope::size_of({header}));
  envelope.wrap(Envelope::Kind::fetch, lender().boot, {header}, datagram);
  sockaddr_in address = to_socket_address(lender().address);
  const auto send = [&] {
    sendto(socket.get(), datagram.data(), datagram.size(), 0, generic(address), sizeof address);
  };
  send();
  run_until([&] { return other->lender.counters().served == 1; });
  serve_on_threads();
  send();
  const Time end = clock_now() + 30s;
  while (other->transport.counters().replays == 0 && clock_now() < end) std::this_thread::yield();
  EXPECT_EQ(other->transport.counters().replays, 1);

  const Fd rival(::socket(AF_INET, SOCK_DGRAM, 0));
  EXPECT_LT(bind(rival.get(), generic(address), sizeof address), 0);
}

TEST_F(ServingThreadsTest, TheyAreChargedAndLeaveALenderThatIsIdleOrCrowded) {
  start();
  bool is_quiet = true;
  serve({.cores = 32, .has_spare_cores = [&](Time) { return is_quiet; }});
  const auto is_charged_under_load = [&] {
    for (int request = 0; request < 100; ++request) other->lender.serving().asked();
    return other->memory.own() > 0;
  };
  for (const bool becomes_idle : {true, false}) {
    const uint64_t before = threads->requests();
    run_until(is_charged_under_load);
    while (threads->requests() == before) {
      is_charged_under_load();
      fetch(1);
    }
    is_quiet = becomes_idle;
    run_until([&] { return becomes_idle ? other->memory.own() == 0 : !is_charged_under_load(); });
    EXPECT_EQ(other->memory.own(), 0);
    EXPECT_EQ(fetch(2).end, End::found);
  }
}

}  // namespace
}  // namespace pagelend
