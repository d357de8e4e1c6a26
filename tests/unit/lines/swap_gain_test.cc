#include "ahead/stubs/swap_gain.h"

#include <gtest/gtest.h>

#include <numeric>

#include "core/base/types.h"

namespace pagelend::lines {
namespace {

constexpr size_t kPages = 60'000;
constexpr size_t kResident = 40'000;

struct Played {
  size_t swaps = 0;
  size_t late_misses = 0;
};

/// The first `used` pages are read evenly, the last ones begin resident, and victims are drawn.
Played play(size_t used) {
  Random random(1);
  SwapGain gain(kResident);
  std::vector<uint64_t> resident(kResident);
  std::iota(resident.begin(), resident.end(), kPages - kResident + 1);
  std::vector<bool> is_resident(kPages + 1);
  for (const uint64_t page : resident) is_resident[page] = true;
  Played played;
  for (size_t read = 0, misses = 0; read < 2'000'000; ++read) {
    const uint64_t page = 1 + random() % used;
    if (is_resident[page]) continue;
    gain.missed(page);
    played.late_misses += read >= 1'900'000 ? 1 : 0;
    if (++misses % (gain.may_pay() ? 2 : 1024) != 0) continue;
    const uint64_t victim = std::exchange(resident[random() % kResident], page);
    is_resident[page] = true;
    is_resident[victim] = false;
    gain.comes(page);
    gain.left(victim);
    ++played.swaps;
  }
  return played;
}

TEST(SwapGain, BringsInWhatIsUsedInPlaceOfWhatWasLoadedLast) {
  EXPECT_LT(play(30'000).late_misses, 10'000U) << "of 67,000 at first";
}

TEST(SwapGain, LeavesATableThatIsReadEvenly) {
  EXPECT_LT(play(kPages).swaps, kResident / 2 + 5000);
}

}  // namespace
}  // namespace pagelend::lines
