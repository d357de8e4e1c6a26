#include "core/replicas/replicator.h"

#include <algorithm>
#include <bit>

namespace pagelend {
namespace {

/// A page is copied at its run's second turn, so after one to two of these.
constexpr Duration kBetweenTurns = 500ms;
/// A run in this time is 130 MB a second: a tenth of a 10 Gb/s link, and of a core.
constexpr Duration kTimeForRun = 2ms;
/// A mirror serves nobody while it stores a run, which takes long where memory is slow to come by.
/// So each run is followed by a rest of this many times what it took, up to kRestWhenStuck.
constexpr int kRestsForRun = 6;
/// When a mirror dies, several lenders copy anew at once, beside their owners' refills.
constexpr int kRestsInRepair = 24;
constexpr Duration kRepairLasts = 60s;
constexpr Duration kRestWhenStuck = 100ms;
constexpr size_t kMaxTurnsAtOnce = 256;
constexpr Duration kBetweenReviews = 1s;
/// A mirror that has lost replicas is filled anew, but no more often than this.
constexpr Duration kShortestMirror = 5s;
constexpr Duration kReleaseDelay = 100ms;

}  // namespace

Replicator::Replicator(Context& context, Lender& lender, Links& links, Placement& placement)
    : context_(context),
      lender_(lender),
      pages_(lender.pages()),
      links_(links),
      placement_(placement),
      releases_(context, kReleaseDelay),
      orphans_(context, kReleaseDelay),
      turns_(context.timers, [this] { take_turns(); }),
      review_(context.timers, [this] { review(); }) {
  pages_.changed = std::bind_front(&Replicator::changed, this);
  lender.orphaning = [this](const HostedPages::Key& key) {
    const auto run = runs_.find({key.set, key.index / kRunPages});
    if (run != runs_.end()) part_with(key, run->second, orphans_);
  };
  lender.used_by = std::bind_front(&Replicator::tell, this);
  context.router.on<MirrorState>(
      [this](const Peer& from, const MirrorState& state, Bytes) { receive(from, state); });
}

template <class Message>
void Replicator::part_with(const HostedPages::Key& key, Run& run, PageLists<Message>& news) {
  if ((run.copied & bit_of(key.index)) == 0) return;
  const size_t place = Mirrors::place_of(key.set, key.index);
  const Mirror& mirror = mirrors_.all.at(place);
  news.add(mirror.peer, mirror.name_of(key.set), key.index);
  --progress_.at(place).copied;
  run.copied &= ~bit_of(key.index);
}

void Replicator::changed(const HostedPages::Key& key, bool stored) {
  const auto found = runs_.try_emplace({key.set, key.index / kRunPages}).first;
  Run& run = found->second;
  part_with(key, run, releases_);
  if (stored) {
    run.fresh |= bit_of(key.index);
    queue(found->first, run);
  } else if (!run.queued && run.copied == 0) {
    runs_.erase(found);
  }
}

void Replicator::queue(const RunName& name, Run& run) {
  if (std::exchange(run.queued, true)) return;
  queue_.emplace_back(context_.now() + kBetweenTurns, name);
  if (!turns_.running()) turns_.start_at(queue_.front().first);
  if (!review_.running()) review_.start_in(kBetweenTurns);
}

void Replicator::take_turns() {
  if (awaited_ > 0 && context_.now() < sent_at_ + kRestWhenStuck)
    return turns_.start_in(kTimeForRun);
  if (context_.now() < rests_until_) return turns_.start_at(rests_until_);
  sent_at_ = context_.now();
  awaited_ = 0;
  int sent = 0;
  for (size_t turns = 0; turns < kMaxTurnsAtOnce && std::cmp_less(sent, kRunPages) &&
                         !queue_.empty() && queue_.front().first <= context_.now();
       ++turns) {
    const RunName name = queue_.front().second;
    queue_.pop_front();
    Run& run = runs_.at(name);
    const uint32_t hosted = pages_.mask(name.first, name.second);
    const uint32_t copied = copy(name, hosted & ~run.copied & ~std::exchange(run.fresh, 0));
    sent += std::popcount(copied);
    run.copied |= copied;
    run.queued = false;
    if (run.copied != hosted) queue(name, run);
    if (hosted == 0) runs_.erase(name);
  }
  if (queue_.empty()) return;
  const bool is_stuck = placement_.scarce() || std::ranges::none_of(progress_, &Progress::takes);
  turns_.start_at(
      std::max(queue_.front().first, context_.now() + (is_stuck ? kRestWhenStuck : kTimeForRun)));
}

// Replicas are pushed from this node's share of the mirror's room, so a crowd cannot overrun one.
uint32_t Replicator::copy(const RunName& name, uint32_t pages) {
  const auto& [set, run] = name;
  const size_t place = Mirrors::place_of(set, run * kRunPages);
  const Mirror& mirror = mirrors_.all.at(place);
  Progress& progress = progress_.at(place);
  if (pages == 0 || progress.takes == 0 || placement_.scarce()) return 0;
  PushReplicas push{.mirror = mirror.id, .set = mirror.name_of(set)};
  releases_.flush(mirror.peer, push.set);
  std::vector<Bytes> payload;
  const auto send = [&] {
    context_.router.send(mirror.peer, push, payload);
    ++awaited_;
    push.pages.clear();
    payload.clear();
  };
  uint32_t left = pages;
  for (; left != 0 && progress.takes > 0 && placement_.spend(mirror.peer, 0); left &= left - 1) {
    push.pages.push_back(run * kRunPages + static_cast<PageIndex>(std::countr_zero(left)));
    for (const Bytes piece : pages_.as_stored({set, push.pages.back()})) payload.push_back(piece);
    --progress.takes;
    ++progress.copied;
    if (push.pages.size() == kMaxPagesInMessage) send();
  }
  if (!push.pages.empty()) send();
  return pages & ~left;
}

void Replicator::review() {
  told_.clear();
  for (size_t place = 0; place < Mirrors::kCount; ++place) {
    const Mirror& mirror = mirrors_.all.at(place);
    const bool is_lost = mirror.id != 0 && links_.health(mirror.peer) == Health::lost;
    if (is_lost) repairs_until_ = context_.now() + kRepairLasts;
    if (pages_.size() == 0 || is_lost) end(place);
    if (pages_.size() > 0 && mirror.id == 0 && !placement_.scarce()) start(place);
    if (mirror.id == 0) continue;
    context_.router.send(mirror.peer, PushReplicas{.mirror = mirror.id});
    links_.asked(mirror.peer);
  }
  if (pages_.size() > 0) review_.start_in(kBetweenReviews);
}

// Nothing says which replicas a mirror has lost, so it is all or nothing. One that is merely full
// keeps what it has, unless that is nothing.
void Replicator::receive(const Peer& from, const MirrorState& state) {
  links_.heard(from, state.room, 0);
  const bool is_last = awaited_ == 1;
  if (awaited_ > 0) --awaited_;
  if (is_last) {
    const int rests = context_.now() < repairs_until_ ? kRestsInRepair : kRestsForRun;
    rests_until_ = context_.now() + std::min(rests * (context_.now() - sent_at_), kRestWhenStuck);
  }
  const auto* mirror = std::ranges::find(mirrors_.all, state.mirror, &Mirror::id);
  if (mirror == mirrors_.all.end() || mirror->peer != from) return;
  const auto place = static_cast<size_t>(mirror - mirrors_.all.begin());
  Progress& progress = progress_.at(place);
  progress.takes = state.takes;
  const size_t lacking = progress.copied - std::min<size_t>(progress.copied, state.pages);
  const bool has_failed = lacking > progress.copied / 8 + 4 * size_t{kRunPages} ||
                          (state.pages == 0 && state.takes == 0);
  if (has_failed && context_.now() >= progress.started + kShortestMirror) end(place);
}

// A mirror in the lender's rack is the last resort. A node that mirrors one lender more often than
// others do fills up while they have room.
void Replicator::start(size_t place) {
  std::optional<Peer> peer;
  for (const bool in_rack : {false, true}) {
    for (ptrdiff_t uses = 0; !peer && std::cmp_less(uses, Mirrors::kCount); ++uses) {
      peer = placement_.draw_among([&](const Peer& other) {
        return in_rack == (placement_.rack_of(other) == placement_.rack_of(context_.self)) &&
               std::ranges::count(mirrors_.all, other, &Mirror::peer) == uses;
      });
    }
  }
  if (!peer) return;
  mirrors_.all.at(place) = {peer.value(), context_.random() | 1U};
  progress_.at(place) = {.started = context_.now()};
}

void Replicator::end(size_t place) {
  const Mirror mirror = std::exchange(mirrors_.all.at(place), {});
  if (mirror.id == 0) return;
  orphans_.flush();
  context_.router.send(mirror.peer, EndMirror{mirror.id});
  if (std::exchange(progress_.at(place), {}).copied == 0) return;
  for (auto& [name, run] : runs_) {
    if (Mirrors::place_of(name.first, name.second * kRunPages) != place) continue;
    run.copied = 0;
    queue(name, run);
  }
}

void Replicator::tell(const Peer& user) {
  if (std::ranges::any_of(mirrors_.all, &Mirror::id) && told_.insert(user).second) {
    context_.router.send(user, mirrors_);
  }
}

}  // namespace pagelend
