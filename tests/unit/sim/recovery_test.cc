#include "site.h"

namespace pagelend::sim {
namespace {

/// A job of 32 threads and 2.5 times its node needs 62% of fifteen lenders, in racks of two.
class Recovery : public Site {
 protected:
  static constexpr size_t kNodes = 16;
  static constexpr size_t kOwnPages = 1 << 15;
  static constexpr size_t kLenderPages = kOwnPages * 10 / 62;
  static constexpr PageIndex kHeap = kOwnPages * 5 / 2;
  using Parcels = std::vector<std::vector<std::byte>>;

  Recovery() {
    nodes.resize(kNodes);
    for (NodeIndex node = 0; node < kNodes; ++node) start_node(node);
    world.run_for(2s);
    jobs.emplace_back(
        *nodes[0], std::make_unique<Heap>(*nodes[0], kHeap, nodes[0]->cache.owner),
        Behaviour{.pattern = {.pages = kHeap}, .threads = 32, .think = 1ms, .fills_first = true});
    world.run_for(7s);
    usual = speed();
    calm = nodes[0]->cache.owner.counters();
  }

  void start_node(NodeIndex node) {
    nodes[node] = std::make_unique<Node>(
        world, verdict, node,
        NodeOptions{.pages = node == 0 ? kOwnPages : kLenderPages,
                    .epochs = {.seeds = seeds_for(kNodes), .racks = racks_for(kNodes, 2)},
                    .audit = CheapCipher::Audit::none});
  }
  /// These give the pages that it had.
  size_t kill(NodeIndex node) {
    const size_t pages = hosted(node);
    nodes[node]->host.cut_off();
    nodes[node].reset();
    return pages;
  }
  size_t replace_daemon(NodeIndex node, Parcels& parcels) {
    Bequest& bequest = nodes[node]->cache.bequest;
    nodes[node]->host.turn([&] { EXPECT_TRUE(bequest.announce()); });
    world.run_for(1ms);
    bequest.pack([&](Bytes parcel) {
      parcels.emplace_back(parcel.begin(), parcel.end());
      return true;
    });
    const size_t pages = kill(node);
    world.run_for(100ms);
    start_node(node);
    return pages;
  }
  void deliver(NodeIndex node, std::span<const std::vector<std::byte>> parcels) {
    for (const Bytes parcel : parcels) {
      nodes[node]->host.turn([&] { nodes[node]->cache.bequest.take(parcel); });
      world.run_for(100us);
    }
  }
  uint64_t gain(uint64_t OwnerCounters::* counter) const {
    return nodes[0]->cache.owner.counters().*counter - calm.*counter;
  }
  /// Every page that is away can be had without the disk.
  void expect_whole() {
    world.run_for(500ms);
    const uint64_t read = gain(&OwnerCounters::fetched_disk);
    EXPECT_GT(speed(), 0.95 * usual);
    EXPECT_LT(gain(&OwnerCounters::fetched_disk) - read, 10);
  }

  double usual = 0;
  OwnerCounters calm;
};

// Each page takes three transfers, and there are eight mirrors to a lender.
TEST_P(Recovery, MirrorsRebuildARackAtHalfALinksSpeedWhileTheOwnersDiskIsBusy) {
  const auto file = nodes[0]->disk.create_temporary();
  const auto urgent = std::make_shared<Precedence>(Precedence{.urgent = true});
  nodes[0]->host.turn([&] {
    for (int i = 0; i < 100; ++i) nodes[0]->disk.submit(file, {}, urgent, [](std::error_code) {});
  });
  const size_t lost = kill(14) + kill(15);
  constexpr Duration kUntilLost = 60ms;
  world.run_for(kUntilLost + lost * 13us);
  EXPECT_GT(gain(&OwnerCounters::moved), lost * 3 / 4);
  expect_whole();
  EXPECT_LT(gain(&OwnerCounters::fetched_disk), lost / 30);
}

TEST_P(Recovery, TheDiskReadsAtItsSpeedWhileFaultsFillItsQueue) {
  for (NodeIndex node = 2; node < kNodes; node += 3) {
    kill(node);
    start_node(node);
  }
  world.run_for(250ms);
  const uint64_t before = nodes[0]->disk.counters().read_bytes;
  const uint64_t refilled = gain(&OwnerCounters::refilled);
  world.run_for(500ms);
  const uint64_t pages = (nodes[0]->disk.counters().read_bytes - before) / kPageBytesInExperiment;
  EXPECT_GT(pages * kPageBytes, 0.8 * 200e6 / 2);
  EXPECT_GT(gain(&OwnerCounters::refilled) - refilled, pages / 3);
  world.run_for(1s);
  expect_whole();
}

TEST_P(Recovery, ADaemonsPagesAndTheirProtectionPassToTheNext) {
  jobs[0].change({.pattern = {.pages = kHeap}, .think = 100ms});
  world.run_for(1s);
  Parcels parcels;
  const size_t pages = replace_daemon(3, parcels);
  world.run_for(1s);
  EXPECT_EQ(gain(&OwnerCounters::moved), 0);
  size_t copied_again = 0;
  world.network.filter = [&](const Packet& packet) {
    if (node_of(packet.from.address) == 3 && packet.type() == ReplicaChanges::kType)
      copied_again += packet.payload.size() / nodes[3]->cache.memory.hosted_page_bytes();
    return true;
  };
  deliver(3, parcels);
  world.run_for(3s);
  world.network.filter = nullptr;
  EXPECT_GT(nodes[3]->cache.lender.counters().inherited, pages * 99 / 100);
  EXPECT_GT(gain(&OwnerCounters::moved), pages / 2);
  EXPECT_LT(copied_again, pages / 4);
  kill(3);
  jobs[0].change({.pattern = {.pages = kHeap}, .think = 1ms});
  expect_whole();
  EXPECT_LT(gain(&OwnerCounters::fetched_disk), pages / 20);
}

TEST_P(Recovery, PagesThatHaveYetToComeGiveWayToOwnDemandAndAreRebuilt) {
  Parcels parcels;
  const size_t pages = replace_daemon(3, parcels);
  Cache& heir = nodes[3]->cache;
  bool has_ended = false;
  heir.bequest.ended = [&] { has_ended = true; };
  deliver(3, std::span(parcels).first(parcels.size() / 4));
  EXPECT_EQ(hosted(3), pages);
  nodes[3]->host.turn([&] { EXPECT_TRUE(heir.memory.try_charge(heir.memory.room())); });
  EXPECT_TRUE(has_ended);
  EXPECT_EQ(hosted(3), 0);
  expect_whole();
  EXPECT_LT(gain(&OwnerCounters::fetched_disk), pages / 10);
}

TEST_P(Recovery, PagesOfADaemonThatDoesNotComeBackAreRebuiltAfterAll) {
  Parcels parcels;
  const size_t pages = replace_daemon(3, parcels);
  nodes[3]->host.turn([&] { nodes[3]->cache.bequest.take(std::span(parcels.back()).first(9)); });
  jobs[0].change({.pattern = {.pages = kHeap}, .think = 100ms});
  world.run_for(Bequest::kAwaitedFor + 200ms);
  EXPECT_EQ(nodes[3]->cache.lender.counters().inherited, 0);
  EXPECT_GT(gain(&OwnerCounters::moved), pages / 2);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Recovery, testing::Values(1));

}  // namespace
}  // namespace pagelend::sim
