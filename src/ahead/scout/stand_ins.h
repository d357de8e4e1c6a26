#pragma once

#include <cstdint>
#include <optional>
#include <unordered_map>

#include "ahead/scout/job_memory.h"
#include "ahead/scout/machine_state.h"

namespace pagelend::ahead {

/// Knows what a run does without: the job's `malloc` and its kin, its locks and its clocks.
class StandIns {
 public:
  /// Replaces the functions of the program or library that is loaded at `object`, if one is.
  void replace_in(const JobMemory& job, uint64_t object);
  /// The function that starts at this address, if it is replaced.
  std::optional<StandIn> call_at(uint64_t address) const;

  /// The result of a system call that a run can do without, such as one that writes output.
  static std::optional<uint64_t> pretend(const Registers& registers);

 private:
  std::unordered_map<uint64_t, StandIn> calls_;
};

}  // namespace pagelend::ahead
