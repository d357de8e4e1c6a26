#include "small_cluster.h"

namespace pagelend::test {
namespace {

class CongestedLink : public SmallCluster {
 protected:
  static constexpr PageIndex kLent = 2048;
  static constexpr size_t kFetches = 8 * kLent;

  explicit CongestedLink(std::optional<Duration> one_way = {}) {
    conditions.one_way = one_way.value_or(conditions.one_way);
    lend(kLent);
    world.run_for(100ms);
    EXPECT_EQ(hosted(), kLent);
  }

  /// Keeps so many fetches going, and gives the bits a second of the pages that lenders sent.
  double stream(size_t at_once, Urgency urgency) {
    size_t begun = 0;
    size_t ended = 0;
    size_t remote = 0;
    const Duration start = world.now();
    const std::function<void()> begin = [&] {
      if (begun == kFetches) return;
      set->fetch(begun++ % kLent, urgency, [&](const Fetched& page) {
        ++ended;
        remote += page.outcome == Outcome::remote ? 1 : 0;
        begin();
      });
    };
    for (size_t each = 0; each < at_once; ++each) begin();
    EXPECT_TRUE(world.run_until([&] { return ended == kFetches; }, 60s));
    return 8.0 * kPageBytes * static_cast<double>(remote) / ((world.now() - start) / 1.0s);
  }
  const sim::LinkCounters& link() { return world.network.received(0); }

  sim::NetworkConditions& conditions = world.network.conditions;
};

TEST_F(CongestedLink, ManyFaultsFillAShallowBufferWithoutOverrunningIt) {
  conditions.bits_a_second = 1e9;
  conditions.queue_bytes = 128 << 10U;
  EXPECT_GT(stream(64, Urgency::fault), 0.8e9);
  EXPECT_GT(link().overruns, 0);
  EXPECT_LT(link().overruns, link().messages / 50);
}

TEST_F(CongestedLink, ALongQueueDoesNotMakeEachPageComeTwice) {
  conditions.bits_a_second = 2e8;
  EXPECT_GT(stream(64, Urgency::fault), 1.8e8);
}

class LongLink : public CongestedLink {
 protected:
  LongLink() : CongestedLink(1ms) {}
};

TEST_F(LongLink, DelaysThatComeAndGoDoNotCloseAStreamsWindow) {
  conditions.jitter = 3ms;
  EXPECT_GT(stream(512, Urgency::ahead), 1.5e9);
}

TEST_F(LongLink, ButASlowLinkIsNotFlooded) {
  conditions.bits_a_second = 2e8;
  EXPECT_GT(stream(512, Urgency::ahead), 1.8e8);
  EXPECT_EQ(link().overruns, 0);
}

TEST_F(CongestedLink, ACapHoldsForFaultsAndGuesses) {
  owner.borrowing().links.inward.cap(2e9);
  EXPECT_NEAR(stream(32, Urgency::fault), 2e9, 1e8);
  EXPECT_NEAR(stream(256, Urgency::guess), 2e9, 1e8);
}

TEST_F(CongestedLink, AnswersThatAreOnlyLateSetNoLimit) {
  Congestion congestion(host.context().timers);
  const auto rounds = [&](size_t turning_up) {
    for (int round = 0; round < 20; ++round) {
      congestion.missed(4);
      world.run_for(5ms);
      congestion.answered(4, 1ms);
      congestion.turned_up(turning_up);
    }
  };
  congestion.sent(100);
  rounds(4);
  EXPECT_TRUE(congestion.has_room());
  rounds(0);
  EXPECT_FALSE(congestion.has_room());
}

}  // namespace
}  // namespace pagelend::test
