#pragma once

#include <cstddef>

namespace pagelend {

/// What a node did lately. The first two are in cores.
struct NodeLoad {
  /// The loop's own work, apart from tasks.
  double deciding = 0;
  /// Tasks that workers can run, whichever thread ran them.
  double carrying = 0;
  /// Cores that nothing else wanted. It is negative on a machine that is full.
  double spare_cores = 0;
};

inline constexpr size_t kMaxWorkers = 6;

/// How many workers should be on duty next. A worker polls, and so costs a whole core. It comes
/// only when the threads on duty are nearly full, and goes once the others could do its work.
constexpr size_t workers_wanted(size_t on_duty, const NodeLoad& load) {
  constexpr double kFull = 0.85;
  constexpr double kComfortable = 0.7;
  /// A smaller share of the loop's work is not worth a core.
  constexpr double kWorthAWorker = 0.25;
  const auto workers = static_cast<double>(on_duty);
  const bool has_core = load.spare_cores >= 1 && on_duty < kMaxWorkers;
  if (on_duty == 0) {
    return has_core && load.deciding + load.carrying > kFull && load.carrying > kWorthAWorker;
  }
  const bool needless = on_duty == 1 ? load.deciding + load.carrying < kComfortable ||
                                           load.carrying < kWorthAWorker / 2
                                     : load.carrying < kComfortable * (workers - 1);
  if (needless || load.spare_cores < 0) return on_duty - 1;
  return on_duty + (has_core && load.carrying > kFull * workers ? 1 : 0);
}

}  // namespace pagelend
