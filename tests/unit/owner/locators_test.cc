#include "small_cluster.h"

namespace pagelend::test {
namespace {

using End = ShardFetch::End;

class LocatorsTest : public SmallCluster {
 protected:
  std::shared_ptr<Locators> filled() {
    set->locators();
    world.run_for(5ms);
    return set->locators();
  }
  /// Whether the locator leads to the page's content.
  bool is_right(const Locator& locator) {
    const auto node = std::ranges::find(lenders, locator.lender,
                                        [](const auto& each) { return each->host.peer(); });
    std::vector<std::byte> encrypted;
    (*node)->lender.pages().copy({locator.name.set, locator.name.index}, encrypted);
    std::vector<std::byte> page(kBytes);
    return (*locator.cipher)
               ->decrypt(locator.name, Bytes(encrypted).first(kBytes + kTagBytes), page) &&
           sim::content_of(page) == backing.file().at(locator.name.index);
  }
  void tell(End end, const Locator& locator) {
    const ShardFetch fetch{end, locator.name.index, locator.name.version, locator.lender, 200us, 9};
    set->fetched_by_shards({&fetch, 1});
  }
};

TEST_F(LocatorsTest, TheyHaveCopiesFromBeforeAndAfterAndAreCharged) {
  lend(100);
  const size_t own = memory.own();
  const auto table = filled();
  EXPECT_GE((memory.own() - own) * kBytes, table->bytes());
  evict(5000);
  EXPECT_FALSE(table->find(5000));
  world.run_for(5ms);
  for (const PageIndex index : {0, 99, 5000}) EXPECT_TRUE(is_right(table->find(index).value()));
  EXPECT_FALSE(table->find(100) || table->find(UINT32_MAX));
  set.reset();
  EXPECT_FALSE(table->find(0));
  EXPECT_EQ(memory.own(), own);
}

TEST_F(LocatorsTest, NoPartOfThemIsMadeBeforeItIsCharged) {
  lend(100);
  size_t taken = memory.room();
  ASSERT_TRUE(memory.try_charge(taken));
  EXPECT_EQ(filled(), nullptr);
  memory.release(taken);
  const auto table = filled();
  ASSERT_TRUE(table->find(99));

  const size_t bytes = table->bytes();
  evict(5000);
  ASSERT_TRUE(memory.try_charge(taken = memory.room()));
  memory.force_charge(1);  // For the frame that the push gives back.
  world.run_for(5ms);
  EXPECT_EQ(table->bytes(), bytes);
  memory.release(taken + 1);
  world.run_for(5ms);
  EXPECT_TRUE(is_right(table->find(5000).value()));
}

TEST_F(LocatorsTest, ACopyGoesWithItsContent) {
  lend(1);
  const auto table = filled();
  const Locator old = table->find(0).value();
  set->forget(0);
  EXPECT_FALSE(table->find(0));
  lend(1);
  EXPECT_TRUE(is_right(table->find(0).value()));
  EXPECT_FALSE(is_right(old));
  tell(End::missing, old);
  EXPECT_TRUE(table->find(0));
}

TEST_F(LocatorsTest, AShardsFetchCountsAndItsMissWithdrawsTheCopy) {
  lend(2);
  const auto table = filled();
  tell(End::found, table->find(0).value());
  EXPECT_EQ(owner.counters().fetched_remote, 1);
  EXPECT_FALSE(set->wants_bytes(0));
  tell(End::missing, table->find(1).value());
  EXPECT_FALSE(table->find(1));
  EXPECT_EQ(read(1), Outcome::disk);
}

TEST_F(LocatorsTest, ALenderThatAShardFindsLateIsProbedUntilItIsLost) {
  lend(1);
  const Locator locator = filled()->find(0).value();
  provider().reset();
  tell(End::late, locator);
  world.run_for(100ms);
  EXPECT_EQ(owner.borrowing().links.health(locator.lender), Health::lost);
}

TEST_F(LocatorsTest, ShardsPayTheSitesCapAndYieldToLosses) {
  lend(1);
  const Locator locator = filled()->find(0).value();
  const ShardRoom& room = owner.borrowing().fetches.shard_room();
  EXPECT_GT(room.ahead, 0);
  for (int round = 0; round < 200; ++round, world.run_for(1ms))
    tell(round % 2 == 0 ? End::lost : End::found, locator);
  EXPECT_LT(room.for_faults, 16);
  owner.borrowing().links.inward.cap(1e6);
  tell(End::found, locator);
  EXPECT_GT(room.closed_until.load(), host.context().now());
}

TEST(Locators, VersionsComeBackWholeAndPlacesAreUsedAgain) {
  Locators table({}, nullptr);
  for (uint32_t life = 1; life < 100'000; ++life) {
    const Peer lender{{life, 7}, {life, mix(life)}};
    table.publish(3, lender, mix(life));
    ASSERT_EQ(table.find(3).value().lender, lender);
    ASSERT_EQ(table.find(3).value().name.version, mix(life));
  }
  table.publish(3, {{1, 1}}, 5);
  EXPECT_TRUE(table.find(3));
  table.withdraw_at({{1, 1}});
  table.publish(4, {{1, 1}}, 5);
  EXPECT_FALSE(table.find(3));
  EXPECT_TRUE(table.find(4));
}

}  // namespace
}  // namespace pagelend::test
