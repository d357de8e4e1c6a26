#include "jobs/process_life.h"

#include <gtest/gtest.h>

namespace pagelend::pager {
namespace {

using Kind = ProcessLife::Step::Kind;
using Stage = ProcessLife::Stage;

ProcessLife attached() {
  ProcessLife life;
  life.start();
  life.attach();
  return life;
}

ProcessLife::Step outlive_agent(ProcessLife& life, bool whole) {
  Duration waited{};
  ProcessLife::Step step = life.lose_agent(whole, {});
  for (; step.kind == Kind::review_later && step.failure_if_shared == nullptr && waited < 1s;
       step = life.review({})) {
    EXPECT_FALSE(life.is_served());
    waited += step.wait;
  }
  EXPECT_GT(waited, 100ms);
  return step;
}

TEST(ProcessLife, AProcessWithoutAnAgentIsWatchedUntilItsMemoryDies) {
  ProcessLife life;
  EXPECT_FALSE(life.is_served());
  EXPECT_EQ(life.start().kind, Kind::review_later);
  EXPECT_EQ(life.review({}).kind, Kind::review_later);
  EXPECT_TRUE(life.is_served());
  EXPECT_EQ(life.review({.memory_is_dead = true}).kind, Kind::remove);
  EXPECT_EQ(life.review({.memory_is_dead = true}).kind, Kind::none);
}

TEST(ProcessLife, ADeadParentStaysUntilItsChildrenHaveBeenCopied) {
  ProcessLife life = attached();
  EXPECT_EQ(life.lose_agent(true, {true, true}).kind, Kind::copy_children);
  EXPECT_EQ(life.review({true, true}).kind, Kind::none);
  const ProcessLife::Step last = life.review({true, false});
  EXPECT_EQ(last.kind, Kind::remove);
  EXPECT_EQ(last.failure, nullptr);
}

TEST(ProcessLife, MemoryThatOutlivesItsAgentIsServedAgain) {
  ProcessLife life = attached();
  EXPECT_EQ(outlive_agent(life, true).kind, Kind::go_on_without_agent);
  life.start();
  EXPECT_EQ(life.stage(), Stage::unattached);
}

TEST(ProcessLife, LostPagesEndTheJobOnlyIfAnotherProcessNeedsThem) {
  EXPECT_EQ(attached().lose_agent(false, {true, false}).failure, nullptr);
  EXPECT_NE(attached().lose_agent(false, {true, true}).failure, nullptr);
  ProcessLife life = attached();
  const ProcessLife::Step step = outlive_agent(life, false);
  EXPECT_STREQ(step.failure_if_shared, ProcessLife::kKilledWhileShared);
  EXPECT_EQ(step.failure, nullptr);
  EXPECT_FALSE(life.is_served());
  EXPECT_EQ(life.review({.memory_is_dead = true}).kind, Kind::remove);
}

TEST(ProcessLife, AKilledProcessIsNeverServedAgain) {
  ProcessLife life = attached();
  life.kill();
  EXPECT_EQ(life.lose_agent(true, {}).kind, Kind::none);
  EXPECT_EQ(life.start().kind, Kind::none);
  EXPECT_FALSE(life.is_served());
}

}  // namespace
}  // namespace pagelend::pager
