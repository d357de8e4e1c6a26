#include "ahead/prefetch/ahead_pages.h"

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
  constexpr size_t kMostTogether = 16;
  if (guesses_.urgency != urgency || guesses_.writable != writable ||
      guesses_.addresses.size() == kMostTogether) {
    send_guesses();
  }
  const PageRef page = space_.table().find_unfolded(address);
  if (page && !page->resident() && urgency == Urgency::ahead) foresight_.expect_fetch(page);
  guesses_.urgency = urgency;
  guesses_.writable = writable;
  guesses_.addresses.reserve(kMostTogether);
  guesses_.arrived.reserve(kMostTogether);
  guesses_.addresses.push_back(address);
  guesses_.arrived.push_back(std::move(arrived));
  send_.soon();
}

void AheadPages::send_guesses() {
  Guesses guesses = std::exchange(guesses_, {});
  if (guesses.addresses.empty()) return;
  auto over = [this, addresses = guesses.addresses,
               arrived = std::move(guesses.arrived)](bool any) {
    for (size_t i = 0; i < addresses.size(); ++i) {
      const PageRef page = any ? space_.table().find_unfolded(addresses[i]) : PageRef();
      arrived[i](page && page->resident());
    }
  };
  loader_.guess(std::move(guesses.addresses), at_most(guesses.urgency), guesses.writable,
                std::make_shared<Receipt>(lifetime_.guard(std::move(over))));
}

bool AheadPages::expect_use(uint64_t address, bool write) {
  if (space_.table().is_folded_at(address)) return true;
  const PageRef page = space_.table().find(address);
  if (!page) return true;
  if (page->use.ordered) return false;
  if (write && page->state == Page::State::loading) loader_.expect_write(page);
  if (!page->resident()) return true;
  foresight_.expect_use(page, write);
  return true;
}

void AheadPages::wake(uint64_t address) {
  const uint64_t start = round_down(address, kOsPageBytes);
  memory_.wake({start, start + kOsPageBytes});
}

}  // namespace pagelend::pager
