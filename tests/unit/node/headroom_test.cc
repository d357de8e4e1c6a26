#include "node/headroom.h"

#include "unit/config/fake_machine.h"

namespace pagelend {
namespace {

constexpr size_t kPagesInMiB = kMiB / kPageBytes;

struct FakeLender final : Memory::Guest {
  explicit FakeLender(Memory& ledger) : Guest(ledger, Rank::hosted), memory(ledger) {}

  void give_way() override { drop(memory.surplus_hosted()); }
  void drop(size_t pages) {
    largest_drop = std::max(largest_drop, pages);
    memory.set_hosted(memory.hosted() - pages);
  }

  Memory& memory;
  size_t largest_drop = 0;
};

class HeadroomTest : public testing::Test {
 protected:
  HeadroomTest() {
    const auto shed_hosted = [this](size_t pages, size_t doomed) {
      freed = std::max(freed, shed + doomed);
      shed += pages;
      lender.drop(pages);
    };
    machine.set_available(500);
    headroom.emplace(timers, memory, shed_hosted, MachineMemory(machine.path()), 100 * kMiB);
  }

  /// Returns how often the watch woke.
  int run_for(Duration time) {
    int wakes = 0;
    for (const Time end = timers.now() + time; timers.next_deadline() <= end; ++wakes) {
      timers.set_time(timers.next_deadline());
      timers.fire_due();
    }
    return wakes;
  }

  FakeMachine machine;
  Timers timers;
  Memory memory{timers, 800 * kPagesInMiB, kPageBytes};
  FakeLender lender{memory};
  size_t shed = 0;
  size_t freed = 0;
  std::optional<Headroom> headroom;
};

TEST_F(HeadroomTest, HostsOnlyWhatTheMachineCanSpare) {
  EXPECT_EQ(memory.room_to_host(), 400 * kPagesInMiB);
}

TEST_F(HeadroomTest, WakesOnceASecondWhileNothingIsHosted) { EXPECT_EQ(run_for(10s), 10); }

TEST_F(HeadroomTest, GivesWayAtOnceButInSteps) {
  memory.set_hosted(400 * kPagesInMiB);
  run_for(1s);
  machine.set_available(150);
  run_for(25ms);
  EXPECT_EQ(freed, 350 * kPagesInMiB);
  run_for(50ms);
  EXPECT_EQ(memory.hosted(), 50 * kPagesInMiB);
  EXPECT_LE(lender.largest_drop, 16 * kPagesInMiB);

  machine.set_available(500);
  run_for(1s);
  EXPECT_EQ(memory.room_to_host(), 350 * kPagesInMiB);
}

TEST_F(HeadroomTest, TellsOfTheLastSecondsGrowth) {
  size_t growth = 0;
  headroom->growing = [&](size_t pages) { growth = pages; };
  memory.set_hosted(300 * kPagesInMiB);
  run_for(2s);
  EXPECT_EQ(growth, 0);
  machine.set_available(440);
  run_for(2s);
  EXPECT_EQ(std::exchange(growth, 0), 60 * kPagesInMiB);
  run_for(2s);
  EXPECT_EQ(growth, 0);
}

TEST_F(HeadroomTest, DropsTheOldestPagesUnlessDemandRisesQuickly) {
  memory.set_hosted(400 * kPagesInMiB);
  run_for(1s);
  machine.set_available(490);
  run_for(25ms);
  EXPECT_EQ(memory.hosted(), 390 * kPagesInMiB);
  EXPECT_EQ(shed, 0);
  machine.set_available(400);
  run_for(50ms);
  EXPECT_EQ(shed, 90 * kPagesInMiB);
}

}  // namespace
}  // namespace pagelend
