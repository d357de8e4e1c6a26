#pragma once

#include "heap/paging/agent_driver.h"
#include "heap/paging/changes.h"
#include "heap/paging/faults.h"
#include "heap/shards/shards.h"

namespace pagelend::pager {

/// Pages one process. It reads the kernel's messages, and passes faults to Faults, and events and
/// the agent's calls to Changes. Faults wait while changes do. It does no I/O of its own, so the
/// simulator runs it as the daemon does.
class Paging : Changes::Listener, Shards::Listener {
 public:
  /// The process that is paged. None of these may destroy the Paging.
  class Listener : public Faults::Listener {
   public:
    /// While false, `read_messages` need not be called although messages wait.
    virtual void set_reading(bool wanted) = 0;
    /// While false, the page tables may lag behind the kernel's mappings.
    virtual void set_current(bool current) = 0;
    /// Sees each event as it is read. False if the process's memory is not paged.
    virtual bool admit_event(const KernelMessage& event) = 0;
    /// Follows the events of each read.
    virtual void events_read() = 0;
    /// True if the fault is no thread's of the program, but a scout's, and needs nothing more.
    virtual bool turns_away(const Fault& /*fault*/) { return false; }
    /// False if no fault may be served that `admit_fault` has not seen.
    virtual bool allows_shards() { return true; }
    /// These two give false if they have seen to it. A call comes when no event is on its way.
    virtual bool admit_fault(Fault& fault) = 0;
    virtual bool admit_call(const Call& call) = 0;
    /// Takes over a child's userfaultfd. The result is called when it is the fork's turn.
    virtual Changes::MakeChild forked(int userfaultfd) = 0;
    /// What the range held is about to go.
    virtual void vacating(Range range) = 0;
    /// Of the program, besides the agent's. It may be slow.
    virtual bool has_one_thread() = 0;
    virtual bool rules_out_raw_growth() { return false; }
    /// It is the call's turn. `answer` must follow.
    virtual void carry_out(const Call& call) = 0;
    /// As many changes as could be have been applied. Faults that they held up are served between
    /// these two.
    virtual void changes_applied() = 0;
    virtual void held_faults_served() = 0;
  };

  /// The agent's calls come as faults on the page at `address`, which is answered with `number`.
  struct Doorbell {
    uintptr_t address;
    uint64_t number;
    /// Of the agent's staging area, which follows that page.
    size_t staging_bytes = 0;

    Range page() const { return {address, address + kOsPageBytes}; }
    Range staging() const { return {page().end, page().end + staging_bytes}; }
  };

  Paging(Slicer& slicer, Quota& quota, JobStatus& status, AddressSpace& space,
         ProcessMemory& memory, Doorbell doorbell, Listener& listener);
  Paging(const Paging&) = delete;
  Paging& operator=(const Paging&) = delete;
  ~Paging() override = default;

  AddressSpace& space() { return space_; }
  Loader& loader() { return loader_; }
  Evictor& evictor() { return evictor_; }
  Faults& faults() { return faults_; }
  Changes& changes() { return changes_; }
  Shards& shards() { return shards_; }
  /// Null while the process has no agent.
  AgentDriver* agent() { return agent_ ? &*agent_ : nullptr; }

  /// The process has an agent from now on. Both arguments last until `detach`.
  void attach(job::Control& control, AgentDriver::Thread& thread);
  /// Settles the agent's orders, and forgets it.
  void detach();

  /// Hears again the events that an earlier daemon had not finished with: `recorded`, and then
  /// `unheard`. `child` gives a fork's userfaultfd for its number there, or a negative one if that
  /// fork has been followed.
  void inherit_events(const std::vector<kept::Found<kept::Event>>& recorded,
                      const std::vector<KernelMessage>& unheard,
                      const std::function<int(int32_t)>& child);

  /// Adds a Changes::Step to a process that has an agent. Nothing is loaded or evicted until then.
  void queue_step(std::function<bool()> advance);

  /// Call it while the kernel has messages.
  void read_messages();
  /// Ends the call that is being carried out. With nothing, that is repeated after a stall.
  void answer(std::optional<int64_t> result);
  /// These two carry out the calls of their names, and give the result.
  std::optional<int64_t> map(const Area& area);
  std::optional<int64_t> grow(Range range);

 private:
  /// A copy of the agent's job::LayoutCall.
  struct HookNote {
    job::LayoutCall::State state{};
    Range from;
    Range to;
  };

  bool is_of_hook(Range unmapped, const HookNote& before);
  void vacating(Range range) override;
  void carry_out(const Call& call) override { listener_.carry_out(call); }
  bool has_one_thread() override { return listener_.has_one_thread(); }
  job::LayoutCall::State layout_call() override;
  std::optional<Range> growth() override;
  bool moves_lose_watch() override { return agent_ && agent_->orders().moves_lose_watch(); }
  bool rules_out_raw_growth() override { return listener_.rules_out_raw_growth(); }
  void applied() override;
  bool may_lend() override;
  void shards_rest() override { changes_.apply(); }
  bool handed_back(const Fault& fault) override;
  bool missed(const PageMissed& miss) override;
  uint32_t clean_period() override { return faults_.clean_period(); }
  HookNote hook_note();
  /// `before` is from before the event was read.
  void hear(const KernelMessage& event, const HookNote& before);
  void on_event(KernelMessage event, const HookNote& before);
  void on_fault(Fault fault);
  void on_doorbell();
  void ring_back();
  /// False if it must be repeated.
  bool give_to_lanes(Range added);

  Timers& timers_;
  Quota& quota_;
  JobStatus& status_;
  AddressSpace& space_;
  ProcessMemory& memory_;
  Doorbell doorbell_;
  Listener& listener_;
  Loader loader_;
  Evictor evictor_;
  Faults faults_;
  Changes changes_;
  Shards shards_;
  std::optional<AgentDriver> agent_;
  /// The agent's present call is being carried out.
  bool has_heard_call_ = false;
  Timer hear_call_;
  Timer ring_back_;
};

}  // namespace pagelend::pager
