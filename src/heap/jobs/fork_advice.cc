#include "heap/jobs/fork_advice.h"

#include "heap/unpaged/adopter.h"

namespace pagelend::pager {

using Status = ProcessMemory::Status;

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
  apply();
}

// Advice that the tables lacked may have come before the copy or after it.
void ForkAdvice::compare_with_child(const Area& before, const KernelMapping& parents) {
  if (before.omitted_on_fork || parents.has_flag("dc")) {
    const Range half{before.range.start, before.range.start + kOsPageBytes};
    const bool is_omitted = memory_.status_at(half) == Status::unmapped;
    space_.set_fork_advice(before.range, is_omitted ? MADV_DONTFORK : MADV_DOFORK);
    if (is_omitted) return;
  }
  if (before.file || before.wiped_on_fork == parents.has_flag("wf")) return;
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
  paging_.changes().apply();
}

void ForkAdvice::apply() {
  for (const Area& area : space_.areas().within(job::kEverywhere)) {
    if (area.omitted_on_fork) paging_.changes().add(Changes::Unmapped{area.range});
    if (area.wiped_on_fork) paging_.changes().add(Changes::Discarded{area.range});
  }
  // It resumes once those changes have been applied.
  if (!paging_.changes().empty()) paging_.loader().pause();
  paging_.loader().set_only_faults(false);
}

}  // namespace pagelend::pager
