// Whatever nodes tell each other once, they also compare later.

#include "unit/directory/reading_cluster.h"

namespace pagelend::test {
namespace {

constexpr PageIndex kHeapPages = 3072;

/// The first node has loaded an index and lent two heaps, and everything has its second copy.
class LostNews : public ReadingCluster {
 protected:
  struct Heap {
    Heap(Node& node, uint64_t content)
        : backing(node.disk, content), set(node.cache.owner.open(backing)) {}
    sim::FakeBacking backing;
    std::unique_ptr<PrivateSet> set;
  };

  explicit LostNews(size_t lenders = 9) {
    start(2, lenders);
    EXPECT_EQ(preload(), kSetPages);
    for (uint64_t content = 2; content < 4; ++content) {
      Heap& heap = heaps.emplace_back(*nodes[0], content);
      for (PageIndex index = 0; index < kHeapPages; ++index, world.run_for(50us)) {
        const auto page = sim::make_page(heap.backing.file().at(index), kBytes);
        heap.set->evicted(index, nodes[0]->cache.memory.copy_to_frame(page), 0);
      }
    }
    world.run_for(6s);
  }

  uint64_t hosted() const {
    return sum([](const Node& node) { return node.cache.memory.hosted(); });
  }
  uint64_t replicas() const {
    return sum([](const Node& node) { return node.cache.memory.replicas(); });
  }
  /// Gives the lender that has the most private pages.
  sim::NodeIndex fullest() const {
    const auto private_pages = [](const auto& node) {
      return node ? node->cache.memory.hosted() - node->cache.lender.pages().size(kSet) : 0;
    };
    return static_cast<sim::NodeIndex>(std::ranges::max_element(nodes, {}, private_pages) -
                                       nodes.begin());
  }
  void drain() {
    Node& node = *nodes[fullest()];
    node.host.turn([&] { node.cache.epochs.drain(true); });
    world.run_for(200ms);
  }
  void squeeze() {
    Node& node = *nodes[fullest()];
    node.host.turn([&] { node.cache.memory.cap_hosted(0); });
    world.run_for(200ms);
  }
  void lose(uint8_t type) {
    world.network.filter = [type](const sim::Packet& packet) { return packet.type() != type; };
  }
  /// Faults on all of the last heap, and gives the pages that this reads from disk.
  uint64_t read_heap() {
    const uint64_t before = pages_read();
    Heap& heap = heaps.back();
    for (PageIndex index = 0; index < kHeapPages; ++index) {
      std::optional<sim::Content> content;
      heap.set->fetch(index, Urgency::fault,
                      [&](const Fetched& page) { content = sim::content_of(page.bytes); });
      world.run_until([&] { return content.has_value(); }, 1s);
      EXPECT_EQ(content, heap.backing.file().at(index));
    }
    return pages_read() - before;
  }
  /// The same for the index, on a node that has not yet used it.
  uint64_t read_index() {
    const uint64_t before = nodes[1]->disk.counters().pages_read;
    nodes[1]->open();
    for (PageIndex index = 0; index < kSetPages; index += kRunPages) {
      bool has_come = false;
      nodes[1]->fetch(index, Urgency::fault, [&] { has_come = true; });
      EXPECT_TRUE(has_come || world.run_until([&] { return has_come; }, 1s));
    }
    nodes[1]->stop();
    return nodes[1]->disk.counters().pages_read - before;
  }
  void expect_order() {
    const size_t pages = kSetPages + heaps.size() * kHeapPages;
    EXPECT_EQ(nodes[0]->cache.owner.lent_pages(), pages - kSetPages);
    EXPECT_EQ(reported(&SharedSetReport::in_memory), kSetPages);
    EXPECT_EQ(hosted(), pages);
    EXPECT_EQ(replicas(), pages);
  }

  std::deque<Heap> heaps;
};

class LostKind : public LostNews, public testing::WithParamInterface<int> {};

TEST_P(LostKind, LeavesNothingWrongForGood) {
  expect_order();
  lose(static_cast<uint8_t>(GetParam()));
  drain();
  squeeze();
  world.run_for(2s);
  nodes[0]->host.turn([&] { heaps.pop_front(); });
  world.run_for(2s);
  world.network.filter = nullptr;
  world.run_for(3s);
  EXPECT_EQ(preload(), kSetPages);
  world.run_for(9s);
  expect_order();
  EXPECT_EQ(read_heap(), 0);
}

INSTANTIATE_TEST_SUITE_P(OfPages, LostKind, testing::Range(1, 32),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(OfTheDirectory, LostKind, testing::Range(64, 73),
                         testing::PrintToStringParamName());

TEST_F(LostNews, PagesThatMoveDuringACutStayInMemory) {
  for (const Duration cut : {Duration(100ms), Duration(6 * kEpoch)}) {
    const uint64_t before = pages_read();
    world.network.isolate({0});
    drain();
    world.run_for(cut);
    world.network.heal();
    world.run_for(8s);
    EXPECT_EQ(pages_read(), before);
    expect_order();
  }
  EXPECT_EQ(read_heap(), 0);
}

TEST_F(LostNews, AFaultLearnsWhereItsPageWent) {
  lose(MovedPages::kType);
  drain();
  world.network.filter = nullptr;
  EXPECT_EQ(read_heap(), 0);
}

TEST_F(LostNews, AnOwnerLearnsOfDroppedPagesWithoutMissingThem) {
  lose(DroppedPages::kType);
  Node& node = *nodes[fullest()];
  node.host.turn([&] { node.cache.memory.cap_hosted(kRunPages); });
  world.run_for(10ms);
  world.network.filter = nullptr;
  world.run_for(5s);
  expect_order();
  EXPECT_EQ(read_heap(), 0);
  EXPECT_EQ(nodes[0]->cache.owner.counters().wasted_fetches, 0);
}

TEST_F(LostNews, PagesOfLendersThatHaveLeftDoNotCountAsLent) {
  nodes.resize(2);
  world.run_for(10s);
  EXPECT_EQ(nodes[0]->cache.owner.lent_pages(), 0);
}

TEST_F(LostNews, AFewLostChangesAreMended) {
  world.network.filter = [count = 0](const sim::Packet& packet) mutable {
    return packet.type() != ReplicaChanges::kType || packet.payload.empty() || ++count % 50 != 0;
  };
  drain();
  world.run_for(2s);
  world.network.filter = nullptr;
  world.run_for(5s);
  expect_order();
}

TEST_F(LostNews, ALenderThatWasCutOffLeavesNoSurplus) {
  world.network.isolate({fullest()});
  world.run_for(4s);
  world.network.heal();
  world.run_for(8s);
  expect_order();
}

TEST_F(LostNews, AnEndedJobLeavesNoCopiesOfPagesThatWereDroppedOrLost) {
  lose(AdoptReplicas::kType);
  Node& squeezed = *nodes[fullest()];
  squeezed.host.turn([&] { squeezed.cache.memory.cap_hosted(0); });
  nodes[fullest()].reset();
  nodes[0]->host.turn([&] { heaps.clear(); });
  world.run_for(2s);
  EXPECT_EQ(preload(), kSetPages);  // Each of the two was the other's mirror.
  world.run_for(6s);
  expect_order();
}

TEST_F(LostNews, ARebootedOwnerLeavesNoCopiesOfADeadLendersPages) {
  nodes[fullest()].reset();
  nodes[0]->host.cut_off();
  heaps.clear();
  restart(0);
  world.run_for(10s);
  expect_order();
}

TEST_F(LostNews, ANewReaderFindsTheRunsOfADeadProvider) {
  nodes[fullest()].reset();
  world.run_for(1500ms);
  EXPECT_EQ(read_index(), 0);
}

TEST_F(LostNews, ANewReaderFindsTheRunsThatAProviderHasDropped) {
  squeeze();
  EXPECT_EQ(read_index(), 0);
}

class LostNewsWithStripes : public LostNews {
 protected:
  LostNewsWithStripes() : LostNews(4) {}
};

TEST_F(LostNewsWithStripes, ANewReaderFindsTheRunsOfADeadProvider) {
  ASSERT_LT(replicas(), hosted() * 2 / 3);
  nodes[fullest()].reset();
  world.run_for(1500ms);
  EXPECT_EQ(read_index(), 0);
}

}  // namespace
}  // namespace pagelend::test
