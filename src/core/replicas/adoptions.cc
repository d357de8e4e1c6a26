#include "core/replicas/adoptions.h"

namespace pagelend {
namespace {

/// Two for each of a lender's mirrors, so that none is idle between requests.
constexpr size_t kRequestsAtOnce = 2 * Mirrors::kCount;
constexpr size_t kRunsInTurn = 256;
constexpr Duration kBetweenTurns = 250us;
/// While it only waits, for room or for a mirror that may be dead.
constexpr Duration kBetweenLooks = 20ms;
/// A mirror that answers probes may have hundreds of owners' requests to go through.
constexpr Duration kPatience = 1s;

}  // namespace

void Adoptions::look_at(PageIndex first, PageIndex end) {
  const size_t end_run = (size_t{end} + kRunPages - 1) / kRunPages;
  if (runs_.size() < end_run) runs_.resize(end_run);
  if (due_ == 0) next_ = first / kRunPages;
  for (size_t run = first / kRunPages; run < end_run; ++run)
    due_ += std::exchange(runs_[run], State::due) != State::due ? 1 : 0;
  turn_.no_later_than(borrowing_.context.now() + kBetweenTurns);
}

const Mirror* Adoptions::mirror_of(PageIndex index, Health worst) const {
  const auto copy = copies_.recorded(index);
  return copy ? borrowing_.mirrors.find(copy->lender, set_, index, worst) : nullptr;
}

bool Adoptions::awaits(PageIndex index) const {
  const uint32_t run = index / kRunPages;
  return (state_of(run) == State::due || requests_.contains(run)) &&
         mirror_of(index, Health::silent) != nullptr;
}

void Adoptions::take_turn() {
  give_up_late();
  const bool may_ask = source_.may_lend_more();
  const auto has_work = [&] { return may_ask && due_ > 0 && requests_.size() < kRequestsAtOnce; };
  bool has_got_on = false;
  for (size_t left = kRunsInTurn; left > 0 && has_work(); --left) {
    const auto from = runs_.begin() + static_cast<ptrdiff_t>(next_);
    const auto due = std::find(from, runs_.end(), State::due);
    const auto run = static_cast<uint32_t>(due - runs_.begin());
    if (due == runs_.end()) {
      next_ = 0;
      break;
    }
    next_ = run + 1;
    if (!ask_for(run)) continue;
    runs_[run] = State::done;
    --due_;
    has_got_on = true;
  }
  if (due_ > 0 || !requests_.empty())
    turn_.start_in(has_got_on && has_work() ? kBetweenTurns : kBetweenLooks);
}

bool Adoptions::ask_for(uint32_t run) {
  if (requests_.contains(run)) return false;
  std::map<uint64_t, Request> asks;
  // The refill may have passed them over before their mirror was found dead.
  size_t without_mirror = 0;
  for (const PageIndex index : copies_.lost_in(run)) {
    const Mirror* mirror = source_.is_hole(index) ? mirror_of(index, Health::lost) : nullptr;
    if (mirror == nullptr) continue;
    const Health health = borrowing_.links.health(mirror->peer);
    if (health == Health::silent) return false;
    if (health == Health::lost) {
      ++without_mirror;
      continue;
    }
    asks.try_emplace(mirror->id, Request{mirror->peer, 0, borrowing_.context.now()})
        .first->second.pages |= bit_of(index);
  }
  for (const auto& [id, ask] : asks) {
    borrowing_.context.router.send(ask.mirror, AdoptReplicas{id, set_, {run, ask.pages}});
    borrowing_.links.asked(ask.mirror);
    requests_.emplace(run, ask);
  }
  source_.lost(without_mirror);
  return true;
}

void Adoptions::answered(const AdoptedReplicas& reply) {
  const auto [run, moved] = reply.moved.pages;
  const auto [first, end] = requests_.equal_range(run);
  const auto request = std::find_if(first, end, [&](const auto& each) {
    return each.second.mirror == reply.moved.to && each.second.pages == reply.asked;
  });
  if (request == end) return;
  requests_.erase(request);
  // What a mirror has but finds no room for is fetched from there.
  if (runs_[run] == State::done && reply.missing != 0 && (moved | reply.missing) == reply.asked &&
      !requests_.contains(run)) {
    runs_[run] = State::lacking;
  }
  source_.lost(count_of(reply.asked & ~moved));
  turn_.soon();
}

void Adoptions::give_up_late() {
  size_t pages = 0;
  std::erase_if(requests_, [&](const auto& each) {
    const Request& request = each.second;
    const bool is_late = request.sent + kPatience <= borrowing_.context.now() ||
                         borrowing_.links.health(request.mirror) == Health::lost;
    pages += is_late ? count_of(request.pages) : 0;
    return is_late;
  });
  source_.lost(pages);
}

}  // namespace pagelend
