#pragma once

#include "core/base/types.h"

namespace pagelend::pager {

/// The stages of one process. It is told what has happened, and says what to do.
class ProcessLife {
 public:
  enum class Stage : uint8_t {
    copying,     ///< Its tables are being copied from its parent's.
    unattached,  ///< It is served, but has no agent and so cannot evict.
    attached,    ///< It is served, and has an agent.
    agent_gone,  ///< Its memory is about to die, unless a child made with CLONE_VM stays.
    ending,      ///< Its memory is dead, and children are still to be copied from its tables.
    ended,
  };
  struct Facts {
    bool memory_is_dead = false;
    /// Some of its children have yet to be copied.
    bool has_forks = false;
  };
  struct Step {
    enum class Kind : uint8_t { none, review_later, go_on_without_agent, copy_children, remove };

    Kind kind = Kind::none;
    Duration wait{};
    /// If it is set, the job ends with this message first.
    const char* failure = nullptr;
    /// The same, but only if another process shares the memory. A thread that is slow to die, or
    /// a reader of /proc, keeps it alive too.
    const char* failure_if_shared = nullptr;
  };

  static constexpr char kKilledWhileShared[] =
      "a process was killed while another shared its pages";

  Stage stage() const { return stage_; }
  /// Whether its userfaultfd is to be read.
  bool is_served() const { return stage_ == Stage::unattached || stage_ == Stage::attached; }

  /// Its tables are complete, or what belonged to its agent has been cleared away.
  Step start();
  void attach() { stage_ = Stage::attached; }
  /// `whole` is false if pages went with the agent.
  Step lose_agent(bool whole, Facts facts);
  /// Its job has been ended, and removes it without being asked.
  void kill() { stage_ = Stage::ended; }
  /// Call it when a step has asked for it, and after each change while the process is ending.
  Step review(Facts facts);

 private:
  Step end(Facts facts);

  Stage stage_ = Stage::copying;
  bool whole_ = true;
  Duration waited_{};
};

}  // namespace pagelend::pager
