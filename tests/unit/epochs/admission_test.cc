#include "core/epochs/admission.h"

#include <gtest/gtest.h>

namespace pagelend {
namespace {

TEST(Admission, NobodyWaitsWhileThereIsRoomForAll) {
  EXPECT_EQ(choose_admitted({{1, 100, 20}, {2, 100, 30}}, 150), kLastRank);
  EXPECT_EQ(choose_admitted({}, 0), kLastRank);
}

TEST(Admission, TheOldestGetWhatTheYoungestHave) {
  const std::vector<StarvedJobs> starved{{1, 100, 50}, {2, 100, 50}, {3, 100, 50}, {4, 100, 50}};
  EXPECT_EQ(choose_admitted(starved, 0), 2);
  EXPECT_EQ(choose_admitted(starved, 100), 3);
}

TEST(Admission, TheOldestIsAdmittedEvenIfItCanNeverFit) {
  EXPECT_EQ(choose_admitted({{7, 1000, 10}, {8, 100, 10}}, 0), 7);
}

TEST(Admission, LittleRoomIsLeftToAnOlderJobThatRunsWell) {
  EXPECT_LT(choose_admitted({{7, 100, 10}}, 30, 5), 7);
  EXPECT_EQ(choose_admitted({{7, 100, 10}}, 40, 5), 7);
  EXPECT_EQ(choose_admitted({{7, 100, 10}}, 30, 8), 7);
}

TEST(Admission, ALongListStaysShortAndDecidesNearlyTheSame) {
  std::vector<StarvedJobs> all;
  for (Rank step = 0; step < 400; ++step) merge(all, {{step * 7 % 400 + 1, 120, 100}});
  EXPECT_LE(all.size(), 24);
  const Rank exact = 400 * 100 / 120;
  EXPECT_NEAR(static_cast<double>(choose_admitted(all, 0)), exact, 40);
}

struct Job : Admission::Applicant {
  size_t take_disk_faults() override { return faults; }
  bool is_busy() const override { return busy; }
  size_t evicted_pages() const override { return 100; }
  size_t lent_pages() const override { return 60; }
  void set_waiting(bool now) override { waiting = now; }
  void give_up(size_t lent_pages) override { given_up += lent_pages; }
  size_t given_up = 0;
  size_t faults = 0;
  bool busy = true;
  bool waiting = false;
};

TEST(Admission, OnlyAYoungerJobThatTheDiskHoldsBackWaitsAndOnlyUntilItsTurn) {
  Admission admission(BootId{1, 2});
  std::array<Job, 3> jobs;
  for (uint64_t epoch = 0; epoch < jobs.size(); ++epoch) {
    admission.adopt(epoch, kLastRank);
    admission.join(jobs.at(epoch));
  }
  jobs[0].faults = jobs[1].faults = 100;
  jobs[2].faults = 5;
  admission.adopt(3, choose_admitted(admission.report(Time(1s)), 0));
  EXPECT_EQ(std::tuple(jobs[0].waiting, jobs[1].waiting, jobs[2].waiting),
            std::tuple(false, true, false));
  EXPECT_EQ(admission.oldest_running() >> 16U, 2);
  jobs[2].busy = false;
  EXPECT_EQ(admission.oldest_running(), kLastRank) << "nobody waits for a job that sleeps";
  admission.leave(jobs[0]);
  admission.adopt(4, choose_admitted(admission.report(Time(2s)), 0));
  EXPECT_FALSE(jobs[1].waiting);
}

TEST(Admission, AWaitingJobGivesUpLittleMoreThanTheAdmittedOnesLack) {
  const auto given_up = [](uint32_t lacking, uint64_t free) {
    Admission admission(BootId{1, 2});
    Job job{};
    job.faults = 100;
    const Rank rank = admission.join(job);
    std::vector<StarvedJobs> starved = admission.report(Time(1s));
    merge(starved, {{rank - 1, 500, 500 - lacking}});
    admission.adopt(1, rank - 1, {}, choose_given_up(starved, free, rank - 1));
    EXPECT_TRUE(job.waiting);
    return job.given_up;
  };
  EXPECT_EQ(given_up(16, 0), 18);
  EXPECT_EQ(given_up(16, 8), 10);
  EXPECT_EQ(given_up(16, 30), 0);
  EXPECT_EQ(given_up(400, 0), 60);
}

TEST(Admission, JobsOfOneEpochTakeTurns) {
  Admission admission(BootId{1, 2});
  std::array<Job, 2> jobs;
  for (Job& job : jobs) {
    admission.join(job);
    job.faults = 100;
  }
  admission.adopt(1, choose_admitted(admission.report(Time(1s)), 0));
  EXPECT_FALSE(jobs[0].waiting);
  EXPECT_TRUE(jobs[1].waiting);
}

TEST(Admission, AJobThatIsTakenOverKeepsItsRank) {
  constexpr Rank kEarlier = 1'000'000;
  Admission admission(BootId{1, 2});
  Job job;
  admission.join(job, kEarlier);
  EXPECT_EQ(admission.oldest_running(), kEarlier);
}

}  // namespace
}  // namespace pagelend
