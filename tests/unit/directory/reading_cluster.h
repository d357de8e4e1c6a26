#pragma once

// Whole nodes on a simulated network, some of which read one shared set.

#include <gtest/gtest.h>

#include "core/cache.h"
#include "sim/world/cheap_cipher.h"
#include "sim/world/fake_backing.h"
#include "sim/world/host.h"

namespace pagelend::test {

inline constexpr size_t kBytes = 32;
inline constexpr size_t kMemoryPages = 8192;
inline constexpr PageIndex kSetPages = 10'986;
inline constexpr Duration kEpoch = 500ms;
inline const SetId kSet = Layout::id_of({7, 7}, kSetPages);

/// One queue for all nodes' reads, of 100 µs a request and 100 MB/s.
struct FakeServer {
  Duration queue(size_t pages) {
    free_at =
        std::max(free_at, world.now()) + 100us + static_cast<int64_t>(pages * kPageBytes) * 10ns;
    return free_at - world.now();
  }

  sim::World& world;
  Duration free_at{};
};

class FakeContent final : public SharedContent {
 public:
  FakeContent(sim::FakeDisk& disk, const bool& vouched, FakeServer* server)
      : disk_(disk), file_(disk, 1), vouched_(vouched), server_(server) {}
  bool is_on_server() const override { return server_ != nullptr; }
  bool vouched() const override { return vouched_; }
  void read(std::vector<PageRead> pages, std::shared_ptr<const Precedence> precedence,
            ReadDone done) override {
    if (server_ != nullptr) {
      disk_.model = {
          .latency = server_->queue(pages.size()), .at_once = 9999, .bytes_a_second = 1e12};
    }
    file_.read(std::move(pages), std::move(precedence), std::move(done));
  }

 private:
  sim::FakeDisk& disk_;
  sim::FakeBacking file_;
  const bool& vouched_;
  FakeServer* server_;
};

/// What all readers together have seen.
struct Tally {
  uint64_t faults = 0;
  uint64_t from_disk = 0;
  uint64_t waited_long = 0;
  Duration longest_before_disk{};
};

using Keys = std::function<PageIndex(Random&)>;
inline PageIndex uniform(Random& random) { return random() % kSetPages; }

struct Node {
  Node(sim::World& world, sim::NodeIndex node, Tally& all)
      : host(world, node),
        cache(host.context(), cipher,
              {.memory_pages = kMemoryPages,
               .page_bytes = kBytes,
               .epochs = {.seeds = {sim::address_of(0), sim::address_of(1), sim::address_of(2)},
                          .epoch = kEpoch}}),
        tally(all) {}

  void open(FakeServer* server = nullptr) {
    set = cache.directory.open(kSet, std::make_unique<sim::CheapCipher>(9),
                               std::make_unique<FakeContent>(disk, vouched, server), {"index"});
  }
  /// Faults on one page after another, with a pause between them.
  void read(Keys pick = uniform) {
    if (!set) open();
    keys = std::move(pick);
    next.soon();
  }
  void fetch(PageIndex index, Urgency urgency, std::function<void()> then) {
    const Time late = host.context().now() + 13ms;
    set->fetch(index, urgency, [this, index, late, then = std::move(then)](const Fetched& page) {
      ASSERT_FALSE(page.bytes.empty());
      ASSERT_EQ(sim::content_of(page.bytes), sim::FakeFile(1).at(index));
      ++tally.faults;
      tally.from_disk += page.outcome == Outcome::disk ? 1 : 0;
      tally.waited_long += host.context().now() >= late ? 1 : 0;
      tally.longest_before_disk = std::max(tally.longest_before_disk, page.before_disk);
      then();
    });
  }
  void stop() {
    next.cancel();
    set.reset();
  }

  sim::Host host;
  sim::CheapCipher cipher{1};
  Cache cache;
  sim::FakeDisk disk{host.context()};
  Tally& tally;
  bool vouched = true;
  Keys keys;
  Timer next{host.context().timers, [this] {
               fetch(keys(host.context().random), Urgency::fault, [this] { next.start_in(1ms); });
             }};
  std::unique_ptr<SharedSet> set;
};

class ReadingCluster : public testing::Test {
 protected:
  /// The first `busy` nodes host nothing.
  void start(size_t busy, size_t idle) {
    busy_ = busy;
    nodes.resize(busy + idle);
    for (sim::NodeIndex node = 0; node < nodes.size(); ++node) restart(node);
    world.run_for(6 * kEpoch);
  }
  void restart(sim::NodeIndex node) {
    nodes[node].reset();
    nodes[node] = std::make_unique<Node>(world, node, tally);
    if (node < busy_) nodes[node]->cache.memory.cap_hosted(0);
  }
  PageIndex preload() {
    nodes[0]->open();
    auto load = nodes[0]->set->preload();
    EXPECT_TRUE(world.run_until([&] { return load->is_over(); }, 1min));
    const PageIndex pages = std::exchange(load, nullptr)->pages();
    nodes[0]->stop();
    return pages;
  }
  void read_on(size_t readers, const Keys& keys = uniform) {
    for (size_t node = 0; node < readers; ++node) nodes[node]->read(keys);
  }

  template <class Of>
  uint64_t sum(Of of) const {
    uint64_t total = 0;
    for (const auto& node : nodes) total += node ? of(*node) : 0;
    return total;
  }
  uint64_t counted(uint64_t DirectoryCounters::* field) const {
    return sum([&](const Node& node) { return node.cache.directory.counters().*field; });
  }
  uint64_t reported(uint64_t SharedSetReport::* field) const {
    return sum([&](const Node& node) { return node.cache.directory.report()[kSet].*field; });
  }
  uint64_t held() const {
    return reported(&SharedSetReport::hosted) + reported(&SharedSetReport::kept);
  }
  uint64_t pages_read() const {
    return sum([](const Node& node) { return node.disk.counters().pages_read; });
  }
  /// The part of the faults of the next while that go to disk.
  double disk_part(Duration time) {
    const Tally before = tally;
    world.run_for(time);
    EXPECT_GT(tally.faults, before.faults);
    return 1.0 * (tally.from_disk - before.from_disk) / (tally.faults - before.faults);
  }

  sim::World world{1, kBytes};
  Tally tally;
  std::vector<std::unique_ptr<Node>> nodes;

 private:
  size_t busy_ = 0;
};

}  // namespace pagelend::test
