#include "core/owner/locators.h"

#include "core/owner/aliases.h"

namespace pagelend {
namespace {

/// An entry is one word: its place's number, and the low bits of its version.
/// Those tell a page's versions apart by themselves. So a reader who meets a place that has just
/// been given to another lender names no other version of the page, and only misses.
constexpr unsigned kLowBits = 48;
constexpr uint64_t kLow = (uint64_t{1} << kLowBits) - 1;
constexpr uint32_t kMostPlaces = 1U << 15U;
/// A place's address beside the versions' high bits, and its boot id. The first is zero once the
/// place has been withdrawn.
constexpr uint32_t kWordsInPlace = 3;

uint32_t number_in(uint64_t entry) { return static_cast<uint32_t>(entry >> kLowBits); }

}  // namespace

std::optional<Locator> Locators::find(PageIndex index) const {
  const uint64_t entry = entries_[index / pages_in_entry_];
  if (const Aliases* aliases = aliases_; entry == 0 && aliases != nullptr)
    return aliases->find(index);
  if (entry == 0 || is_closed_) return std::nullopt;
  const uint32_t at = number_in(entry) * kWordsInPlace;
  const uint64_t head = places_[at];
  if (head == 0) return std::nullopt;
  return Locator{{set_, index, (head & ~kLow) | (entry & kLow)},
                 {{static_cast<uint32_t>(head >> 16U), static_cast<uint16_t>(head)},
                  {places_[at + 1], places_[at + 2]}},
                 &cipher_};
}

void Locators::publish(PageIndex index, const Peer& lender, uint64_t version) {
  const uint64_t number = number_of({lender, version & ~kLow});
  if (number == 0) return withdraw(index);
  ++uses_[number].entries;
  replace(index, number << kLowBits | (version & kLow));
}

size_t Locators::bytes_with(PageIndex index) const {
  const auto last_of_next_place = static_cast<uint32_t>((uses_.size() + 1) * kWordsInPlace - 1);
  return entries_.bytes_with(index / pages_in_entry_) + places_.bytes_with(last_of_next_place);
}

void Locators::withdraw(PageIndex index) { replace(index, 0); }

void Locators::withdraw_at(const Peer& lender) {
  for (auto each = numbers_.begin(); each != numbers_.end();) {
    const bool goes = each->first.first == lender;
    if (goes) places_.set(each->second * kWordsInPlace, 0);
    each = goes ? numbers_.erase(each) : std::next(each);
  }
}

uint32_t Locators::number_of(const Place& place) {
  if (const auto found = numbers_.find(place); found != numbers_.end()) return found->second;
  if (free_numbers_.empty()) {
    if (uses_.size() == kMostPlaces) return 0;
    free_numbers_.push_back(static_cast<uint32_t>(uses_.size()));
    uses_.emplace_back();
  }
  const uint32_t number = numbers_[place] = free_numbers_.back();
  free_numbers_.pop_back();
  uses_[number] = {place};
  const auto& [address, boot] = place.first;
  places_.set(number * kWordsInPlace, place.second | uint64_t{address.host} << 16U | address.port);
  places_.set(number * kWordsInPlace + 1, boot.high);
  places_.set(number * kWordsInPlace + 2, boot.low);
  return number;
}

void Locators::replace(PageIndex index, uint64_t copy) {
  const uint32_t at = index / pages_in_entry_;
  const uint64_t before = entries_[at];
  entries_.set(at, copy);
  const uint32_t number = number_in(before);
  if (number == 0 || --uses_[number].entries > 0) return;
  if (places_[number * kWordsInPlace] != 0) numbers_.erase(uses_[number].place);
  free_numbers_.push_back(number);
}

}  // namespace pagelend
