#pragma once

#include <variant>

#include "heap/paging/call.h"
#include "heap/paging/evictor.h"
#include "heap/paging/failed_unmaps.h"
#include "heap/paging/late_events.h"
#include "heap/paging/loader.h"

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
    /// It may be slow.
    virtual bool has_one_thread() = 0;
    /// How the last hook's call has ended.
    virtual job::LayoutCall::State layout_call() { return {}; }
    /// What a hook's mremap has added that no Call has yet been applied for. Nothing during one.
    virtual std::optional<Range> growth() { return Range{}; }
    /// No raw mremap can add anything in job::kWithoutRawGrowth. It may be slow once.
    virtual bool rules_out_raw_growth() { return false; }
    /// As in job::Remapping.
    virtual bool moves_lose_watch() { return false; }
    /// Called at the end of each `apply`.
    virtual void applied() = 0;
  };

  /// `add` gives each event its record.
  using Record = kept::Record<kept::Event>;
  struct Unmapped {
    Range range;
    /// By LateEvents.
    bool admitted = false;
    Record record;
    /// Set if the kernel has told of it, which it does even if the call then fails.
    std::shared_ptr<UnmapOutcome> outcome;
    bool is_of_hook = false;
    /// Only the look of FailedUnmaps says that it has succeeded.
    bool is_unconfirmed = false;
  };
  struct Discarded {
    Range range;
    Record record;
  };
  struct Moved {
    Range from;
    uintptr_t to;
    bool admitted = false;
    Record record;
  };
  struct Forked {
    MakeChild make_child;
    /// The child's, which `make_child` keeps open.
    int userfaultfd = -1;
    std::optional<Child> child;
    Range uncopied = job::kEverywhere;
    Record record;
  };
  /// Work of the node's own. It is called at each `apply` until it gives true.
  struct Step {
    std::function<bool()> advance;
  };
  using Change = std::variant<Unmapped, Discarded, Moved, Forked, Call, Step>;

  Changes(Slicer& slicer, JobStatus& status, AddressSpace& space, ProcessMemory& memory,
          Loader& loader, Evictor& evictor, Listener& listener);

  void add(Change change);
  /// Goes on with an unmap or a move that an earlier daemon had begun or finished.
  void inherit(const kept::Found<kept::Event>& earlier);
  /// For when nobody is left to answer.
  void drop_calls();
  /// Applies as many as it can now. Call it again when the agent has finished a batch.
  void apply();
  void apply_later() { apply_more_.ask(); }
  /// Makes two pages of the one that has this address in its middle. Faults wait until then.
  void cut_later(uintptr_t address);

  bool empty() const { return queue_.empty(); }
  /// As in Loader. None is applied meanwhile.
  bool is_stalled() { return loader_.is_stalled(); }
  /// The call that is being carried out has met a stall, and is to be carried out again after it.
  void repeat_call() { repeats_call_ = true; }
  /// Many events have come without a moment in which none was on its way. Late ones cannot be told
  /// apart for much longer, and the kernel installs no page meanwhile.
  bool needs_calm() const;
  /// As many again have come, although hooks have been waiting.
  bool is_restless() const;
  /// Counts an event towards those.
  void count_unrest();
  bool has_forks() const;
  bool has_moves() const;
  AreaMap left_by_moves() const;
  bool has_moves_to(Range range) const;

 private:
  bool apply(Unmapped& change);
  bool apply(Discarded& change);
  bool apply(Moved& change);
  bool apply(Forked& change);
  bool apply(const Call& call);
  static bool apply(const Step& step) { return step.advance(); }
  void keep(Change& change) const;
  void keep_overtaken(const Record& move, Range range);
  bool finish(Record& record);
  void forget_late_events();
  /// Nothing while the kernel is busy with an event.
  std::optional<bool> is_late(Range unmapped) const;
  /// By a raw mremap, of which nothing tells.
  bool may_have_grown(Range range) const;
  FailedUnmaps::Others others_near(Range unmapped) const;
  UnmapOutcome outcome_of(Unmapped& change);
  /// For an unmap that has failed. False while it waits.
  bool keep_range(Range range);
  void await_calm();
  bool give_up(const char* reason);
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
  FailedUnmaps failed_unmaps_{space_, memory_};
  LateEvents late_events_;
  /// The events that `late_events_` has heard of, for the next daemon's.
  std::vector<Record> applied_;
  std::vector<kept::Record<kept::Overtaken>> overtaken_;
  kept::Record<kept::Doubt> doubt_;
  size_t events_since_calm_ = 0;
  bool given_up_ = false;
  bool repeats_call_ = false;
  SlicedTask apply_more_;
  Timer await_calm_;
  Timer ask_again_;
};

}  // namespace pagelend::pager
