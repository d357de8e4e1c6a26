#pragma once

#include "heap/jobs/agent_link.h"
#include "heap/linux/proc_maps.h"
#include "heap/paging/changes.h"

namespace pagelend::pager {

/// Has the agent replace mappings of a running process, each by a stand-in that the node watches.
/// Hooks wait at their gate meanwhile, and no fault is served.
class Remapper {
 public:
  struct Replacement {
    /// What is there if it succeeds.
    Area area;
    /// That of mmap, or job::StandIn::kForFile.
    int protection = 0;
    bool omitted_on_fork = false;
    /// What to map, which `finish` keeps open, and from where. It is negative for anonymous memory.
    int image = -1;
    uint64_t offset = 0;
    /// Asked at the last moment, after which no page changes. It may be empty.
    std::function<bool()> is_still_wanted;
    /// Brings the tables in line, which have heard nothing of it. It is called until it gives true.
    std::function<bool(bool placed)> finish;
  };
  /// Is given /proc/PID/smaps as it is with the gate closed, or nothing if it cannot be read.
  using Plan = std::function<std::vector<Replacement>(const std::vector<KernelMapping>&)>;

  Remapper(EventLoop& loop, BlockingPool& blocking, AgentLink& agent, Userfault& userfault,
           Changes& changes, kept::Id space);

  /// Plans are carried out in their order. What is left is dropped with the remapper.
  /// `done` follows the plan's last replacement.
  void add(Plan plan, std::function<void()> done = {});
  /// Waits for the result of one that an earlier daemon has posted. Call it before any change is
  /// added.
  void resume(Replacement replacement);
  /// Whether the process's mappings may differ from its tables.
  bool is_midway() const { return stage_ != Stage::unposted; }

 private:
  enum class Stage : uint8_t { unposted, posted, finishing };

  void borrow_agent();
  void read_mappings();
  void follow(const std::vector<KernelMapping>& mappings);
  void go_on();
  void begin(const Replacement& next);
  bool advance();
  bool take_result(const Replacement& next);

  BlockingPool& blocking_;
  AgentLink& agent_;
  Userfault& userfault_;
  Changes& changes_;
  std::deque<std::pair<Plan, std::function<void()>>> plans_;
  /// Those of the first plan.
  std::deque<Replacement> replacements_;
  Stage stage_ = Stage::unposted;
  bool placed_ = false;
  kept::Id space_;
  /// It exists while `is_midway`.
  kept::Record<kept::Replacement> record_;
  /// What to do once the tables have caught up with the kernel's events.
  std::function<void()> when_calm_;
  Timer await_calm_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
