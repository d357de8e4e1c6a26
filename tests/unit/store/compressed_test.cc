#include <gtest/gtest.h>

#include <list>
#include <map>

#include "store/compressed/tier.h"
#include "unit/store/rig.h"

namespace pagelend {
namespace {

constexpr size_t kMemoryPages = 1024;

/// A job that keeps its pages first in, first out, in the memory that the tier leaves it. What lies
/// behind the tier is a map.
class CompressedTierTest : public testing::Test, private SetOpener, private Backing {
 protected:
  using Page = std::array<std::byte, kPageBytes>;

  /// `noise` bytes cannot be compressed. The rest suits grouping on odd pages only.
  void write(PageIndex index, size_t noise) {
    touch(index);
    set_->forget(index);
    Page& page = contents_[index];
    fill(page, random_());
    for (size_t at = noise; at < kPageBytes; ++at) {
      if (index % 2 == 0 || at % 8 != 0) page[at] = {};
    }
  }

  void touch(PageIndex index, Urgency urgency = Urgency::fault) {
    if (!resident_.insert(index).second) return;
    order_.push_back(index);
    if (contents_.contains(index)) {
      set_->fetch(index, urgency, [&](const Fetched& fetched) {
        ASSERT_TRUE(std::ranges::equal(fetched.bytes, contents_[index]));
      });
    }
    while (resident_.size() + memory_.own() > kMemoryPages) {
      const PageIndex victim = order_.front();
      order_.pop_front();
      resident_.erase(victim);
      const bool wanted = set_->wants_bytes(victim);
      set_->evicted(victim, wanted ? memory_.copy_to_frame(contents_[victim]) : Frame(), 0);
    }
    pass(100us);
  }

  void pass(Duration time) {
    for (const Time end = timers_.now() + time; timers_.now() < end; timers_.fire_due()) {
      timers_.set_time(std::min(end, timers_.next_deadline()));
    }
    EXPECT_EQ(memory_.own(), tier_.pages());
    EXPECT_EQ(grown_, tier_.pages());
  }

  /// The fetches that get past the tier.
  uint64_t read_at_random(PageIndex pages, Urgency urgency = Urgency::fault) {
    const uint64_t before = fetched_;
    for (int i = 0; i < 20'000; ++i) touch(static_cast<PageIndex>(random_() % pages), urgency);
    return fetched_ - before;
  }

  const Page& contents_of(PageIndex index) const { return contents_.at(index); }

  Timers timers_;
  Memory memory_{timers_, kMemoryPages, kPageBytes};
  Random random_{1};
  uint64_t fetched_ = 0;
  size_t grown_ = 0;
  CompressedTier tier_{timers_,
                       memory_,
                       *this,
                       {.fetched = [this] { return fetched_; },
                        .grew = [this](ptrdiff_t pages) { grown_ += pages; }}};
  std::unique_ptr<PrivateSet> set_ = tier_.open(*this);

 private:
  struct Behind : PrivateSet {
    explicit Behind(uint64_t& fetched) : fetched(fetched) {}
    void fetch(PageIndex index, Urgency /*urgency*/, FetchDone done) override {
      ++fetched;
      done({.outcome = Outcome::remote, .bytes = pages.at(index)});
    }
    void hurry(PageIndex /*index*/) override {}
    std::shared_ptr<Locators> locators() override {
      return std::make_shared<Locators>(SetId{}, nullptr);
    }
    bool wants_bytes(PageIndex index) override { return !pages.contains(index); }
    void evicted(PageIndex index, Frame frame, Age /*age*/) override {
      if (frame) std::ranges::copy(frame.bytes(), pages[index].begin());
    }
    void on_disk(PageIndex /*first*/, PageIndex /*count*/) override {}
    void forget(PageIndex index) override { pages.erase(index); }

    uint64_t& fetched;
    std::map<PageIndex, Page> pages;
  };

  std::unique_ptr<PrivateSet> open(Backing& /*backing*/) override {
    return std::make_unique<Behind>(fetched_);
  }
  void read(std::vector<PageRead> /*pages*/, std::shared_ptr<const Precedence> /*precedence*/,
            ReadDone /*done*/) override {}

  std::map<PageIndex, Page> contents_;
  std::set<PageIndex> resident_;
  std::list<PageIndex> order_;
};

TEST_F(CompressedTierTest, TakesOverAChainOfMissesAndLeavesWhenItEnds) {
  for (PageIndex index = 0; index < 1400; ++index) write(index, 500);
  read_at_random(1400);
  EXPECT_LT(read_at_random(1400), 100);
  pass(30s);
  EXPECT_EQ(tier_.pages(), 0);
}

TEST_F(CompressedTierTest, GivesTheLatestContentWithinAQuarterOfMemory) {
  for (PageIndex index = 0; index < 2500; ++index) write(index, 0);
  for (int i = 0; i < 40'000; ++i) {
    const auto index = static_cast<PageIndex>(random_() % 2500);
    const Urgency urgency = random_() % 8 == 0 ? Urgency::guess : Urgency::fault;
    random_() % 3 == 0 ? write(index, random_() % (random_() % 5000 + 1)) : touch(index, urgency);
    ASSERT_LE(tier_.pages(), kMemoryPages / 4);
  }
  EXPECT_GT(tier_.hits(), 5000);
  set_.reset();
  pass(10ms);
  EXPECT_EQ(tier_.pages(), 0);
}

TEST_F(CompressedTierTest, ShardsAreLeftOnlyThePagesThatItLacks) {
  const auto table = set_->locators();
  for (PageIndex index = 0; index < 1400; ++index) write(index, 500);
  read_at_random(1400);
  size_t kept = 0;
  for (PageIndex index = 0; index < 1400; ++index) {
    table->publish(index, {{1, 1}}, 1);
    const uint64_t hits = tier_.hits();
    if (!set_->wants_bytes(index) || !table->find(index))
      set_->fetch(index, Urgency::guess, [](const Fetched&) {});
    EXPECT_EQ(table->find(index).has_value(), tier_.hits() == hits) << index;
    kept += tier_.hits() - hits;
  }
  EXPECT_GT(kept, 100);
}

// A victim's frame is not free until its lender has answered.
TEST_F(CompressedTierTest, KeepsNoCopyBeyondTheNodesLimit) {
  for (PageIndex index = 0; index < 1400; ++index) write(index, 500);
  read_at_random(1400);
  ASSERT_GT(tier_.pages(), 0);
  memory_.force_charge(kMemoryPages - memory_.own() - 1);
  const Frame victim = memory_.copy_to_frame(contents_of(0));
  for (PageIndex index = 2000; index < 2200; ++index) {
    set_->evicted(index, victim, 0);
    ASSERT_LE(memory_.own(), kMemoryPages);
  }
}

// A dirty page whose bytes are wanted cannot leave as a patch.
TEST_F(CompressedTierTest, SeldomWantsTheBytesOfPagesThatDoNotCompress) {
  for (PageIndex index = 0; index < 1400; ++index) write(index, kPageBytes);
  read_at_random(1400);
  for (PageIndex index = 0; index < 256; ++index) set_->fetch(index, Urgency::fault, [](auto) {});
  pass(1ms);
  size_t wanted = 0;
  for (PageIndex index = 0; index < 1400; ++index) wanted += set_->wants_bytes(index) ? 1 : 0;
  EXPECT_GT(wanted, 0);
  EXPECT_LT(wanted, 100);
}

TEST_F(CompressedTierTest, StaysShutWhileMissesOverlap) {
  for (PageIndex index = 0; index < 1400; ++index) write(index, 500);
  for (int i = 0; i < 20'000; ++i) {
    touch(static_cast<PageIndex>(random_() % 1400), i % 3 == 0 ? Urgency::fault : Urgency::ahead);
  }
  EXPECT_EQ(tier_.hits(), 0);
}

// Each hot page that it displaces comes back at once, from behind it.
TEST_F(CompressedTierTest, GivesWayToHotPagesThatItCannotHold) {
  constexpr PageIndex kHot = 1000;
  for (PageIndex index = 0; index < kHot + 4000; ++index) {
    write(index, index < kHot ? kPageBytes : 2500);
  }
  const auto fetches = [&](Urgency urgency) {
    const uint64_t before = fetched_;
    for (int i = 0; i < 100'000; ++i) {
      touch(static_cast<PageIndex>(i % 8 == 0 ? kHot + random_() % 4000 : random_() % kHot),
            urgency);
    }
    return fetched_ - before;
  };
  const uint64_t without = fetches(Urgency::ahead);
  EXPECT_LT(fetches(Urgency::fault), without * 11 / 10);
  EXPECT_GT(tier_.hits(), 0);
}

}  // namespace
}  // namespace pagelend
