#pragma once

#include "heap/linux/proc_maps.h"
#include "heap/paging/paging.h"

namespace pagelend::pager {

/// Takes out of a forked child's tables what MADV_DONTFORK and MADV_WIPEONFORK have kept from it.
/// No event reports that advice, so the parent's mappings are read while the fork is held. Only the
/// hook can change it meanwhile, and only once. The child's userfaultfd then shows which came
/// first.
class ForkAdvice {
 public:
  ForkAdvice(AddressSpace& space, ProcessMemory& memory, Paging& paging)
      : space_(space), memory_(memory), paging_(paging) {}

  /// Until `follow`, the node loads no page by itself, since that may be one that was wiped.
  void await() { paging_.loader().set_only_faults(true); }
  /// Applies the parent's advice, but for where the parent has had other mappings since the fork,
  /// or the child shows otherwise. That must not run until `done` has been called.
  void follow(const std::vector<KernelMapping>& parents, std::span<const Range> replaced,
              const std::function<void()>& done);
  /// The parent's mappings cannot be seen, so the child must never be served.
  void give_up();
  bool is_unknown() const { return is_unknown_; }

 private:
  void compare_rest(const std::function<void()>& done);
  /// The area is as the tables had it at the fork. False if it has met a stall, and is to be
  /// repeated.
  bool compare_with_child(const Area& before, const KernelMapping& parents);
  PageRef resident_page_in(Range range);
  void apply();

  AddressSpace& space_;
  ProcessMemory& memory_;
  Paging& paging_;
  /// Areas as they were, each with the parent's mapping.
  std::vector<std::pair<Area, KernelMapping>> uncompared_;
  /// For the last of those.
  std::shared_ptr<const ProcessMemory::Filled> late_;
  bool is_unknown_ = false;
};

}  // namespace pagelend::pager
