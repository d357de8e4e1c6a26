#pragma once

#include <functional>
#include <map>

#include "core/base/timers.h"
#include "core/kept/estate.h"
#include "core/kept/record.h"
#include "os/machine_memory.h"

namespace pagelend::pager {

/// The memory cgroups in which a job's programs have started, other than the job's own. The kernel
/// counts a kill for lack of memory in the victim's cgroup.
class EnteredCgroups {
 public:
  /// `job` owns their records. `on_kill` is called from the loop, soon after one.
  EnteredCgroups(Timers& timers, kept::Id job, std::function<void()> on_kill);

  /// Call it before the program runs there. False if the job is in too many.
  bool add(const MemoryCgroup& cgroup);
  void inherit(const kept::Found<kept::Cgroup>& earlier);
  bool has_kill();

 private:
  void look();

  kept::Id job_;
  std::function<void()> on_kill_;
  std::map<std::filesystem::path, kept::Record<kept::Cgroup>> cgroups_;
  bool has_kill_ = false;
  /// The machine's count at the last look.
  uint64_t last_count_ = 0;
  Timer look_;
};

}  // namespace pagelend::pager
