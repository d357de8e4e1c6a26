#include "unit/owner/small_cluster.h"

namespace pagelend::test {
namespace {

class Gathering : public SmallCluster, private Backing {
 protected:
  /// Asks for the next run of pages, and waits as long as evicting one takes.
  void ask_for_run(Urgency urgency = Urgency::ahead) {
    host.turn([&] {
      for (const PageIndex end = next_ + kRunPages; next_ < end; ++next_) {
        pages_->on_disk(next_, 1);
        pages_->fetch(next_, urgency, [](const Fetched&) {});
      }
    });
    world.run_for(300us);
  }
  void make_others_wait_for_memory() {
    memory.force_charge(memory.room());
    memory.charge(kRunPages, [] {});
  }

  std::vector<size_t> requests_;

 private:
  void read(std::vector<PageRead> pages, std::shared_ptr<const Precedence> /*precedence*/,
            ReadDone /*done*/) override {
    requests_.push_back(pages.size());
  }

  std::unique_ptr<PrivateSet> pages_ = owner.open(*this);
  PageIndex next_ = 0;
};

TEST_F(Gathering, RunsThatGetTheirMemoryOneByOneShareARequest) {
  make_others_wait_for_memory();
  for (int run = 0; run < 5; ++run) ask_for_run();
  world.run_for(3ms);
  EXPECT_EQ(requests_, (std::vector<size_t>{128, 32}));
}

TEST_F(Gathering, NothingWaitsUnlessMoreIsComingAndNoFaultEver) {
  ask_for_run();
  make_others_wait_for_memory();
  ask_for_run();
  ask_for_run(Urgency::fault);
  EXPECT_EQ(requests_, (std::vector<size_t>{32, 64}));
}

}  // namespace
}  // namespace pagelend::test
