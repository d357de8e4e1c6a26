#include "core/owner/lent_copies.h"
#include "unit/owner/small_cluster.h"

namespace pagelend::test {
namespace {

struct Versions : SmallCluster {
  kept::Eras eras{};
  LentCopies copies{owner.borrowing(), {1, 1}, eras};
  Peer lender = placement.lenders[0];
};

TEST_F(Versions, APageNeverGetsOneTwiceInAnySet) {
  LentCopies others(owner.borrowing(), {1, 2}, eras);
  std::set<uint64_t> given{0};
  for (int push = 0; push < 200'000; ++push) {
    ASSERT_TRUE(given.insert((push % 8 == 0 ? others : copies).next_version(7, lender)).second);
  }
}

TEST_F(Versions, OnlyTheNewestIsAccepted) {
  const uint64_t first = copies.next_version(7, lender);
  copies.record(7, lender, first);
  const uint64_t second = copies.next_version(7, lender);
  EXPECT_FALSE(copies.usable(7));
  copies.record(7, lender, first);
  EXPECT_FALSE(copies.usable(7));
  copies.record(7, lender, second);
  EXPECT_EQ(copies.usable(7).value().version, second);
  EXPECT_EQ(copies.size(), 1);
}

TEST_F(Versions, ANewEraGivesUpItsBlocksCopiesAndNoOthers) {
  copies.record(8, lender, copies.next_version(8, lender));
  const uint64_t far = copies.next_version(5000, lender);
  copies.record(5000, lender, far);
  const uint64_t in_flight = copies.next_version(9, lender);
  for (int push = 0; push < 65'536; ++push) copies.next_version(7, lender);
  copies.record(9, lender, in_flight);
  EXPECT_FALSE(copies.usable(8) || copies.usable(9));
  EXPECT_EQ(copies.usable(5000).value().version, far);
  EXPECT_EQ(copies.size(), 1);
}

}  // namespace
}  // namespace pagelend::test
