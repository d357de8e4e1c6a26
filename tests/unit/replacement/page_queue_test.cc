#include "core/memory/page_queue.h"

#include <gtest/gtest.h>

#include <random>

namespace pagelend {
namespace {

auto fields(PageQueue::Entry entry) {
  return std::array<uint64_t, 3>{entry.key, entry.residence, entry.check};
}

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

TEST(PageQueue, GivesWhatAPlainDequeWouldAtBothEndsWhileItIsSwept) {
  PageQueue queue;
  std::deque<PageQueue::Entry> plain;
  std::mt19937_64 random(1);  // NOLINT(cert-*)
  for (int step = 0; step < 200'000; ++step) {
    const bool growing = step / 10'000 % 2 == 0;
    if (plain.empty() || random() % 4 < (growing ? 3U : 1U)) {
      const uint64_t bits = random();
      plain.push_back({bits >> 24U >> random() % 40, bits >> 8U & 0xFFFFU, bits & 0xFFU});
      queue.push(plain.back());
    } else if (random() % 2 == 0) {
      ASSERT_EQ(fields(queue.pop_oldest()), fields(plain.front()));
      plain.pop_front();
    } else {
      ASSERT_EQ(fields(queue.pop_newest()), fields(plain.back()));
      plain.pop_back();
    }
    queue.sweep([](PageQueue::Entry) { return true; });
    ASSERT_EQ(queue.size(), plain.size());
  }
}

}  // namespace
}  // namespace pagelend
