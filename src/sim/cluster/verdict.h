#pragma once

#include <map>
#include <string>

#include "sim/world/world.h"

namespace pagelend::sim {

/// What the checkers check: the five promises, what must hold once faults have ended, and two
/// things that are asked of the pager.
enum class Promise : uint8_t {
  saved_survives,
  newest_version,
  disk_within_deadline,
  own_demand_wins,
  refusal_blocks_nothing,
  recovers,
  leaves_nothing,
  within_limit,
  job_runs,
};

std::string_view name_of(Promise promise);

/// How often each rare thing happened, by name.
using Probes = std::map<std::string_view, uint64_t>;

/// The first broken promise of a run, and what the run exercised.
class Verdict {
 public:
  explicit Verdict(const World& world) : world_(world) {}

  void broken(Promise promise, NodeIndex node, std::string_view how);
  /// `name` is a literal.
  void probe(std::string_view name, uint64_t times = 1) { probes_[name] += times; }

  /// Empty if every promise held.
  const std::string& failure() const { return failure_; }
  const Probes& probes() const { return probes_; }

 private:
  const World& world_;
  std::string failure_;
  Probes probes_;
};

}  // namespace pagelend::sim
