#include "core/base/packed_numbers.h"

#include <gtest/gtest.h>

#include <random>

namespace pagelend {
namespace {

TEST(PackedNumbers, KeepsEveryNumberWhileItWidens) {
  PackedNumbers<100> packed;
  std::array<uint64_t, 100> plain{};
  std::mt19937_64 random(1);  // NOLINT(cert-*)
  for (unsigned width = 0; width <= 56; ++width) {
    for (int step = 0; step < 50; ++step) {
      const size_t index = random() % plain.size();
      packed.set(index, plain.at(index) = random() % (uint64_t{1} << width));
    }
    for (size_t i = 0; i < plain.size(); ++i) ASSERT_EQ(packed[i], plain.at(i)) << width;
  }
}

}  // namespace
}  // namespace pagelend
