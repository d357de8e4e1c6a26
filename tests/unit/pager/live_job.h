#pragma once

#include "fuzz/live_node.h"
#include "jobs/job_parts.h"
#include "jobs/node_parts.h"

namespace pagelend::pager {

/// A job without processes, on a node that runs while its loop is turned.
struct LiveJob {
  explicit LiveJob(size_t nodes = 1) : live(nodes) {}

  fuzz::LiveNode live;
  Timers& timers = live.loop.timers();
  Cache& cache = live.node.cache;
  NodeParts node{live.loop, cache, live.node.disk, live.node.seals};
  std::string failure;
  JobParts job{node,
               geteuid(),
               {std::make_shared<Allocation>(timers, 256)},
               [this](const std::string& reason) { failure = reason; }};
};

}  // namespace pagelend::pager
