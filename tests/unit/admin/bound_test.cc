#include "admin/bound.h"

#include <gtest/gtest.h>

namespace pagelend {
namespace {

constexpr uint64_t kMiB = 1U << 20U;

TEST(Bound, NothingBindsAJobThatLosesLittleOnABusyNode) {
  EXPECT_EQ(what_binds({.lost = 0.2, .writing = 1, .link = 1, .written = 0.5}), Bound::nothing);
}

TEST(Bound, SlowReadsAreBlamedOnWhatKeepsItFromBorrowing) {
  Symptoms job{.lost = 0.9, .writing = 1, .waiting = 4, .waiting_for_disk = 3, .written = 0.5};
  for (const Bound shortage : {Bound::idle_memory, Bound::borrow, Bound::max_borrow}) {
    job.shortage = shortage;
    EXPECT_EQ(what_binds(job), shortage);
  }
}

TEST(Bound, ACapDoesNotBindAJobWhoseDiskIsQuick) {
  EXPECT_EQ(what_binds({.lost = 0.9, .waiting = 4, .shortage = Bound::borrow}), Bound::waits);
}

TEST(Bound, ABusyDiskBindsOnlyJobsThatWrite) {
  Symptoms job{.lost = 0.9, .writing = 0.9, .link = 0.8, .waiting = 4, .written = 0.5};
  EXPECT_EQ(what_binds(job), Bound::disk_writes);
  job.written = 0;
  EXPECT_EQ(what_binds(job), Bound::link);
  job.link = 0.5;
  EXPECT_EQ(what_binds(job), Bound::waits);
}

TEST(Bound, AFileThatIsNoIndexBindsAJobThatHardlyComputes) {
  EXPECT_EQ(what_binds({.computing = 0.1, .wants_index = true}), Bound::index);
  EXPECT_EQ(what_binds({.computing = 4, .wants_index = true}), Bound::nothing);
}

TEST(Bound, TheRemedyHasSizesThatOptionsTake) {
  EXPECT_EQ(remedy_for(Bound::borrow, 128 * kMiB, 64 * kMiB),
            "Its pages come from disk, since it may borrow no more: --borrow=81M would help. With "
            "161M of memory on its node, what it has used so far would fit");
  EXPECT_NE(remedy_for(Bound::waits, 81920 * kMiB, 0).find("With 101G of"), std::string::npos);
}

}  // namespace
}  // namespace pagelend
