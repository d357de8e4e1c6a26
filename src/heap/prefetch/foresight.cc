#include "heap/prefetch/foresight.h"

namespace pagelend::pager {
namespace {

/// About a round trip.
constexpr Duration kLookInterval = 200us;
/// Nothing tells of another's load that has been given up.
constexpr Duration kSearchInterval = 10ms;

}  // namespace

Foresight::Foresight(Timers& timers, const Quota& quota, AddressSpace& space, ProcessMemory& memory,
                     Loader& loader, Settled settled)
    : timers_(timers),
      tuning_(quota.tuning()),
      space_(space),
      memory_(memory),
      loader_(loader),
      settled_(std::move(settled)),
      advance_(timers, [this] { advance(); }),
      look_again_(timers,
                  [this] {
                    for (const Hint hint : std::exchange(put_off_, {})) {
                      if (examine(hint)) queue_.push_front(hint);
                    }
                    advance();
                  }),
      find_abandoned_(timers, [this] {
        for (const auto& [key, hint] : awaited_) {
          if (!loader_.awaits_memory()) ended_.push_back(key);
        }
        advance();
      }) {
  space_.residency().on_arrival = [this](PageRef page) {
    if (awaited_.empty()) return;
    ended_.push_back(page.key());
    advance_.soon();
  };
}

void Foresight::foresee(std::span<const Hint> hints, Urgency urgency) {
  urgency_ = urgency;
  space_.table().expect_addresses(hints);
  for (const Hint hint : hints) {
    if (!examine(hint)) continue;
    queue_.size() < tuning_.queued_prefetch ? queue_.push_back(hint) : settled_(hint, false);
  }
  advance_.soon();
}

void Foresight::expect_use(PageRef page, bool write) {
  space_.residency().foresee(page);
  if (write && page->state == Page::State::clean && !page.is_read_only() && !loader_.paused()) {
    // If that fails, the write faults after all.
    space_.make_dirty(page);
    memory_.unprotect(page.range());
  }
}

void Foresight::expect_fetch(PageRef page) {
  space_.residency().foresee(page);
  if (page->source == Page::Source::scratch) space_.slots().expect(page->slot);
}

// Wrong hints must not unfold the tables of what a forked child never uses.
PageRef Foresight::examine(Hint hint) {
  PageRef page = space_.table().find_unfolded(hint);
  if (!page && !loader_.paused() && !space_.table().is_folded_at(hint) &&
      loader_.is_worth_prefetching(hint)) {
    page = space_.page_at(hint);
  }
  if (page && page->resident() && !page->use.ordered) {
    expect_use(page, (hint & kWritten) != 0);
    settled_(hint, true);
  } else if (loader_.paused() || (page && (page->use.ordered || awaited_.contains(page.key())))) {
    put_off(hint);
  } else if (page && page->state == Page::State::loading) {
    if ((hint & kWritten) != 0) loader_.expect_write(page);
    awaited_.emplace(page.key(), hint);
  } else if (page && page->source != Page::Source::zeros) {
    return page;
  } else {
    settled_(hint, false);
  }
  return {};
}

void Foresight::put_off(Hint hint) {
  if (put_off_.size() >= 4 * tuning_.foreseen_fetches) return settled_(hint, false);
  put_off_.push_back(hint);
  look_again_.no_later_than(timers_.now() + kLookInterval);
}

// A new group waits until it can be long, since its pages share messages.
void Foresight::advance() {
  for (const uint64_t key : std::exchange(ended_, {})) {
    const auto found = awaited_.find(key);
    if (found == awaited_.end()) continue;
    const PageRef page = space_.table().at_key(key);
    if (page && page->state == Page::State::loading) continue;
    const Hint hint = found->second;
    awaited_.erase(found);
    settled_(hint, page && page->resident());
  }
  const size_t window = tuning_.foreseen_fetches;
  if (awaited_.size() + std::min(queue_.size(), window / 8) <= window) {
    std::array<std::vector<uintptr_t>, 2> addresses;
    std::array<std::vector<uint64_t>, 2> keys;
    while (!queue_.empty() && awaited_.size() < window) {
      const Hint hint = queue_.front();
      queue_.pop_front();
      const PageRef page = examine(hint);
      if (!page) continue;
      expect_fetch(page);
      awaited_.emplace(page.key(), hint);
      addresses.at(hint & kWritten).push_back(hint);
      keys.at(hint & kWritten).push_back(page.key());
    }
    for (const size_t write : {0, 1})
      fetch(std::move(addresses.at(write)), std::move(keys.at(write)), write == 1);
  }
  if (!awaited_.empty()) find_abandoned_.no_later_than(timers_.now() + kSearchInterval);
}

void Foresight::fetch(std::vector<uintptr_t> addresses, std::vector<uint64_t> keys, bool write) {
  if (keys.empty()) return;
  const auto over = [this, keys = std::move(keys)](bool /*installed*/) {
    ended_.insert(ended_.end(), keys.begin(), keys.end());
    advance_.soon();
  };
  loader_.guess(std::move(addresses), urgency_, write,
                std::make_shared<Receipt>(lifetime_.guard(over)));
}

}  // namespace pagelend::pager
