#include "ahead/stubs/shared_window.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <set>

#include "ahead/stubs/run_on.h"

namespace pagelend::lines {
namespace {

using State = SharedWindow::Place::State;

constexpr Range kTable{0x7f00'3ff0'0000, 0x7f00'4010'0000};
constexpr uint64_t kLine = kTable.start >> kLineBits;
constexpr std::array<std::byte, kLineBytes> kBytes{};

struct SharedWindowTest : testing::Test {
  SharedWindowTest() { window.mark_absent(kTable); }
  void fetch(uint64_t line) { window.settle(window.place(line).way, true); }

  SharedWindow window{1024};
};

TEST_F(SharedWindowTest, MarksJustTheRangeAcrossLeaves) {
  window.withdraw({kTable.start + 4096, kTable.end - 4096});
  for (uint64_t address = kTable.start - 8192; address < kTable.end + 8192; address += 4096) {
    EXPECT_EQ(window.is_absent(address), address == kTable.start || address == kTable.end - 4096);
  }
  EXPECT_FALSE(window.is_absent(kTable.start + (uint64_t{1} << 30U)));
}

TEST_F(SharedWindowTest, WithdrawsTheLinesOfAPageOrOfEverything) {
  for (const uint64_t line : {kLine + 15, kLine + 16}) fetch(line);
  window.withdraw({kTable.start, kTable.start + 4096});
  EXPECT_FALSE(window.has(kLine + 15));
  EXPECT_TRUE(window.has(kLine + 16));
  window.withdraw(job::kEverywhere);
  EXPECT_FALSE(window.has(kLine + 16));
}

TEST_F(SharedWindowTest, DropsALineThatWasOnItsWayWhenItsPageWasWithdrawn) {
  const SharedWindow::Way stale = window.place(kLine).way;
  window.withdraw(kTable);
  window.mark_absent(kTable);
  EXPECT_EQ(window.place(kLine).state, State::fresh);
  EXPECT_FALSE(window.settle(stale, true));
  EXPECT_FALSE(window.has(kLine));
}

// Another thread may still write there.
TEST_F(SharedWindowTest, GivesAnAwaitedWayToNoOtherLine) {
  std::set<SharedWindow::Way> ways;
  for (size_t each = 0; each < LineCache::kWays; ++each) {
    EXPECT_TRUE(ways.insert(window.place(kLine).way).second);
    window.withdraw(kTable);
    window.mark_absent(kTable);
  }
  EXPECT_EQ(window.place(kLine).state, State::none);
  window.settle(*ways.rbegin(), true);
  EXPECT_EQ(window.place(kLine).way, *ways.rbegin());
}

TEST(Probe, RunsOnUnlessItMeetsAnEmptyCell) {
  std::array<uint32_t, kLineBytes / 4> cells{};
  const auto runs_on = [&](size_t cell) {
    return may_run_on(as_bytes(std::span(cells)), 4 * cell);
  };
  cells.fill(1U << 31U);
  EXPECT_FALSE(runs_on(47));
  EXPECT_TRUE(runs_on(48));
  cells[20] = 0;
  EXPECT_FALSE(runs_on(20));
  EXPECT_TRUE(runs_on(21));
  cells[63] = 0;
  EXPECT_FALSE(runs_on(63));
}

TEST_F(SharedWindowTest, KeepsALineThatIsNamedAgain) {
  fetch(kLine);
  fetch(kLine + 1);
  for (uint64_t line = kLine + 2; line < kTable.end >> kLineBits; ++line) {
    fetch(line);
    ASSERT_EQ(window.place(kLine).state, State::filled);
  }
  EXPECT_FALSE(window.has(kLine + 1));
}

TEST_F(SharedWindowTest, CannotBeWrittenOrResizedThroughItsDescriptors) {
  const int fd = window.window_fd();
  EXPECT_EQ(mmap(nullptr, 4096, PROT_WRITE, MAP_SHARED, fd, 0), MAP_FAILED);
  void* readable = mmap(nullptr, 4096, PROT_READ, MAP_SHARED, fd, 0);
  EXPECT_NE(mprotect(readable, 4096, PROT_WRITE), 0);
  munmap(readable, 4096);
  EXPECT_LT(write(fd, "x", 1), 0);
  EXPECT_LT(ftruncate(fd, 0), 0);
  EXPECT_LT(ftruncate(window.seats_fd(), 0), 0);
}

}  // namespace
}  // namespace pagelend::lines
