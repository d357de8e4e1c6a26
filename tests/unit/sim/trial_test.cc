#include "sim/trials/trial.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "core/lender/messages.h"
#include "sim/cluster/mapped_file.h"

namespace pagelend::sim {
namespace {

using testing::HasSubstr;

TEST(Trials, KeepEveryPromiseAndReachEveryRareBranch) {
  spdlog::set_level(spdlog::level::off);
  Probes probes;
  for (uint64_t seed = 1; seed <= 500; ++seed) {
    const TrialResult result = run_trial(seed);
    EXPECT_EQ(result.failure, "") << "pagelend-sim replay " << seed;
    for (const auto& [name, times] : result.probes) probes[name] += times;
  }
  for (const char* rare :
       {"fault outlasted the deadline", "fetch superseded", "job ended by its disk",
        "volume page read after a crash", "volume request failed", "fault: wipe"}) {
    probes[rare] += 0;
  }
  for (const auto& [name, times] : probes) EXPECT_GT(times, 0) << name;
}

TEST(Trials, ASeedReplaysExactly) {
  std::set<uint64_t> digests;
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    const TrialResult first = run_trial(seed);
    // Addresses differ the second time.
    const std::vector<char> ballast(seed * 1000);
    const TrialResult again = run_trial(seed);
    EXPECT_EQ(first.digest, again.digest) << seed;
    EXPECT_EQ(first.probes, again.probes) << seed;
    digests.insert(first.digest);
  }
  EXPECT_EQ(digests.size(), 40);
}

// The first failure among a few seeds in which the network always loses what `lost` says.
std::string failure_when(const std::function<bool(const Packet&)>& lost) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    const TrialResult result = run_trial(
        seed, [](std::string_view) {},
        [&](World& world) {
          world.network.filter = [&](const Packet& packet) { return !lost(packet); };
        });
    if (!result.failure.empty()) return result.failure;
  }
  return "";
}

TEST(Checkers, NoticeAClusterThatStaysSplit) {
  EXPECT_THAT(failure_when([](const Packet& packet) { return packet.to.address == address_of(0); }),
              HasSubstr("members"));
}

TEST(Checkers, NoticeThatNothingIsLent) {
  EXPECT_THAT(failure_when([](const Packet& packet) { return packet.type() == PushPages::kType; }),
              HasSubstr("went to disk in an idle cluster"));
}

/// Answers each fetch with the given page, or never.
struct BadSet final : PageSet {
  explicit BadSet(std::vector<std::byte> answer) : page(std::move(answer)) {}
  void fetch(PageIndex /*index*/, Urgency /*urgency*/, FetchDone done) override {
    if (!page.empty()) done({.outcome = Outcome::remote, .bytes = page});
  }
  void hurry(PageIndex /*index*/) override {}
  bool wants_bytes(PageIndex /*index*/) override { return false; }
  void evicted(PageIndex /*index*/, Frame /*frame*/, Age /*age*/) override {}

  std::vector<std::byte> page;
};

std::string failure_with(const std::vector<std::byte>& answer) {
  World world(1, 32);
  Verdict verdict(world);
  Node node(world, verdict, 0, {});
  DeadlineChecker checker(node);
  MappedFile file(node, 0, 8, MappedFile::Start::cold, [&](Backing& backing) {
    return checker.watch(backing, [&](Backing&) { return std::make_unique<BadSet>(answer); });
  });
  file.fault(3, nullptr);
  world.run_for(51ms);
  return verdict.failure();
}

TEST(Checkers, NoticeAWrongPageAndAFaultThatNeverTurnsToDisk) {
  EXPECT_EQ(failure_with(make_page(3, 32)), "");
  EXPECT_THAT(failure_with(make_page(4, 32)), HasSubstr("newest version"));
  EXPECT_THAT(failure_with({}), HasSubstr("disk within the deadline"));
}

TEST(Checkers, AllowAnyWriteSinceTheLastFlushAfterACrash) {
  VolumeRecord record(1);
  record.wrote(0, 1);
  record.wrote(0, 2);
  const uint64_t flush = record.now();
  record.wrote(0, 3);
  record.saved(flush);
  EXPECT_FALSE(record.read(0, 2));
  for (const Content content : {0, 1, 2, 3}) {
    record.crashed();
    EXPECT_EQ(record.read(0, content), content >= 2) << content;
  }
}

}  // namespace
}  // namespace pagelend::sim
