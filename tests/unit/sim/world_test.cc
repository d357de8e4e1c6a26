#include <gtest/gtest.h>

#include "sim/world/cheap_cipher.h"
#include "sim/world/fake_backing.h"
#include "sim/world/host.h"
#include "sim/world/lockstep.h"

namespace pagelend::sim {
namespace {

struct Note {
  static constexpr uint8_t kType = 1;
  static constexpr bool kIsReply = false;
  uint32_t number = 0;
  static auto fields(auto& self) { return std::tie(self.number); }
};

struct Listener {
  Listener(World& world, NodeIndex node) : host(world, node) {
    host.context().router.on<Note>([this](const Peer&, Note& note, Bytes) {
      heard.push_back(note.number);
      last_heard = host.world().now();
    });
  }
  void tell(const Peer& to, uint32_t number, std::span<const Bytes> pages = {}) {
    host.context().router.send(to, Note{number}, pages);
  }

  Host host;
  std::vector<uint32_t> heard;
  Duration last_heard{};
};

using Numbers = std::vector<uint32_t>;

TEST(World, ACutLosesOneDirectionUntilItHeals) {
  World world(1);
  Listener a(world, 0);
  Listener b(world, 1);
  world.network.cut(0, 1);
  a.tell(b.host.peer(), 1);
  b.tell(a.host.peer(), 2);
  world.run_for(1ms);
  world.network.heal();
  a.tell(b.host.peer(), 3);
  world.run_for(1ms);
  EXPECT_EQ(a.heard, Numbers{2});
  EXPECT_EQ(a.last_heard, 75us);
  EXPECT_EQ(b.heard, Numbers{3});
}

TEST(Lockstep, PacketsTakeAsLongBetweenWorldsAsWithinOneOnAnyNumberOfThreads) {
  for (const size_t threads : {1, 3}) {
    Lockstep worlds(1, kPageBytes, threads);
    Listener a(worlds.world_of(0), 0);
    Listener b(worlds.world_of(2), 2);
    ASSERT_NE(&a.host.world(), &b.host.world());
    for (uint32_t number = 0; number < 10; ++number) {
      a.host.world().scheduler.at(number * 31us, [&, number] { a.tell(b.host.peer(), number); });
    }
    worlds.run_for(100us);
    EXPECT_EQ(b.heard, Numbers{0});
    worlds.run_for(1ms);
    EXPECT_EQ(b.heard, (Numbers{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}));
    EXPECT_EQ(b.last_heard, 9 * 31us + 75us);
  }
}

TEST(World, ARestartedNodeGetsNothingMeantForItsLastBoot) {
  World world(1);
  Listener a(world, 0);
  const Peer old = Listener(world, 1).host.peer();
  const Listener b(world, 1);
  a.tell(old, 1);
  a.tell({.address = old.address}, 2);
  world.run_for(1ms);
  EXPECT_EQ(b.heard, Numbers{2});
}

TEST(World, APausedNodeCatchesUpWhenResumed) {
  World world(1);
  Listener a(world, 0);
  Listener b(world, 1);
  bool fired = false;
  Timer timer(b.host.context().timers, [&] { fired = true; });
  timer.start_in(1ms);
  b.host.pause();
  a.tell(b.host.peer(), 1);
  world.run_for(1s);
  EXPECT_TRUE(b.heard.empty() && !fired);
  b.host.resume();
  EXPECT_TRUE(b.heard == Numbers{1} && fired);
}

TEST(World, SmallPagesTakeAsLongAsRealOnesAndOverrunTheQueue) {
  World world(1, 16);
  Listener a(world, 0);
  Listener b(world, 1);
  const std::vector<std::byte> page(16 + kTagBytes);
  const std::array<Bytes, 1> pages{page};
  for (uint32_t i = 0; i < 1000; ++i) a.tell(b.host.peer(), i, pages);
  world.run_for(1s);
  EXPECT_NEAR(b.heard.size(), 503, 2);  // 4 MiB.
  EXPECT_EQ(world.network.sent(0).overruns, 1000 - b.heard.size());
  EXPECT_NEAR(b.last_heard / 1us, 3430, 30);  // At 10 Gb/s.
}

TEST(FakeDisk, ServesFourAtOnceAndUrgentRequestsFirst) {
  World world(1);
  Host host(world, 0);
  FakeDisk disk(host.context());
  std::vector<int64_t> finished_ms(12);
  for (size_t i = 0; i < finished_ms.size(); ++i) {
    disk.read(1, std::make_shared<Precedence>(Precedence{.urgent = i == 11}),
              [&, i](bool) { finished_ms[i] = world.now() / 1ms; });
  }
  world.run_for(1s);
  EXPECT_EQ(finished_ms, (std::vector<int64_t>{8, 8, 8, 8, 16, 16, 16, 24, 24, 24, 24, 16}));
}

TEST(CheapCipher, BindsKeyNameAndContent) {
  CheapCipher cipher(1);
  const PageName name{{1, 2}, 3, 4};
  std::vector<std::byte> sealed(32 + kTagBytes);
  std::vector<std::byte> page(32);
  cipher.encrypt(name, make_page(7, 32), sealed);
  ASSERT_TRUE(cipher.decrypt(name, sealed, page));
  EXPECT_EQ(content_of(page), 7);
  EXPECT_FALSE(CheapCipher(2).decrypt(name, sealed, page));
  EXPECT_FALSE(cipher.decrypt({{1, 9}, 3, 4}, sealed, page));
  EXPECT_FALSE(cipher.decrypt({{1, 2}, 9, 4}, sealed, page));
  EXPECT_FALSE(cipher.decrypt({{1, 2}, 3, 9}, sealed, page));
  sealed[20] ^= std::byte{1};
  EXPECT_FALSE(cipher.decrypt(name, sealed, page));
  EXPECT_DEATH(cipher.encrypt(name, make_page(8, 32), sealed), "nonce_names_one_page");
}

}  // namespace
}  // namespace pagelend::sim
