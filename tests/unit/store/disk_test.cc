#include <gtest/gtest.h>

#include "unit/store/rig.h"

namespace pagelend {
namespace {

using Kind = Transfer::Kind;
constexpr size_t kMiB = size_t{1} << 20U;

struct DiskTest : testing::Test, Rig {
  void submit(Kind kind, size_t bytes, std::shared_ptr<const Precedence> precedence,
              Time* finished = nullptr) {
    Transfer transfer{kind};
    transfer.add_gap(bytes);
    ++pending;
    disk.submit(file, transfer, std::move(precedence), [this, finished](std::error_code error) {
      --pending;
      last_error = error;
      if (finished != nullptr) *finished = timers.now();
    });
  }
  Duration drain() {
    const Time start = timers.now();
    EXPECT_TRUE(run_until([this] { return pending == 0; }));
    return timers.now() - start;
  }

  std::shared_ptr<DiskFile> file = disk.create_temporary();
  std::shared_ptr<Precedence> urgent = std::make_shared<Precedence>(Precedence{true});
  size_t pending = 0;
  std::error_code last_error;
};

TEST_F(DiskTest, AnHddServesFiveHundredRandomReadsASecond) {
  for (int i = 0; i < 500; ++i) submit(Kind::read, kPageBytes, urgent);
  const Duration took = drain();
  EXPECT_GE(took, 1s);
  EXPECT_LE(took, 1010ms);
  EXPECT_EQ(disk.counters().read_bytes, 500 * kPageBytes);
}

TEST_F(DiskTest, BackgroundBatchesReachTheSequentialSpeedAndNoMore) {
  for (int i = 0; i < 191; ++i) submit(Kind::write, kMiB, nullptr);
  const Duration took = drain();
  EXPECT_GE(took, 1s);
  EXPECT_LE(took, 1020ms);
}

TEST_F(DiskTest, WithdrawnReadsThatHaveNotStartedCostNothing) {
  for (int i = 0; i < 100; ++i) submit(Kind::read, kPageBytes, urgent);
  urgent->withdrawn = true;
  EXPECT_LT(drain(), 9ms);
  EXPECT_EQ(disk.counters().reads, 4);
  EXPECT_EQ(disk.counters().errors, 0);
}

struct LockedFile : DiskFile {
  void start(const Transfer& /*transfer*/, DiskDone done) override {
    held.push_back(std::move(done));
  }
  std::vector<DiskDone> held;
};

TEST_F(DiskTest, WithdrawnReadsDoNotWaitBehindThoseThatHang) {
  const auto hung = std::make_shared<LockedFile>();
  for (size_t i = 0; i < disk.model().at_once; ++i)
    disk.submit(hung, {Kind::read}, urgent, [](std::error_code) {});
  for (int i = 0; i < 100; ++i) submit(Kind::read, kPageBytes, urgent);
  urgent->withdrawn = true;
  EXPECT_LT(drain(), 1100ms);
  EXPECT_EQ(last_error, std::errc::operation_canceled);
}

TEST_F(DiskTest, ReadsThatWaitForAJobLeaveTheirSlotsToOthers) {
  const auto locked = std::make_shared<LockedFile>();
  locked->may_wait_for_job = true;
  for (int i = 0; i < 100; ++i) disk.submit(locked, {Kind::read}, urgent, [](std::error_code) {});
  submit(Kind::read, kPageBytes, urgent);
  submit(Kind::write, kPageBytes, nullptr);
  EXPECT_LT(drain(), 1100ms);

  for (const DiskDone& done : std::exchange(locked->held, {})) done({});
  submit(Kind::sync, 0, nullptr);
  drain();
  for (int i = 0; i < 100; ++i) disk.submit(locked, {Kind::read}, urgent, [](std::error_code) {});
  EXPECT_EQ(locked->held.size(), disk.model().at_once);
}

TEST_F(DiskTest, ASyncIsARequest) {
  submit(Kind::sync, 0, nullptr);
  EXPECT_EQ(drain(), 8ms);
}

TEST_F(DiskTest, AFaultOvertakesEveryQueuedWrite) {
  for (int i = 0; i < 100; ++i) submit(Kind::write, kMiB, i % 2 == 0 ? urgent : nullptr);
  for (int i = 0; i < 20; ++i) {
    run_for(3ms);
    const Time asked = timers.now();
    Time finished{};
    submit(Kind::read, kPageBytes, urgent, &finished);
    ASSERT_TRUE(run_until([&] { return finished != Time{}; }));
    EXPECT_LE(finished - asked, 21ms);
  }
  EXPECT_EQ(disk.counters().max_urgent_queue_wait, 0ms);
}

TEST_F(DiskTest, APromotedReadLeavesTheQueueAtOnce) {
  for (int i = 0; i < 100; ++i) submit(Kind::write, kMiB, nullptr);
  const auto precedence = std::make_shared<Precedence>();
  submit(Kind::read, kPageBytes, precedence);
  run_for(2ms);
  EXPECT_EQ(disk.counters().reads, 0);
  precedence->urgent = true;
  run_for(1ms);
  EXPECT_EQ(disk.counters().urgent_reads, 1);
}

TEST_F(DiskTest, AnIdleDiskHasNoDeadline) {
  submit(Kind::write, kMiB, nullptr);
  drain();
  EXPECT_EQ(timers.next_deadline(), kNever);
}

TEST_F(DiskTest, InjectedFaultsFailOnlyTheirKind) {
  disk.inject({.full = true});
  submit(Kind::write, kPageBytes, nullptr);
  drain();
  EXPECT_EQ(last_error, std::errc::no_space_on_device);
  submit(Kind::read, kPageBytes, nullptr);
  drain();
  EXPECT_FALSE(last_error);
  EXPECT_EQ(disk.counters().errors, 1);
}

}  // namespace
}  // namespace pagelend
