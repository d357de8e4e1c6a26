#include <gtest/gtest.h>

#include "sim/epochs/epoch_cluster.h"

namespace pagelend::sim {
namespace {

constexpr Duration kEpoch = EpochCluster::kEpoch;

/// Node 0 runs a job whose pages it can evict. Node 1 has no memory to offer.
class Offers : public testing::Test, private Residence {
 protected:
  Offers() {
    cluster_[1].memory.cap_hosted(0);
    run(3);
  }

  void run(int epochs) { cluster_.world.run_for(epochs * kEpoch); }

  /// Faults in every page below `pages` that is not resident, and says how many.
  size_t use(size_t pages) {
    size_t faults = 0;
    for (size_t page = 0; page < pages; ++page) {
      if (uses_[page].resident == 1) continue;
      node_.memory.force_charge(1);
      tenant_->add(residence_, page, uses_[page], ResidentSet::Arrival::demanded);
      ++faults;
    }
    return faults;
  }

  void want(int pages) {
    for (int page = 0; page < pages; ++page) {
      Placement& placement = cluster_[1].epochs.placement();
      if (const auto lender = placement.draw(1, 10)) placement.spend(*lender, 10);
    }
  }

  /// An epoch in which node 1 wants far more memory than there is.
  void press() {
    want(20'000);
    while (node_.memory.free() > 0) host_a_page();
    run(1);
  }

  /// Without this, every use of the pages is taken to be seen, as for a volume.
  void hide_hits() {
    tenant_ = &job_;
    residence_ = job_.attach(*this);
  }

  void end_job() {
    node_.host.turn([this] {
      for (uint64_t key = 0; key < uses_.size(); ++key) {
        if (uses_[key].resident == 1) evict({&key, 1});
      }
    });
  }

  void host_a_page() {
    const std::array<std::byte, EpochCluster::kSmallPageBytes + kTagBytes> page{};
    node_.lender.pages().put({SetId{1, 1}, guests_++}, page, 0);
  }

  EpochCluster cluster_{2};
  EpochCluster::Node& node_ = cluster_[0];

 private:
  PageUse* use_of(uint64_t key) override { return &uses_.at(key); }
  void evict(std::span<const uint64_t> keys) override {
    for (const uint64_t key : keys) tenant_->remove(residence_, key, uses_.at(key));
    node_.memory.release(keys.size());
  }

  std::vector<PageUse> uses_{EpochCluster::kPages};
  Tenant job_{node_.resident, SIZE_MAX};
  Tenant* tenant_ = &node_.resident.common();
  ResidentSet::ResidenceId residence_ = node_.resident.attach(*this);
  PageIndex guests_ = 0;
};

TEST_F(Offers, AnIdleNodeOffersAllOfItsMemory) {
  EXPECT_EQ(node_.epochs.weight(), node_.memory.limit());
}

TEST_F(Offers, ALimitSendsHostedPagesBackAndBoundsTheOffer) {
  for (int page = 0; page < 4000; ++page) host_a_page();
  node_.epochs.limit_hosted(1000);
  run(1);
  EXPECT_EQ(node_.memory.hosted(), 1000);
  EXPECT_EQ(node_.lender.room(), 0);
  node_.epochs.limit_hosted(1500);
  EXPECT_EQ(node_.lender.room(), 500);
  node_.epochs.limit_hosted(std::nullopt);
  EXPECT_EQ(node_.lender.room(), node_.memory.limit() - 1000);
}

TEST_F(Offers, AnUrgentLimitDropsHostedPages) {
  for (int page = 0; page < 4000; ++page) host_a_page();
  node_.host.turn([this] { node_.epochs.limit_hosted(1000, Surplus::drop); });
  cluster_.world.run_for(2ms);
  EXPECT_EQ(node_.memory.hosted(), 1000);
  EXPECT_EQ(node_.lender.counters().returned, 0);
}

TEST_F(Offers, AGrowingJobTakesTheOfferBackAtOnceAndReturnsWhatItDoesNotUse) {
  use(1000);
  EXPECT_EQ(node_.lender.room(), 0);
  run(12);
  EXPECT_GT(node_.epochs.weight(), node_.memory.free() * 99 / 100);
}

TEST_F(Offers, MemoryThatAJobHasLeftIsOfferedSlowly) {
  cluster_[1].memory.cap_hosted(EpochCluster::kPages);
  use(4000);
  run(8);
  EXPECT_GT(node_.lender.room(), 4000);
  end_job();
  EXPECT_EQ(node_.lender.room(), 0);
  run(2);
  EXPECT_EQ(node_.epochs.weight(), 0);
  run(3);
  EXPECT_GT(node_.epochs.weight(), node_.memory.usable() * 9 / 10);
}

TEST_F(Offers, InAShortageItIsOfferedAtOnceUntilTheNextJobGrows) {
  use(8000);
  run(3);
  end_job();
  run(1);
  EXPECT_EQ(node_.epochs.weight(), node_.memory.limit());
  use(1000);
  EXPECT_EQ(node_.lender.room(), 0);
}

TEST_F(Offers, EpochsAreCutShortWhileWantedMemoryIsInFluxButNotWhenItIsSimplyTaken) {
  const auto plans_in_press = [this] {
    const uint64_t before = node_.epochs.counters().plans;
    for (int step = 0; step < 16; ++step) {
      want(1000);
      cluster_.world.run_for(kEpoch / 8);
    }
    return node_.epochs.counters().plans - before;
  };
  use(4000);
  while (node_.memory.free() > 0) host_a_page();
  run(8);
  plans_in_press();  // Brings the first cutoff.
  EXPECT_EQ(plans_in_press(), 2);
  end_job();
  EXPECT_GE(plans_in_press(), 4);
}

TEST_F(Offers, MemoryForAComingJobIsHeldBackForAsLongAsPromised) {
  node_.epochs.expect_demand(5000, 4 * kEpoch);
  run(3);
  EXPECT_EQ(node_.lender.room(), node_.memory.limit() - 5000);
  run(2);
  EXPECT_EQ(node_.lender.room(), node_.memory.limit());
}

TEST_F(Offers, GuestsLeaveJustAheadOfAGrowingJob) {
  while (node_.memory.free() > 0) host_a_page();
  for (size_t pages = 32; pages <= 4096; pages += 32) {
    use(pages);
    cluster_.world.run_for(1ms);
  }
  EXPECT_LT(node_.lender.counters().reclaimed, 400);
  EXPECT_LE(node_.memory.free(), 256 + kMaxPagesInMessage);
}

TEST_F(Offers, DrainingEmptiesALender) {
  for (int page = 0; page < 8000; ++page) host_a_page();
  node_.epochs.drain(true);
  EXPECT_EQ(node_.lender.room(), 0);
  cluster_.world.run_for(1ms);
  EXPECT_GT(node_.memory.hosted(), 7000);
  run(1);
  EXPECT_EQ(node_.memory.hosted(), 0);
  node_.epochs.drain(false);
  EXPECT_EQ(node_.lender.room(), node_.memory.limit());
}

TEST_F(Offers, OwnPagesAreKeptWhileNobodyNeedsTheMemory) {
  use(6000);
  run(200);
  EXPECT_EQ(node_.resident.size(), 6000);
}

TEST_F(Offers, OwnPagesThatStayUnusedAreGivenUp) {
  use(6000);
  for (int epoch = 0; epoch < 200; ++epoch) press();
  EXPECT_LT(node_.resident.size(), 600);
}

TEST_F(Offers, AJobsPagesAreNotIdleForBeingOld) {
  hide_hits();
  use(6000);
  for (int epoch = 0; epoch < 200; ++epoch) press();
  EXPECT_EQ(node_.resident.size(), 6000);
}

TEST_F(Offers, OldPagesThatAreInUseAreHardlyTouched) {
  use(6000);
  size_t faults = 0;
  for (int epoch = 0; epoch < 200; ++epoch) {
    press();
    faults += use(6000);
  }
  EXPECT_LT(faults, 10);
}

/// A job without CPU time loses all that it may, and uses it again after each pause. Gives how
/// often it has had to fault its pages back in 200 epochs.
int losses_with_pauses_of(int epochs) {
  constexpr size_t kPages = 1000;
  Sleep sleep;
  sleep.worked = [] { return Duration{}; };
  size_t pages = kPages;
  int losses = 0;
  for (int epoch = 1; epoch <= 200; ++epoch) {
    sleep.review(Time{} + epoch * 1s, 1s, true, pages);
    for (; pages > sleep.keeps(); --pages) sleep.count_eviction();
    if (epoch % epochs != 0) continue;
    losses += pages < kPages ? 1 : 0;
    for (; pages < kPages; ++pages) sleep.count_fault();
  }
  return losses;
}

TEST(Sleep, AJobThatMissesItsPagesAtOnceIsSoonLeftAlone) { EXPECT_EQ(losses_with_pauses_of(1), 3); }

TEST(Sleep, AJobKeepsWhatItCouldHaveUsedInItsCpuTime) {
  Sleep sleep;
  Duration worked{};
  sleep.worked = [&] { return worked; };
  auto keeps_after = [&, now = Time{}](Duration work) mutable {
    for (int epoch = 0; epoch < 10; ++epoch, worked += work)
      sleep.review(now += 1s, 1s, true, 16'000);
    return sleep.keeps();
  };
  EXPECT_EQ(keeps_after(600us), 4000);
  EXPECT_EQ(keeps_after(300us), 1000);
}

TEST(Sleep, ATrueSleeperGivesWayEachTime) { EXPECT_EQ(losses_with_pauses_of(20), 10); }

}  // namespace
}  // namespace pagelend::sim
