#include "heap/prefetch/ahead_pages.h"

namespace pagelend::pager {

// Wrong guesses must not unfold the tables of what a forked child never uses.
std::optional<uint64_t> AheadPages::evicted(uint64_t address) {
  if (space_.table().is_folded_at(address)) return std::nullopt;
  if (loader_.paused() || !loader_.is_worth_prefetching(address)) return std::nullopt;
  const PageRef page = space_.page_at(address);
  return page ? std::optional(page.range().start) : std::nullopt;
}

// While there is idle memory, long reads move pages there, and scattered ones would hold them up.
Urgency AheadPages::at_most(Urgency urgency) {
  return placement_.would_place(kAgeBuckets - 1) ? Urgency::guess : urgency;
}

void AheadPages::foresee(std::span<const uint64_t> hints) {
  foresight_.foresee(hints, at_most(Urgency::ahead));
}

void AheadPages::prefetch(uint64_t address, Urgency urgency, bool writable, Arrived arrived) {
  loader_.guess({address}, at_most(urgency), writable,
                std::make_shared<Receipt>(std::move(arrived)));
}

bool AheadPages::expect_use(uint64_t address, bool write) {
  if (space_.table().is_folded_at(address)) return true;
  const PageRef page = space_.table().find(address);
  if (!page) return true;
  if (write && page->state == Page::State::loading) loader_.expect_write(page);
  if (!page->resident() || page->use.ordered) return !page->use.ordered;
  foresight_.expect_use(page, write);
  return true;
}

void AheadPages::wake(uint64_t address) {
  const uint64_t start = round_down(address, kOsPageBytes);
  memory_.wake({start, start + kOsPageBytes});
}

}  // namespace pagelend::pager
