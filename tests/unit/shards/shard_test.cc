// A shard with the fakes. The test plays the loop.

#include <gtest/gtest.h>

#include <thread>

#include "core/owner/aliases.h"
#include "sim/shards/fakes.h"

namespace pagelend::pager {
namespace {

using End = PageEnded::End;
using State = Offers::State;

constexpr uintptr_t kAddress = job::kArena.start;
constexpr Range kPage{kAddress, kAddress + kPageBytes};
constexpr PageIndex kSlot = 7;

sim::PageBytes content(uint64_t number) {
  sim::PageBytes bytes(kPageBytes);
  std::memcpy(bytes.data(), &number, sizeof number);
  return bytes;
}

class ShardTest : public testing::Test {
 protected:
  ShardTest() {
    commons->lanes = {lane};
    commons->patches = patches;
    commons->credit.add(1);
    shard.assign(1);
    desk.rest.resume();
    lend(kSlot, 1);
    offer(kSlot);
  }

  void lend(PageIndex slot, uint64_t version) {
    link->host({.index = slot, .version = version}, content(version));
    locators->publish(slot, {{.port = 1}}, version);
  }
  void offer(PageIndex slot, uintptr_t origin = kAddress) {
    commons->offers.offer(origin, {.index = slot, .source = source});
  }
  Offers::Entry entry() const { return commons->offers.find(kAddress); }
  void order(bool is_written) {
    ASSERT_EQ(entry().order(is_written), State::offered);
    ASSERT_TRUE(desk.orders.push(kAddress));
    desk.orders.publish();
  }

  Shard::Stepped fault(Fault access = {.address = kAddress}) {
    EXPECT_FALSE(lane->touch(access));
    return shard.step(1);
  }
  void answer() {
    link->answer_all();
    now += 150us;
    shard.step(1);
  }
  template <class News>
  std::vector<News> heard() {
    desk.news.drain([&](const ShardNews& each) { news.push_back(each); });
    std::vector<News> some;
    for (const ShardNews& each : news) {
      if (const News* wanted = std::get_if<News>(&each)) some.push_back(*wanted);
    }
    return some;
  }
  sim::FakeLane::Present present() {
    return lane->touch({.address = kAddress}).value_or(sim::FakeLane::Present());
  }
  void expect_handed_back(size_t credit = 1) {
    ASSERT_EQ(heard<FaultHandedBack>().size(), 1);
    EXPECT_EQ(heard<FaultHandedBack>()[0].fault.address, kAddress);
    EXPECT_EQ(commons->credit.left(), credit);
    EXPECT_TRUE(present().bytes.empty());
    EXPECT_TRUE(entry().take_back());
  }

  Time now = Time() + 1s;
  std::shared_ptr<ShardCommons> commons = std::make_shared<ShardCommons>();
  std::shared_ptr<PublishedPatches> patches = std::make_shared<PublishedPatches>();
  std::shared_ptr<sim::FakeLane> lane = std::make_shared<sim::FakeLane>();
  std::shared_ptr<Locators> locators = std::make_shared<Locators>(SetId(), nullptr);
  uint8_t source = commons->offers.number_of({locators}).value_or(0);
  std::unique_ptr<sim::FakeShardLink> own_link = std::make_unique<sim::FakeShardLink>(4);
  sim::FakeShardLink* link = own_link.get();
  Shard shard{commons, std::move(own_link), [this] { return now; }};
  ShardDesk& desk = shard.desk();
  std::vector<ShardNews> news;
};

TEST_F(ShardTest, AFaultEndsWithoutTheLoop) {
  fault();
  answer();
  EXPECT_EQ(lane->waiting_threads(), 0);
  EXPECT_EQ(present().bytes, content(1));
  EXPECT_FALSE(present().is_writable);
  EXPECT_FALSE(heard<PageMissed>().at(0).was_under_way);
  const PageEnded ended = heard<PageEnded>().at(0);
  EXPECT_EQ(ended.end, End::clean);
  EXPECT_EQ(ended.wait, 150us);
  EXPECT_TRUE(ended.is_on_credit);
  EXPECT_EQ(commons->credit.left(), 0);
  EXPECT_FALSE(entry().take_back());
}

TEST_F(ShardTest, ASecondFaultJoinsTheClaimAndItsWriteCounts) {
  fault();
  fault({.address = kAddress + kOsPageBytes, .write = true});
  answer();
  EXPECT_EQ(lane->waiting_threads(), 0);
  EXPECT_TRUE(present().is_writable);
  EXPECT_EQ(heard<PageEnded>().at(0).end, End::dirty);
  EXPECT_EQ(heard<PageEnded>().at(0).waiters, 2);
  EXPECT_TRUE(heard<FaultHandedBack>().empty());
}

TEST_F(ShardTest, APageOfAFileIsNeverWritable) {
  ASSERT_TRUE(entry().take_back());
  commons->offers.offer(kAddress, {.index = kSlot, .source = source, .is_read_only = 1});
  fault({.address = kAddress, .write = true});
  answer();
  EXPECT_EQ(heard<PageEnded>().at(0).end, End::clean);
  EXPECT_FALSE(present().is_writable);
}

TEST_F(ShardTest, AnOrderBringsItsPageWithoutCredit) {
  order(true);
  shard.step(0);
  answer();
  EXPECT_EQ(present().bytes, content(1));
  EXPECT_TRUE(present().is_writable);
  EXPECT_FALSE(heard<PageEnded>().at(0).is_on_credit);
  EXPECT_EQ(commons->credit.left(), 1);
}

TEST_F(ShardTest, AnOrderWithoutACopyIsDeclined) {
  order(false);
  locators->withdraw(kSlot);
  EXPECT_TRUE(shard.step(0).must_ring);
  EXPECT_EQ(heard<PageEnded>().at(0).end, End::declined);
  EXPECT_TRUE(entry().take_back());
}

TEST_F(ShardTest, ASketchIsOfThePageAsItCame) {
  commons->watch_period = 1;
  fault();
  answer();
  ASSERT_TRUE(heard<PageEnded>().at(0).is_watched);
  const Sketch right = patches->sketcher(content(1)).sketch;
  EXPECT_EQ(
      desk.watches.drain([&](const PageWatch& got) { EXPECT_EQ(got.sketch.rows, right.rows); }), 1);
}

class PatchedShardTest : public ShardTest {
 protected:
  static constexpr PageIndex kPatched = PublishedPatches::kFirstSlot + 3;

  /// The page is that base with this first word.
  void fault_on_patch(PageIndex base, uint64_t first_word, uint64_t checked_word) {
    Words words;
    words.add(0);
    patches->set_base(kPatched, base);
    patches->set_patch(kPatched, Patch::pack(patches->sketcher(content(checked_word)).mac, words,
                                             content(first_word), room));
    ASSERT_TRUE(entry().take_back());
    commons->offers.offer(kAddress, {.index = kPatched, .source = source, .is_patched = 1});
    fault();
  }

  Patch::Room room{};
};

TEST_F(PatchedShardTest, ThePageComesWithItsPatch) {
  commons->watch_period = 1;
  fault_on_patch(kSlot, 99, 99);
  answer();
  EXPECT_EQ(lane->waiting_threads(), 0);
  EXPECT_EQ(present().bytes, content(99));
  EXPECT_TRUE(heard<FaultHandedBack>().empty());
  EXPECT_EQ(desk.watches.drain([](const PageWatch& got) { EXPECT_EQ(got.patched.size(), 1); }), 1);
}

TEST_F(PatchedShardTest, APatchAloneNeedsNoLender) {
  fault_on_patch(PublishedPatches::kZeros, 99, 99);
  EXPECT_EQ(present().bytes, content(99));
  EXPECT_FALSE(heard<PageEnded>().at(0).fetch);
}

TEST_F(PatchedShardTest, OneThatFailsItsCheckIsNotInstalled) {
  fault_on_patch(kSlot, 99, 98);
  answer();
  expect_handed_back();
}

TEST_F(PatchedShardTest, TheOldBaseOfOneThatIsWrittenOutMeanwhileIsNotInstalled) {
  fault_on_patch(kSlot, 99, 99);
  patches->set_base(kPatched, kSlot + 1);
  patches->set_patch(kPatched, {});
  answer();
  expect_handed_back();
}

TEST_F(ShardTest, AFaultWaitsForCredit) {
  ASSERT_EQ(commons->credit.recall(), 1);
  EXPECT_TRUE(fault().must_ring);
  answer();
  EXPECT_EQ(lane->waiting_threads(), 1);
  commons->credit.add(1);
  shard.step(0);
  answer();
  EXPECT_EQ(present().bytes, content(1));
}

TEST_F(ShardTest, NoLaterFaultOfAnyShardGetsItsCredit) {
  ASSERT_EQ(commons->credit.recall(), 1);
  fault();
  const uint64_t later = commons->credit.queue();
  commons->credit.add(1);
  EXPECT_FALSE(commons->credit.is_served(later));
  shard.step(0);
  answer();
  EXPECT_EQ(present().bytes, content(1));
}

TEST_F(ShardTest, CreditThatIsNoLongerNeededGoesBack) {
  ASSERT_EQ(commons->credit.recall(), 1);
  fault();
  ASSERT_TRUE(entry().take_back());
  commons->credit.add(1);
  answer();
  expect_handed_back();
}

TEST_F(ShardTest, AFaultNoLongerWaitsForCreditOnceItsPageIsOrdered) {
  commons->credit.reset();
  fault();
  order(false);
  shard.step(0);
  answer();
  EXPECT_EQ(lane->waiting_threads(), 0);
  commons->credit.add(1);
  shard.step(0);
  EXPECT_EQ(commons->credit.left(), 1);
}

TEST_F(ShardTest, AThreadIsWokenJustBeforeItsPageIsDueAndSeldomTooSoon) {
  constexpr int kFaults = 4000;
  int too_soon = 0;
  Duration ahead{};
  for (int round = 0; round < kFaults; ++round) {
    const Time due = now + 150us;
    ASSERT_FALSE(lane->touch({.address = kAddress}));
    const Time wake = std::min(shard.step(1, true).link.until, due);
    now = wake;
    if (wake < due) shard.step(1, true);
    // It runs 25 µs after its wake-up.
    const bool faults_again = lane->waiting_threads() == 0 && wake + 25us < due;
    if (faults_again) fault();
    too_soon += faults_again ? 1 : 0;
    ahead = due - wake;
    answer();
    ASSERT_EQ(lane->waiting_threads(), 0);
    ASSERT_EQ(heard<PageMissed>().size(), 1);
    news.clear();
    entry().heard();
    lane->evict(kAddress);
    offer(kSlot);
    commons->credit.add(1);
  }
  EXPECT_LT(too_soon, kFaults / 7);
  EXPECT_GT(ahead, 20us);
}

TEST_F(ShardTest, TheLoopGetsTheFaultsOfAThreadThatItWants) {
  commons->place_of(42) = 42;
  fault({.address = kAddress, .thread = 42});
  expect_handed_back();
}

TEST_F(ShardTest, ButNotThoseOnAnOrderedPageWhoseArrivalWakesTheLoop) {
  commons->place_of(42) = 42;
  order(false);
  fault({.address = kAddress, .thread = 42});
  link->answer_all();
  EXPECT_TRUE(shard.step(0).must_ring);
  EXPECT_EQ(lane->waiting_threads(), 0);
  EXPECT_TRUE(heard<FaultHandedBack>().empty());
}

TEST_F(ShardTest, ALendersOlderVersionIsAMiss) {
  link->host({.index = kSlot, .version = 0}, content(0));
  fault();
  answer();
  EXPECT_TRUE(heard<PageEnded>().at(0).fetch);
  expect_handed_back();
}

// The slot has no copy of its own, and was seen to equal page 3 of an index.
class AliasTest : public ShardTest {
 protected:
  AliasTest() {
    const auto index = std::make_shared<Locators>(SetId(), nullptr);
    index->publish(3, {{.port = 1}}, 0);
    aliases->add(kSlot, sketcher(content(5)).mac, 0, index, 3);
    locators->withdraw(kSlot);
    locators->fall_back_on(aliases);
  }

  const Sketcher sketcher;
  std::shared_ptr<Aliases> aliases = std::make_shared<Aliases>(sketcher);
};

TEST_F(AliasTest, ItComesFromTheIndex) {
  link->host({.index = 3}, content(5));
  fault();
  answer();
  EXPECT_EQ(present().bytes, content(5));
  const ShardFetch fetch = heard<PageEnded>().at(0).fetch.value_or(ShardFetch());
  EXPECT_TRUE(fetch.is_of_alias && fetch.index == kSlot);
}

TEST_F(AliasTest, OtherBytesThatTheIndexHasSinceGotAreRefused) {
  link->host({.index = 3}, content(6));
  fault();
  answer();
  expect_handed_back();
}

TEST_F(AliasTest, OneThatWasRemovedIsNotFollowed) {
  link->host({.index = 3}, content(5));
  aliases->remove(kSlot);
  fault();
  answer();
  expect_handed_back();
}

TEST_F(ShardTest, AClaimThatWasTakenBackStaysVoidThoughThePageIsClaimedAgain) {
  commons->credit.add(1);
  fault();
  link->answer_all();
  ASSERT_TRUE(entry().take_back());
  lend(kSlot, 2);
  offer(kSlot);
  fault();
  EXPECT_EQ(heard<PageEnded>().at(0).end, End::declined);
  EXPECT_EQ(entry().get().state, State::claimed);
  answer();
  EXPECT_EQ(present().bytes, content(2));
}

TEST_F(ShardTest, NoPageLandsBetweenAnEventAndItsChange) {
  fault();
  lane->has_event = true;
  EXPECT_TRUE(shard.step(1).must_ring);
  EXPECT_TRUE(desk.has_event);
  answer();
  ASSERT_TRUE(desk.rest.ask());
  ASSERT_TRUE(commons->offers.take_back(kPage));
  lane->has_event = false;
  desk.rest.resume();
  shard.step(1);
  expect_handed_back();
}

TEST_F(ShardTest, DroppedWorkGivesItsPagesAndCreditBack) {
  fault();
  ASSERT_TRUE(desk.rest.ask());
  shard.drop_work();
  EXPECT_EQ(commons->credit.left(), 1);
  EXPECT_EQ(entry().get().state, State::offered);
  desk.rest.resume();
  answer();
  EXPECT_TRUE(heard<PageEnded>().empty());
}

TEST_F(ShardTest, NoNewsIsLostWhileTheLoopIsDeaf) {
  constexpr size_t kFaults = 3000;
  for (size_t left = kFaults; left > 0; --left) fault({.address = kAddress + left * kPageBytes});
  EXPECT_LT(heard<FaultHandedBack>().size(), kFaults);
  for (size_t left = kFaults / 32; left > 0; --left) {
    shard.step(0);
    shard.step(1);
    heard<PageMissed>();
  }
  EXPECT_EQ(heard<FaultHandedBack>().size(), kFaults);
}

TEST_F(ShardTest, ARangeTakesBackJustThePagesThatItOverlaps) {
  const uintptr_t halfway = kAddress + 1000 * kPageBytes + kOsPageBytes;
  offer(1, halfway);
  offer(2, halfway + kPageBytes);
  Offers& offers = commons->offers;
  EXPECT_FALSE(offers.find(halfway - 1));
  EXPECT_EQ(offers.find(halfway + kPageBytes - 1).page(), (Range{halfway, halfway + kPageBytes}));
  ASSERT_TRUE(offers.take_back({kPage.end, halfway + kOsPageBytes}));
  EXPECT_TRUE(entry());
  EXPECT_FALSE(offers.find(halfway));
  EXPECT_EQ(offers.find(halfway + kPageBytes).get().index, 2);
  ASSERT_TRUE(offers.take_back(job::kEverywhere));
  EXPECT_FALSE(entry() || offers.find(halfway + kPageBytes));
}

// The loop keeps giving the page other content, and evicts it whenever it has come.
TEST_F(ShardTest, OnItsOwnThreadItInstallsOnlyTheNewestContent) {
  constexpr PageIndex kSlots = 64;
  for (PageIndex slot = 0; slot < kSlots; ++slot) lend(slot, 100 + slot);
  ASSERT_TRUE(entry().take_back());
  const std::jthread thread([this](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      shard.step(1);
      link->answer_all();
      std::this_thread::yield();
    }
  });
  PageIndex slot = 0;
  const Time deadline = Time::clock::now() + 60s;
  for (size_t arrived = 0, turn = 0; arrived < 200; ++turn) {
    ASSERT_LT(Time::clock::now(), deadline);
    if (std::has_single_bit(turn) && entry().take_back()) offer(slot = (slot + 1) % kSlots);
    if (lane->waiting_threads() == 0) lane->touch({.address = kAddress});
    desk.news.drain([&](const ShardNews& each) {
      if (std::holds_alternative<FaultHandedBack>(each)) lane->wake(kPage);
      const auto* ended = std::get_if<PageEnded>(&each);
      if (ended == nullptr || ended->end != End::clean) return;
      EXPECT_EQ(present().bytes, content(100 + slot));
      ++arrived;
      turn = 0;
      entry().heard();
      lane->evict(kAddress);
      commons->credit.add(1);
    });
    std::this_thread::yield();
  }
}

}  // namespace
}  // namespace pagelend::pager
