// What the policy makes of pages that it is told are about to be used, and of the cost of runs.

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
    timers.set_time(timers.now() + between_misses);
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

  Duration between_misses = 10us;
  Runs kind = Runs::of_neighbours;
  Timers timers;
  Replacement policy{timers, kMemory};
  std::vector<PageUse> uses{kPages};
  size_t misses = 0;
  size_t surprises = 0;
  size_t runs = 0;

 private:
  PageUse* use_of(uint64_t key) override { return key < kPages ? &uses[key] : nullptr; }
  Runs runs_at(uint64_t /*key*/) override { return kind; }
  void evict(std::span<const uint64_t> keys) override {
    for (uint64_t next = kPages; const uint64_t key : keys) {
      while (kind == Runs::across_holes && next < key && uses[next].resident == 0) ++next;
      runs += key != next ? 1 : 0;
      next = key + 1;
      policy.remove(0, key, uses[key]);
    }
  }
};

TEST(Foresight, AForeseenPageStaysUntilItsUse) {
  Program program;
  program.run(Tuning{kMemory}.scout_lead);
  EXPECT_GT(program.misses, 5 * kMemory);
  EXPECT_EQ(program.surprises, 0);
}

TEST(Sweeps, VictimsGoInLongerRunsWhereTheyGoQuickly) {
  Program slow;
  slow.between_misses = 200us;
  slow.run(32);
  Program quick;
  quick.run(32);
  EXPECT_LT(quick.runs, slow.runs / 2);
  EXPECT_LT(quick.misses, slow.misses * 11 / 10);
}

TEST(Sweeps, HolesCutNoRunWhereTheyCostNothing) {
  Program heap;
  heap.run(0);
  Program image;
  image.kind = Residence::Runs::across_holes;
  image.run(0);
  EXPECT_LT(image.runs, heap.runs * 4 / 5);
  EXPECT_LT(image.misses, heap.misses * 12 / 10);
}

TEST(Sweeps, AFillLeavesNothingOldBehind) {
  Program program;
  for (uint64_t key = 0; key < kPages; ++key) program.bring(key);
  const std::span old = std::span(program.uses).first((kPages - kMemory) * 3 / 4);
  EXPECT_EQ(std::ranges::count_if(old, [](const PageUse& use) { return use.resident == 1; }), 0);
}

TEST(Sweeps, AFillSparesWhatWasFound) {
  constexpr size_t kFound = kMemory * 3 / 4;
  Program program;
  for (uint64_t key = 0; key < kFound; ++key)
    program.policy.add(0, key, program.uses[key], Replacement::Arrival::found);
  for (uint64_t key = kFound; key < kPages; ++key) program.bring(key);
  const std::span found = std::span(program.uses).first(kFound);
  EXPECT_EQ(std::ranges::count_if(found, [](const PageUse& use) { return use.resident == 0; }), 0);
}

TEST(Sweeps, ATableInUseDisplacesOneThatWasOnlyFilled) {
  constexpr size_t kInUse = kMemory * 7 / 8;
  for (const size_t start : {size_t{0}, kPages - kInUse}) {
    Program program;
    for (uint64_t key = 0; key < kPages; ++key) program.bring(key);
    std::mt19937_64 random(start);
    size_t misses = 0;
    for (size_t i = 0; i < 50 * kMemory; ++i) misses += program.bring(start + random() % kInUse);
    EXPECT_LT(misses, start == 0 ? (kPages - kMemory) * 3 / 2 : kMemory / 100) << start;
  }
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
