#include "pager/jobs/fork_advice.h"

#include "pager/unpaged/adopter.h"

namespace pagelend::pager {

using Status = ProcessMemory::Status;

void ForkAdvice::await_agent() {
  undecided_ = {process_, {}};
  paging_.loader().set_only_faults(true);
}

void ForkAdvice::follow(const std::vector<KernelMapping>& parents,
                        std::span<const Range> replaced) {
  std::vector<Area> unchanged;
  for (const Range range : replaced)
    std::ranges::copy(space_.areas().within(range), std::back_inserter(unchanged));
  for (const KernelMapping& mapping : parents) {
    const std::vector<Area> areas = space_.areas().within(mapping.range);
    take_fork_advice(space_, mapping);
    for (const Area& area : areas) {
      const auto overlaps = [&](Range range) { return range.overlaps(area.range); };
      if (std::ranges::none_of(replaced, overlaps)) compare_with_child(area, mapping);
    }
  }
  for (const Area& area : unchanged) {
    space_.set_fork_advice(area.range, area.wiped_on_fork ? MADV_WIPEONFORK : MADV_KEEPONFORK);
    space_.set_fork_advice(area.range, area.omitted_on_fork ? MADV_DONTFORK : MADV_DOFORK);
  }
  if (!undecided_) apply();
}

// Advice that the tables lacked may have come before the copy or after it.
void ForkAdvice::compare_with_child(const Area& before, const KernelMapping& parents) {
  if (before.omitted_on_fork || parents.has_flag("dc")) {
    const Range half{before.range.start, before.range.start + kOsPageBytes};
    const bool is_omitted = memory_.status_at(half) == Status::unmapped;
    space_.set_fork_advice(before.range, is_omitted ? MADV_DONTFORK : MADV_DOFORK);
    if (is_omitted) return;
  }
  if (before.file || before.image || before.wiped_on_fork == parents.has_flag("wf")) return;
  if (const std::optional<bool> is_wiped = is_wiped_in_child(before.range))
    space_.set_fork_advice(before.range, *is_wiped ? MADV_WIPEONFORK : MADV_KEEPONFORK);
}

// What is missing of a resident page reads as zeros, whether it has been wiped or not.
std::optional<bool> ForkAdvice::is_wiped_in_child(Range range) {
  for (Chunk* chunk : space_.table().overlapping_as_they_are(range)) {
    for (PageRef page{chunk->is_folded() ? nullptr : chunk}; page; page = page.next()) {
      if (!page->resident() || page.range().within(range) != page.range()) continue;
      const ProcessMemory::Filled filled = memory_.zero(page.range());
      return filled.status == Status::done ? std::optional(!filled.overlap) : std::nullopt;
    }
  }
  return std::nullopt;
}

void ForkAdvice::give_up() {
  is_unknown_ = true;
  paging_.loader().set_only_faults(true);
  paging_.changes().apply();
}

void ForkAdvice::before_event() {
  if (undecided_ && !has_asked_) apply();
}

// A child may never get an agent. It can grow a mapping into what was omitted, without an event.
void ForkAdvice::before_fault(uintptr_t address) {
  if (!undecided_ || has_asked_) return;
  // The other half of its page is loaded too.
  const Range near{address - std::min(address, kOsPageBytes), address + kOsPageBytes + 1};
  const auto has_advice = [](const Area& area) {
    return area.wiped_on_fork || area.omitted_on_fork;
  };
  if (std::ranges::none_of(space_.areas().within(near), has_advice)) return;
  apply();
  paging_.changes().apply();
}

void ForkAdvice::ask_child(const ProcessHandle& child, uint64_t control,
                           std::shared_ptr<void> hold) {
  if (!undecided_ || std::exchange(has_asked_, true)) return;
  paging_.queue_step([this, control, hold = std::move(hold)] {
    if (!answer_) return false;
    take_childs(*std::exchange(answer_, {}), control);
    apply();
    return true;
  });
  blocking_.fetch([child] { return read_mappings(child, "smaps"); },
                  lifetime_.guard([this](const std::vector<KernelMapping>& mappings) {
                    answer_ = mappings;
                    paging_.changes().apply();
                  }));
}

void ForkAdvice::take_childs(const std::vector<KernelMapping>& mappings, uint64_t control) {
  if (mappings.empty()) return;
  uintptr_t end = 0;
  for (const KernelMapping& mapping : mappings) {
    if (mapping.shared && mapping.file.second == control) continue;
    if (end < mapping.range.start)
      space_.set_fork_advice({end, mapping.range.start}, MADV_DONTFORK);
    take_fork_advice(space_, mapping);
    end = mapping.range.end;
  }
}

void ForkAdvice::apply() {
  for (const Area& area : space_.areas().within(job::kEverywhere)) {
    if (area.omitted_on_fork) paging_.changes().add(Changes::Unmapped{area.range});
    if (area.wiped_on_fork) paging_.changes().add(Changes::Discarded{area.range});
  }
  undecided_ = {};
  // It resumes once those changes have been applied.
  if (!paging_.changes().empty()) paging_.loader().pause();
  paging_.loader().set_only_faults(false);
}

}  // namespace pagelend::pager
