#pragma once

#include "pager/unpaged/grant.h"
#include "pager/unpaged/kernel_files.h"
#include "pager/unpaged/remapper.h"

namespace pagelend::pager {

/// Follows the mappings of files that one process has left with the kernel, and pages them when
/// they are due. One that a raw system call has changed, or that cannot be replaced, stays the
/// kernel's and is no longer paid for.
class TakeOver {
 public:
  /// `paged` is called whenever a file has been paged.
  TakeOver(Timers& timers, AddressSpace& space, Grant& grant, JobStatus& status, Faults& faults,
           std::function<void()> paged);

  void inherit(const TakeOver& parent) { mappings_.copy_from(parent.mappings_); }
  /// For a mapping that an earlier daemon had left with the kernel.
  void inherit(Range range, std::shared_ptr<KernelMappings::Mapping> mapping) {
    mappings_.add(range, std::move(mapping));
  }
  /// Null while the process has no agent.
  void use(Remapper* remapper);
  /// For the process's next Call::Kind::leave_file.
  void offer(std::shared_ptr<KernelMappings::Mapping> mapping) { offered_ = std::move(mapping); }
  /// Call it for each call of the agent's. False if it lacks its offer, which an earlier daemon
  /// had.
  bool follow(const Call& call);
  /// Call it when paged files are about to go back to the kernel, so that they are paged again.
  void follow_wanted_files();
  void page_due_files();
  size_t left_bytes() const { return mappings_.bytes(); }
  bool has_unpaid_files() const { return mappings_.any_has_writer() || given_back_.size() > 0; }

 private:
  std::vector<Remapper::Replacement> plan(const std::vector<KernelMapping>& actual);
  void note_giving_back(Range range);

  /// Paged files that have gone back to the kernel at the program's own wish, and those that a
  /// tracer has kept there.
  AreaMap given_back_;
  AddressSpace& space_;
  Grant& grant_;
  JobStatus& status_;
  Faults& faults_;
  std::function<void()> paged_;
  Remapper* remapper_ = nullptr;
  KernelMappings mappings_{space_.record().id()};
  std::shared_ptr<KernelMappings::Mapping> offered_;
  Timer await_heap_;
};

}  // namespace pagelend::pager
