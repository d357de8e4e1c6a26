#include "core/epochs/summary.h"

#include <cmath>

namespace pagelend {
namespace {

PackedAges sum(const PackedAges& one, const PackedAges& other) {
  AgeHistogram ages = one.unpack();
  ages += other.unpack();
  return PackedAges::of(ages);
}

}  // namespace

size_t slack_for(size_t hosted) {
  return std::max(hosted / 256, std::min<size_t>(static_cast<size_t>(std::sqrt(hosted)), 16));
}

PackedAges PackedAges::of(const AgeHistogram& ages) {
  PackedAges packed;
  std::ranges::transform(ages.pages, packed.pages.begin(), [](uint64_t n) { return Amount(n); });
  return packed;
}

AgeHistogram PackedAges::unpack() const {
  AgeHistogram ages;
  std::ranges::transform(pages, ages.pages.begin(), &Amount::pages);
  return ages;
}

Summary& Summary::operator+=(const Summary& other) {
  nodes += other.nodes;
  free += other.free;
  lasting += other.lasting;
  passing += other.passing;
  held = sum(held, other.held);
  demand = sum(demand, other.demand);
  fetched = sum(fetched, other.fetched);
  needs = sum(needs, other.needs);
  borrowers_own = std::max(borrowers_own, other.borrowers_own);
  merge(starved, other.starved);
  merge(users, other.users);
  oldest_running = std::min(oldest_running, other.oldest_running);
  return *this;
}

Age choose_cutoff(const Summary& cluster, Duration epoch) {
  const AgeHistogram held = cluster.held.unpack();
  const AgeHistogram demand = cluster.demand.unpack();
  const auto supply = [&](Age cutoff) { return cluster.free_for_all() + held.at_least(cutoff); };
  const auto wanted = [&](Age cutoff) { return demand.total() - demand.at_least(cutoff); };
  if (cluster.free_for_all() > cluster.pool() / kStillFree) return kAgeBuckets;
  // Replacing pages younger than an epoch, or than twice the usual victim, would only churn the
  // lenders. In a loop it would even drop the pages that are needed next.
  Age usual = 0;
  while (2 * wanted(usual + 1) < demand.total()) ++usual;
  const int youngest = std::max(age_of(epoch) + 1, usual + 2);
  Age cutoff = kAgeBuckets;
  while (cutoff > youngest && supply(cutoff) < wanted(cutoff)) --cutoff;
  // When most victims are in the bucket where supply meets demand, shutting them all out would
  // leave memory unused.
  const auto placed = [&](Age at) { return std::min(supply(at), wanted(at)); };
  return cutoff < kAgeBuckets && placed(cutoff + 1) > placed(cutoff) ? cutoff + 1 : cutoff;
}

}  // namespace pagelend
