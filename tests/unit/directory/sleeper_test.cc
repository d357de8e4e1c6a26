#include "unit/directory/reading_cluster.h"

namespace pagelend::test {
namespace {

using Sleepers = ReadingCluster;

// Like a volume, the sleeping set is no job's.
TEST_F(Sleepers, AnIndexIsLoadedInBulkInPlaceOfPagesThatNobodyReads) {
  start(2, 2);
  Node& sleeper = *nodes[1];
  sim::FakeBacking backing(sleeper.disk, 2);
  const auto set = sleeper.cache.owner.open(backing);
  for (PageIndex index = 0; index < 3 * kMemoryPages; ++index) {
    const auto page = sim::make_page(backing.file().at(index), kBytes);
    set->evicted(index, sleeper.cache.memory.copy_to_frame(page), 0);
    world.run_for(100us);
  }
  world.run_for(10 * kEpoch);
  ASSERT_GT(set->lent_pages(), 2 * kMemoryPages * 9 / 10);

  read_on(1);
  world.run_for(4 * kEpoch);
  EXPECT_EQ(held(), kSetPages);
  EXPECT_LT(tally.from_disk, kSetPages / kRunPages / 2);
  EXPECT_GT(set->lent_pages(), kMemoryPages / 2) << "only as many give way as are needed";
}

}  // namespace
}  // namespace pagelend::test
