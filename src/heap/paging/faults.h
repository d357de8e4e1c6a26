#pragma once

#include <tsl/robin_set.h>

#include "heap/paging/evictor.h"
#include "heap/paging/fresh_mappings.h"
#include "heap/paging/loader.h"
#include "heap/prefetch/streaks.h"
#include "heap/prefetch/streams.h"
#include "heap/prefetch/write_habit.h"
#include "heap/shards/desk.h"

namespace pagelend::pager {

/// Serves one process's page faults. A fault may be stale by the time that it is served: waking its
/// thread is always right, since that faults again if it has to.
class Faults {
 public:
  /// Hears of the faults that take more than paging.
  class Listener {
   public:
    virtual ~Listener() = default;
    /// A fault has come from memory that we were not told of.
    virtual void unknown_memory(uintptr_t address) = 0;
    /// The mapping must go back to the kernel, which then refuses the write in its usual way.
    virtual void wrote_to_file(uintptr_t address) = 0;
  };

  /// `staging` is the agent's staging area.
  Faults(Timers& timers, Quota& quota, JobStatus& status, AddressSpace& space,
         ProcessMemory& memory, Loader& loader, Evictor& evictor, Range staging,
         Listener& listener);

  /// It has Streams from the start.
  Predictors& predictors() { return predictors_; }
  FreshMappings& fresh_mappings() { return fresh_mappings_; }

  void serve(const Fault& fault, Charge charge = {});
  /// Call it when the agent has finished a batch, the loader has resumed or the process is
  /// unparked.
  void serve_held();
  /// A shard serves this one, and the predictors hear of it.
  void hear(const PageMissed& missed);
  /// As in ShardCommons.
  uint32_t clean_period() const { return misses_forked_ ? 1 : write_habit_.trial_period(); }

  /// Called when a fault begins to wait for memory.
  std::function<void()> awaits_memory = [] {};
  /// Called with an address at which a page must be cut. A fault is held until then.
  std::function<void(uintptr_t)> needs_cut;
  bool any_awaits_memory() const { return awaiting_memory_ > 0; }
  /// From now on, the reads of just these threads get their pages even as an excess.
  void exempt(std::vector<pid_t> threads);

  /// Memory that is watched and has no area is taken for fresh zeros, which a raw mremap has added
  /// to a mapping. From now on it may be something else, so a fault on it ends the job.
  void suspect_files() { suspicion() = std::max(suspicion(), Suspicion::file); }
  void suspect_fork() { suspicion() = Suspicion::fork; }
  void inherit(const Faults& parent) { suspicion() = parent.suspicion(); }

 private:
  static constexpr char kGrewFile[] = "it grew a file mapping behind the C library's back";
  static constexpr char kOvertookFork[] =
      "a child needs memory that a raw system call changed while another thread was inside fork";
  static constexpr char kMayHaveSurvived[] =
      "it needs memory where an unmap by a raw system call may have failed";

  using Suspicion = kept::Space::Suspicion;

  Suspicion& suspicion() const { return space_.record()->suspicion; }
  /// Nothing while the kernel is busy, as with `may_have_guard`.
  std::optional<bool> is_anonymous_growth(Range half);
  /// Of faults that wait for memory, and again of those that are held.
  static constexpr size_t kMaxWaiting = 4096;

  struct HashOfFault {
    size_t operator()(const Fault& fault) const {
      return mix(fault.address + static_cast<uint64_t>(fault.thread));
    }
  };

  bool is_exempt(const Fault& fault) const;
  void hold(const Fault& fault);
  void hold_briefly(const Fault& fault);
  void serve_staging(const Fault& fault);
  void serve_unknown(const Fault& fault);
  void serve_absent(const Fault& fault, PageRef page, Charge charge);
  void wait_for_memory(const Fault& fault, size_t pages);
  void fill_with_zeros(const Fault& fault, PageRef faulted, Charge charge);
  std::optional<bool> may_have_guard(Range page);
  ProcessMemory::Status fill_run(Streaks::Run pages, PageRef faulted, Charge& charge);
  void count_filled(Range run, uintptr_t faulted, const ProcessMemory::Filled& filled,
                    Charge& charge);
  void fill_around(PageRef faulted);
  void make_writable(const Fault& fault, PageRef faulted);
  void serve_surprise(const Fault& fault, PageRef page);

  Timers& timers_;
  Quota& quota_;
  JobStatus& status_;
  AddressSpace& space_;
  ProcessMemory& memory_;
  Loader& loader_;
  Evictor& evictor_;
  Range staging_;
  Listener& listener_;
  Streams streams_;
  Predictors predictors_;
  WriteHabit write_habit_;
  bool misses_forked_ = false;
  FreshMappings fresh_mappings_;
  Streaks first_touches_;
  Streaks first_writes_;
  std::vector<Fault> held_;
  std::vector<pid_t> exempt_;
  size_t awaiting_memory_ = 0;
  /// The faults of both kinds. A system call that has a signal waiting cannot sleep, and repeats
  /// its fault a million times a second.
  tsl::robin_set<Fault, HashOfFault> waiting_;
  /// Some faults have been dropped, so every thread must be woken to fault again.
  bool overflowed_ = false;
  Timer retry_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
