#include "unit/directory/reading_cluster.h"

#include <list>

namespace pagelend::test {
namespace {

/// Reads the set once, ahead of a reader, and hurries pages as the server of reads does.
class Stream {
 public:
  explicit Stream(Node& node) : node_(node) {
    if (!node.set) node.open();
    step_.soon();
    hurry_.start_in(10ms);
  }
  bool is_done() const { return next_ == kSetPages; }
  Duration longest_wait() const { return longest_wait_; }

 private:
  void step() {
    const Time now = node_.host.context().now();
    for (; !is_done() && arrived_[next_]; ++next_)
      longest_wait_ = std::max(longest_wait_, now - std::exchange(last_step_, now));
    for (; asked_ < std::min<PageIndex>(next_ + 512, kSetPages); ++asked_) {
      node_.fetch(asked_, Urgency::ahead, [this, page = asked_] {
        arrived_[page] = true;
        step_.soon();
      });
    }
  }
  void hurry() {
    if (is_done()) return;
    hurry_.start_in(10ms);
    if (node_.set->awaits_load(next_)) return;
    for (PageIndex page = next_; page / kRunPages == next_ / kRunPages; ++page)
      node_.set->hurry(page);
  }

  Node& node_;
  PageIndex next_ = 0;
  PageIndex asked_ = 0;
  std::vector<bool> arrived_ = std::vector<bool>(kSetPages);
  Time last_step_ = node_.host.context().now();
  Duration longest_wait_{};
  Timer step_{node_.host.context().timers, [this] { step(); }};
  Timer hurry_{node_.host.context().timers, [this] { hurry(); }};
};

using Streams = ReadingCluster;

TEST_F(Streams, NoReadWaitsLongForDeadProviders) {
  start(1, 8);
  nodes[0]->disk.model = {.latency = 2ms, .at_once = 32, .bytes_a_second = 2e9};
  const Stream first(*nodes[0]);
  ASSERT_TRUE(world.run_until([&] { return first.is_done(); }, 5s));
  world.run_for(4 * kEpoch);
  const uint64_t read = pages_read();
  const Stream second(*nodes[0]);
  for (size_t node = 5; node < 9; ++node) nodes[node].reset();
  ASSERT_TRUE(world.run_until([&] { return second.is_done(); }, 20s));
  EXPECT_GT(pages_read(), read + kRunPages);
  EXPECT_LT(second.longest_wait() / 1ms, 50);
}

TEST_F(Streams, HurryingLeavesAColdStartItsOneRead) {
  start(20, 5);
  std::list<Stream> streams;
  for (size_t node = 0; node < 20; ++node) streams.emplace_back(*nodes[node]);
  ASSERT_TRUE(world.run_until([&] { return std::ranges::all_of(streams, &Stream::is_done); }, 5s));
  EXPECT_LT(pages_read(), 1.1 * kSetPages);
}

}  // namespace
}  // namespace pagelend::test
