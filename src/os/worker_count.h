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
  /// Bytes a second that were sent, received or installed.
  double progress = 0;
};

/// Decides how many workers are on duty. A worker polls, and so costs a whole core. It comes only
/// when the threads on duty are full, and goes once the others could do its work.
///
/// A loop that has workers takes its events in small batches, and looks busier than it would be
/// alone. So all workers leave after a stint, and return only if the loop is then full again.
/// If the node got on little faster with them, something else holds it up, and they rest first.
class WorkerCount {
 public:
  static constexpr size_t kMost = 6;

  /// Call it at even intervals. It gives the count for the next one.
  size_t review(const NodeLoad& load);

 private:
  /// In reviews. Each stint is twice as long as the last, if the workers were missed at once.
  static constexpr size_t kShortestStint = 4;
  static constexpr size_t kLongestStint = 64;

  size_t start(const NodeLoad& load);
  void end_stint();
  size_t adjust(const NodeLoad& load) const;

  size_t on_duty_ = 0;
  /// Those whose stint ended at the last review.
  size_t relieved_ = 0;
  size_t stint_ = kShortestStint;
  size_t served_ = 0;
  size_t rest_ = 0;
  /// Progress in the review before this stint, and summed over the stint.
  double before_ = 0;
  double during_ = 0;
  /// Recent stints' progress against that before them. Workers start with the benefit of the doubt.
  double gain_ = 1.5;
};

}  // namespace pagelend
