#include "swap/shares.h"

#include <gmock/gmock.h>

#include <numeric>
#include <random>

namespace pagelend::swap {
namespace {

using testing::ElementsAre;

constexpr uint64_t kPool = 9600;

/// The shares after some turns in which each job takes what it needs, or else its share.
std::vector<uint64_t> settle(std::vector<Demand> jobs, const std::vector<uint64_t>& needs,
                             int turns) {
  std::vector<uint64_t> shares;
  while (turns-- > 0) {
    shares = shares_of(kPool, jobs);
    EXPECT_LE(std::reduce(shares.begin(), shares.end()), kPool);
    for (size_t i = 0; i < jobs.size(); ++i) jobs[i] = {std::min(needs[i], shares[i]), shares[i]};
  }
  return shares;
}

TEST(Shares, AJobAloneHasAll) {
  EXPECT_THAT(settle({{}}, {10}, 1), ElementsAre(kPool));
  EXPECT_THAT(settle({{2 * kPool, kPool}}, {2 * kPool}, 1), ElementsAre(kPool));
}

TEST(Shares, ANewcomerSoonHasItsPartOfAFullNode) {
  EXPECT_THAT(settle({{kPool, kPool}, {}}, {kPool, kPool}, 6), ElementsAre(kPool / 2, kPool / 2));
}

TEST(Shares, TheLargeDivideWhatTheSmallLeave) {
  EXPECT_THAT(settle({{}, {}, {}}, {500, kPool, kPool}, 10), ElementsAre(600, 4500, 4500));
}

TEST(Shares, NeverPassThePool) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 1000; ++trial) {
    std::vector<uint64_t> needs(1 + random() % 20);
    for (uint64_t& need : needs) need = random() % (kPool >> (random() % 6));
    settle(std::vector<Demand>(needs.size()), needs, 8);
  }
}

}  // namespace
}  // namespace pagelend::swap
