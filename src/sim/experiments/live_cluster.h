#pragma once

#include <deque>

#include <nlohmann/json.hpp>

#include "sim/cluster/region.h"
#include "sim/experiments/traffic.h"

namespace pagelend::sim {

/// pagelend itself as a Policy: the real core on every node, over the simulated network. Its disks
/// take 8 ms, but serve any number of requests at once, as traffic that never waits needs.
class LiveCluster final : public Policy {
 public:
  LiveCluster(World& world, const Traffic& traffic, Duration epoch);

  void start(size_t job) override;
  void use(size_t job, std::span<const PageIndex> pages) override;
  void end(size_t job) override;
  /// A long read in the background counts as one disk miss.
  Misses misses() const override;

  /// Totals since the start, and present levels, that only the real system has.
  nlohmann::json details();
  const std::string& failure() const { return verdict_.failure(); }

 private:
  struct LentSet {
    size_t job = 0;
    /// When each page was last pushed.
    std::vector<uint32_t> pushed_ms;
  };

  size_t live_pages();
  void count(size_t job, Misses& misses) const;
  void watch(const Packet& packet);

  World& world_;
  const Traffic& traffic_;
  Duration epoch_;
  Verdict verdict_;
  std::deque<Node> nodes_;
  std::vector<std::unique_ptr<Region>> regions_;
  Misses of_ended_jobs_;
  std::vector<size_t> job_on_node_;
  tsl::robin_map<SetId, LentSet, Hash> sets_;
  uint64_t dropped_within_epoch_ = 0;
  /// Besides those, the ones that were passed on to another lender.
  uint64_t returned_within_epoch_ = 0;
};

}  // namespace pagelend::sim
