#pragma once

#include <cstdint>

#include "core/base/types.h"

namespace pagelend::ahead {

/// What run-ahead has done for a job.
struct Counters {
  uint64_t runs = 0;
  /// Pages made resident on a scout's word.
  uint64_t prefetched = 0;
  /// Guesses that were held back, and how many of them the thread then faulted on.
  uint64_t audits = 0;
  uint64_t audits_right = 0;
  /// Pages that runs which split at a call have named, and that the thread has since passed.
  uint64_t followed = 0;
  /// Lines fetched on a scout's word.
  uint64_t lines = 0;
  /// How long faults were left unanswered for surveys, in all.
  uint64_t held_us = 0;
  /// Runners that have started, and their loads that met a page which had just left.
  uint64_t runners = 0;
  uint64_t runner_faults = 0;
  Duration scout_time{};
};

}  // namespace pagelend::ahead
