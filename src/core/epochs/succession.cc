#include "core/epochs/succession.h"

#include <cmath>
#include <utility>

#include "core/epochs/gather.h"

namespace pagelend {
namespace {

/// The first successors have a turn each, but none before a lost poll has been repeated. The others
/// wait until a second round is overdue too, or all who missed one poll would take over together.
/// Then each turn has more of them than the one before, so that the small side of a partition soon
/// gets a coordinator.
Duration delay_of(uint32_t rank, Pace pace) {
  if (rank == 0) return {};
  if (rank <= kFanOut) return std::max(rank * pace.stagger(), pace.patience() * 5 / 4);
  const auto turns = 2 * std::log2(rank - kFanOut) * pace.stagger();
  return pace.epoch + pace.gathering() + std::chrono::duration_cast<Duration>(turns);
}

}  // namespace

Succession::Succession(Context& context, Pace pace, const Roster& roster,
                       std::function<void()> take_over)
    : context_(context),
      pace_(pace),
      roster_(roster),
      began_(context.now()),
      turn_(context.timers, std::move(take_over)) {
  turn_.soon();
}

void Succession::round_began(const Round& round, Time began) {
  pass(round.number);
  if (began != began_) earlier_began_ = std::exchange(began_, began);
  hurried_turn_ = kNever;
  rank_ = rank_in_ring();
  // A successor began late. If it makes no plan either, that time is not lost twice.
  const Duration late = round.rank <= kFanOut ? delay_of(round.rank, pace_) : Duration{};
  wait(std::max(pace_.epoch - late, pace_.gathering() + 2 * pace_.patience()));
}

void Succession::planned(const Plan& plan) {
  next_number_ = std::max(next_number_, plan.next_number);
  rank_ = plan.heir == context_.self.address ? 0 : rank_in_ring();
  wait(plan.hurry && rank_ == 0 ? pace_.hurried() : pace_.epoch);
}

void Succession::put_off() {
  began_ = context_.now();
  wait(pace_.epoch);
}

// Nodes that return together find different contacts, of which one is enough. Each step has twice
// the ranks of the last, so only a few start before the first one's poll arrives.
void Succession::hurry(size_t joiners, bool more_follow) {
  const double steps =
      std::log2(1 + static_cast<double>(rank_in_ring() - 1) / static_cast<double>(joiners));
  const auto delay = std::chrono::duration_cast<Duration>(steps * pace_.patience() / 4);
  const Duration rest = roster_.size() > 1 ? pace_.hurried() - pace_.patience()
                                           : pace_.patience() / (more_follow ? 1 : 2);
  // A tree can afford two rounds in an epoch.
  const Time affordable = roster_.size() > kFanOut ? earlier_began_ + pace_.epoch : Time{};
  hurried_turn_ =
      std::min(hurried_turn_, std::max({began_ + rest, context_.now(), affordable}) + delay);
  turn_.no_later_than(hurried_turn_);
}

uint32_t Succession::rank_in_ring() const {
  const size_t ring = roster_.size();
  const auto position = roster_.position(context_.self.address);
  return position ? rank_of(*position, ring, next_number_) : static_cast<uint32_t>(ring + 1);
}

void Succession::wait(Duration epoch) {
  turn_.start_at(std::min(hurried_turn_, began_ + epoch + delay_of(rank_, pace_)));
}

// The first successors head the branches of that round's tree, so they are the first to hear of it.
uint32_t rank_of(size_t position, size_t members, uint64_t number) {
  const size_t along = (position + members - whole_ring(number, members).first) % members;
  const size_t pieces = std::min(kFanOut, members);
  const size_t piece = ((along + 1) * pieces - 1) / members;
  return static_cast<uint32_t>(1 + piece + (along - members * piece / pieces) * pieces);
}

Address choose_heir(std::span<const Weight> weights, const Roster& roster,
                    const Address& coordinator, Random& random) {
  std::tuple<uint64_t, uint64_t, Address> best{0, 0, coordinator};
  const auto consider = [&](const Address& address, uint64_t weight) {
    if (address == coordinator || roster.doubts(address)) return;
    best = std::max(best, {weight, random(), address});
  };
  for (const Weight& weight : weights) consider(weight.lender, weight.amount.pages());
  if (std::get<Address>(best) == coordinator) {
    for (const Peer& member : roster.members()) consider(member.address, 0);
  }
  return std::get<Address>(best);
}

}  // namespace pagelend
