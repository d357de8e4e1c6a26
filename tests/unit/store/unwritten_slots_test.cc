#include "store/unwritten_slots.h"

#include <gtest/gtest.h>

namespace pagelend {
namespace {

struct Forgetful final : PrivateSet {
  void fetch(PageIndex /*index*/, Urgency /*urgency*/, FetchDone /*done*/) override {}
  void hurry(PageIndex /*index*/) override {}
  bool wants_bytes(PageIndex /*index*/) override { return false; }
  void evicted(PageIndex /*index*/, Frame /*frame*/, Age /*age*/) override {}
  void on_disk(PageIndex /*first*/, PageIndex /*count*/) override {}
  void forget(PageIndex index) override { forgotten.push_back(index); }

  std::vector<PageIndex> forgotten;
};

// An import would otherwise serve the index's page for the slot's next content.
TEST(UnwrittenSlots, TellsItsSetOfASlotThatDiesUnwritten) {
  auto set = std::make_unique<Forgetful>();
  const Forgetful& seen = *set;
  UnwrittenSlots unwritten(std::move(set));
  unwritten.hold(7, {});
  unwritten.forget(7);
  EXPECT_EQ(seen.forgotten, std::vector<PageIndex>{7});
}

}  // namespace
}  // namespace pagelend
