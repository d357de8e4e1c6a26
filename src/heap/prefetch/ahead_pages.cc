#include "heap/prefetch/ahead_pages.h"

namespace pagelend::pager {

// Wrong guesses must not unfold the tables of what a forked child never uses.
std::optional<uint64_t> AheadPages::evicted(uint64_t address) {
  if (space_.table().is_folded_at(address)) return std::nullopt;
  if (loader_.paused() || !loader_.is_worth_prefetching(address)) return std::nullopt;
  const PageRef page = space_.page_at(address);
  return page ? std::optional(page.range().start) : std::nullopt;
}

void AheadPages::prefetch(uint64_t address, Urgency urgency, bool writable, Arrived arrived) {
  // While there is idle memory, long reads move pages there, and scattered ones would hold them up.
  if (placement_.would_place(kAgeBuckets - 1)) urgency = Urgency::guess;
  loader_.guess({address}, urgency, writable, std::make_shared<Receipt>(std::move(arrived)));
}

bool AheadPages::expect_use(uint64_t address, bool write) {
  if (space_.table().is_folded_at(address)) return true;
  const PageRef page = space_.table().find(address);
  if (!page) return true;
  if (write && page->state == Page::State::loading) loader_.expect_write(page);
  if (!page->resident() || page->use.ordered) return !page->use.ordered;
  space_.residency().keep(page);
  space_.residency().touch(page);
  if (write && page->state == Page::State::clean && !page.is_read_only() && !loader_.paused()) {
    // If that fails, the write faults after all.
    space_.make_dirty(page);
    memory_.unprotect(page.range());
  }
  return true;
}

}  // namespace pagelend::pager
