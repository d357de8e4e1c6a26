#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "core/epochs/admission.h"

namespace pagelend {
namespace {

struct Job : Admission::Applicant {
  Job(uint32_t whose, size_t size) : owner(whose), pages(size) {}
  size_t take_disk_faults() override { return lent < pages ? 100 : 0; }
  bool is_busy() const override { return true; }
  size_t evicted_pages() const override { return pages; }
  size_t lent_pages() const override { return lent; }
  std::optional<uint32_t> user() const override { return owner; }
  void set_waiting(bool now) override { waiting = now; }
  void give_up(size_t lent_pages) override {
    given_up += lent_pages;
    lent -= lent_pages;
  }
  uint32_t owner;
  size_t pages;
  size_t lent = 0;
  size_t given_up = 0;
  bool waiting = false;
};

/// Lenders with room for 1,230 pages, which a job fills with 10 an epoch.
class FairShares : public testing::Test {
 protected:
  using Counts = std::map<uint32_t, size_t>;

  void start(uint32_t user, size_t count, size_t pages = 100) {
    for (; count > 0; --count) {
      admission.join(jobs.emplace_back(user, pages));
      run(11);
    }
  }
  size_t free() const {
    size_t pages = 1230;
    for (const Job& job : jobs) pages -= job.lent;
    return pages;
  }
  void run(size_t epochs) {
    for (; epochs > 0; --epochs) {
      for (Job& job : jobs)
        job.lent += job.waiting ? 0 : std::min({free(), job.pages - job.lent, size_t{10}});
      const auto starved = admission.report(Time(1s * ++epoch));
      admission.adopt(epoch, choose_admitted(starved, free(), admission.oldest_running()),
                      choose_limits(admission.users(), free()));
    }
  }
  /// Each user's jobs that have all their pages lent, once none loses any.
  Counts settled() {
    run(200);
    for (Job& job : jobs) job.given_up = 0;
    run(200);
    Counts counts;
    for (const Job& job : jobs) {
      EXPECT_EQ(job.given_up, 0);
      counts[job.owner] += job.lent == job.pages ? 1 : 0;
    }
    return counts;
  }

  Admission admission{BootId{1, 2}};
  std::deque<Job> jobs;
  int epoch = 0;
};

TEST_F(FairShares, LatecomersGetAsMuchAsAUserWhoHadItAll) {
  start(1, 20);
  EXPECT_EQ(settled(), (Counts{{1, 12}}));
  start(2, 20);
  EXPECT_EQ(settled(), (Counts{{1, 6}, {2, 6}}));
  start(3, 20);
  EXPECT_EQ(settled(), (Counts{{1, 4}, {2, 4}, {3, 4}}));
  EXPECT_EQ(jobs[3].lent, 100) << "a user's oldest jobs keep their room";
}

TEST_F(FairShares, WhatOneUserDoesNotNeedStaysWithTheOthers) {
  start(1, 20);
  start(2, 1);
  EXPECT_EQ(settled(), (Counts{{1, 11}, {2, 1}}));
}

TEST_F(FairShares, NoRoomIsClearedForAJobThatIsLargerThanAShare) {
  start(1, 12);
  start(2, 1, 5000);
  EXPECT_EQ(settled(), (Counts{{1, 12}, {2, 0}}));
}

TEST_F(FairShares, JobsOfUnlikeSizesComeToRest) {
  start(1, 6, 330);
  start(2, 30, 40);
  start(3, 3, 170);
  const Counts counts = settled();
  EXPECT_GE(counts.at(1), 1);
  EXPECT_GE(counts.at(2), 5);
  EXPECT_GE(counts.at(3), 1);
  EXPECT_LT(free(), 170);
}

}  // namespace
}  // namespace pagelend
