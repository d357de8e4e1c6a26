#include "core/owner/allowance.h"

#include "small_cluster.h"

namespace pagelend::test {
namespace {

class Allowed : public SmallCluster, protected Backing {
 public:
  Allowed() { set = owner.open(*this); }
  ~Allowed() override { set.reset(); }

 protected:
  void read(std::vector<PageRead> pages, std::shared_ptr<const Precedence> precedence,
            ReadDone done) override {
    backing.read(std::move(pages), std::move(precedence), std::move(done));
  }
  using SmallCluster::read;
  Allowance* allowance() const override { return chosen; }

  Allowance mine{.limit = 256};
  Allowance* chosen = &mine;
};

TEST_F(Allowed, TheRestStaysOnTheDiskAndIsNotRefilled) {
  lend(1024);
  EXPECT_EQ(hosted(), 256);
  EXPECT_EQ(read(0), Outcome::remote);
  for (PageIndex index = 256; index < 1024; index += 8) EXPECT_EQ(read(index), Outcome::disk);
  world.run_for(3 * kEpoch);
  EXPECT_LE(hosted(), 256);
  EXPECT_EQ(mine.peak, 256);
}

TEST_F(Allowed, CopiesOfResidentPagesMakeRoom) {
  lend(200);
  for (PageIndex index = 0; index < 800; ++index) {
    ASSERT_EQ(read(index), Outcome::remote) << index;
    evict(index + 200);
  }
  EXPECT_LE(mine.peak, 256);
}

TEST_F(Allowed, ALostLendersPagesFindNewPlaces) {
  lend(256);
  ASSERT_GT(lenders[1]->memory.hosted(), 0);
  lenders[1].reset();
  for (PageIndex index = 0; index < 256; index += kRunPages) {
    read(index);
    evict(index);
  }
  world.run_for(10 * kEpoch);
  EXPECT_EQ(hosted(), 256);
}

TEST_F(Allowed, OtherPagesDoNotTakeTheRoomOfALenderThatMayComeBack) {
  lend(1024);
  ASSERT_GT(lenders[1]->memory.hosted(), 0);
  lenders[1].reset();
  ASSERT_TRUE(world.run_until([&] { return owner.counters().lenders_lost > 0; }, 20 * kEpoch));
  for (PageIndex index = 512; index < 1024; ++index) evict(index);
  world.run_for(kEpoch);
  EXPECT_EQ(set->lent_pages(), 256);
  EXPECT_EQ(mine.peak, 256);
}

TEST_F(Allowed, JobsShareAnOuterLimitUntilTheyEnd) {
  mine.outer = std::make_shared<Allowance>(Allowance{.limit = 300});
  Allowance others{.outer = mine.outer};
  lend(1024);
  chosen = &others;
  auto first = std::exchange(set, owner.open(*this));
  lend(512);
  EXPECT_EQ(others.used, 44);
  EXPECT_EQ(hosted(), 300);
  first.reset();
  lend(1024);
  EXPECT_EQ(others.used, 300);
  set.reset();
  EXPECT_EQ(mine.outer->used, 0);
}

}  // namespace
}  // namespace pagelend::test
