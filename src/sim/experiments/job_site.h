#pragma once

#include <memory>

#include "sim/cluster/job.h"
#include "sim/experiments/queue.h"

namespace pagelend::sim {

/// A cluster whose jobs wait for their pages. The first `workers` nodes run one job at a time.
class JobSite {
 public:
  struct Plan {
    size_t workers = 0;
    /// What each other node has idle.
    size_t lender_pages = 0;
    std::vector<Behaviour> jobs;
  };

  virtual ~JobSite() = default;

  virtual void start(NodeIndex node, size_t job) = 0;
  /// As Job::change.
  virtual void change(NodeIndex node, const Behaviour& behaviour) = 0;
  /// Of the node's job, if it has one.
  virtual uint64_t uses(NodeIndex node) = 0;
  virtual void run_for(Duration duration) = 0;
  /// If the node's job is done, this ends it and gives the number of its faults on the disk.
  virtual std::optional<uint64_t> reap(NodeIndex node) = 0;
  /// The lender dies without a word, and starts again.
  virtual void crash(NodeIndex lender) = 0;
};

/// The real core on every node, with an `hdd`. Both arguments outlive the site.
std::unique_ptr<JobSite> live_site(const QueueOptions& options, const JobSite::Plan& plan,
                                   bool jobs_take_turns);

/// The yardstick `exact_idle_lru` if own demand wins, and else `exact_lru`. A page that its node
/// alone would lack costs a round trip, and one that the cluster lacks a disk read. Writing costs
/// nothing, nor does a death.
std::unique_ptr<JobSite> exact_lru_site(const QueueOptions& options, const JobSite::Plan& plan,
                                        bool own_demand_wins);

}  // namespace pagelend::sim
