#include <gtest/gtest.h>

#include <functional>

#include "sim/experiments/replacement.h"

namespace pagelend::sim {
namespace {

constexpr PageIndex kMemory = 2048;
constexpr PageIndex kUsable = kMemory * 63 / 64;

PageTrace trace_of(size_t uses, const std::function<uint64_t(size_t, Random&)>& page) {
  Random random(1);
  PageTrace trace;
  for (size_t use = 0; use < uses; ++use) {
    const auto index = static_cast<PageIndex>(page(use, random));
    trace.records.push_back(PageTrace::Record{PageTrace::Kind::read, index});
    trace.pages = std::max(trace.pages, index + 1);
  }
  return trace;
}

/// The yardstick has the frames that the real policy does not keep free.
double misses_against(const std::string& yardstick, const PageTrace& trace,
                      const std::string& policy = "pagelend") {
  return static_cast<double>(replace(policy, trace, kMemory).misses) /
         static_cast<double>(replace(yardstick, trace, kUsable).misses);
}

TEST(Replacement, FindsAHotSetWithoutSeeingHits) {
  const PageTrace trace = trace_of(2'000'000, [](size_t use, Random& random) {
    return use % 50 != 0 ? random() % 1600 : 1600 + random() % 1200;
  });
  EXPECT_LT(misses_against("fifo", trace), 0.4);
  EXPECT_LT(misses_against("lru", trace), 1.25);
  EXPECT_LT(misses_against("lru", trace, "with-hits"), 1.1);
}

TEST(Replacement, CostsUniformKeysNothing) {
  const PageTrace trace = trace_of(500'000, [](size_t, Random& random) { return random() % 2900; });
  EXPECT_NEAR(misses_against("fifo", trace), 1, 0.02);
}

TEST(Replacement, SparesPushesWhereOneVictimIsAsGoodAsAnother) {
  const PageTrace trace = trace_of(500'000, [](size_t, Random& random) { return random() % 2900; });
  const Replacement result = replace("few-copies", trace, kMemory);
  EXPECT_LT(result.pushes_again, result.misses / 3);
  EXPECT_NEAR(misses_against("fifo", trace, "few-copies"), 1, 0.02);
}

TEST(Replacement, PushesColdPagesRatherThanEvictHotOnesThatAreLent) {
  const PageTrace trace = trace_of(
      1'000'000, [](size_t use, Random& random) { return (use / 50 + random() % 1200) % 6000; });
  EXPECT_LT(replace("few-copies", trace, kMemory).misses,
            replace("pagelend", trace, kMemory).misses * 11 / 10);
}

TEST(Replacement, KeepsPartOfALoop) {
  EXPECT_LT(
      misses_against("lru", trace_of(100'000, [](size_t use, Random&) { return use % 2900; })),
      0.75);
}

TEST(Replacement, LetsAScanPass) {
  const PageTrace trace = trace_of(200'000, [](size_t use, Random& random) {
    return use % 5 != 0 ? random() % 1500 : 1500 + use / 5;
  });
  EXPECT_LT(misses_against("lru", trace), 0.25);
}

TEST(Replacement, LetsGoOfPagesThatWereHot) {
  const PageTrace trace = trace_of(500'000, [](size_t use, Random& random) {
    return use % 20 != 0 ? 5000 + use / 50'000 * 1500 + random() % 1500 : random() % 5000;
  });
  EXPECT_LT(misses_against("fifo", trace), 0.75);
}

}  // namespace
}  // namespace pagelend::sim
