#include "unit/directory/reading_cluster.h"

#include <list>

namespace pagelend::test {
namespace {

using BusyDisk = ReadingCluster;

TEST_F(BusyDisk, ManyThreadsLoadASetAtNearlyTheDisksSpeed) {
  constexpr Duration kSequentialRead = kSetPages * kPageBytes * 1ns * 5;
  for (const int threads : {2, 3, 4, 8, 16, 32}) {
    nodes.clear();
    start(1, 4);
    Node& reader = *nodes[0];
    reader.open();
    std::list<Timer> thinking;
    for (int thread = 0; thread < threads; ++thread) {
      const auto self = std::make_shared<Timer*>();
      *self = &thinking.emplace_back(reader.host.context().timers, [&, self] {
        reader.fetch(uniform(world.random), Urgency::fault, [self] { (*self)->start_in(10us); });
      });
      (*self)->soon();
    }
    EXPECT_TRUE(world.run_until([&] { return counted(&DirectoryCounters::loaded) == kSetPages; },
                                kSequentialRead * 3 / 2))
        << threads << " threads loaded " << counted(&DirectoryCounters::loaded);
    reader.stop();
  }
}

TEST_F(BusyDisk, AStreamDoesNotWaitLongForALoadThatIsHeldUp) {
  start(2, 4);
  nodes[1]->open();
  nodes[1]->disk.model.latency = 1s;
  nodes[1]->fetch(0, Urgency::ahead, [] {});
  world.run_for(5ms);

  Node& reader = *nodes[0];
  reader.open();
  for (PageIndex index = 0; index < Backing::kMaxReadPages; ++index) {
    reader.fetch(index, Urgency::ahead, [&reader, index] { reader.set->hurry(index + 1); });
  }
  reader.set->hurry(0);
  EXPECT_TRUE(world.run_until([&] { return tally.faults == Backing::kMaxReadPages; }, 70ms));
}

}  // namespace
}  // namespace pagelend::test
