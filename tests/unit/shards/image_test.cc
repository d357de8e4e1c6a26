// The shards of two processes, which map one page of an image. The test plays the loop.

#include "heap/images/image.h"

#include <gtest/gtest.h>

#include "sim/shards/fakes.h"

namespace pagelend::pager {
namespace {

using End = PageEnded::End;

constexpr uintptr_t kAddress = job::kArena.start;
constexpr PageIndex kIndex = 7;

struct SharedPageTest : testing::Test {
  struct Process {
    explicit Process(SharedPageTest& test) {
      commons->lanes = {lane};
      commons->credit.add(1);
      auto own_link = std::make_unique<sim::FakeShardLink>(4);
      link = own_link.get();
      link->host({.index = kIndex, .version = 1}, test.content);
      shard.emplace(commons, std::move(own_link), [&test] { return test.now; });
      shard->assign(1);
      shard->desk().rest.resume();
      const auto source =
          commons->offers.number_of({test.locators, test.image->pages(), test.image});
      commons->offers.offer(kAddress,
                            {.index = kIndex, .source = source.value_or(0), .is_read_only = 1});
      lane->read_image = [&test](uintptr_t /*page*/) {
        sim::PageBytes bytes(kPageBytes);
        EXPECT_TRUE(test.image->files()->read(kIndex, bytes));
        return bytes;
      };
    }

    void fault() {
      EXPECT_FALSE(lane->touch({.address = kAddress}));
      shard->step(1);
    }
    void answer() {
      link->answer_all();
      shard->step(0);
    }
    sim::PageBytes present() const {
      return lane->touch({.address = kAddress}).value_or(sim::FakeLane::Present()).bytes;
    }
    /// The end of its claim, if it has told of that.
    std::optional<PageEnded> hear() {
      std::optional<PageEnded> ended;
      shard->desk().news.drain([&](const ShardNews& news) {
        if (const auto* each = std::get_if<PageEnded>(&news)) ended = *each;
        is_handed_back |= std::holds_alternative<FaultHandedBack>(news);
      });
      return ended;
    }
    void expect_end(End end, bool was_fetched) {
      const PageEnded ended = hear().value_or(PageEnded{.waiters = 9});
      EXPECT_EQ(ended.end, end);
      EXPECT_EQ(ended.waiters, end == End::clean ? 1 : 0);
      EXPECT_EQ(ended.fetch.has_value(), was_fetched);
      EXPECT_EQ(is_handed_back, end != End::clean);
    }

    std::shared_ptr<ShardCommons> commons = std::make_shared<ShardCommons>();
    std::shared_ptr<sim::FakeLane> lane = std::make_shared<sim::FakeLane>();
    sim::FakeShardLink* link = nullptr;
    std::optional<Shard> shard;
    bool is_handed_back = false;
  };

  SharedPageTest() { locators->publish(kIndex, {{1, 1}}, 1); }

  void bring() {
    ASSERT_TRUE(pages.files().write(kIndex, content));
    pages.publish(kIndex);
  }

  const sim::PageBytes content = sim::PageBytes(kPageBytes, std::byte{7});
  Time now = Time() + 1s;
  EventLoop loop;
  Workers punchers{loop.timers(), 1};
  std::shared_ptr<Image> image = std::make_shared<Image>(
      loop, punchers, std::make_shared<ImageFiles>(16 * kPageBytes), "content", 0);
  ImagePages& pages = *image->pages();
  std::shared_ptr<Locators> locators = std::make_shared<Locators>(SetId(), nullptr);
  Process one{*this};
  Process other{*this};
};

TEST_F(SharedPageTest, ZerosInAHoleAreReplacedAndThePageStaysPinned) {
  ASSERT_TRUE(pages.files().write(kIndex, sim::PageBytes(kPageBytes)));
  one.fault();
  one.answer();
  one.expect_end(End::clean, true);
  EXPECT_EQ(one.present(), content);
  EXPECT_EQ(image->evict(kIndex), Image::Eviction::claimed);
}

TEST_F(SharedPageTest, OneThatIsThereNeedsNoCreditAndNoLender) {
  bring();
  locators->withdraw(kIndex);
  ASSERT_EQ(one.commons->credit.recall(), 1);
  one.fault();
  one.expect_end(End::clean, false);
  EXPECT_EQ(one.present(), content);
}

TEST_F(SharedPageTest, ItIsFetchedOnceForBoth) {
  one.fault();
  other.fault();
  other.answer();
  EXPECT_FALSE(other.hear());
  one.answer();
  other.shard->step(0);
  other.expect_end(End::clean, false);
  EXPECT_EQ(other.present(), content);
}

TEST_F(SharedPageTest, TheOtherFetchesItIfTheFirstCannot) {
  one.link->host({.index = kIndex, .version = 2}, content);
  one.fault();
  other.fault();
  one.answer();
  one.expect_end(End::declined, true);
  other.shard->step(0);
  other.answer();
  other.expect_end(End::clean, true);
}

TEST_F(SharedPageTest, AShardThatHasStoppedHoldsNobodyUp) {
  one.fault();
  other.fault();
  now += 5ms;
  other.shard->step(0);
  other.expect_end(End::declined, false);
  struct : Image::Claim::Client {
    void resume(uint64_t /*key*/) override {}
    void hurry(uint64_t /*key*/) override {}
  } loader;
  EXPECT_EQ(Image::Claim(image, kIndex, loader, 0).ask(), Image::Claim::Step::fetch);
}

TEST_F(SharedPageTest, OneThatIsLeavingIsFetchedAfterItsPunch) {
  bring();
  ASSERT_TRUE(pages.begin_punch(kIndex, true));
  one.fault();
  one.answer();
  EXPECT_FALSE(one.hear());
  pages.files().punch({{kIndex}});
  pages.end_punch(kIndex);
  one.shard->step(0);
  one.answer();
  one.expect_end(End::clean, true);
  EXPECT_EQ(one.present(), content);
}

TEST_F(SharedPageTest, AnAnswerThatComesDuringAPunchIsDropped) {
  one.fault();
  bring();
  ASSERT_TRUE(pages.begin_punch(kIndex, true));
  one.answer();
  one.expect_end(End::declined, false);
  EXPECT_FALSE(pages.is_pinned(kIndex));
  EXPECT_EQ(one.commons->credit.left(), 1);
  EXPECT_TRUE(one.present().empty());
}

TEST_F(SharedPageTest, OthersGetAPageThatItsFetcherCannotMap) {
  one.fault();
  one.lane->has_event = true;
  one.answer();
  one.expect_end(End::incomplete, false);
  other.fault();
  EXPECT_EQ(other.present(), content);
}

TEST_F(SharedPageTest, APageThatTheLoopHasNotHeardOfGoesWithItsProcess) {
  one.fault();
  one.answer();
  ASSERT_FALSE(one.commons->offers.take_back(job::kEverywhere));
  one.shard.reset();
  loop.timers().fire_due();
  EXPECT_FALSE(pages.is_pinned(kIndex) || image->has(kIndex));
}

}  // namespace
}  // namespace pagelend::pager
