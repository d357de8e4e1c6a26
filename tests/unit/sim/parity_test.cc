#include "sim/world/fake_backing.h"
#include "site.h"

namespace pagelend::sim {
namespace {

/// Two jobs in one rack need 69% of five more racks, of two lenders each.
class Parity : public Site {
 protected:
  Parity() { start(12, 2, kNodePages * 445 / 100, {.racks = racks_for(12, 2)}); }

  /// Gives the part of the rack's pages that are then read from disk.
  double kill_rack() {
    const uint64_t read = total(&OwnerCounters::fetched_disk);
    const size_t lost = hosted(10) + hosted(11);
    for (; nodes.size() > 10; nodes.pop_back()) nodes.back()->host.cut_off();
    for (int second = 0; second < 4; ++second) worst = std::min(worst, speed());
    return static_cast<double>(total(&OwnerCounters::fetched_disk) - read) /
           static_cast<double>(lost);
  }

  double worst = 1e9;
};

TEST_P(Parity, ARacksPagesAreRebuiltFromAQuarterMoreMemory) {
  size_t all = 0;
  size_t stripes = 0;
  for (const auto& node : nodes) {
    all += node->cache.memory.hosted();
    stripes += node->cache.memory.replicas();
  }
  EXPECT_LT(stripes, all / 3);
  const double usual = speed();
  EXPECT_LT(kill_rack(), 0.03);
  EXPECT_GT(worst, 0.8 * usual);
  EXPECT_GT(total(&OwnerCounters::moved), all / 8);
}

TEST_P(Parity, StripesOutlastABadNetwork) {
  world.network.conditions = {.jitter = 50us, .loss = 0.005, .repeat = 0.005, .damage = 0.001};
  world.run_for(5s);
  world.network.conditions = {};
  world.run_for(2s);
  EXPECT_LT(kill_rack(), 0.1);
}

TEST_P(Parity, TheEndOfOneJobLeavesTheOthersPagesProtected) {
  nodes[0]->host.turn([&] {
    jobs.pop_front();
    jobs.emplace_front(*nodes[0],
                       std::make_unique<Heap>(*nodes[0], 4 * kNodePages, nodes[0]->cache.owner),
                       Behaviour{.pattern = {.pages = 4 * kNodePages}, .fills_first = true});
  });
  world.run_for(8s);
  EXPECT_LT(kill_rack(), 0.03);
}

// Stripes then hold older versions, which are rebuilt and adopted like any other.
TEST_P(Parity, AJobThatWritesNeverGetsAnOlderPage) {
  for (Job& job : jobs) job.change({.pattern = {.pages = job.region().size()}, .writes = 0.5});
  world.network.filter = [](const Packet& packet) {
    return node_of(packet.from.address) < 10 || packet.type() != ReplicaChanges::kType;
  };
  world.run_for(3s);
  kill_rack();
  EXPECT_GT(total(&OwnerCounters::rejected), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Parity, testing::Values(1));

struct Landed : LineReceiver {
  void ended(std::span<const Result> results) override {
    lines += std::ranges::count(results, End::landed, &Result::end);
  }
  ptrdiff_t lines = 0;
};

TEST(Stripes, ServeTheLinesOfADeadLender) {
  constexpr size_t kBytes = 2 * kLineBytes;
  constexpr PageIndex kLent = 7000;
  World world(1, kBytes);
  Verdict verdict(world);
  std::deque<Node> nodes;
  for (NodeIndex node = 0; node < 6; ++node) {
    nodes.emplace_back(world, verdict, node,
                       NodeOptions{.pages = 2048, .epochs = {.seeds = seeds_for(6)}});
  }
  Cache& owner = nodes[0].cache;
  owner.memory.cap_hosted(0);
  world.run_for(2s);
  FakeDisk disk(owner.context);
  FakeBacking backing(disk, 1);
  const auto set = owner.owner.open(backing);
  for (PageIndex index = 0; index < kLent; ++index, world.run_for(50us))
    set->evicted(index, owner.memory.copy_to_frame(make_page(backing.file().at(index), kBytes)), 0);
  world.run_for(3s);
  for (PageIndex index = 0; index < kLent; index += kRunPages)  // Lenders name their mirrors.
    set->fetch(index, Urgency::fault, [](const Fetched&) {});
  world.run_for(500ms);
  ASSERT_LT(nodes[1].cache.memory.replicas(), nodes[1].cache.memory.hosted() / 2);
  const size_t lost = nodes.back().cache.memory.hosted();
  nodes.pop_back();
  world.network.filter = [](const Packet& packet) { return packet.type() != AdoptReplicas::kType; };

  const auto landed = std::make_shared<Landed>();
  size_t missed = 0;
  for (PageIndex index = 0; index < kLent; ++index) {
    if (index % kRunPages == 0) continue;
    std::array<std::byte, kLineBytes> line{};
    LineRequest request{.page = index, .line = 1};
    request.into = line.data();
    landed->lines = 0;
    set->fetch_lines({&request, 1}, landed);
    if (!world.run_until([&] { return landed->lines == 1; }, 20ms)) {
      ++missed;
      continue;
    }
    const auto page = make_page(backing.file().at(index), kBytes);
    ASSERT_TRUE(std::ranges::equal(line, std::span(page).last(kLineBytes)));
  }
  EXPECT_LT(missed, lost / 50);
}

}  // namespace
}  // namespace pagelend::sim
