#include "core/directory/run_pushes.h"

namespace pagelend {
namespace {

constexpr uint8_t kMaxDraws = 8;
/// A push that fails may only have been lost, so a lender is not left at the first.
constexpr uint8_t kMaxFailures = 3;

}  // namespace

void RunPushes::push(Run run, std::vector<Frame> frames, std::vector<Peer> holders) {
  runs_.try_emplace(run, Transit{.frames = std::move(frames), .avoided = std::move(holders)});
  borrowing_.pushes.wake(*this);
}

const std::vector<Frame>* RunPushes::frames(Run run) const {
  const auto found = runs_.find(run);
  return found == runs_.end() ? nullptr : &found->second.frames;
}

bool RunPushes::push_some() {
  const auto next = std::ranges::find_if(
      runs_, [](const auto& each) { return !each.second.lender || each.second.unsent != 0; });
  if (next == runs_.end()) return false;
  auto& [run, transit] = *next;
  if (transit.lender || draw_lender(run, transit)) {
    send(run, transit);
  } else if (transit.draws < kMaxDraws && questions_.ask(transit.frames.size(), 0)) {
    return false;
  } else {
    finish(run, false);
  }
  questions_.start_over();
  return true;
}

bool RunPushes::draw_lender(Run run, Transit& transit) {
  std::erase_if(flights_, [&](const auto& flight) { return flight.second.run == run; });
  while (transit.draws < kMaxDraws) {
    const std::optional<Peer> lender = borrowing_.placement.draw(transit.frames.size(), 0);
    if (!lender) break;
    ++transit.draws;
    if (std::ranges::count(transit.avoided, *lender) != 0 ||
        borrowing_.links.health(*lender) != Health::answering) {
      continue;
    }
    // Part of a run is of no use, so the last pages may overdraw the budget.
    size_t spent = 0;
    while (spent < transit.frames.size() && borrowing_.placement.spend(*lender, 0)) ++spent;
    if (spent == 0) continue;
    transit.lender = lender;
    transit.unsent = transit.unanswered = Layout(set_).mask_of(run);
    transit.failures = 0;
    return true;
  }
  return false;
}

void RunPushes::send(Run run, Transit& transit) {
  const size_t each = borrowing_.memory.hosted_page_bytes();
  PushPages message{.set = set_, .shared = true};
  Flight flight{run, *transit.lender, {}};
  for (; transit.unsent != 0 && message.pages.size() < kMaxPagesInMessage;
       transit.unsent &= transit.unsent - 1) {
    const auto position = static_cast<PageIndex>(std::countr_zero(transit.unsent));
    const PageIndex index = run * kRunPages + position;
    cipher_.encrypt_for_lender(
        {set_, index}, transit.frames[position].bytes(),
        std::span(borrowing_.encrypted).subspan(message.pages.size() * each, each));
    message.pages.push_back({index, 0});
    flight.positions.push_back(position);
  }
  const Bytes encrypted = std::span(borrowing_.encrypted).first(message.pages.size() * each);
  const Ticket ticket = borrowing_.pushes.send(*this, flight.lender, message, encrypted);
  flights_.emplace(ticket, std::move(flight));
}

void RunPushes::answered(Ticket ticket, uint8_t accepted) {
  if (questions_.answered(ticket, accepted)) return;
  const auto entry = flights_.extract(ticket);
  if (entry.empty()) return;
  const Flight& flight = entry.mapped();
  Transit& transit = runs_.at(flight.run);
  uint32_t refused = 0;
  for (size_t i = 0; i < flight.positions.size(); ++i) {
    const uint32_t bit = 1U << flight.positions[i];
    const bool taken = (accepted >> i & 1U) != 0;
    ++(taken ? borrowing_.counters.pushed : borrowing_.counters.refused);
    if (taken) transit.unanswered &= ~bit;
    if (!taken) refused |= bit;
  }
  if (transit.unanswered == 0) return finish(flight.run, true);
  if (refused == 0) return;
  transit.unsent |= refused;
  if (++transit.failures == kMaxFailures) {
    transit.avoided.push_back(flight.lender);
    transit.lender.reset();
  }
  borrowing_.pushes.wake(*this);
}

void RunPushes::finish(Run run, bool placed) {
  done_(run, std::move(runs_.extract(run).mapped().frames), placed);
}

}  // namespace pagelend
