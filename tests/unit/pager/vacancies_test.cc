#include "agent/hooks/vacancies.h"

#include <gtest/gtest.h>

#include <memory>
#include <random>

namespace pagelend::agent {
namespace {

using job::Range;

TEST(Vacancies, FindsTheHighestPlaceThatAModelHas) {
  constexpr size_t kAddresses = 256;
  std::mt19937 random(1);  // NOLINT(cert-*): the test is seeded.
  std::array<bool, kAddresses> is_free{};
  const auto is_all_free = [&](Range range) {
    return std::ranges::count(std::span(is_free).subspan(range.start, range.bytes()), false) == 0;
  };
  const auto vacancies = std::make_unique<Vacancies>();
  for (int round = 0; round < 20'000; ++round) {
    const size_t bytes = 1 + random() % 24;
    const uintptr_t start = random() % (kAddresses - bytes);
    const Range range{start, start + bytes};
    ASSERT_EQ(vacancies->contain(range), is_all_free(range));

    const size_t unit = size_t{1} << (random() % 6);
    Range highest;
    for (uintptr_t at = start % unit; at + bytes <= kAddresses; at += unit) {
      if (is_all_free({at, at + bytes})) highest = {at, at + bytes};
    }
    ASSERT_EQ(vacancies->find(bytes, unit, start), highest);

    const bool frees = random() % 2 == 0;
    frees ? vacancies->add(range) : vacancies->remove(range);
    std::fill_n(&is_free[start], bytes, frees);
  }
}

TEST(Vacancies, ForgetsTheSmallestOfTooMany) {
  const auto vacancies = std::make_unique<Vacancies>();
  vacancies->add({0, 1});
  for (uintptr_t i = 1; i <= Vacancies::kMostRanges; ++i) vacancies->add({4 * i, 4 * i + 2});
  EXPECT_FALSE(vacancies->contain({0, 1}));
  EXPECT_EQ(vacancies->bytes(), 1 + 2 * Vacancies::kMostRanges);
  for (uintptr_t i = 1; i <= Vacancies::kMostRanges; ++i)
    ASSERT_TRUE(vacancies->contain({4 * i, 4 * i + 2}));
}

}  // namespace
}  // namespace pagelend::agent
