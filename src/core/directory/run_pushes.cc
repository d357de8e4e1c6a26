#include "core/directory/run_pushes.h"

namespace pagelend {
namespace {

constexpr uint8_t kMaxDraws = 8;
/// A push that fails may only have been lost, so a lender is left only after more than two.
constexpr size_t kMaxFailedPages = 2 * kMaxPagesInMessage;

}  // namespace

void RunPushes::push(Run run, std::vector<Frame> frames, std::vector<Peer> providers) {
  const auto [place, is_new] = runs_.try_emplace(run, Transit{.frames = std::move(frames),
                                                              .avoided = std::move(providers),
                                                              .number = runs_pushed_++});
  if (is_new) start_over(run, place->second);
}

const std::vector<Frame>* RunPushes::frames(Run run) const {
  const auto found = runs_.find(run);
  return found == runs_.end() ? nullptr : &found->second.frames;
}

void RunPushes::start_over(Run run, Transit& transit) {
  transit.lender.reset();
  transit.taken = transit.failures = 0;
  for (PageIndex index = run * kRunPages; const Frame& frame : transit.frames) {
    withdraw(index);
    queue(index++, frame, 0);
  }
}

// Reads end in any order, and readers wait for each run.
std::optional<PageIndex> RunPushes::most_overdue() const {
  const auto first = std::ranges::min_element(runs_, {}, [this](const auto& each) {
    return std::pair(!waits_in_run(each.first * kRunPages), each.second.number);
  });
  return first == runs_.end() ? std::nullopt : std::optional(first->first * kRunPages);
}

std::optional<Peer> RunPushes::choose_lender(PageIndex index, Age age) {
  Transit& transit = runs_.at(index / kRunPages);
  Placement& placement = borrowing().placement;
  while (!transit.lender && transit.draws < kMaxDraws) {
    const std::optional<Peer> lender = placement.draw(transit.frames.size(), age);
    if (!lender) break;
    ++transit.draws;
    if (std::ranges::count(transit.avoided, *lender) != 0 ||
        borrowing().links.health(*lender) != Health::answering) {
      continue;
    }
    // Part of a run is of no use, so the last pages may overdraw the budget.
    size_t spent = 0;
    while (spent < transit.frames.size() && placement.spend(*lender, age)) ++spent;
    if (spent > 0) transit.lender = lender;
  }
  return transit.lender;
}

void RunPushes::placed(PageIndex index, const Peer& /*lender*/, uint64_t /*version*/) {
  Transit& transit = runs_.at(index / kRunPages);
  if (++transit.taken == transit.frames.size()) finish(index / kRunPages, true);
}

void RunPushes::failed(PageIndex index, const Peer& lender, uint8_t /*times*/) {
  Transit& transit = runs_.at(index / kRunPages);
  if (++transit.failures <= kMaxFailedPages) return;
  transit.avoided.push_back(lender);
  start_over(index / kRunPages, transit);
}

void RunPushes::finish(Run run, bool placed) {
  for (PageIndex step = 0; !placed && step < kRunPages; ++step) withdraw(run * kRunPages + step);
  done_(run, std::move(runs_.extract(run).mapped().frames), placed);
}

}  // namespace pagelend
