#pragma once

#include "heap/linux/blocking_calls.h"
#include "heap/paging/job_status.h"
#include "heap/unpaged/grant.h"
#include "heap/unpaged/unpaged_charges.h"

namespace pagelend::pager {

/// Compares a process's size, as /proc gives it, with what the pager has put there. What cannot be
/// paged is charged to the job all the same, and is named in the
/// job's report. Mappings are read in the blocking pool, since that can take long and waits for the
/// process.
class UnpagedWatch {
 public:
  /// Of the process's mappings that the kernel has.
  struct Files {
    /// Those that are charged for already.
    size_t paid_bytes = 0;
    /// Some others have gone back to the kernel, could not be paged, or no longer fit.
    bool has_unpaid = false;
  };

  /// If the program makes raw calls, anonymous memory that is found outside the pager is adopted.
  /// `files` is told at each look how much of all files is resident.
  UnpagedWatch(Timers& timers, Slicer& slicer, BlockingCalls blocking, UnpagedCharges& charges,
               JobStatus& status, AddressSpace& space, const Loader& loader, Adopter& adopter,
               Grant& grant, ProcessHandle process, bool makes_raw_calls,
               std::function<Files(size_t)> files);

  UnpagedWatch(const UnpagedWatch&) = delete;
  UnpagedWatch& operator=(const UnpagedWatch&) = delete;
  ~UnpagedWatch() { charges_.set(part_, 0); }

  /// A page that it has found outside the pager is being adopted.
  void lose_page() { charges_.set(part_, part_.wanted - std::min<size_t>(part_.wanted, 1)); }

 private:
  size_t bytes_in_transit() const;
  size_t bytes_outside(const ProcessSize& size, size_t paid_bytes) const;
  size_t bytes_of_stack_tops(const ProcessSize& size) const;
  bool adopts() const { return makes_raw_calls_ && !grant_.is_open(); }
  void charge_stack_tops();
  void check();
  template <class Look, class Use>
  void look(Look look, Use use);
  void warn_of_shared_memory(const std::vector<KernelMapping>& unpaged);
  void inspect(const std::vector<KernelMapping>& mappings);

  BlockingCalls blocking_;
  UnpagedCharges& charges_;
  JobStatus& status_;
  AddressSpace& space_;
  const Loader& loader_;
  Adopter& adopter_;
  Grant& grant_;
  ProcessHandle process_;
  bool makes_raw_calls_;
  std::function<Files(size_t)> files_;
  /// What the last look found outside the pager.
  size_t outside_ = 0;
  /// The same for the last one that found no unpaid file, or else for the first.
  std::optional<size_t> outside_without_files_;
  /// Bytes outside the pager that call for no closer look.
  size_t explained_;  // NOLINT(modernize-use-default-member-init): its constant is the source's.
  UnpagedCharges::Part part_;
  /// In pages, as the last look estimated them.
  size_t stack_tops_ = 0;
  bool awaits_room_ = false;
  /// While an inspection is under way, the bytes that called for it.
  std::optional<size_t> unexplained_;
  size_t looking_ = 0;
  SlicedTask check_;
  Timer next_check_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
