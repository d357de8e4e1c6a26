#include "heap/shards/offers.h"

#include <algorithm>

#include "heap/images/image_pages.h"

namespace pagelend::pager {
namespace {

/// No higher address has an offer.
constexpr uintptr_t kEnd = uintptr_t{1} << 47U;

/// Two pages with one number would overlap.
uint64_t page_number(uintptr_t origin) { return (origin + kOsPageBytes) / kPageBytes; }

Range page_of(uint64_t number, bool is_halfway) {
  const uintptr_t origin = number * kPageBytes - (is_halfway ? kOsPageBytes : 0);
  return {origin, origin + kPageBytes};
}

}  // namespace

template <class Edit>
Offers::Offer Offers::Entry::change(Edit edit) const {
  Offer seen = get();
  for (Offer next = seen; edit(next) && !word_->compare_exchange_weak(seen, next);) next = seen;
  return seen;
}

bool Offers::Entry::claim(Offer seen, uint8_t ticket) const {
  Offer next = seen;
  next.state = State::claimed;
  next.ticket = ticket;
  return word_->compare_exchange_strong(seen, next);
}

std::optional<Offers::Offer> Offers::Entry::commit(uint8_t ticket) const {
  bool is_mine = false;
  const Offer seen = change([&](Offer& offer) {
    is_mine =
        std::exchange(offer.state, State::committed) == State::claimed && offer.ticket == ticket;
    return is_mine;
  });
  return is_mine ? std::optional(seen) : std::nullopt;
}

void Offers::Entry::give_up(uint8_t ticket) const {
  change([ticket](Offer& offer) {
    return std::exchange(offer.state, State::offered) >= State::claimed && offer.ticket == ticket;
  });
}

bool Offers::Entry::take_back() const {
  const Offer seen = change([](Offer& offer) {
    const State state = std::exchange(offer, {}).state;
    return state == State::offered || state == State::claimed;
  });
  return seen.state != State::committed;
}

Offers::State Offers::Entry::order(bool is_written) const {
  const Offer seen = change([is_written](Offer& offer) {
    offer.is_ordered = 1;
    if (is_written) offer.is_written = 1;
    return offer.state == State::offered || offer.state == State::claimed;
  });
  return seen.state;
}

std::atomic<Offers::Offer>* Offers::word_of(uint64_t number, uint64_t* skip) const {
  const Branch* branch = &root_;
  for (size_t level = kLevels - 1;; --level) {
    void* next = (*branch)[number / pages_under(level) % kFanOut].load(std::memory_order_acquire);
    if (next == nullptr && skip != nullptr) *skip = pages_under(level);
    if (next == nullptr) return nullptr;
    if (level == 0) return &(*static_cast<Leaf*>(next))[number % kLeafPages];
    branch = static_cast<const Branch*>(next);
  }
}

Offers::Entry Offers::find(uintptr_t address) const {
  if (address >= kEnd - kPageBytes) return {};
  for (const bool is_halfway : {false, true}) {
    const uint64_t number = is_halfway ? page_number(address) : address / kPageBytes;
    std::atomic<Offer>* word = word_of(number);
    const Offer offer = word != nullptr ? word->load() : Offer{};
    if (offer.state != State::none && (offer.is_halfway != 0) == is_halfway)
      return {*word, page_of(number, is_halfway)};
  }
  return {};
}

bool Offers::is_at_hand(Offer offer) const {
  const ImagePages* pages = source_of(offer).pages.get();
  return pages != nullptr && pages->has(offer.index);
}

std::optional<uint8_t> Offers::number_of(const Source& source) {
  auto* found = std::ranges::find_if(sources_, [&](const Source& each) {
    return !each.locators || (each.locators == source.locators && each.pages == source.pages);
  });
  if (found == sources_.end()) return std::nullopt;
  if (!found->locators) *found = source;
  return static_cast<uint8_t>(found - sources_.begin());
}

void Offers::offer(uintptr_t origin, Offer offer) {
  if (origin >= kEnd - 2 * kPageBytes) return;
  const uint64_t number = page_number(origin);
  Branch* branch = &root_;
  for (size_t level = kLevels; level-- > 0;) {
    std::atomic<void*>& link = (*branch)[number / pages_under(level) % kFanOut];
    if (link.load() == nullptr && level > 0)
      link = branches_.emplace_back(std::make_unique<Branch>()).get();
    if (link.load() == nullptr) link = leaves_.emplace_back(std::make_unique<Leaf>()).get();
    if (level > 0) branch = static_cast<Branch*>(link.load());
  }
  offer.state = State::offered;
  offer.is_halfway = origin % kPageBytes != 0 ? 1 : 0;
  std::atomic<Offer>& word = *word_of(number);
  if (word.load().state == State::none) word.store(offer, std::memory_order_release);
}

bool Offers::take_back(Range range) {
  bool has_all = true;
  const uint64_t last = page_number(std::min(range.end, kEnd - kPageBytes));
  for (uint64_t number = range.start / kPageBytes, skip = 1; number <= last;
       number += skip - number % skip) {
    skip = 1;
    std::atomic<Offer>* word = word_of(number, &skip);
    if (word == nullptr) continue;
    const Range page = page_of(number, word->load().is_halfway != 0);
    if (page.overlaps(range)) has_all &= Entry(*word, page).take_back();
  }
  return has_all;
}

size_t Offers::bytes() const {
  return sizeof(Offers) + branches_.size() * sizeof(Branch) + leaves_.size() * sizeof(Leaf);
}

}  // namespace pagelend::pager
