#include "core/lender/passer.h"

namespace pagelend {
namespace {

/// Faults are served in between.
constexpr size_t kMaxDroppedInTurn = 256;
constexpr Duration kRequestHolds = 100ms;
constexpr Duration kHopefulFor = 200ms;
constexpr size_t kRunsListedAtOnce = 256;

}  // namespace

Passer::Passer(Borrowing& borrowing, Lender& lender)
    : borrowing_(borrowing), lender_(lender), pages_(lender.pages()) {
  lender.set_exit(this);
  borrowing.context.router.on<PassOn>([this](const Peer& from, PassOn& order, Bytes) {
    const Peer* owner = lender_.owner_of(order.set);
    std::erase(order.to, borrowing_.context.self);
    if (owner == nullptr || owner->address != from.address || order.to.empty()) return;
    Request& request = requests_[order.set];
    request.to = std::move(order.to);
    request.until = borrowing_.context.now() + kRequestHolds;
    borrowing_.pushes.wake(*this);
  });
}

Passer::~Passer() {
  lender_.set_exit(nullptr);
  borrowing_.pushes.leave(*this);
}

void Passer::send_away(size_t wanted, size_t needed) {
  wanted_ = wanted;
  needed_ = needed;
  if (wanted_ > moving_) borrowing_.pushes.wake(*this);
}

void Passer::begin_oldest() {
  for (size_t left = kMaxDroppedInTurn; left > 0 && wanted_ > moving_; --left) {
    const auto oldest = pages_.oldest();
    if (!oldest) return;
    const auto& [key, age] = *oldest;
    const RunName run{key.set, key.index / kRunPages};
    if (moves_.contains(run)) return;
    const uint32_t pages = pages_.mask(run.first, run.second);
    if (const auto to = choose_lender(key, count_of(pages), age)) {
      uint32_t unpaid = pages & (pages - 1);
      while (unpaid != 0 && borrowing_.placement.spend(*to, age)) unpaid &= unpaid - 1;
      // A shared run counts only while it is whole.
      return begin(run, lender_.owner_of(key.set) != nullptr ? pages & ~unpaid : pages, *to);
    }
    if (questions_.ask(std::max<size_t>(wanted_ - moving_, kRunPages), age)) return;
    if (needed_ <= moving_ || borrowing_.context.now() < hopeful_until_) break;
    lender_.drop_oldest();
    --wanted_;
    --needed_;
  }
  questions_.start_over();
}

void Passer::begin_asked() {
  for (; !requests_.empty(); requests_.erase(requests_.begin())) {
    auto& [set, request] = *requests_.begin();
    if (request.until < borrowing_.context.now()) continue;
    if (request.runs.empty()) request.runs = pages_.runs(set, kRunsListedAtOnce);
    while (!request.runs.empty()) {
      const uint32_t run = request.runs.back().run;
      request.runs.pop_back();
      if (moves_.contains({set, run}) || pages_.mask(set, run) == 0) continue;
      const uint64_t extent = run * kRunPages / borrowing_.memory.tuning().extent;
      return begin({set, run}, pages_.mask(set, run), request.to[mix(extent) % request.to.size()]);
    }
  }
}

std::optional<Peer> Passer::choose_lender(const HostedPages::Key& key, size_t pages, Age age) {
  Placement& placement = borrowing_.placement;
  const Peer* owner = lender_.owner_of(key.set);
  const RunName extent{key.set, key.index / borrowing_.memory.tuning().extent};
  if (last_extent_ && last_extent_->first == extent && placement.spend(last_extent_->second, age)) {
    return last_extent_->second;
  }
  const std::optional<Peer> to = placement.draw(pages, age);
  if (!to || !placement.spend(*to, age)) return std::nullopt;
  if (owner != nullptr && owner->address == to->address) {
    placement.heard(*to, 0, 0);  // It would only evict them again.
    return std::nullopt;
  }
  last_extent_ = {extent, *to};
  return to;
}

// The run becomes the youngest, so the next oldest is another, and own demand drops it last.
void Passer::begin(const RunName& run, uint32_t pages, const Peer& to) {
  Move move{.to = to, .pages = pages, .unsent = pages};
  for (const PageIndex index : RunMask{run.second, pages}) {
    move.ages.at(index % kRunPages) = pages_.age({run.first, index});
    move.tags.at(index % kRunPages) = tag_of({run.first, index});
  }
  pages_.redate(run.first, {run.second, pages}, 0);
  moving_ += count_of(pages);
  sending_ = moves_.emplace(run, move).first;
  questions_.start_over();
}

bool Passer::push_some() {
  if (sending_ == moves_.end()) begin_oldest();
  if (sending_ == moves_.end()) begin_asked();
  if (sending_ == moves_.end()) return false;
  const auto& [set, run] = sending_->first;
  Move& move = sending_->second;
  const Peer* owner = lender_.owner_of(set);
  PushPages push{.set = set, .shared = owner == nullptr};
  if (owner != nullptr) push.owner = {*owner};
  auto end = borrowing_.encrypted.begin();
  uint32_t sent = 0;
  for (const PageIndex index : RunMask{run, move.unsent}) {
    if (push.pages.size() == kMaxPagesInMessage) break;
    move.unsent &= ~bit_of(index);
    if (!pages_.contains({set, index})) continue;
    for (const Bytes piece : pages_.as_stored({set, index}))
      end = std::copy(piece.begin(), piece.end(), end);
    push.pages.push_back({index, move.ages.at(index % kRunPages)});
    sent |= bit_of(index);
  }
  if (sent != 0) {
    const Bytes payload(borrowing_.encrypted.begin(), end);
    flights_[borrowing_.pushes.send(*this, move.to, push, payload)] = {sending_, sent};
    move.unanswered |= sent;
  }
  if (move.unsent == 0) finish_if_answered(std::exchange(sending_, moves_.end()));
  return true;
}

void Passer::answered(Ticket ticket, uint8_t accepted) {
  if (questions_.answered(ticket, accepted)) return;
  const auto [move, sent] = flights_.at(ticket);
  flights_.erase(ticket);
  for (unsigned place = 0; const PageIndex index : RunMask{0, sent}) {
    if ((accepted >> place++ & 1U) != 0) move->second.arrived |= bit_of(index);
  }
  move->second.unanswered &= ~sent;
  finish_if_answered(move);
}

void Passer::finish_if_answered(Moves::iterator move) {
  if (move->second.unsent != 0 || move->second.unanswered != 0) return;
  const auto done = moves_.extract(move);
  const auto& [set, run] = done.key();
  RunMask moved{.run = run};
  for (const PageIndex index : RunMask{run, done.mapped().pages}) {
    if (tag_of({set, index}) != done.mapped().tags.at(index % kRunPages)) continue;
    if ((done.mapped().arrived & bit_of(index)) != 0) {
      moved.pages |= bit_of(index);
    } else {
      pages_.redate(set, {run, bit_of(index)}, done.mapped().ages.at(index % kRunPages));
      last_extent_.reset();
      requests_.erase(set);
    }
  }
  if (lender_.owner_of(set) == nullptr && moved.pages != done.mapped().pages) moved.pages = 0;
  if (moved.pages != 0) {
    lender_.passed(set, moved, done.mapped().to);
    hopeful_until_ = borrowing_.context.now() + kHopefulFor;
  } else {
    // A lender that has room only for younger pages would be tried for ever.
    borrowing_.placement.heard(done.mapped().to, 0, 0);
    if (needed_ > 0 && borrowing_.context.now() >= hopeful_until_) {
      lender_.drop_oldest();
      --needed_;
    }
  }
  moving_ -= count_of(done.mapped().pages);
  wanted_ -= std::min(wanted_, count_of(moved.pages));
  needed_ -= std::min(needed_, count_of(moved.pages));
  borrowing_.pushes.wake(*this);
}

uint64_t Passer::tag_of(const HostedPages::Key& key) const {
  if (!pages_.contains(key)) return 0;
  uint64_t tag = 0;
  std::memcpy(&tag, pages_.as_stored(key)[1].data(), sizeof tag);
  return tag | 1U;
}

}  // namespace pagelend
