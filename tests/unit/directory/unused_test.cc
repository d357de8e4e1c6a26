#include "unit/directory/reading_cluster.h"

namespace pagelend::test {
namespace {

class Unused : public ReadingCluster {
 protected:
  void rest(size_t lenders) {
    start(1, lenders);
    ASSERT_EQ(preload(), kSetPages);
    world.run_for(4 * kEpoch);
  }
  uint64_t listed() const { return reported(&SharedSetReport::in_memory); }
  void pin(std::vector<SetId> sets) { nodes[0]->cache.directory.pins().set_own(std::move(sets)); }
};

TEST_F(Unused, APreloadReadsOnceAndASecondNeitherReadsNorFetches) {
  rest(4);
  EXPECT_EQ(preload(), kSetPages);
  EXPECT_EQ(pages_read(), kSetPages);
  EXPECT_EQ(held(), kSetPages);
  EXPECT_EQ(counted(&DirectoryCounters::fetches), 0);
}

TEST_F(Unused, APreloadThatDoesNotFitEndsAndSaysHowMuchIsThere) {
  start(1, 1);
  const PageIndex pages = preload();
  EXPECT_GT(pages, kMemoryPages * 7 / 8);
  EXPECT_LE(pages, kMemoryPages);
  EXPECT_LT(pages_read(), 2 * kSetPages);
}

TEST_F(Unused, APreloadOutlastsALinkThatIsSlowerThanItsDisk) {
  start(1, 4);
  world.network.conditions.bits_a_second = 1.5e8;
  sim::FakeDisk& disk = nodes[0]->disk;
  disk.model = {.latency = 20ms, .at_once = 64, .bytes_a_second = 2e9};
  nodes[0]->open();
  const auto load = nodes[0]->set->preload();
  ASSERT_TRUE(world.run_until([&] { return disk.counters().reads > 0; }, 1s));
  disk.model.latency = 100us;  // Later reads overtake the first.
  EXPECT_TRUE(world.run_until([&] { return load->is_over(); }, 1min));
  EXPECT_EQ(load->pages(), kSetPages);
}

TEST_F(Unused, APreloadOutlastsRoundTripsOf100ms) {
  world.network.conditions.one_way = 50ms;
  start(1, 4);
  world.run_for(5s);
  EXPECT_EQ(preload(), kSetPages);
}

TEST_F(Unused, APreloadOutlastsALossBeforeEachOfSeveralCounts) {
  start(1, 10);
  nodes[0]->open();
  const auto load = nodes[0]->set->preload();
  const auto is_whole = [&] { return held() >= kSetPages || load->is_over(); };
  for (int losses = 0; losses < 12 && world.run_until(is_whole, 1min); ++losses) {
    Context& context = nodes[0]->host.context();
    for (const auto& node : nodes)
      context.router.send(node->host.peer(),
                          DropRun{kSet, static_cast<pagelend::Run>(12 - losses)});
    world.run_for(1ms);
  }
  EXPECT_TRUE(world.run_until([&] { return load->is_over(); }, 1min));
  EXPECT_EQ(load->pages(), kSetPages);
}

TEST_F(Unused, APreloadWaitsOnceForAProviderThatOnlyTheOthersCanReach) {
  rest(10);
  constexpr sim::NodeIndex kCut = 5;
  ASSERT_GT(nodes[kCut]->cache.memory.hosted(), 0);
  restart(0);  // So it is not the coordinator, which would remove the provider.
  world.run_for(12 * kEpoch);
  world.network.filter = [](const sim::Packet& packet) {
    return std::set{sim::node_of(packet.from.address), sim::node_of(packet.to.address)} !=
           std::set<sim::NodeIndex>{0, kCut};
  };
  nodes[0]->open();
  const auto load = nodes[0]->set->preload();
  constexpr Duration kWait = 9s;
  world.run_for(kWait * 7 / 8);
  ASSERT_FALSE(load->is_over());
  // The first count then falls short.
  for (const auto& node : nodes) {
    for (pagelend::Run run = 0; run < kSetPages / kRunPages; run += 16)
      nodes[0]->host.context().router.send(node->host.peer(), DropRun{kSet, run});
  }
  EXPECT_TRUE(world.run_until([&] { return load->is_over(); }, kWait * 3 / 4));
  EXPECT_EQ(load->pages(), kSetPages);
  EXPECT_TRUE(nodes[0]->cache.epochs.is_member(nodes[kCut]->host.peer()));
}

TEST_F(Unused, ItStaysOnFullLendersWhileNobodyWantsTheirMemory) {
  start(1, 2);
  for (const size_t lender : {1, 2}) nodes[lender]->cache.memory.cap_hosted(kSetPages * 6 / 10);
  world.run_for(2 * kEpoch);
  ASSERT_EQ(preload(), kSetPages);
  world.run_for(20 * kEpoch);
  EXPECT_EQ(held(), kSetPages);
}

TEST_F(Unused, AProviderAnnouncesOneSectionAnEpoch) {
  rest(4);
  size_t announced = 0;
  world.network.filter = [&](const sim::Packet& packet) {
    announced += packet.type() == Announce::kType ? 1 : 0;
    return true;
  };
  world.run_for(100 * kEpoch);
  world.network.filter = nullptr;
  EXPECT_LE(announced, 100 * 4 * 2);
  EXPECT_EQ(listed(), kSetPages);
}

TEST_F(Unused, EntriesStayTrueThroughLostPackets) {
  rest(4);
  world.network.filter = [this](const sim::Packet& packet) {
    if (packet.type() == OrphanReplicas::kType) return false;  // Or no run would be lost.
    return (packet.type() != Announce::kType && packet.type() != Noted::kType) ||
           world.random() % 3 != 0;
  };
  nodes[1]->cache.memory.cap_hosted(0);
  world.run_for(12 * kEpoch);
  ASSERT_LT(held(), kSetPages);
  for (int epoch = 0; epoch < 100; ++epoch, world.run_for(kEpoch)) ASSERT_EQ(listed(), held());
}

TEST_F(Unused, AProviderThatWasCutOffIsListedAgain) {
  rest(8);
  world.network.isolate({5});
  world.run_for(12 * kEpoch);
  world.network.heal();
  world.run_for(8 * kEpoch);
  EXPECT_EQ(listed(), kSetPages);
}

TEST_F(Unused, ItStaysWhileMemoryOnlySeemsScarce) {
  rest(8);
  for (int step = 0; step < 400; ++step, world.run_for(10ms)) {
    for (const auto& node : nodes) {
      for (const auto& closed : nodes)
        node->cache.epochs.placement().heard(closed->host.peer(), 0, 0);
    }
    ASSERT_TRUE(nodes[0]->cache.epochs.placement().scarce());
  }
  EXPECT_EQ(held(), kSetPages);
}

TEST_F(Unused, ItsNameOutlivesItsReader) {
  rest(4);
  nodes[0].reset();
  restart(1);
  world.run_for(12 * kEpoch);
  for (size_t node = 2; node < nodes.size(); ++node)
    EXPECT_EQ(nodes[node]->cache.directory.report()[kSet].label.path, "index");
}

TEST_F(Unused, APinnedSetStaysInAShortageUntilItIsUnpinned) {
  rest(2);
  pin({kSet});
  sim::FakeBacking backing(nodes[0]->disk, 2);
  const auto other = nodes[0]->cache.owner.open(backing);
  PageIndex next = 0;
  const auto flood = [&] {
    for (size_t count = 0; count < 3 * kMemoryPages; ++count, ++next, world.run_for(500us)) {
      const auto page = sim::make_page(backing.file().at(next), kBytes);
      other->evicted(next, nodes[0]->cache.memory.copy_to_frame(page), 0);
    }
  };
  flood();
  EXPECT_EQ(reported(&SharedSetReport::pinned), kSetPages);
  EXPECT_GT(other->lent_pages(), kMemoryPages / 2);
  pin({});
  flood();
  EXPECT_LT(held(), kSetPages / 2);
}

TEST_F(Unused, ALenderTakesItsMemoryFromAPinnedSetAndSaysSo) {
  rest(4);
  pin({kSet});
  world.run_for(2 * kEpoch);
  Pins& pins = nodes[0]->cache.directory.pins();
  EXPECT_FALSE(pins.take_doubt(kSet));
  nodes[1]->cache.memory.cap_hosted(0);
  world.run_for(2 * kEpoch);
  EXPECT_EQ(nodes[1]->cache.memory.hosted(), 0);
  EXPECT_TRUE(pins.take_doubt(kSet));
}

}  // namespace
}  // namespace pagelend::test
