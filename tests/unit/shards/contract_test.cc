// The simplest shard that the interfaces allow shows that they suffice for a fault's whole way.

#include <gtest/gtest.h>

#include "sim/shards/fakes.h"

namespace pagelend::pager {
namespace {

constexpr Duration kPatience = 1ms;

class PlainShard final : public Shard {
 public:
  explicit PlainShard(ShardParts parts) : parts_(parts), lane_(*parts.lanes[0]) {}

  Stepped step(Time now) override {
    if (!parts_.desk.rest.begin()) return {};
    now_ = now;
    const size_t room = parts_.desk.news.room();
    parts_.link.receive(
        [this](Ticket ticket, Bytes page, const ShardFetch&) { end_load(ticket, page); });
    while (!loads_.empty() && loads_.begin()->second.began + kPatience <= now)
      end_load(loads_.begin()->first, {});
    if (has_room()) parts_.desk.hints.drain([this](PageHint hint) { load(hint.address, {}); }, 1);
    read_messages();
    parts_.link.flush();
    parts_.desk.news.publish();
    return {.must_wake_loop = parts_.desk.rest.end() || parts_.desk.news.room() != room,
            .idle_until = loads_.empty() ? kNever : loads_.begin()->second.began + kPatience};
  }

 private:
  struct Load {
    PageClaim claim;
    std::optional<Fault> fault;
    Time began;
  };

  bool has_room() const { return parts_.desk.news.room() > loads_.size(); }
  void tell(ShardNews news) const { ASSERT_TRUE(parts_.desk.news.push(std::move(news))); }

  void read_messages() {
    KernelMessage message;
    while (has_room() && !lane_.read({&message, 1}).empty()) {
      if (message.kind != KernelMessage::Kind::fault) {
        parts_.desk.rest.stop();
        return tell(EventRead{.event = message});
      }
      if (!load(message.fault.address, message.fault)) tell(FaultHandedBack{message.fault});
    }
  }

  bool load(uintptr_t address, std::optional<Fault> fault) {
    if (!parts_.desk.credit.take_one()) return false;
    const std::optional<PageClaim> claim = parts_.pages.claim(address);
    if (claim && parts_.link.ask(++last_ticket_, claim->locator, fault.has_value())) {
      loads_[last_ticket_] = {*claim, fault, now_};
      return true;
    }
    if (claim) parts_.pages.finish(*claim, false);
    parts_.desk.credit.add(1);
    return false;
  }

  void end_load(Ticket ticket, Bytes page) {
    const Load load = loads_.extract(ticket).mapped();
    parts_.link.forget(ticket);
    const bool is_in = !page.empty() && parts_.pages.commit(load.claim) &&
                       lane_.install(load.claim.range, page, false).progress;
    parts_.pages.finish(load.claim, is_in);
    if (is_in) {
      lane_.wake(load.claim.range);
      return tell(PageArrived{load.claim.key, false, load.fault.has_value(), now_ - load.began});
    }
    parts_.desk.credit.add(1);
    if (load.fault) tell(FaultHandedBack{*load.fault});
  }

  ShardParts parts_;
  Lane& lane_;
  std::map<Ticket, Load> loads_;
  Ticket last_ticket_ = 0;
  Time now_;
};

class ShardContractTest : public testing::Test {
 protected:
  static constexpr uint64_t kKey = 7;
  static constexpr uintptr_t kAddress = kKey * kPageBytes;

  ShardContractTest() {
    lend(1);
    desk->credit.add(1);
  }

  static sim::PageBytes content(uint8_t version) { return {kPageBytes, std::byte{version}}; }
  void lend(uint8_t version) {
    link.host({.version = version}, content(version));
    pages.offer(kKey, {.name = {.version = version}});
  }
  void fault() {
    ASSERT_EQ(lane.touch(kAddress), nullptr);
    shard.step(now);
  }
  void answer() {
    link.answer_all();
    shard.step(now += 150us);
  }
  template <class News>
  News only_news() {
    std::vector<ShardNews> all;
    desk->news.drain([&](ShardNews news) { all.push_back(std::move(news)); });
    EXPECT_EQ(all.size(), 1);
    return std::get<News>(all.at(0));
  }
  void expect_handed_back(size_t credit = 1) {
    EXPECT_EQ(only_news<FaultHandedBack>().fault.address, kAddress);
    EXPECT_EQ(desk->credit.left(), credit);
    EXPECT_EQ(lane.touch(kAddress), nullptr);
    EXPECT_TRUE(pages.take_back(kKey));
  }

  std::unique_ptr<ShardDesk> desk = std::make_unique<ShardDesk>();
  sim::FakeLane lane;
  std::array<Lane*, 1> lanes{&lane};
  sim::FakePages pages;
  sim::FakeShardLink link{4};
  PlainShard shard{{*desk, lanes, pages, link}};
  Time now;
};

TEST_F(ShardContractTest, AFaultEndsWithoutTheLoop) {
  fault();
  answer();
  EXPECT_EQ(lane.waiting_threads(), 0);
  EXPECT_EQ(*lane.touch(kAddress), content(1));
  EXPECT_EQ(only_news<PageArrived>().round_trip, 150us);
  EXPECT_TRUE(pages.is_resident(kKey));
  EXPECT_EQ(desk->credit.left(), 0);
}

TEST_F(ShardContractTest, AHintBringsItsPageBeforeTheFault) {
  ASSERT_TRUE(desk->hints.push({kAddress}));
  desk->hints.publish();
  shard.step(now);
  answer();
  EXPECT_EQ(*lane.touch(kAddress), content(1));
  EXPECT_FALSE(only_news<PageArrived>().was_awaited);
}

TEST_F(ShardContractTest, NothingIsInstalledWithoutCredit) {
  ASSERT_EQ(desk->credit.recall(), 1);
  fault();
  answer();
  expect_handed_back(0);
}

TEST_F(ShardContractTest, ALendersOlderVersionIsAMiss) {
  link.host({.version = 0}, content(0));
  fault();
  answer();
  expect_handed_back();
}

TEST_F(ShardContractTest, ASilentLendersFaultGoesToTheLoop) {
  fault();
  link.lose_all();
  shard.step(shard.step(now).idle_until);
  expect_handed_back();
}

TEST_F(ShardContractTest, AnAnswerToAClaimThatWasTakenBackIsDropped) {
  fault();
  link.answer_all();
  ASSERT_TRUE(pages.take_back(kKey));
  lend(2);
  const auto later_claim = pages.claim(kAddress);
  ASSERT_TRUE(later_claim);
  shard.step(now);
  expect_handed_back();
}

TEST_F(ShardContractTest, TheLoopCannotTakeAPageThatIsBeingInstalled) {
  const PageClaim claim = pages.claim(kAddress).value_or(PageClaim());
  ASSERT_TRUE(pages.commit(claim));
  EXPECT_FALSE(pages.take_back(kKey));
  pages.finish(claim, true);
  EXPECT_TRUE(pages.take_back(kKey));
}

TEST_F(ShardContractTest, NoPageLandsBetweenAnEventAndItsChange) {
  fault();
  lane.unmap({kAddress, kAddress + kPageBytes});
  EXPECT_TRUE(shard.step(now).must_wake_loop);
  answer();
  EXPECT_EQ(only_news<EventRead>().event.range.start, kAddress);
  ASSERT_TRUE(desk->rest.ask());
  ASSERT_TRUE(pages.take_back(kKey));
  lane.applied();
  desk->rest.resume();
  shard.step(now);
  expect_handed_back();
}

}  // namespace
}  // namespace pagelend::pager
