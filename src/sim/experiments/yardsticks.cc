#include "sim/experiments/yardsticks.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "sim/experiments/model_cluster.h"
#include "sim/world/dice.h"

namespace pagelend::sim {
namespace {

class RandomPlacement final : public ModelCluster {
 public:
  RandomPlacement(const Traffic& traffic, const Scheduler& clock, uint64_t seed)
      : ModelCluster(traffic, clock), random_(seed) {}

 private:
  std::optional<NodeIndex> forward(NodeIndex /*from*/, const Page& victim) override {
    if (victim.place == Place::guest) return std::nullopt;
    return static_cast<NodeIndex>(below(random_, nodes()));
  }

  Random random_;
};

class IdleLru final : public Policy {
 public:
  IdleLru(const Traffic& traffic, size_t idle_frames)
      : traffic_(traffic),
        first_page_(number_pages(traffic)),
        list_of_(first_page_.back(), kUntouched),
        lists_(list_of_.size(), traffic.nodes + 1),
        free_(traffic.nodes, traffic.node_pages) {
    free_.push_back(idle_frames);
  }

  void start(size_t /*job*/) override {}
  void use(size_t job, std::span<const PageIndex> pages) override {
    for (const PageIndex index : pages) {
      const LruLists::Page page = first_page_[job] + index;
      misses_.disk += list_of_[page] == kOnDisk ? 1 : 0;
      misses_.remote += list_of_[page] == idle_list() ? 1 : 0;
      take_out(page);
      put(page, traffic_.jobs[job].node);
    }
  }
  void end(size_t job) override {
    for (auto page = first_page_[job]; page < first_page_[job + 1]; ++page) take_out(page);
  }
  Misses misses() const override { return misses_; }

 private:
  static constexpr NodeIndex kUntouched = ~NodeIndex{0};
  static constexpr NodeIndex kOnDisk = kUntouched - 1;

  NodeIndex idle_list() const { return static_cast<NodeIndex>(traffic_.nodes); }

  void take_out(LruLists::Page page) {
    if (list_of_[page] >= kOnDisk) return;
    lists_.remove(page);
    ++free_[std::exchange(list_of_[page], kOnDisk)];
  }

  void put(LruLists::Page page, NodeIndex list) {
    if (free_[list] == 0) {
      const LruLists::Page victim = lists_.oldest(list);
      take_out(victim);
      if (list != idle_list()) put(victim, idle_list());
    }
    --free_[list_of_[page] = list];
    lists_.append(list, page);
  }

  const Traffic& traffic_;
  std::vector<LruLists::Page> first_page_;
  std::vector<NodeIndex> list_of_;
  /// One for each node, and the last for idle memory.
  LruLists lists_;
  std::vector<size_t> free_;
  Misses misses_;
};

// A node's weight is how many of the cluster's M oldest frames it has, and MinAge is the age of the
// youngest of those. An epoch ends after T, or when the heaviest node has received its weight.
class OriginalPolicy final : public ModelCluster {
 public:
  OriginalPolicy(const Traffic& traffic, const Scheduler& clock, uint64_t seed)
      : ModelCluster(traffic, clock),
        clock_(clock),
        frames_(traffic.nodes * traffic.node_pages),
        random_(seed) {}

 private:
  static constexpr Duration kEpoch = 5s;
  // What the paper leaves open: the largest M, what counts as old, and how few is too few.
  static constexpr size_t kFramesForEachOfM = 16;
  static constexpr uint64_t kOldMicroseconds = 1'000'000;
  static constexpr size_t kFramesForEachOldPage = 1000;
  static constexpr uint64_t kAgeStep = 1000;

  std::optional<NodeIndex> forward(NodeIndex /*from*/, const Page& victim) override {
    if (clock_.now() >= ends_) begin_epoch();
    ++replaced_;
    if (age(victim) >= min_age_) return std::nullopt;
    const auto drawn =
        std::ranges::upper_bound(weights_so_far_, below(random_, weights_so_far_.back()));
    const auto target = static_cast<NodeIndex>(drawn - weights_so_far_.begin());
    if (target == heaviest_ && --heaviest_left_ == 0) ends_ = clock_.now();
    return target;
  }

  void begin_epoch() {
    const auto lasted = static_cast<size_t>(std::max<int64_t>((clock_.now() - began_) / 1us, 1));
    const size_t predicted =
        std::exchange(replaced_, 0) * static_cast<size_t>(kEpoch / 1us) / lasted;
    const size_t wanted =
        std::clamp(predicted, frames_ / kFramesForEachOldPage, frames_ / kFramesForEachOfM);
    began_ = clock_.now();
    ends_ = began_ + kEpoch;

    std::vector<size_t> weights(nodes());
    for (NodeIndex node = 0; node < nodes(); ++node) weights[node] = free_frames(node);
    const size_t free = std::reduce(weights.begin(), weights.end());
    min_age_ = free >= wanted ? ~uint64_t{0} : age_of_oldest(wanted, free);
    for (const Page& page : pages()) {
      if (page.place >= Place::own && age(page) >= min_age_) ++weights[page.node];
    }
    heaviest_ = static_cast<NodeIndex>(std::ranges::max_element(weights) - weights.begin());
    heaviest_left_ = weights[heaviest_] * wanted / std::max(free, wanted) + 1;
    weights_so_far_.resize(nodes());
    std::partial_sum(weights.begin(), weights.end(), weights_so_far_.begin());
  }

  // The age from which there are `wanted` frames, or 0 if too few are old.
  uint64_t age_of_oldest(size_t wanted, size_t free) const {
    std::vector<size_t> counts(1);
    size_t old = free;
    for (const Page& page : pages()) {
      if (page.place < Place::own) continue;
      const size_t step = age(page) / kAgeStep;
      if (step >= counts.size()) counts.resize(step + 1);
      ++counts[step];
      old += age(page) >= kOldMicroseconds ? 1 : 0;
    }
    if (old < frames_ / kFramesForEachOldPage) return 0;
    size_t step = counts.size();
    for (size_t found = free; found < wanted && step > 0;) found += counts[--step];
    return step * kAgeStep;
  }

  const Scheduler& clock_;
  size_t frames_;
  Random random_;
  Duration began_{};
  Duration ends_{};
  size_t replaced_ = 0;
  uint64_t min_age_ = 0;
  std::vector<size_t> weights_so_far_;
  NodeIndex heaviest_ = 0;
  size_t heaviest_left_ = 0;
};

}  // namespace

std::unique_ptr<Policy> exact_lru(const Traffic& traffic, const Scheduler& clock, size_t frames) {
  return std::make_unique<ModelCluster>(traffic, clock, 1, frames);
}

std::unique_ptr<Policy> exact_idle_lru(const Traffic& traffic, size_t idle_frames) {
  return std::make_unique<IdleLru>(traffic, idle_frames);
}

std::unique_ptr<Policy> original_policy(const Traffic& traffic, const Scheduler& clock,
                                        uint64_t seed) {
  return std::make_unique<OriginalPolicy>(traffic, clock, seed);
}

std::unique_ptr<Policy> random_placement(const Traffic& traffic, const Scheduler& clock,
                                         uint64_t seed) {
  return std::make_unique<RandomPlacement>(traffic, clock, seed);
}

std::unique_ptr<Policy> no_lending(const Traffic& traffic, const Scheduler& clock) {
  return std::make_unique<ModelCluster>(traffic, clock);
}

}  // namespace pagelend::sim
