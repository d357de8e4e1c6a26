#include "ahead/stubs/shared_window.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <set>
#include <thread>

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

TEST_F(SharedWindowTest, KnowsAnOriginOnlyWhileItsPageStaysMarked) {
  const SharedWindow::Origin origin{.version = 9, .page = 7, .route = 300, .line = 18};
  window.set_origin(kTable.start + 2 * kLineBytes, origin);
  const auto found = window.origin_of(kTable.start + 5 * kLineBytes).value();
  EXPECT_EQ(std::tuple(found.version, found.page, found.route, found.line),
            std::tuple(9, 7, 300, 21));
  EXPECT_FALSE(window.origin_of(kTable.start + 4096));
  window.withdraw(kTable);
  window.set_origin(kTable.start, origin);
  window.mark_absent(kTable);
  EXPECT_FALSE(window.origin_of(kTable.start));
}

// The other thread does as a LineShard, and each line's bytes are the version that it has asked
// for.
TEST_F(SharedWindowTest, KeepsNoLineOfAnEarlierOriginBesideAThreadThatFetches) {
  const auto version_in = [this](SharedWindow::Way way) {
    return std::atomic_ref(*reinterpret_cast<uint64_t*>(window.bytes_of(way)));
  };
  const std::jthread shard([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const auto [way, state] = window.place(kLine);
      if (state != State::fresh) continue;
      std::atomic_thread_fence(std::memory_order_seq_cst);
      const auto origin = window.origin_of(kTable.start);
      if (origin) version_in(way) = origin->version;
      window.settle(way, origin.has_value());
    }
  });
  const Range page{kTable.start, kTable.start + 4096};
  const size_t first = LineCache::set_of(kLine, window.lines());
  for (uint64_t version = 1, seen = 0; version < 100'000 || seen == 0; ++version) {
    window.withdraw(page);
    window.mark_absent(page);
    window.set_origin(page.start, {{.version = version}});
    for (size_t look = 0; look < version % 256; ++look) {
      const auto way = static_cast<SharedWindow::Way>(first + look % LineCache::kWays);
      if (window.window().cache.tags[way] >> LineCache::kTurnBits != kLine) continue;
      ASSERT_EQ(version_in(way), version);
      ++seen;
    }
  }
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
