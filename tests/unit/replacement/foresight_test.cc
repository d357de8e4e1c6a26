// What the policy makes of pages that it is told are about to be used.

#include <gtest/gtest.h>

#include <cmath>
#include <deque>
#include <random>

#include "core/base/tuning.h"
#include "core/memory/replacement.h"

namespace pagelend {
namespace {

constexpr size_t kMemory = 8192;
constexpr size_t kPages = kMemory * 7 / 5;

/// Uses its pages unevenly, and may say so a few dozen accesses ahead.
class Program : public Residence {
 public:
  Program() { policy.set_residence(0, this); }

  void run(size_t lead) {
    std::mt19937_64 random(lead);
    std::deque<uint64_t> coming;
    for (int i = 0; i < 300'000; ++i) {
      const double rank = std::pow(std::generate_canonical<double, 53>(random), 2) * kPages;
      coming.push_back(static_cast<uint64_t>(rank) * 2'654'435'761 % kPages);
      if (lead > 0) policy.foresee(uses[coming.back()]);
      misses += bring(coming.back());
      if (coming.size() <= lead) continue;
      surprises += bring(coming.front());
      coming.pop_front();
    }
  }

  size_t bring(uint64_t key) {
    if (uses[key].resident == 1) return 0;
    timers.set_time(timers.now() + 10us);
    if (policy.size() == kMemory) give_up(kRunPages);
    policy.add(0, key, uses[key], Replacement::Arrival::demanded);
    return 1;
  }

  void give_up(size_t pages) {
    Replacement::Victims victims;
    policy.take(pages, victims);
    std::ranges::sort(victims[0]);
    evict(victims[0]);
  }

  Timers timers;
  Replacement policy{timers, kMemory};
  std::vector<PageUse> uses{kPages};
  size_t misses = 0;
  size_t surprises = 0;
  size_t runs = 0;

 private:
  PageUse* use_of(uint64_t key) override { return key < kPages ? &uses[key] : nullptr; }
  Runs runs_at(uint64_t /*key*/) override { return Runs::of_neighbours; }
  void evict(std::span<const uint64_t> keys) override {
    for (size_t i = 0; i < keys.size(); ++i) {
      runs += i == 0 || keys[i] != keys[i - 1] + 1 ? 1 : 0;
      policy.remove(0, keys[i], uses[keys[i]]);
    }
  }
};

TEST(Foresight, AForeseenPageStaysUntilItsUse) {
  Program program;
  program.run(Tuning{kMemory}.scout_lead);
  EXPECT_GT(program.misses, 5 * kMemory);
  EXPECT_EQ(program.surprises, 0);
}

TEST(Foresight, VictimsGoInLongerRunsWhileNobodyWaitsForMisses) {
  Program blind;
  blind.run(0);
  Program seeing;
  seeing.run(32);
  EXPECT_LT(seeing.runs, blind.runs * 9 / 10);
  EXPECT_LT(seeing.misses, blind.misses * 11 / 10);
}

TEST(Foresight, SomePagesGoEvenIfAllAreForeseen) {
  Program program;
  for (uint64_t key = 0; key < kMemory; ++key) program.bring(key);
  for (PageUse& use : program.uses) program.policy.foresee(use);
  program.give_up(100);
  EXPECT_EQ(program.policy.size(), kMemory - 100);
}

}  // namespace
}  // namespace pagelend
