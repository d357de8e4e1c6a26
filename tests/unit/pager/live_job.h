#pragma once

#include "fuzz/live_node.h"
#include "pager/jobs/job_context.h"

namespace pagelend::pager {

/// A job without processes, on a node that runs while its loop is turned.
struct LiveJob {
  explicit LiveJob(size_t nodes = 1) : live(nodes) {}

  fuzz::LiveNode live;
  Timers& timers = live.loop.timers();
  Cache& cache = live.node.cache;
  PagerContext node{live.loop, cache, live.node.disk, live.node.seals};
  std::string failure;
  JobContext job{
      .node = node,
      .user = geteuid(),
      .status = {node.counters.paging, [this](const std::string& reason) { failure = reason; }},
      .quota = {cache.memory, cache.resident, {std::make_shared<Allocation>(timers, 256)}},
      .scratch = {timers, cache.memory, node.disk, cache.owner, [](const auto&) {}}};
};

}  // namespace pagelend::pager
