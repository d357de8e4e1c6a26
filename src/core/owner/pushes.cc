#include "core/owner/pushes.h"

namespace pagelend {
namespace {

constexpr uint8_t kMaxTries = 3;

}  // namespace

void Pushes::cancel(PageIndex index) {
  if (const auto lender = withdraw(index)) borrowing().pushes.release(*lender, set(), index);
}

std::optional<Peer> Pushes::choose_lender(PageIndex index, Age age) {
  const PageIndex extent = index / borrowing().memory.tuning().extent;
  if (last_extent_ && last_extent_->first == extent && spend(last_extent_->second, age)) {
    return last_extent_->second;
  }
  const std::optional<Peer> lender = draw_lender(index, age);
  if (lender) last_extent_ = {extent, *lender};
  return lender;
}

std::optional<Peer> Pushes::draw_lender(PageIndex index, Age age) {
  Placement& placement = borrowing().placement;
  // In a full cluster, following neighbours would displace pages while earned places lie empty.
  std::optional<Peer> lender = placement.full() ? std::nullopt : listener_.lender_of_run(index);
  if (lender && spend(*lender, age)) return lender;
  const size_t neighbours = waiting_in_run(index);
  for (uint8_t draws = 0; draws < kMaxTries; ++draws) {
    lender = placement.draw(neighbours, age);
    if (!lender || spend(*lender, age)) return lender;
  }
  return std::nullopt;
}

bool Pushes::spend(const Peer& lender, Age age) {
  return borrowing().links.health(lender) == Health::answering &&
         borrowing().placement.spend(lender, age);
}

void Pushes::failed(PageIndex index, const Peer& /*lender*/, uint8_t times) {
  if (times < kMaxTries) return;
  withdraw(index);
  unplaced(index);
}

}  // namespace pagelend
