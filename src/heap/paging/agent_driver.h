#pragma once

#include "heap/paging/changes.h"
#include "heap/paging/evictor.h"

namespace pagelend::pager {

/// Keeps the agent's thread in one process at work. A process whose agent does not answer, or
/// achieves nothing, is parked.
class AgentDriver {
 public:
  /// The way to the agent's thread.
  class Thread : public Orders::Agent {
   public:
    /// Asked before each batch of evictions. True if the thread is wanted for something else.
    virtual bool has_other_work() = 0;
    /// Whether a batch of evictions may wait behind the present one.
    virtual bool may_queue() { return true; }
    /// Whether further threads would leave the program all that it may want to start.
    virtual bool may_hire() { return false; }
    /// Read-only pages leave only once the process's code has been searched.
    virtual void search_code() {}
    virtual bool is_stopped() const = 0;
    /// How often it has slept or stopped.
    virtual uint64_t waits() const = 0;
  };

  AgentDriver(Timers& timers, Quota& quota, JobStatus& status, Residency& residency,
              Evictor& evictor, Changes& changes, job::Control& control, Thread& thread);
  AgentDriver(const AgentDriver&) = delete;
  AgentDriver& operator=(const AgentDriver&) = delete;
  ~AgentDriver();

  Orders& orders() { return orders_; }
  /// Looks for work at the end of this batch of events.
  void wake() { work_.soon(); }
  void wake_in(Duration delay) { work_.start_in(delay); }
  /// While held, our tables lag behind the kernel's, so no order is posted.
  void hold(bool held);
  /// A stalled process can evict nothing, like one whose agent is silent.
  void set_stalled(bool is_stalled);

  /// Call it after posting orders other than evictions.
  void await_batch();
  /// The agent says that it has finished its batch.
  void batch_done();
  /// The agent's answer is overdue, as when its process is frozen.
  bool is_silent() const { return is_silent_; }

 private:
  void work();
  void queue_batch();
  size_t threads_wanted();
  bool is_spared() const;
  void on_silence();
  void end_silence();
  void follow_tracer();
  void set_frozen(bool is_frozen);
  void count_overlooked(size_t pages);
  void rest();
  void count_stuck(size_t pages);
  void stop_evicting();
  void park();
  void unpark();

  Timers& timers_;
  Quota& quota_;
  JobStatus& status_;
  Residency& residency_;
  Evictor& evictor_;
  Changes& changes_;
  Thread& thread_;
  Orders orders_;
  bool held_ = false;
  bool is_stalled_ = false;
  /// The process is parked until the agent has finished its batch.
  bool is_silent_ = false;
  /// As in Quota.
  bool is_frozen_ = false;
  /// Its part of the job's stuck pages.
  size_t stuck_pages_ = 0;
  /// Its part of those that the node does not count.
  size_t overlooked_pages_ = 0;
  /// The silent thread's, when its process was last let grow.
  uint64_t waits_ = 0;
  Time posted_;
  /// Batches that have waited behind others since the agent was last idle.
  size_t queued_ = 0;
  size_t threads_ = 1;
  /// When that number was last reviewed, and what batches have taken since.
  Time reviewed_{};
  Duration worked_{};
  bool may_hire_ = false;
  Time next_question_{};
  Timer work_;
  Timer silence_;
  Timer follow_tracer_;
  Timer unpark_;
};

}  // namespace pagelend::pager
