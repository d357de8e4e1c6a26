#include "core/owner/read_ahead.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace pagelend {
namespace {

/// Faults on every page, as when fetches are slower than the program.
class Reader {
 public:
  void touch(int64_t page) {
    if (fetched_.insert(page).second) {
      ++unforeseen;
      read_ahead_.missed(page);
    }
    const ReadAhead::Pages ahead = read_ahead_.on_fault(page);
    for (size_t i = 0; i < ahead.count; ++i, ++fetched_ahead) {
      fetched_.insert(ahead.first + static_cast<int64_t>(i) * ahead.stride);
    }
  }
  bool is_streaming() const { return read_ahead_.is_streaming(); }
  void lose_all() { fetched_.clear(); }
  size_t unforeseen = 0;
  size_t fetched_ahead = 0;

 private:
  ReadAhead read_ahead_{8192};
  std::set<int64_t> fetched_;
};

TEST(ReadAhead, FollowsInterleavedStrides) {
  Reader reader;
  for (int64_t i = 0; i < 2000; ++i) {
    reader.touch(i);
    reader.touch(100'000 - i);
    reader.touch(200'000 + 5 * i);
  }
  EXPECT_LE(reader.unforeseen, 9);
  EXPECT_LE(reader.fetched_ahead, 3 * (2000 + 8192 / 24));
}

TEST(ReadAhead, IsStreamingAcrossAJumpButNotAmongRandomFaults) {
  Reader reader;
  for (int64_t i = 0; i < 2000; ++i) reader.touch(i);
  for (int64_t i = 50'000; i < 52'000; ++i) {
    ASSERT_TRUE(reader.is_streaming());
    reader.touch(i);
  }
  for (int64_t i = 0; i < 1000; ++i) {
    reader.touch(52'000 + i);
    reader.touch(1'000'000 + 1000 * i);
    ASSERT_TRUE(i < 8 || !reader.is_streaming());
  }
}

TEST(ReadAhead, OnlyALoneStreamGetsTheLongWindowAndKeepsItNearlyFull) {
  const auto least_lead = [](int64_t streams) {
    ReadAhead read_ahead(131072);
    int64_t fetched_until = 0;
    int64_t least = INT64_MAX;
    for (int64_t page = 0; page < 20'000; ++page) {
      for (int64_t other = 1; other < streams; ++other) read_ahead.on_fault(other << 20U | page);
      const ReadAhead::Pages ahead = read_ahead.on_fault(page);
      if (ahead.count > 0) fetched_until = ahead.first + static_cast<int64_t>(ahead.count);
      EXPECT_LE(fetched_until - page, 2 * page + 32);
      if (page > 10'000) least = std::min(least, fetched_until - page);
    }
    return least;
  };
  EXPECT_NEAR(least_lead(1), 4096 - 256, 2);
  EXPECT_NEAR(least_lead(2), 2048 - 256, 2);
}

TEST(ReadAhead, FetchesAgainWhatWasLostBeforeItsUse) {
  Reader reader;
  for (int64_t i = 0; i < 2000; ++i) {
    if (i == 1000) reader.lose_all();
    reader.touch(i);
  }
  EXPECT_LE(reader.unforeseen, 4);
}

TEST(ReadAhead, FollowsAWalkAcrossResidentPages) {
  for (const int64_t step : {1, -1}) {
    ReadAhead read_ahead(8192);
    read_ahead.on_fault(1000);
    read_ahead.on_fault(1000 + 30 * step, 29 * step);
    const ReadAhead::Pages ahead = read_ahead.on_fault(1000 + 37 * step, 36 * step);
    EXPECT_EQ(ahead.first, 1000 + 38 * step);
    EXPECT_EQ(ahead.stride, step);
    EXPECT_GT(ahead.count, 0);
  }
}

TEST(ReadAhead, KeepsTheWindowOfASlowStreamShort) {
  const auto last_window = [](int strays_a_step) {
    ReadAhead read_ahead(8192);
    std::mt19937_64 random(1);
    size_t window = 0;
    for (int64_t page = 0; page < 5000; page += static_cast<int64_t>(window) + 1) {
      window = read_ahead.on_fault(page).count;
      for (int i = 0; i < strays_a_step; ++i) {
        read_ahead.on_fault(static_cast<int64_t>(random() >> 16U));
      }
    }
    return window;
  };
  EXPECT_EQ(last_window(2), 8192 / 24);
  EXPECT_EQ(last_window(20), 16);
}

TEST(ReadAhead, FetchesNextToNothingForRandomFaults) {
  Reader reader;
  std::mt19937_64 random(1);
  for (int i = 0; i < 100'000; ++i) reader.touch(static_cast<int64_t>(random() % 11'000));
  EXPECT_LT(reader.fetched_ahead, 500);
}

}  // namespace
}  // namespace pagelend
