#pragma once

#include "os/process_handle.h"
#include "pager/linux/blocking_calls.h"
#include "pager/linux/proc_maps.h"
#include "pager/paging/paging.h"

namespace pagelend::pager {

/// Takes out of a forked child's tables what MADV_DONTFORK and MADV_WIPEONFORK have kept from it.
/// No event reports that advice, and another thread's raw call can change it before the parent's
/// mappings are read. So the child's own mappings decide, unless it needs an answer before it has
/// an agent, and so before anybody knows its pid. Until then its userfaultfd shows a part of them.
class ForkAdvice {
 public:
  ForkAdvice(BlockingCalls blocking, AddressSpace& space, ProcessMemory& memory, Paging& paging,
             kept::Id process)
      : blocking_(blocking), space_(space), memory_(memory), paging_(paging), process_(process) {}

  /// The child's first act will be to start its agent.
  void await_agent();
  /// Notes the parent's advice, but for where the parent has had other mappings since the fork,
  /// or the child shows otherwise. That must not have run yet.
  void follow(const std::vector<KernelMapping>& parents, std::span<const Range> replaced);
  /// The parent's mappings cannot be seen, so the child must never be served.
  void give_up();
  bool is_unknown() const { return is_unknown_; }
  /// The child is about to be served, so it gets what its parent's advice says.
  void before_event();
  void before_fault(uintptr_t address);
  /// The child has got its agent, which may have mapped the memfd `control` where something was
  /// omitted. `hold` keeps its program from giving advice of its own.
  void ask_child(const ProcessHandle& child, uint64_t control, std::shared_ptr<void> hold);

 private:
  /// The area is as the tables had it at the fork.
  void compare_with_child(const Area& before, const KernelMapping& parents);
  /// Nothing if the parent had no resident page there.
  std::optional<bool> is_wiped_in_child(Range range);
  void take_childs(const std::vector<KernelMapping>& mappings, uint64_t control);
  void apply();

  BlockingCalls blocking_;
  AddressSpace& space_;
  ProcessMemory& memory_;
  Paging& paging_;
  kept::Id process_;
  kept::Record<kept::UndecidedAdvice> undecided_;
  bool has_asked_ = false;
  bool is_unknown_ = false;
  std::optional<std::vector<KernelMapping>> answer_;
  Lifetime lifetime_;
};

}  // namespace pagelend::pager
