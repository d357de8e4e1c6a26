#include "unit/directory/reading_cluster.h"

namespace pagelend::test {
namespace {

constexpr Duration kOneRead = kSetPages * kPageBytes * 10ns;

class Server : public ReadingCluster {
 protected:
  void stream_on(size_t readers) {
    next_.assign(readers, 0);
    for (size_t node = 0; node < readers; ++node) {
      nodes[node]->open(&server);
      for (int window = 0; window < 512; ++window) fetch_next(node);
    }
  }
  bool all_finish_within(Duration time) {
    const uint64_t all = tally.faults + next_.size() * kSetPages;
    return world.run_until([&] { return tally.faults >= all; }, time);
  }

  FakeServer server{world};

 private:
  void fetch_next(size_t node) {
    if (next_[node] < kSetPages)
      nodes[node]->fetch(next_[node]++, Urgency::ahead, [this, node] { fetch_next(node); });
  }

  std::vector<PageIndex> next_;
};

class Crowd : public Server, public testing::WithParamInterface<std::pair<size_t, size_t>> {};

TEST_P(Crowd, StreamsThatStartTogetherReadTheFileOnce) {
  const auto [readers, idle] = GetParam();
  start(readers, idle);
  stream_on(readers);
  const Duration began = world.now();
  EXPECT_TRUE(all_finish_within(3 * kOneRead));
  EXPECT_LT(pages_read(), (idle > 0 ? 1.1 : 1.3) * kSetPages);
  std::cout << 1.0 * pages_read() / kSetPages << " reads in the time of "
            << 1.0 * (world.now() - began) / kOneRead << '\n';
}

INSTANTIATE_TEST_SUITE_P(ReadersAndLenders, Crowd,
                         testing::Values(std::pair(1, 4), std::pair(30, 10), std::pair(16, 0)));
INSTANTIATE_TEST_SUITE_P(DISABLED_Long, Crowd,
                         testing::Values(std::pair(50, 20), std::pair(50, 0), std::pair(400, 20),
                                         std::pair(400, 0)));

TEST_F(Server, RandomFaultsAddLittleToOneRead) {
  start(50, 20);
  for (size_t node = 0; node < 50; ++node) nodes[node]->open(&server);
  read_on(50);
  world.run_for(2 * kOneRead);
  EXPECT_EQ(disk_part(100ms), 0);
  EXPECT_LT(pages_read(), 1.1 * kSetPages);
  EXPECT_LE(tally.longest_before_disk, 50ms);
}

TEST_F(Server, ClaimsLastThroughALongQueue) {
  start(10, 4);
  server.free_at = world.now() + 5s;
  stream_on(10);
  EXPECT_TRUE(all_finish_within(5s + 3 * kOneRead));
  EXPECT_EQ(pages_read(), kSetPages);
}

TEST_F(Server, ALoaderThatDiesCostsTheOthersASecond) {
  start(5, 4);
  FakeServer hung{world, 1h};
  nodes[4]->open(&hung);
  nodes[4]->fetch(0, Urgency::ahead, [] {});
  world.run_for(2s);
  nodes[4].reset();
  stream_on(4);
  EXPECT_TRUE(all_finish_within(1s + 2 * kOneRead));
  EXPECT_LT(pages_read(), 1.1 * kSetPages);
}

TEST_F(Server, ALoaderWhoseMountHangsStopsNobodyForGood) {
  start(2, 4);
  FakeServer hung{world, 1h};
  nodes[1]->open(&hung);
  nodes[1]->fetch(0, Urgency::ahead, [] {});
  world.run_for(Claims::kLongestServerRead - 1s);
  stream_on(1);
  EXPECT_TRUE(all_finish_within(2s + 2 * kOneRead));
}

TEST_F(Server, NorDoesItHoldUpAReaderForLong) {
  start(2, 4);
  FakeServer hung{world, 1h};
  nodes[1]->open(&hung);
  nodes[1]->fetch(0, Urgency::ahead, [] {});
  world.run_for(100ms);
  stream_on(1);
  EXPECT_TRUE(all_finish_within(5s + 2 * kOneRead));
}

TEST_F(Server, ASecondWaveTenMinutesLaterReadsNothing) {
  start(4, 4);
  stream_on(4);
  ASSERT_TRUE(all_finish_within(3 * kOneRead));
  for (const auto& node : nodes) node->stop();
  world.run_for(10min);
  const uint64_t before = pages_read();
  stream_on(4);
  EXPECT_TRUE(all_finish_within(kOneRead));
  EXPECT_EQ(pages_read(), before);
}

}  // namespace
}  // namespace pagelend::test
