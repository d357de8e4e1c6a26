#pragma once

#include "heap/limits/quota.h"
#include "heap/linux/blocking_calls.h"
#include "heap/paging/job_status.h"
#include "heap/paging/paging.h"
#include "heap/unpaged/adopter.h"
#include "heap/unpaged/shared_blocks.h"
#include "heap/unpaged/untouched_blocks.h"

namespace pagelend::pager {

/// Leaves a process's anonymous memory with the kernel for as long as all that it could write fits
/// in the node. That much is reserved, but for UntouchedBlocks, and the agent asks before it maps
/// more. When it does not fit, or the memory is wanted back, the pager takes the process over for
/// good.
class Grant {
 public:
  Grant(Timers& timers, BlockingCalls blocking, Memory& memory, Quota& quota, JobStatus& status,
        Adopter& adopter, Userfault& userfault, bool makes_raw_calls, Paging& paging);

  Grant(const Grant&) = delete;
  Grant& operator=(const Grant&) = delete;
  ~Grant() { count_used(0); }

  /// As ProcessLanes::settle.
  std::function<bool()> settle_lanes = [] { return true; };

  /// None of the process's memory is paged.
  bool is_kernels() const { return manager_ == Manager::kernel; }
  /// The memory is, or is still, the kernel's in part.
  bool is_open() const { return manager_ != Manager::node; }
  /// What has not been adopted yet is charged as memory outside the pager.
  bool has_lapsed() const { return has_lapsed_ && is_open(); }
  /// What is reserved for it, alone or with its relatives.
  size_t covered_pages() const { return pages() + shared_blocks_.pages(); }
  /// Gives up the reservation for one page that is being adopted, in the order of addresses. False
  /// if room must be made first: the process shares the page, or its reservation is used up.
  bool prepay(uintptr_t address);

  /// For the next daemon. It counts once it has been given an owner.
  kept::Record<kept::Grant>& record() { return record_; }
  /// Goes on from an earlier daemon's. Nothing is reserved until `reserve_inherited`.
  void inherit(const kept::Found<kept::Grant>& earlier, size_t adopted_pages,
               SharedBlocks::Known& shared);
  void reserve_inherited();
  /// Call it for a forked child. Gives the pages that were reserved for it in vain, and are free.
  size_t inherit(Grant& parent);
  /// `shared` lasts until `detach`.
  void attach(job::Grant& shared, const ProcessHandle& process);
  void detach();

  /// Has the pager take the process over, unless it has. That is done once it is no longer open.
  void take_over();
  /// False if the call is for the pager to carry out now. Otherwise it is answered or passed on
  /// later.
  bool intercept(const Call& call);
  /// False if the pager is to serve this write to protected memory.
  bool intercept_write(uintptr_t address);
  /// The same for a missing page of memory that the pager does not know.
  bool intercept_touch(uintptr_t address);
  /// What was in the range has gone, or is no longer shared with children.
  void forget(Range range);
  /// The range is no longer mapped.
  void unmapped(Range range);
  /// The kernel has reported that it is about to empty the range.
  void discarding(Range range);
  /// What a hook is emptying at present. The pager forgets those pages before the kernel does.
  Range discarded() const {
    return shared_ != nullptr ? Range{shared_->discard_start, shared_->discard_end} : Range{};
  }
  /// Call it now and then. It follows growth that no hook has seen, and gives back what is unused.
  void review(const ProcessSize& size);

 private:
  using Manager = job::Grant::Manager;

  void set_manager(Manager manager);
  void add_array(Range range);
  void reserve_first();
  size_t pages() const { return reservation_.pages(); }
  void spend(size_t pages) { reservation_.shrink(pages); }
  size_t pages_for(const ProcessSize& size, size_t more_bytes) const;
  size_t slack_for(size_t pages) const;
  size_t own_pages_in(const ProcessSize& size) const;
  void count_used(size_t pages);
  void publish(size_t pages);
  void publish() { publish(pages()); }
  bool is_walk(uintptr_t page);
  void reserve(Range range, bool opens);
  void cover(size_t more_bytes);
  void cover_mapping(Range mapping);
  bool is_worth_a_look(size_t pages, size_t part_of_spare) const;
  void prepare_fork(bool may_protect);
  void watch_untouched();
  void reserve_for_child();
  void finish(bool fits, int64_t result = 0);
  void lapse();
  bool is_wasteful() const;
  void shrink_to_need();
  void await_hooks();
  void release_all();
  void on_taken_over();

  Timers& timers_;
  BlockingCalls blocking_;
  Memory& memory_;
  Quota& quota_;
  JobStatus& status_;
  Adopter& adopter_;
  Userfault& userfault_;
  bool makes_raw_calls_;
  Paging& paging_;
  Manager manager_ = Manager::kernel;
  kept::Record<kept::Grant> record_{kept::kNobody, {static_cast<uint64_t>(manager_)}};
  /// From an earlier daemon, whose reservation has gone with it.
  bool is_inherited_ = false;
  /// The pages that the earlier one had taken over.
  size_t adopted_pages_ = 0;
  bool awaits_other_jobs_ = false;
  bool has_lapsed_ = false;
  bool is_forked_ = false;
  bool is_searching_ = false;
  /// The last look for a walk has met a stall.
  bool has_looked_in_vain_ = false;
  job::Grant* shared_ = nullptr;
  ProcessHandle process_;
  /// The program's large static arrays, which the kernel has mapped and nothing marks.
  std::vector<Range> arrays_;
  std::vector<kept::Record<kept::Array>> kept_arrays_;
  /// The call that waits for us.
  std::optional<Call> call_;
  Reservation reservation_;
  Reservation for_children_;
  SharedBlocks shared_blocks_;
  UntouchedBlocks untouched_;
  /// Threads that are about to fork.
  size_t forks_ = 0;
  /// Its part of the job's touched pages, and when that last rose.
  size_t used_pages_ = 0;
  Time grew_at_;
  Time revoked_at_;
  Timer await_hooks_;
  Timer expire_forks_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
