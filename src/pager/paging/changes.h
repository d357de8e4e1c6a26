#pragma once

#include <variant>

#include "pager/paging/call.h"
#include "pager/paging/evictor.h"
#include "pager/paging/late_events.h"
#include "pager/paging/loader.h"

namespace pagelend::pager {

/// Applies one process's events and calls to its address space, in their order. One that touches
/// pages which the agent is evicting waits for the agent to finish, and a long one is applied in
/// slices. The loader is paused while any is left.
class Changes {
 public:
  /// A forked process, which lasts as long as its parent until `copied` has been called.
  struct Child {
    AddressSpace* space;
    std::function<void()> copied;
  };
  /// Gives nothing if the job can have no more processes.
  using MakeChild = std::function<std::optional<Child>()>;
  class Listener {
   public:
    virtual ~Listener() = default;
    /// What the range held is about to go.
    virtual void vacating(Range range) = 0;
    virtual void carry_out(const Call& call) = 0;
    /// Called at the end of each `apply`.
    virtual void applied() = 0;
  };

  struct Unmapped {
    Range range;
    /// By LateEvents.
    bool admitted = false;
  };
  struct Discarded {
    Range range;
  };
  struct Moved {
    Range from;
    uintptr_t to;
    bool admitted = false;
  };
  struct Forked {
    MakeChild make_child;
    std::optional<Child> child;
    Range uncopied = job::kEverywhere;
  };
  /// Work of the node's own. It is called at each `apply` until it gives true.
  struct Step {
    std::function<bool()> advance;
  };
  using Change = std::variant<Unmapped, Discarded, Moved, Forked, Call, Step>;

  Changes(Slicer& slicer, JobStatus& status, AddressSpace& space, ProcessMemory& memory,
          Loader& loader, Evictor& evictor, Listener& listener);

  void add(Change change);
  /// For a Step: drops the events of the agent's making memory at `spare` and moving it to `range`.
  void forget_replacement(Range range, Range spare);
  /// For when nobody is left to answer.
  void drop_calls();
  /// Applies as many as it can now. Call it again when the agent has finished a batch.
  void apply();
  void apply_later() { apply_more_.ask(); }

  bool empty() const { return queue_.empty(); }
  bool has_forks() const;

 private:
  bool apply(Unmapped& change);
  bool apply(Discarded& change);
  bool apply(Moved& change);
  bool apply(Forked& change);
  bool apply(const Call& call);
  static bool apply(const Step& step) { return step.advance(); }
  void await_calm();
  bool give_up();
  bool advance(Range& left, Range slice);
  bool recall_near(Range range) const;

  Timers& timers_;
  JobStatus& status_;
  AddressSpace& space_;
  ProcessMemory& memory_;
  Loader& loader_;
  Evictor& evictor_;
  Listener& listener_;
  std::deque<Change> queue_;
  LateEvents late_events_;
  bool given_up_ = false;
  SlicedTask apply_more_;
  Timer await_calm_;
};

}  // namespace pagelend::pager
