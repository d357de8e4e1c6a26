#include "ahead/scout/split_run.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <set>

#include "unit/ahead/own_job.h"

namespace pagelend::ahead {
namespace {

constexpr size_t kPages = size_t{1} << 18U;
constexpr size_t kItems = 600;
constexpr size_t kSteps = 5;

/// Each item is a chain of loads, of which none can be guessed without the one before.
struct Work {
  const volatile uint64_t* cell(uint64_t key) const {
    return table + key % kPages * (kSmallPageBytes / sizeof(uint64_t));
  }

  uint64_t* table = nullptr;
  /// The loop writes the first, and each item the second, which lies in the same line.
  volatile uint64_t next = 0;
  volatile uint64_t scratch = 0;
};

/// It has a line of its own, which no strand copies.
struct alignas(kSmallPageBytes) {
  volatile bool value = false;
} is_spoilt;

uint64_t content_at(uint64_t address) { return mix(address / kSmallPageBytes) | 1U; }

[[gnu::noipa]] void do_item(Work& work) {
  work.scratch = 0;
  for (size_t step = 0; step < kSteps; ++step) {
    const uint64_t value = *work.cell(mix(work.scratch + work.next));
    work.scratch = work.scratch + value;
  }
  if (is_spoilt.value) __builtin_trap();
}

[[gnu::noipa]] void call_for_each(Work& work) {
  for (work.next = 0; work.next < kItems; work.next = work.next + 1) do_item(work);
}

[[gnu::noipa]] void use_large_frame() {
  volatile uint8_t frame[600 << 10];
  for (size_t at = 0; at < sizeof frame; at += kSmallPageBytes) frame[at] = 1;
}

[[gnu::noipa]] void do_large_item(Work& work) {
  do_item(work);
  use_large_frame();
  work.scratch = 0;
}

[[gnu::noipa]] void call_for_large_items(Work& work) {
  for (work.next = 0; work.next < kItems;) {
    do_large_item(work);
    work.next = work.next + 1;
  }
}

[[gnu::noipa]] void call_for_pairs(Work& work) {
  for (work.next = 0; work.next < kItems; work.next = work.next + 1) {
    do_item(work);
    work.next = work.next + 1;
    do_item(work);
  }
}

[[gnu::noipa, gnu::flatten]] void loop_without_calls(Work& work) {
  for (uint64_t i = 0; i < kItems * kSteps; ++i) work.scratch = *work.cell(i * 7919);
}

/// Plays the node: a page comes some time after it is named. The thread never moves by itself.
class SplitRunTest : public testing::Test {
 protected:
  SplitRunTest() {
    // The address is the seed of the chains and of the trail's hashes.
    void* const place = reinterpret_cast<void*>(uint64_t{0x31} << 40U);
    work_.table = static_cast<uint64_t*>(mmap(place, kBytes, PROT_READ | PROT_WRITE,
                                              MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
    madvise(work_.table, kBytes, MADV_NOHUGEPAGE);
    // This brings the code in.
    call_for_each(work_);
    call_for_pairs(work_);
    call_for_large_items(work_);
    loop_without_calls(work_);
    madvise(work_.table, kBytes, MADV_DONTNEED);
  }
  void TearDown() override { munmap(work_.table, kBytes); }

  void start(void (*loop)(Work&), uint32_t depth) {
    Registers registers{.rip = reinterpret_cast<uint64_t>(loop),
                        .thread_pointer = reinterpret_cast<uint64_t>(__builtin_thread_pointer())};
    registers.general[kRsp] = reinterpret_cast<uint64_t>(&stack_[stack_.size() / 2 + 1]);
    registers.general[kRdi] = reinterpret_cast<uint64_t>(&work_);
    run_.set_depth(depth);
    run_.start(registers);
  }

  void run_until_idle() {
    while (run_.is_running()) {
      const std::optional<Time> until = run_.step(now_);
      if (!until) continue;
      most_at_once_ = std::max(most_at_once_, coming_.size());
      for (const uint64_t address : std::exchange(coming_, {})) bring(address);
      if (until == Time::max()) return;
      now_ = *until;
    }
  }

  /// Does an item as the thread would, and returns how often it stalls.
  size_t follow(uint64_t item) {
    size_t stalls = 0;
    for (uint64_t step = 0, sum = 0; step < kSteps; ++step) {
      const auto address = reinterpret_cast<uint64_t>(work_.cell(mix(sum + item)));
      sum += content_at(address);
      needed_.insert(address);
      if (present_.contains(address)) continue;
      run_.stalled(address);
      bring(address);
      ++stalls;
    }
    return stalls;
  }

  void bring(uint64_t address) {
    *reinterpret_cast<uint64_t*>(address) = content_at(address);
    present_.insert(address);
  }

  static constexpr size_t kBytes = kPages * kSmallPageBytes;
  Work work_;
  std::vector<uint64_t> stack_ = std::vector<uint64_t>(size_t{1} << 18U);
  std::vector<uint64_t> coming_;
  std::set<uint64_t> present_;
  std::set<uint64_t> needed_;
  size_t most_at_once_ = 0;
  Time now_ = Time{} + 1s;
  OwnJob job_;
  Machine machine_{job_.memory(), job_.runner(),
                   [this](Sighting seen) {
                     if (run_.sighted(seen) && seen.missing != 0)
                       coming_.push_back(uint64_t{seen.address});
                   },
                   4 * kScoutDataBytes};
  SplitRun run_{machine_};
};

TEST_F(SplitRunTest, HasNoMorePhantomsThanHaveRoomForTheirStacks) {
  start(call_for_large_items, 400);
  run_until_idle();
  EXPECT_EQ(run_.phase(), SplitRun::Phase::leads);
  EXPECT_GT(present_.size(), 300);
  struct stat file{};
  ASSERT_EQ(fstat(job_.runner().file(), &file), 0);
  EXPECT_LT(file.st_blocks * 512, 4 << 20);
}

TEST_F(SplitRunTest, OutlastsAFurtherPatch) {
  const std::array<PatchedLoad, 2> loads{{{.address = 1}, {.address = 2}}};
  EXPECT_FALSE(machine_.set_patched(std::span(loads).first(1)));
  start(call_for_each, 400);
  size_t stalls = 0;
  for (size_t item = 0; item < kItems; ++item) {
    run_until_idle();
    EXPECT_TRUE(machine_.set_patched(loads));
    stalls += follow(item);
  }
  EXPECT_LT(stalls, kItems * kSteps / 20);
  EXPECT_FALSE(machine_.set_patched({}));
}

TEST_F(SplitRunTest, NamesTheChainsOfManyItemsAtOnceAndNothingElse) {
  start(call_for_each, 400);
  size_t stalls = 0;
  for (size_t item = 0; item < kItems; ++item) {
    run_until_idle();
    stalls += follow(item);
  }
  EXPECT_EQ(present_, needed_);
  EXPECT_LT(stalls, kItems * kSteps / 20);
  EXPECT_GE(most_at_once_, 32);
  EXPECT_GT(run_.take_followed(), kItems * kSteps / 2);
  EXPECT_FALSE(run_.is_running());
}

TEST_F(SplitRunTest, SplitsAtEachHeavyCallOfALoop) {
  start(call_for_pairs, 400);
  run_until_idle();
  EXPECT_GE(most_at_once_, 32);
}

TEST_F(SplitRunTest, WaitsForItsThreadAndEndsIfThatGoesElsewhere) {
  start(call_for_each, 100);
  run_until_idle();
  EXPECT_EQ(run_.phase(), SplitRun::Phase::leads);
  EXPECT_LT(present_.size(), kItems * kSteps / 4);
  for (uint64_t page = 1; page < 200; ++page) run_.stalled(page * kSmallPageBytes);
  EXPECT_FALSE(run_.is_running());
  EXPECT_EQ(run_.take_followed(), 0);
}

TEST_F(SplitRunTest, EndsWhenItsPhantomsBeginToFail) {
  start(call_for_each, 100);
  size_t item = 0;
  for (; item < kItems && run_.is_running(); ++item) {
    run_until_idle();
    follow(item);
    is_spoilt.value = item >= kItems / 4;
  }
  is_spoilt.value = false;
  EXPECT_GT(item, kItems / 4);
  EXPECT_LT(item, kItems / 2);
}

TEST_F(SplitRunTest, EndsASurveyThatWaitsForOnePageWhileItsThreadGoesOn) {
  start(call_for_each, 400);
  const auto stall_beside_wait = [this](uint64_t stalls) {
    while (coming_.empty()) now_ = run_.step(now_).value_or(now_);
    for (uint64_t page = 1; page <= stalls; ++page) run_.stalled(page * kSmallPageBytes);
  };
  for (int page = 0; page < 4; ++page) {
    stall_beside_wait(200);
    ASSERT_EQ(run_.phase(), SplitRun::Phase::surveys);
    for (const uint64_t address : std::exchange(coming_, {})) bring(address);
  }
  stall_beside_wait(300);
  EXPECT_FALSE(run_.is_running());
}

TEST_F(SplitRunTest, LeavesALoopWithoutCallsToOtherRuns) {
  start(loop_without_calls, 400);
  run_until_idle();
  EXPECT_EQ(run_.phase(), SplitRun::Phase::found_no_call);
  EXPECT_LT(present_.size(), 400);
}

}  // namespace
}  // namespace pagelend::ahead
