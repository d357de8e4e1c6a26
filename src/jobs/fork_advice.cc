#include "jobs/fork_advice.h"

#include "heap/unpaged/adopter.h"

namespace pagelend::pager {

using Status = ProcessMemory::Status;

void ForkAdvice::follow(const std::vector<KernelMapping>& parents, std::span<const Range> replaced,
                        const std::function<void()>& done) {
  std::vector<Area> unchanged;
  for (const Range range : replaced)
    std::ranges::copy(space_.areas().within(range), std::back_inserter(unchanged));
  for (const KernelMapping& mapping : parents) {
    const std::vector<Area> areas = space_.areas().within(mapping.range);
    take_fork_advice(space_, mapping);
    for (const Area& area : areas) {
      const auto overlaps = [&](Range range) { return range.overlaps(area.range); };
      if (std::ranges::none_of(replaced, overlaps)) uncompared_.emplace_back(area, mapping);
    }
  }
  for (const Area& area : unchanged) {
    space_.set_fork_advice(area.range, area.wiped_on_fork ? MADV_WIPEONFORK : MADV_KEEPONFORK);
    space_.set_fork_advice(area.range, area.omitted_on_fork ? MADV_DONTFORK : MADV_DOFORK);
  }
  compare_rest(done);
}

void ForkAdvice::compare_rest(const std::function<void()>& done) {
  for (; !uncompared_.empty(); uncompared_.pop_back()) {
    const auto& [area, mapping] = uncompared_.back();
    if (!compare_with_child(area, mapping))
      return paging_.loader().after_stall([this, done] { compare_rest(done); });
  }
  apply();
  done();
}

// Advice that the tables lacked may have come before the copy or after it.
bool ForkAdvice::compare_with_child(const Area& before, const KernelMapping& parents) {
  const auto is_put_off = [this](Status status) {
    return status == Status::late || (status == Status::busy && !memory_.has_event());
  };
  if (before.omitted_on_fork || parents.has_flag("dc")) {
    const Status status =
        memory_.status_at({before.range.start, before.range.start + kOsPageBytes});
    if (is_put_off(status)) return false;
    space_.set_fork_advice(before.range, status == Status::unmapped ? MADV_DONTFORK : MADV_DOFORK);
    if (status == Status::unmapped) return true;
  }
  if (before.file || before.wiped_on_fork == parents.has_flag("wf")) return true;
  // What is missing of a resident page reads as zeros, whether it has been wiped or not.
  const PageRef page = resident_page_in(before.range);
  if (!page && !late_) return true;
  const ProcessMemory::Filled filled = late_ ? *late_ : memory_.zero(page.range());
  late_ = filled.late;
  if (filled.status == Status::done)
    space_.set_fork_advice(before.range, filled.overlap ? MADV_KEEPONFORK : MADV_WIPEONFORK);
  return !is_put_off(filled.status);
}

PageRef ForkAdvice::resident_page_in(Range range) {
  for (Chunk* chunk : space_.table().overlapping_as_they_are(range)) {
    for (PageRef page{chunk->is_folded() ? nullptr : chunk}; page; page = page.next()) {
      if (page->resident() && page.range().within(range) == page.range()) return page;
    }
  }
  return {};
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
