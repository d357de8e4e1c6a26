#pragma once

// One owner and a few lenders on a simulated network, without epochs.

#include <gtest/gtest.h>

#include <set>

#include "core/lender/passer.h"
#include "core/owner/owner.h"
#include "sim/world/cheap_cipher.h"
#include "sim/world/fake_backing.h"
#include "sim/world/host.h"

namespace pagelend::test {

inline constexpr size_t kBytes = 32;
inline constexpr size_t kPages = 8192;
inline constexpr Duration kEpoch = 1s;

/// Takes the lenders in turn, but for those that are silent or full.
class InTurn : public Placement {
 public:
  bool would_place(Age /*age*/) override {
    return std::ranges::any_of(lenders, [this](auto& each) { return !unusable_.contains(each); });
  }
  std::optional<Peer> draw(size_t /*pages*/, Age age) override {
    if (!would_place(age)) return std::nullopt;
    while (unusable_.contains(lenders[++turn_ % lenders.size()])) continue;
    return lenders[turn_ % lenders.size()];
  }
  std::optional<Peer> draw_among(const std::function<bool(const Peer&)>& suits) override {
    for (size_t draws = 0; draws < lenders.size(); ++draws) {
      if (const auto lender = draw(1, 0); lender && suits(*lender)) return lender;
    }
    return std::nullopt;
  }
  bool spend(const Peer& lender, Age /*age*/) override { return !unusable_.contains(lender); }
  void heard(const Peer& lender, size_t room, size_t /*refused*/) override {
    unusable_.erase(lender);
    if (room == 0) unusable_.insert(lender);
  }
  void silent(const Peer& lender) override { unusable_.insert(lender); }
  void freed(const Peer& lender, size_t pages) override { freed_at[lender] += pages; }
  bool scarce() const override { return is_scarce; }
  double free_part() const override { return free; }
  bool full() const override { return is_full; }
  bool fleeting() const override { return is_fleeting; }

  std::vector<Peer> lenders;
  std::map<Peer, size_t> freed_at;
  double free = 1;
  bool is_scarce = false;
  bool is_full = false;
  bool is_fleeting = false;

 private:
  std::set<Peer> unusable_;
  size_t turn_ = 0;
};

struct LenderNode {
  LenderNode(sim::World& world, sim::NodeIndex node) : host(world, node) {
    lender.set_terms({.intake = 1'000'000});
  }
  sim::Host host;
  Memory memory{host.context().timers, kPages, kBytes};
  Lender lender{host.context(), memory, kEpoch};
  InTurn others;
  Borrowing borrowing{host.context(), memory, others};
  Passer passer{borrowing, lender};
};

class SmallCluster : public testing::Test {
 protected:
  struct Result {
    Outcome outcome;
    std::optional<sim::Content> content;
    Duration wait;
    Duration before_disk;
  };

  SmallCluster() {
    for (sim::NodeIndex node = 1; node <= 3; ++node) {
      lenders.push_back(std::make_unique<LenderNode>(world, node));
      placement.lenders.push_back(lenders.back()->host.peer());
    }
  }
  // A set sends as it goes, and a filter may use a test's locals.
  void TearDown() override { world.network.filter = nullptr; }

  void evict(PageIndex index) {
    set->evicted(index, memory.copy_to_frame(sim::make_page(backing.file().at(index), kBytes)), 0);
  }
  /// Evicts the first pages, and lets their pushes finish.
  void lend(PageIndex pages) {
    for (PageIndex index = 0; index < pages; ++index) evict(index);
    world.run_for(20ms);
  }
  Result fetch(PageIndex index, Urgency urgency = Urgency::fault) {
    std::optional<Result> result;
    const Duration start = world.now();
    set->fetch(index, urgency, [&](const Fetched& page) {
      result = {page.outcome, page.bytes.empty() ? std::nullopt : sim::content_of(page.bytes),
                world.now() - start, page.before_disk};
    });
    EXPECT_TRUE(result || world.run_until([&] { return result.has_value(); }, 1s));
    return result.value_or(Result{});
  }
  /// Fetches the page, checks its content and says where it came from.
  Outcome read(PageIndex index) {
    const Result result = fetch(index);
    EXPECT_EQ(result.content, backing.file().at(index)) << "page " << index;
    return result.outcome;
  }
  size_t hosted() const {
    size_t pages = 0;
    for (const auto& node : lenders) pages += node ? node->memory.hosted() : 0;
    return pages;
  }
  /// Those of them whose lease has not lapsed.
  size_t leased() const {
    size_t pages = hosted();
    for (const auto& node : lenders) pages -= node ? node->lender.lapsed() : 0;
    return pages;
  }
  /// The lender that has pages, where only one has.
  std::unique_ptr<LenderNode>& provider() {
    return *std::ranges::find_if(lenders, [](auto& node) { return node->memory.hosted() > 0; });
  }

  sim::World world{1, kBytes};
  std::vector<std::unique_ptr<LenderNode>> lenders;
  sim::Host host{world, 0};
  Memory memory{host.context().timers, kPages, kBytes};
  ResidentSet resident{host.context(), memory};
  InTurn placement;
  sim::CheapCipher cipher{7};
  Owner owner{host.context(), memory, resident, placement, cipher, kEpoch};
  sim::FakeDisk disk{host.context()};
  sim::FakeBacking backing{disk, 1};
  std::unique_ptr<PrivateSet> set = owner.open(backing);
};

}  // namespace pagelend::test
