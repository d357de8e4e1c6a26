// Lines need pages of the real size, which the other tests of an owner do without.

#include "small_cluster.h"

namespace pagelend::test {
namespace {

constexpr PageIndex kLent = 64;
constexpr size_t kLines = kPageBytes / kLineBytes;

std::vector<std::byte> content(PageIndex index, uint64_t generation) {
  std::vector<std::byte> page(kPageBytes);
  std::ranges::generate(page, [random = Random(index + generation * kLent)]() mutable {
    return std::byte(random());
  });
  return page;
}

struct Received : LineReceiver {
  void ended(std::span<const Result> results) override {
    for (const Result& result : results) check(result.cookie, result.end);
  }
  void check(uint64_t cookie, End end) {
    ++(end == End::landed ? right : end == End::lost ? missed : refused);
    if (end != End::landed) return;
    auto page = content(static_cast<PageIndex>(cookie / kLines), 0);
    const auto line = std::span(page).subspan(cookie % kLines * kLineBytes, kLineBytes);
    EXPECT_TRUE(std::ranges::equal(places[cookie], line));
  }

  std::array<std::array<std::byte, kLineBytes>, kLent * kLines> places{};
  size_t refused = 0;
  size_t right = 0;
  size_t missed = 0;
};

class Lines : public testing::Test {
 protected:
  Lines() {
    lender->set_terms({.intake = 1'000'000});
    placement.lenders.push_back(lenders_host->peer());
    for (PageIndex index = 0; index < kLent; ++index) evict(index, 0);
    world.run_for(20ms);
  }
  void evict(PageIndex index, uint64_t generation) {
    set->evicted(index, memory.copy_to_frame(content(index, generation)), 0);
  }
  void ask_for_all() {
    for (uint64_t each = 0; each < kLent * kLines; ++each) {
      ASSERT_TRUE(ask({.page = static_cast<PageIndex>(each / kLines),
                       .line = static_cast<uint8_t>(each % kLines),
                       .cookie = each}));
    }
  }
  bool ask(LineRequest request) {
    request.into = received->places[request.cookie].data();
    set->fetch_lines({&request, 1}, received);
    return std::exchange(received->refused, 0) == 0;
  }

  sim::World world{1, kPageBytes};
  std::optional<sim::Host> lenders_host{std::in_place, world, 1};
  std::optional<Memory> lenders_memory{std::in_place, lenders_host->context().timers, 330,
                                       kPageBytes};
  std::optional<Lender> lender{std::in_place, lenders_host->context(), *lenders_memory, kEpoch};
  sim::Host host{world, 0};
  Memory memory{host.context().timers, 1024, kPageBytes};
  ResidentSet resident{host.context(), memory};
  InTurn placement;
  sim::CheapCipher cipher{7};
  Owner owner{host.context(), memory, resident, placement, cipher, kEpoch};
  sim::FakeDisk disk{host.context()};
  sim::FakeBacking backing{disk, 1};
  std::unique_ptr<PrivateSet> set = owner.open(backing);
  std::shared_ptr<Received> received = std::make_shared<Received>();
};

TEST_F(Lines, EveryLineArrivesAtAboutTheSpeedOfTheLink) {
  ask_for_all();
  EXPECT_EQ(received->right, 0);
  world.run_for(LinePace::kLinger + 1500us);
  EXPECT_EQ(received->right, kLent * kLines);
  EXPECT_EQ(received->missed, 0);
  EXPECT_FALSE(ask({.page = kLent}));
}

TEST_F(Lines, AGuessWaitsForCompanyAndLeavesWithAFault) {
  ASSERT_TRUE(ask({}));
  world.run_for(200us);
  ASSERT_TRUE(ask({.line = 1, .urgency = Urgency::fault, .cookie = 1}));
  world.run_for(290us);
  EXPECT_EQ(received->right, 2);
  EXPECT_EQ(lender->counters().line_requests, 1);
}

TEST_F(Lines, ReceiversThatShareAMessageEachHearOfTheirOwn) {
  auto other = std::make_shared<Received>();
  for (uint8_t line = 0; line < 5; ++line) {
    ASSERT_TRUE(ask({.line = line, .cookie = line}));
    received.swap(other);
  }
  world.run_for(LinePace::kLinger + 1500us);
  EXPECT_EQ(other->right, 3);
  EXPECT_EQ(received->right, 2);
  EXPECT_EQ(lender->counters().line_requests, 1);
}

TEST_F(Lines, ALineOfAPageThatChangesMeanwhileIsNeverHandedOver) {
  ask_for_all();
  world.run_for(100us);
  set->forget(0);
  evict(0, 1);
  world.run_for(10ms);
  EXPECT_EQ(received->missed, kLines);
  EXPECT_EQ(received->right, (kLent - 1) * kLines);
}

TEST_F(Lines, ADroppedPageCostsOnlyItsOwnLines) {
  lenders_memory->cap_hosted(lenders_memory->hosted() - 1);
  ask_for_all();
  world.run_for(10ms);
  EXPECT_EQ(received->missed, kLines);
  EXPECT_EQ(received->right, (kLent - 1) * kLines);
}

TEST_F(Lines, ADeadLendersLinesAreGivenUpWithinAFaultsDeadline) {
  lender.reset();
  lenders_memory.reset();
  lenders_host.reset();
  ask_for_all();
  world.run_for(26ms);
  EXPECT_EQ(received->missed, kLent * kLines);
  EXPECT_FALSE(ask({}));
}

TEST_F(Lines, ASetThatGoesTakesItsRequestsAlong) {
  ask_for_all();
  world.run_for(100us);
  set.reset();
  world.run_for(50ms);
  EXPECT_EQ(received->right, 0);
  EXPECT_EQ(received->missed, kLent * kLines);
}

TEST_F(Lines, TheirTagsCountAsTheLendersMemory) {
  for (PageIndex index = kLent; index < 400; ++index) evict(index, 0);
  world.run_for(50ms);
  EXPECT_EQ(lenders_memory->hosted(), 320);
}

}  // namespace
}  // namespace pagelend::test
