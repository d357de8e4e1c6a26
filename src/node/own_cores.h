#pragma once

#include <utility>

#include "core/lender/serving_limit.h"
#include "node/node.h"
#include "os/cores.h"

namespace pagelend {

/// Applies the ServingLimit to a daemon. Any program on a site's machine is that node's own work.
/// The nodes of a local cluster share theirs, so there only the node's jobs are.
class OwnCores final : ServingLimit::Node {
 public:
  explicit OwnCores(pagelend::Node& node)
      : node_(node), limit_(node.loop.timers(), *this, node.cache.memory.limit()) {}

 private:
  LenderCounters counters() const override { return node_.cache.lender.counters(); }
  size_t hosted() const override { return node_.cache.memory.hosted(); }
  size_t cores() const override { return usable_cores(); }
  bool busy() override {
    const Duration idle = idle_time_of_usable_cores();
    const bool has_work = !node_.config.injected || node_.pager.counters().jobs_running > 0;
    return std::exchange(idle_, idle) == idle && has_work && !node_.config.lend_when_busy;
  }
  Duration waited() const override { return time_waited_for_core(); }
  void limit_hosted(std::optional<size_t> pages, Surplus surplus) override {
    node_.cache.epochs.limit_hosted(pages, surplus);
  }

  pagelend::Node& node_;
  Duration idle_{};
  ServingLimit limit_;
};

}  // namespace pagelend
