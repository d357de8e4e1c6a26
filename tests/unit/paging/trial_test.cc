#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "sim/paging/paging_trial.h"

namespace pagelend::sim {
namespace {

TEST(PagingTrials, KeepEveryPromiseAndReachEveryRareBranch) {
  spdlog::set_level(spdlog::level::off);
  Probes probes;
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    const TrialResult result = run_paging_trial(seed);
    EXPECT_EQ(result.failure, "") << "pagelend-sim replay --paging " << seed;
    for (const auto& [name, times] : result.probes) probes[name] += times;
  }
  for (const char* rare : {"kernel: event overtaken",
                           "kernel: fault withdrawn",
                           "kernel: install met a present page",
                           "kernel: install refused for an event",
                           "kernel: install withdrawn",
                           "kernel: move refused for a pin",
                           "kernel: move refused for an event",
                           "kernel: moved page still in use",
                           "program: fork",
                           "program: raw discard",
                           "program: raw mremap",
                           "program: raw munmap",
                           "program: unreported unmap",
                           "page fetched from a lender",
                           "page read from disk",
                           "clean page evicted",
                           "first write to a clean page",
                           "fault: kill",
                           "job finished",
                           "kernel: unmap on several lanes",
                           "kernel: memory changed its watcher",
                           "program: mremap over stripes",
                           "shard: event read"}) {
    EXPECT_GT(probes[rare], 0) << rare;
  }
  EXPECT_GE(probes["seed with shards"], 10);
  EXPECT_GT(probes["page installed by a shard"], 1000);
}

TEST(PagingTrials, FailedAndUnreportedUnmapsChangeNoByte) {
  spdlog::set_level(spdlog::level::off);
  TrialResult result = run_paging_trial(4003400);
  EXPECT_EQ(result.failure, "");
  EXPECT_GT(result.probes["kernel: unmap failed"], 0);
  EXPECT_GT(result.probes["program: unreported unmap"], 0);
}

TEST(PagingTrials, ASeedReplaysExactly) {
  spdlog::set_level(spdlog::level::off);
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    const TrialResult first = run_paging_trial(seed);
    // Addresses differ the second time.
    const std::vector<char> ballast(seed * 1000);
    const TrialResult again = run_paging_trial(seed);
    EXPECT_EQ(first.digest, again.digest) << seed;
    EXPECT_EQ(first.probes, again.probes) << seed;
  }
}

}  // namespace
}  // namespace pagelend::sim
