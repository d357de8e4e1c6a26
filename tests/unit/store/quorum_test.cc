#include "volume/quorum.h"

#include <gtest/gtest.h>

#include "unit/store/rig.h"

namespace pagelend::volume {
namespace {

/// Witnesses that answer at once, and have the note of an earlier daemon's last commit.
struct QuorumTest : testing::Test, Rig, Transport {
  QuorumTest() : Rig("hdd", 1024) {}

  void send(const Peer& to, const Outgoing& message) override {
    Bytes header = message.header.subspan(1);
    ASSERT_TRUE(decode(header, asked.emplace_back(to, StrictRequest{}).second));
    answer.soon();
  }
  void answer_all() {
    for (const auto& [witness, request] : std::exchange(asked, {})) {
      pledge.term = std::max(pledge.term, request.note.term);
      if (request.kind == StrictRequest::Kind::tell) pledge.note = request.note;
      quorum.hear(witness, {request, true, pledge});
    }
  }

  Pledge pledge{{1, 1}, {{1, 1}, 1, 7}};
  std::vector<std::pair<Peer, StrictRequest>> asked;
  Timer answer{timers, [this] { answer_all(); }};
  Random random;
  Router router{*this};
  Context context{{}, timers, random, router};
  Quorum quorum{context, "v", {.id = 1, .mark = 7, .witnesses = {{1, 1}, {2, 1}, {3, 1}}}, [] {}};
};

TEST_F(QuorumTest, ARestartOutlastsTheLeasesThatBeganBeforeItsLastNote) {
  const Time started = timers.now();
  std::optional<Time> confirmed;
  quorum.confirm([&](const std::string& trouble) {
    EXPECT_EQ(trouble, "");
    confirmed = timers.now();
  });
  ASSERT_TRUE(run_until([&] { return confirmed.has_value(); }));
  EXPECT_GT(confirmed, started + Quorum::kLease);
}

}  // namespace
}  // namespace pagelend::volume
