#include "ahead/stubs/trial.h"

#include <gtest/gtest.h>

namespace pagelend::lines {
namespace {

using Step = Trial::Step;

constexpr Trial::Activity kBusy{.stalls = 500, .pages = 500, .remote_pages = 500};

struct TrialTest : testing::Test {
  /// Gives the first step in that time other than waiting.
  Step go_on(Duration time, const Trial::Activity& activity, bool has_patches) {
    for (const Time end = now + time; now < end;) {
      now += Trial::kReviewInterval;
      const Step step = trial.review(now, activity, has_patches);
      if (step != Step::wait) return step;
    }
    return Step::wait;
  }

  Time now = Time() + 1h;
  Trial trial;
};

TEST_F(TrialTest, LooksOnlyAtAProcessThatReadsManyScatteredPagesFromLenders) {
  EXPECT_EQ(go_on(1s, {.stalls = 10, .pages = 10, .remote_pages = 10}, false), Step::wait);
  EXPECT_EQ(go_on(1s, {.stalls = 500, .pages = 500}, false), Step::wait);
  EXPECT_EQ(go_on(1s, {.pages = 500, .remote_pages = 500}, false), Step::wait);
  EXPECT_EQ(go_on(1s, kBusy, false), Step::survey);
}

TEST_F(TrialTest, LooksForMoreWhileAPatchedProcessStillFaults) {
  constexpr Trial::Activity kFaulting{.stalls = 50, .pages = 500, .remote_pages = 500};
  EXPECT_EQ(go_on(1s, kFaulting, false), Step::survey);
  trial.patched(now);
  EXPECT_EQ(go_on(100ms, {.stalls = 5, .pages = 5, .lines = 500}, true), Step::wait);
  EXPECT_EQ(go_on(100ms, {.stalls = 50, .pages = 50, .lines = 10000}, true), Step::wait);
  EXPECT_EQ(go_on(100ms, kFaulting, true), Step::survey);
}

TEST_F(TrialTest, LooksAgainAtAWriterOnlyIfScoutsFindItsPages) {
  Trial::Activity writing{.stalls = 500, .pages = 500, .remote_pages = 500, .written_pages = 400};
  EXPECT_EQ(go_on(1s, writing, false), Step::survey);
  trial.ended(now);
  EXPECT_EQ(go_on(10s, writing, false), Step::wait);
  writing.scouted_pages = 400;
  EXPECT_EQ(go_on(1s, writing, false), Step::survey);
}

TEST_F(TrialTest, ForgetsWhatFailedWhileOneThreadLoadedTheTables) {
  go_on(1s, {.stalls = 50, .pages = 50, .remote_pages = 50}, false);
  trial.ended(now);
  EXPECT_EQ(go_on(200ms, kBusy, false), Step::survey);
}

TEST_F(TrialTest, TriesAgainAtOnceIfPagesComeFarMoreQuickly) {
  go_on(1s, {.stalls = 50, .pages = 50, .remote_pages = 50}, false);
  trial.ended(now);
  constexpr Trial::Activity kScouted{
      .stalls = 50, .pages = 900, .remote_pages = 900, .scouted_pages = 850};
  EXPECT_EQ(go_on(200ms, kScouted, false), Step::survey);
}

TEST_F(TrialTest, DoesNotJudgePatchesWhilePagesFillFreeMemory) {
  go_on(1s, kBusy, false);
  trial.patched(now);
  EXPECT_EQ(go_on(5s, {.pages = 500, .lines = 1, .has_room = true}, true), Step::wait);
  EXPECT_EQ(go_on(2s, {.has_room = true}, true), Step::end);
}

TEST_F(TrialTest, DoesNotJudgePatchesWhileASlowDiskHoldsTheJobBack) {
  go_on(1s, kBusy, false);
  trial.patched(now);
  EXPECT_EQ(go_on(10s, {.stalls = 3, .pages = 3, .disk_pages = 3}, true), Step::wait);
  EXPECT_EQ(go_on(2s, {.pages = 500, .disk_pages = 500}, true), Step::end);
}

TEST_F(TrialTest, LeavesAQuickDiskOnlyIfItsPagesKeepThePagerFull) {
  EXPECT_EQ(go_on(1s, {.stalls = 500, .pages = 500, .borrowable_pages = 500}, false), Step::wait);
  EXPECT_EQ(go_on(1s, {.stalls = 2000, .pages = 2000}, false), Step::wait);
  EXPECT_EQ(go_on(1s, {.stalls = 2000, .pages = 2000, .borrowable_pages = 2000}, false),
            Step::survey);
}

TEST_F(TrialTest, ACalmProcessThatWaitsForEveryLineOwesThemNothing) {
  go_on(1s, {.stalls = 60, .pages = 60, .node_threads = 4, .remote_pages = 60}, false);
  trial.patched(now);
  EXPECT_EQ(go_on(5s, {.lines = 150, .line_waits = 110}, true), Step::wait);
  EXPECT_EQ(go_on(1s, {.lines = 150, .line_waits = 150}, true), Step::end);
}

TEST_F(TrialTest, KeepsPatchesThatPayAndEndsOthers) {
  go_on(1s, kBusy, false);
  trial.patched(now);
  EXPECT_EQ(go_on(10s, {.pages = 10, .lines = 5000}, true), Step::wait);
  EXPECT_EQ(go_on(500ms, {.pages = 500, .lines = 500}, true), Step::wait);
  EXPECT_EQ(go_on(1s, {.pages = 500, .lines = 500}, true), Step::end);
  go_on(1s, kBusy, false);
  trial.patched(now);
  EXPECT_EQ(go_on(2s, {}, true), Step::end);
}

TEST_F(TrialTest, EndsPatchesUnderWhichTheProcessIsSlower) {
  for (int review = 0; review < 20; ++review) go_on(1s, kBusy, false);
  trial.patched(now);
  EXPECT_EQ(go_on(10s, {.lines = 400, .line_waits = 400}, true), Step::wait);
  EXPECT_EQ(go_on(2s, {.lines = 350, .line_waits = 350}, true), Step::end);
  trial.ended(now);
  EXPECT_EQ(go_on(900ms, kBusy, false), Step::wait);
}

TEST_F(TrialTest, KeepsASlowProcessPatchedOnlyIfItBecomesMuchQuicker) {
  constexpr Trial::Activity kCalm{.stalls = 100, .pages = 100, .remote_pages = 100};
  for (int review = 0; review < 20; ++review) EXPECT_EQ(go_on(1s, kCalm, false), Step::survey);
  trial.patched(now);
  EXPECT_EQ(go_on(10s, {.lines = 300}, true), Step::wait);
  EXPECT_EQ(go_on(2s, {.lines = 120, .line_waits = 120}, true), Step::end);
}

TEST_F(TrialTest, KeepsPatchesUnderWhichFewMissesMakeAThreadWait) {
  constexpr Trial::Activity kCalm{.stalls = 100, .pages = 100, .remote_pages = 100};
  for (int review = 0; review < 20; ++review) go_on(1s, kCalm, false);
  trial.patched(now);
  EXPECT_EQ(go_on(10s, {.lines = 100, .line_waits = 30}, true), Step::wait);
  EXPECT_EQ(go_on(2s, {.lines = 100, .line_waits = 90}, true), Step::end);
}

TEST_F(TrialTest, ASlowProcessOnABusyNodeNeedOnlyHoldItsPace) {
  constexpr Trial::Activity kOneOfMany{
      .stalls = 100, .pages = 100, .node_threads = 8, .remote_pages = 100};
  for (int review = 0; review < 20; ++review) go_on(1s, kOneOfMany, false);
  trial.patched(now);
  EXPECT_EQ(go_on(10s, {.lines = 100, .line_waits = 100}, true), Step::wait);
}

TEST_F(TrialTest, KnowsThePaceWhenItFirstPatches) {
  go_on(1s, {}, false);
  go_on(Trial::kReviewInterval, {.stalls = 30, .pages = 30, .remote_pages = 30}, false);
  ASSERT_EQ(go_on(1s, {.stalls = 120, .pages = 120, .remote_pages = 120}, false), Step::survey);
  trial.patched(now);
  EXPECT_EQ(go_on(3s, {.lines = 130, .line_waits = 100}, true), Step::end);
}

TEST_F(TrialTest, GivesALoneThreadsScoutTimeToLearnIfLinesServeMostMisses) {
  go_on(1s, {.stalls = 70, .pages = 70, .remote_pages = 70}, false);
  trial.patched(now);
  constexpr Trial::Activity kLearning{.stalls = 15, .pages = 15, .lines = 50, .line_waits = 50};
  EXPECT_EQ(go_on(2s, kLearning, true), Step::wait);
  EXPECT_EQ(go_on(1s, kLearning, true), Step::end);
  trial.patched(now);
  EXPECT_EQ(go_on(600ms, {.pages = 50, .lines = 40, .line_waits = 40}, true), Step::end);
}

TEST_F(TrialTest, LooksEverMoreSeldomWhereItFindsNothing) {
  int surveys = 0;
  for (const Time end = now + 10min; now < end; ++surveys) {
    ASSERT_EQ(go_on(2min, kBusy, false), Step::survey);
    trial.rest(now);
  }
  EXPECT_LT(surveys, 25);
}

}  // namespace
}  // namespace pagelend::lines
