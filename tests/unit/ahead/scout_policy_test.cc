#include "ahead/scout_policy.h"

#include <gtest/gtest.h>

#include <set>

namespace pagelend::ahead {
namespace {

/// Every page is evicted until it is fetched.
class FakePages : public JobPages {
 public:
  std::optional<uint64_t> evicted(uint64_t address) override {
    return fetched.contains(address) ? std::nullopt : std::optional(address);
  }
  void prefetch(uint64_t address, Urgency urgency, bool /*writable*/, Arrived arrived) override {
    fetched.insert(address);
    last_urgency = urgency;
    pending.push_back(std::move(arrived));
  }
  bool expect_use(uint64_t address, bool /*write*/) override {
    if (!leaving.contains(address)) kept.insert(address);
    return !leaving.contains(address);
  }

  std::set<uint64_t> fetched;
  std::set<uint64_t> kept;
  std::set<uint64_t> leaving;
  std::vector<Arrived> pending;
  Urgency last_urgency = Urgency::fault;
};

class ScoutPolicyTest : public testing::Test {
 protected:
  static uint64_t page(uint64_t number) { return number * kPageBytes; }

  std::optional<Command> stall(uint64_t number) {
    return policy_->stalled({.address = page(number), .page = page(number)});
  }

  void report(uint32_t run, uint64_t first, size_t count, Duration busy = 0us) {
    std::vector<Sighting> sightings(count);
    for (size_t i = 0; i < count; ++i) sightings[i] = {page(first + i), 1};
    policy_->reported({.run = run,
                       .ended = ends_ ? 1U : 0U,
                       .found = static_cast<uint32_t>(count),
                       .busy_ns = static_cast<uint32_t>(busy.count()),
                       .delayed_ns = static_cast<uint32_t>((busy * delay_).count())},
                      sightings);
  }

  void wait_a_round_trip() {
    timers_.set_time(timers_.now() + 150us);
    for (const auto& arrived : std::exchange(pages_.pending, {})) arrived(true);
    timers_.fire_due();
  }

  /// A thread uses pages 0, 1, 2 and so on. Each run takes `busy` and reports `count` pages, which
  /// start `offset` after the stall. Returns the time that it all takes.
  Duration play(uint64_t pages, uint64_t offset, size_t count, Duration busy) {
    const Time start = timers_.now();
    for (const uint64_t end = next_ + pages; next_ < end; ++next_) {
      timers_.set_time(timers_.now() + work_);
      if (!pages_.fetched.insert(page(next_)).second) continue;
      if (const auto command = stall(next_)) {
        report(command->run, next_ + offset, count, busy);
      }
      wait_a_round_trip();
    }
    return timers_.now() - start;
  }

  Timers timers_;
  FakePages pages_;
  Allowance allowance_;
  Counters counters_;
  Commons commons_;
  std::optional<ScoutPolicy> policy_{std::in_place, timers_, pages_,  allowance_,
                                     counters_,     1,       commons_};
  uint64_t next_ = 0;
  /// The scout waits for a core this many times as long as it works.
  int delay_ = 0;
  /// The thread's own, for each page.
  Duration work_{};
  bool ends_ = true;
};

constexpr uint64_t kElsewhere = uint64_t{1} << 30U;

TEST_F(ScoutPolicyTest, RightGuessesSaveMostWaits) {
  EXPECT_LT(play(100'000, 1, 32, 300us), 100'000 * 150us / 20);
  EXPECT_EQ(counters_.audits_right, counters_.audits);
  EXPECT_EQ(pages_.last_urgency, Urgency::ahead);
}

TEST_F(ScoutPolicyTest, WrongGuessesStopAndNeverReadTheDisk) {
  play(100'000, kElsewhere, 32, 300us);
  EXPECT_LT(counters_.prefetched, 500);
  EXPECT_EQ(pages_.last_urgency, Urgency::guess);
}

TEST_F(ScoutPolicyTest, RunsThatFindNothingGetLittleTime) {
  const Duration elapsed = play(100'000, 1, 0, 400us);
  EXPECT_LT(counters_.scout_time, elapsed / 20);
}

TEST_F(ScoutPolicyTest, RightGuessesThatCostTooMuchGetLittleTime) {
  const Duration elapsed = play(100'000, 1, 1, 2ms);
  EXPECT_LT(counters_.scout_time, elapsed / 20);
}

TEST_F(ScoutPolicyTest, ASmallGainIsGivenUpWhenCoresAreScarce) {
  EXPECT_LT(play(50'000, 1, 2, 400us), 50'000 * 150us / 2);
  delay_ = 4;
  EXPECT_GT(play(50'000, 1, 2, 400us), 50'000 * 150us * 0.9);
  EXPECT_LT(play(50'000, 1, 32, 400us), 50'000 * 150us / 4);
}

TEST_F(ScoutPolicyTest, ASmallGainIsKeptWhileSomeCoresAreIdle) {
  allowance_.load = 0.7;
  EXPECT_LT(play(50'000, 1, 2, 400us), 50'000 * 150us / 2);
}

TEST_F(ScoutPolicyTest, OnlyALargeGainIsKeptOnABusyMachine) {
  allowance_.load = 1;
  const Duration elapsed = play(50'000, 1, 2, 400us);
  EXPECT_LT(counters_.scout_time, elapsed / 50);
  EXPECT_LT(play(100'000, 1, 32, 400us), 100'000 * 150us / 4);
}

TEST_F(ScoutPolicyTest, ASmallGainIsGivenUpForAThreadThatSeldomWaits) {
  work_ = 2ms;
  play(50'000, 1, 2, 400us);
  EXPECT_LT(counters_.prefetched, 1000);
  work_ = {};
  EXPECT_LT(play(50'000, 1, 2, 400us), 50'000 * 150us / 2);
}

TEST_F(ScoutPolicyTest, ResumesWhenTheProgramChanges) {
  play(50'000, kElsewhere, 32, 300us);
  EXPECT_LT(play(200'000, 1, 32, 300us), 200'000 * 150us / 4);
}

TEST_F(ScoutPolicyTest, BoundsWhatAScoutCanAskFor) {
  const auto command = stall(0);
  ASSERT_TRUE(command);
  report(command->run, 1, 100'000);
  EXPECT_EQ(pages_.pending.size(), allowance_.window);
  while (!pages_.pending.empty()) wait_a_round_trip();
  EXPECT_LE(pages_.fetched.size(), 512);
}

TEST_F(ScoutPolicyTest, IgnoresARunThatWasReplaced) {
  const auto first = stall(0);
  ASSERT_TRUE(first && stall(100));
  report(first->run, 1, 4);
  EXPECT_TRUE(pages_.fetched.empty());
}

TEST_F(ScoutPolicyTest, KeepsResidentPagesThatTheThreadIsAboutToUse) {
  pages_.fetched.insert(page(1));
  report(stall(0)->run, 1, 2);
  EXPECT_EQ(pages_.kept, std::set{page(1)});
}

TEST_F(ScoutPolicyTest, FetchesBackAPageThatWasTooLateToKeep) {
  pages_.fetched = pages_.leaving = {page(1)};
  report(stall(0)->run, 1, 2);
  pages_.fetched.erase(page(1));
  wait_a_round_trip();
  EXPECT_TRUE(pages_.fetched.contains(page(1)));
}

TEST_F(ScoutPolicyTest, ARunGoesDeeperAsTheThreadFollowsIt) {
  ends_ = false;
  const Command first = *stall(0);
  report(first.run, 1, first.depth);
  const auto catch_up = [&](uint64_t number) {
    return policy_->stalled({.address = page(number), .page = page(number), .under_way = true});
  };
  EXPECT_FALSE(catch_up(1));
  const auto deeper = catch_up(20);
  ASSERT_TRUE(deeper);
  EXPECT_EQ(deeper->run, first.run);
  EXPECT_EQ(deeper->depth, first.depth + 20);
}

TEST_F(ScoutPolicyTest, AnAuditShowsNothingIfOthersFetchThePage) {
  for (uint64_t first = 0; first < 10'000; first += 32) {
    if (const auto command = stall(first)) report(command->run, first + 1, 31);
    for (uint64_t i = 0; i < 32; ++i) pages_.fetched.insert(page(first + i));
    wait_a_round_trip();
  }
  EXPECT_EQ(counters_.audits, 0);
}

TEST_F(ScoutPolicyTest, FetchesMayOutliveIt) {
  report(stall(0)->run, 1, 4);
  policy_.reset();
  wait_a_round_trip();
  EXPECT_EQ(counters_.prefetched, 0);
}

}  // namespace
}  // namespace pagelend::ahead
