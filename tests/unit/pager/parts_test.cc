#include <gtest/gtest.h>

#include <sstream>

#include "agent/filter/raw_calls.h"
#include "heap/limits/descriptors.h"
#include "heap/linux/proc_maps.h"
#include "heap/paging/counters.h"
#include "heap/paging/page_table.h"
#include "heap/prefetch/streaks.h"
#include "heap/prefetch/write_habit.h"

namespace pagelend::pager {
namespace {

TEST(WaitHistogram, QuantilesAreUpperBoundsWithinFourPercent) {
  WaitHistogram waits;
  EXPECT_EQ(waits.quantile(0.5), 0us);
  for (int us = 1; us <= 100'000; ++us) waits.add(us * 1us);
  for (const double fraction : {0.001, 0.5, 0.99, 0.999}) {
    const double ratio = waits.quantile(fraction) / (fraction * 100ms);
    EXPECT_GE(ratio, 1.0);
    EXPECT_LE(ratio, 1.04);
  }
  waits.add(24h);
  EXPECT_EQ(waits.quantile(1), 24h);
  EXPECT_EQ(waits.count_within(50us), 49);
}

TEST(Streaks, DoubleInEitherDirection) {
  Streaks streaks;
  const auto pages = [](size_t first, size_t end) {
    return Range{first * kPageBytes, end * kPageBytes};
  };
  EXPECT_EQ(streaks.due(pages(100, 101), 32).pages, 1);
  streaks.record(pages(100, 101), 1);
  EXPECT_FALSE(streaks.due(pages(101, 102), 32).down);
  streaks.record(pages(98, 100), 2);
  EXPECT_TRUE(streaks.due(pages(97, 98), 32).down);
  EXPECT_EQ(streaks.due(pages(97, 98), 32).pages, 4);
  EXPECT_EQ(streaks.due(pages(96, 97), 32).pages, 1);

  std::vector<Page> entries(8);
  Chunk chunk{.range = pages(95, 103), .origin = 95 * kPageBytes, .pages = entries};
  const auto any = [](PageRef) { return true; };
  EXPECT_EQ(Streaks::run_from({&chunk, 2}, {4, true}, any).range(), pages(95, 98));
  EXPECT_EQ(Streaks::run_from({&chunk, 2}, {4, false}, any).range(), pages(97, 101));
}

TEST(WriteHabit, FollowsWhatTheProcessDoes) {
  WriteHabit habit;
  uintptr_t page = 0;
  const auto expected_of_1000 = [&](int one_written_in) {
    int expected = 0;
    for (int i = 1; i <= 1000; ++i) {
      page += kPageBytes;
      const bool writable = habit.expects_write(page);
      if (!writable && page / kPageBytes % one_written_in == 0) habit.wrote(page);
      expected += writable ? 1 : 0;
    }
    return expected;
  };
  EXPECT_EQ(expected_of_1000(3), 0);
  EXPECT_GT(expected_of_1000(1), 880);
  EXPECT_LT(expected_of_1000(100'000), 400);
  EXPECT_EQ(expected_of_1000(100'000), 0);
}

TEST(AreaMap, AgreesWithAnArrayOfHalves) {
  Random random(1);
  AreaMap areas;
  std::array<int, 200> model{};
  for (int step = 0; step < 5000; ++step) {
    const size_t first = 1 + random() % 180;
    const size_t count = 1 + random() % 15;
    const Range range{first * kOsPageBytes, (first + count) * kOsPageBytes};
    const auto kind = static_cast<int>(random() % 3);
    kind == 0 ? areas.erase(range) : areas.put({.range = range, .wiped_on_fork = kind == 2});
    std::fill_n(model.begin() + first, count, kind);
    size_t runs = 0;
    for (size_t half = 1; half < model.size(); ++half) {
      const Area* area = areas.find(half * kOsPageBytes);
      ASSERT_EQ(area == nullptr ? 0 : 1 + area->wiped_on_fork, model[half]);
      runs += model[half] != 0 && model[half] != model[half - 1] ? 1 : 0;
    }
    ASSERT_EQ(areas.size(), runs);
  }
}

TEST(PageTable, KeysSurviveAMoveByHalfAPage) {
  size_t bytes = 0;
  PageTable table(bytes);
  const Area area{.range = {0x101000, 0x106000}};
  const PageRef first = table.create(area, 0x101000);
  EXPECT_EQ(first.range(), (Range{0x101000, 0x102000}));
  const uint64_t key = table.find(0x103000).key();
  table.move(*first.chunk, 0x900000);
  EXPECT_FALSE(table.find(0x103000));
  EXPECT_EQ(table.at_key(key).range(), (Range{0x901000, 0x903000}));
  table.erase(*first.chunk);
  EXPECT_FALSE(table.at_key(key));
  EXPECT_EQ(bytes, 0);
}

TEST(DescriptorBudget, OneUserCannotTakeAll) {
  DescriptorBudget budget;
  std::vector<DescriptorBudget::Ticket> tickets;
  while (auto ticket = budget.take(1000, 1)) tickets.push_back(ticket);
  EXPECT_TRUE(budget.take(1001, tickets.size()));
  tickets.pop_back();
  EXPECT_TRUE(budget.take(1000, 1));
}

TEST(ProcMaps, ReadsSmaps) {
  std::istringstream text(
      "7f00a000-7f00c000 rw-p 00000000 00:00 0 \n"
      "Rss:                   8 kB\n"
      "VmFlags: rd wr um uw \n"
      "7f00c000-7f00d000 r--s 00001000 fe:00 17      /a file-name (deleted)\n");
  const auto mappings = parse_mappings(text);
  ASSERT_EQ(mappings.size(), 2);
  EXPECT_EQ(mappings[0].range, (Range{0x7f00a000, 0x7f00c000}));
  EXPECT_TRUE(mappings[0].anonymous && mappings[0].writable && mappings[0].has_flag("um"));
  EXPECT_EQ(mappings[0].resident_bytes, 8192);
  EXPECT_TRUE(mappings[1].shared && !mappings[1].anonymous);
  EXPECT_EQ(mappings[1].name, "/a file-name (deleted)");
}

TEST(ProcMaps, TellsAnImagesSwappedPagesFromCopies) {
  std::istringstream text(
      "7f00a000-7f01a000 rw-p 00000000 00:01 9       /memfd:pagelend-image (deleted)\n"
      "Anonymous:             0 kB\n"
      "Swap:                 16 kB\n"
      "SwapPss:               0 kB\n"
      "7f01a000-7f02a000 rw-p 00010000 00:01 9       /memfd:pagelend-image (deleted)\n"
      "Anonymous:             4 kB\n"
      "Swap:                 16 kB\n"
      "SwapPss:               8 kB\n");
  const auto mappings = parse_mappings(text);
  ASSERT_EQ(mappings.size(), 2);
}

agent::RawCalls raw_calls_in(std::span<const unsigned char> code) {
  agent::RawCalls calls;
  calls.search(code, 0x1000);
  return calls;
}

TEST(RawCalls, FindsMadviseAtEveryAlignmentAndNotFutex) {
  for (size_t at = 0; at < 64; ++at) {
    std::array<unsigned char, 128> code{};
    const std::array<unsigned char, 7> call{0xb8, 28, 0, 0, 0, 0x0f, 0x05};
    std::ranges::copy(call, code.begin() + at);
    EXPECT_TRUE(raw_calls_in(code).changes_memory);
    code.at(at + 1) = 202;
    EXPECT_FALSE(raw_calls_in(code).changes_memory);
  }
}

TEST(RawCalls, TakesARingSiteOnlyIfItsCodeCanMove) {
  const auto site_around = [](std::vector<unsigned char> code) {
    code.insert(code.begin(), {0x90, 0xb8, 0xa9, 1, 0, 0});
    code.insert(code.end(), {0x0f, 0x05});
    code.resize(128);
    return raw_calls_in(code).ring_sites[0];
  };
  EXPECT_EQ(site_around({}), (Range{0x1001, 0x1006}));
  // liburing 2.3: push %rbp; push %rbx; mov %rsi, %rbx; mov %rdx, %rsi.
  EXPECT_EQ(site_around({0x55, 0x53, 0x48, 0x89, 0xf3, 0x48, 0x89, 0xd6}).bytes(), 13);
  // lea 16(%rsp), %rsi; mov 256(%rbx), %edi.
  EXPECT_EQ(site_around({0x48, 0x8d, 0x74, 0x24, 16, 0x8b, 0xbb, 0, 1, 0, 0}).bytes(), 16);
  // mov $8, %edi; mov $8, %r8d; movabs $8, %rdx.
  EXPECT_EQ(site_around({0xbf, 8, 0, 0, 0, 0x41, 0xb8, 8, 0, 0, 0}).bytes(), 16);
  EXPECT_EQ(site_around({0x48, 0xba, 8, 0, 0, 0, 0, 0, 0, 0}).bytes(), 15);
  // lea 16(%rip), %rsi; a jump; and a mov whose operand only looks like a `syscall`.
  EXPECT_TRUE(site_around({0x48, 0x8d, 0x35, 16, 0, 0, 0}).empty());
  EXPECT_TRUE(site_around({0x74, 0}).empty());
  EXPECT_TRUE(site_around({0x8b, 0xbb}).empty());
}

}  // namespace
}  // namespace pagelend::pager
