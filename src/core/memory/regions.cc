#include "core/memory/regions.h"

#include "core/base/check.h"

namespace pagelend {
namespace {

uint64_t name_of(ResidenceId residence, uint64_t key) {
  return (residence * Residence::kKeys + key) / Regions::kPages;
}

uint64_t bit_of(uint64_t key) { return uint64_t{1} << key % 64; }

}  // namespace

uint64_t Regions::Region::any_page(uint64_t draw) const {
  while ((pages[draw % kPages / 64] & bit_of(draw)) == 0) ++draw;
  return first + draw % kPages;
}

void Regions::add(ResidenceId residence, uint64_t key) {
  const auto [place, is_new] = places_.try_emplace(name_of(residence, key), regions_.size());
  if (is_new) regions_.push_back({key - key % kPages, residence});
  regions_[place->second].pages[key % kPages / 64] |= bit_of(key);
}

void Regions::remove(ResidenceId residence, uint64_t key) {
  const auto place = places_.find(name_of(residence, key));
  PL_CHECK(place != places_.end());
  Region& region = regions_[place->second];
  region.pages[key % kPages / 64] &= ~bit_of(key);
  if (region.pages != Region{}.pages) return;
  region = regions_.back();
  places_.at(name_of(region.residence, region.first)) = place->second;
  places_.erase(place);
  regions_.pop_back();
}

const Regions::Region& Regions::next() {
  constexpr size_t kPrime = 2'654'435'761;
  hand_ = (hand_ + kPrime) % regions_.size();
  return regions_[hand_];
}

}  // namespace pagelend
