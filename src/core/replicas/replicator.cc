#include "core/replicas/replicator.h"

#include <algorithm>
#include <bit>

namespace pagelend {
namespace {

/// A page is copied at its run's second turn, so after one to two of these.
constexpr Duration kBetweenTurns = 500ms;
/// In stripes at its first. Memory is short then, so pages move with every fault, and many are new.
constexpr Duration kBeforeFolding = 40ms;
/// Scattered pages are gathered for this long.
constexpr Duration kGathering = 10ms;
constexpr Duration kBetweenLooks = 500us;
/// A mirror serves nobody while it stores a run, which takes long where memory is slow to come by.
/// So each run is followed by a rest of this many times what it took, up to kRestWhenStuck. That
/// is a seventh of any link at most.
constexpr int kRestsForRun = 6;
constexpr Duration kRestWhenStuck = 100ms;
constexpr size_t kMaxTurnsAtOnce = 256;
constexpr Duration kBetweenReviews = Mirrors::kBetweenReviews;
/// A mirror that has lost replicas is filled anew, but no more often than this.
constexpr Duration kShortestMirror = 5s;
constexpr Duration kReleaseDelay = 100ms;
/// By the free part of lent memory: folding starts, ends again, and has no room.
constexpr double kFoldBelow = 0.55;
constexpr double kCopyAbove = 0.66;
constexpr double kTooFullToFold = 0.1;
/// Each page costs two more transfers, which is too much if it stays for fewer reviews than this.
constexpr size_t kShortestStay = 2;
/// Pages that leave faster than messages are answered take their stripes with them.
constexpr size_t kMaxAwaited = 96;

}  // namespace

Replicator::Replicator(Context& context, Lender& lender, Links& links, Placement& placement)
    : context_(context),
      lender_(lender),
      pages_(lender.pages()),
      links_(links),
      placement_(placement),
      orphans_(context, kReleaseDelay),
      list_(context.timers, [this] { list_some(); }),
      turns_(context.timers, [this] { take_turns(); }),
      review_(context.timers, [this] { review(); }),
      send_changes_(context.timers, [this] { send_all_changes(); }) {
  pages_.changed = std::bind_front(&Replicator::changed, this);
  lender.orphaning = [this](const HostedPages::Key& key) {
    Run* run = find({key.set, key.index / kRunPages});
    const Mirror& mirror = mirrors_.all.at(Mirrors::place_of(key.set, key.index));
    if (run == nullptr || !part_with(key, *run)) return;
    orphans_.add(mirror.peer, mirror.name_of(key.set), key.index);
    orphans_until_ = context_.now() + Replicas::kKeptFor;
  };
  lender.probe = [this](const Peer& node) {
    links_.asked(node);
    return links_.health(node) == Health::lost;
  };
  lender.used_by = std::bind_front(&Replicator::tell, this);
  const auto uncover = [this](const Peer& from, auto& list, Bytes) { this->uncover(from, list); };
  context.router.on<WithdrawReplicas>(uncover);
  context.router.on<LostReplicas>(uncover);
  context.router.on<MirrorsList>(
      [this](const Peer& from, auto& list, Bytes) { compare(from, list); });
  context.router.on<MirrorState>(
      [this](const Peer& from, const MirrorState& state, Bytes) { receive(from, state); });
}

bool Replicator::is_copied(const HostedPages::Key& key) const {
  const Run& run = *runs_.at(key.set).find(key.index / kRunPages);
  return (run.copied & bit_of(key.index)) != 0 &&
         run.generation == generations_.at(Mirrors::place_of(key.set, key.index));
}

void Replicator::inherit(const Mirrors& mirrors) {
  orphans_until_ = context_.now() + Replicas::kKeptFor;
  if (std::exchange(compares_from_, kNever) == kNever) return;
  inherited_ = mirrors;
  for (size_t place = 0; place < Mirrors::kCount; ++place) {
    if (mirrors_.all.at(place).id != 0) continue;
    mirrors_.all.at(place) = mirrors.all.at(place);
    progress_.at(place) = {.started = context_.now()};
    folds_ |= mirrors.all.at(place).folds();
  }
  review_.soon();
}

void Replicator::count_on(const HostedPages::Key& key) {
  const size_t place = Mirrors::place_of(key.set, key.index);
  if (mirrors_.all.at(place).id != inherited_.all.at(place).id) return;
  find({key.set, key.index / kRunPages})->copied |= bit_of(key.index);
  ++progress_.at(place).copied;
}

void Replicator::end_inheriting(bool is_whole) {
  if (compares_from_ == kNever) compares_from_ = is_whole ? context_.now() : orphans_until_;
}

Replicator::Run* Replicator::find(const RunName& name) {
  const auto set = runs_.find(name.first);
  Run* run = set == runs_.end() ? nullptr : set->second.find(name.second);
  if (run == nullptr) return nullptr;
  const uint16_t generation =
      generations_.at(Mirrors::place_of(name.first, name.second * kRunPages));
  if (std::exchange(run->generation, generation) != generation &&
      std::exchange(run->copied, 0) != 0) {
    queue(name, *run);
  }
  return run;
}

void Replicator::erase(const RunName& name) {
  const auto set = runs_.find(name.first);
  set->second.erase(name.second);
  if (set->second.empty()) runs_.erase(set);
  --run_count_;
}

std::vector<Replicator::RunName> Replicator::next_runs(RunName& next, size_t most) const {
  std::vector<RunName> names;
  for (auto set = runs_.lower_bound(next.first); set != runs_.end() && names.size() < most; ++set) {
    const uint32_t first = set->first == next.first ? next.second : 0;
    for (const uint32_t run : set->second.runs(first, most - names.size()))
      names.emplace_back(set->first, run);
  }
  next = names.size() < most ? RunName() : RunName(names.back().first, names.back().second + 1);
  return names;
}

void Replicator::requeue_some() {
  for (const RunName& name : next_runs(next_requeued_, kMaxTurnsAtOnce)) find(name);
  if (next_requeued_ != RunName()) requeue_.start_in(kBetweenLooks);
}

bool Replicator::part_with(const HostedPages::Key& key, Run& run) {
  if ((run.copied & bit_of(key.index)) == 0) return false;
  --progress_.at(Mirrors::place_of(key.set, key.index)).copied;
  run.copied &= ~bit_of(key.index);
  return true;
}

template <class Message>
void Replicator::note(const HostedPages::Key& key, ReplicaChanges::Kind kind) {
  const size_t place = Mirrors::place_of(key.set, key.index);
  const ReplicaChanges::Change change{mirrors_.all.at(place).name_of(key.set), key.index, kind};
  ChangeStream& stream = progress_.at(place).stream;
  const Peer* owner = lender_.owner_of(key.set);
  const bool is_full =
      kind == ReplicaChanges::Kind::forget
          ? stream.append(change, {}, {})
          : stream.append(change, owner != nullptr ? *owner : Peer{}, pages_.as_stored(key));
  if (kind != ReplicaChanges::Kind::forget) {
    links_.outward.sent(1);  // It counts against the site's cap on bandwidth.
    links_.outward.finished(1);
  }
  if (is_full) return send_changes<Message>(place);
  send_changes_.no_later_than(context_.now() + (folds_ ? kGathering : kReleaseDelay));
}

template <class Message>
void Replicator::send_changes(size_t place, std::vector<uint32_t> count) {
  progress_.at(place).stream.send<Message>(context_, mirrors_.all.at(place),
                                           placement_.rack_of(context_.self), std::move(count));
  ++awaited_;
}

void Replicator::send_all_changes() {
  for (size_t place = 0; place < Mirrors::kCount; ++place) {
    if (progress_.at(place).stream.has_news()) send_changes(place);
  }
  send_changes_.cancel();
}

template <uint8_t Type>
void Replicator::uncover(const Peer& from, const PageList<Type>& list) {
  constexpr bool kWithdraws = Type == WithdrawReplicas::kType;
  for (size_t place = 0; place < Mirrors::kCount; ++place) {
    const Mirror& mirror = mirrors_.all.at(place);
    if (mirror.peer != from || !mirror.folds()) continue;
    const SetId set = mirror.name_of(list.set);
    for (const PageIndex index : list.pages) {
      if (Mirrors::place_of(set, index) != place) continue;
      const RunName name{set, index / kRunPages};
      Run* run = find(name);
      const bool was_copied = run != nullptr && part_with({set, index}, *run);
      if (was_copied) queue(name, *run);
      // Another of its places here may be the one that is meant.
      if (kWithdraws && (was_copied || lender_.owner_of(set) != nullptr))
        note<WithdrawnPages>({set, index}, was_copied ? ReplicaChanges::Kind::take_out
                                                      : ReplicaChanges::Kind::forget);
    }
    if (kWithdraws && progress_.at(place).stream.has_news()) send_changes<WithdrawnPages>(place);
  }
  // Lost pages come before new protection.
  if (kWithdraws) rests_until_ = context_.now() + kRestWhenStuck;
}

void Replicator::changed(const HostedPages::Key& key, bool stored) {
  const RunName name{key.set, key.index / kRunPages};
  Run* known = find(name);
  run_count_ += known == nullptr ? 1 : 0;
  Run& run = known != nullptr ? *known : runs_[name.first][name.second];
  if (part_with(key, run)) {
    const Mirror& mirror = mirrors_.all.at(Mirrors::place_of(key.set, key.index));
    const bool sends = mirror.folds() && awaited_ < kMaxAwaited && !lender_.is_dropping();
    note(key, sends ? ReplicaChanges::Kind::take_out : ReplicaChanges::Kind::forget);
  }
  size_t& part = parts_.at(Mirrors::place_of(key.set, key.index));
  stored ? ++part : --part;
  departures_ += stored ? 0 : 1;
  if (stored) {
    run.fresh |= bit_of(key.index);
    queue(name, run);
  } else if (!run.queued && run.copied == 0) {
    erase(name);
  }
}

void Replicator::queue(const RunName& name, Run& run) {
  if (std::exchange(run.queued, true)) return;
  queue_.emplace_back(context_.now() + (folds_ ? kBeforeFolding : kBetweenTurns), name);
  if (!turns_.running()) turns_.start_at(queue_.front().first);
  if (!review_.running()) review_.start_in(kBetweenTurns);
}

void Replicator::take_turns() {
  if (is_timed_ && context_.now() < sent_at_ + kRestWhenStuck)
    return turns_.start_in(kBetweenLooks);
  if (context_.now() < rests_until_) return turns_.start_at(rests_until_);
  if (!links_.outward.has_room()) return turns_.start_in(kGathering);
  sent_at_ = context_.now();
  if (is_timed_) awaited_ = 0;
  int sent = 0;
  for (size_t turns = 0; turns < kMaxTurnsAtOnce && std::cmp_less(sent, kRunPages) &&
                         !queue_.empty() && queue_.front().first <= context_.now();
       ++turns) {
    const RunName name = queue_.front().second;
    queue_.pop_front();
    Run& run = *find(name);
    const uint32_t hosted = pages_.mask(name.first, name.second);
    const uint32_t fresh = std::exchange(run.fresh, 0);
    const uint32_t copied = copy(name, hosted & ~run.copied & ~(folds_ ? 0 : fresh));
    sent += std::popcount(copied);
    run.copied |= copied;
    run.queued = false;
    if (run.copied != hosted) queue(name, run);
    if (hosted == 0) erase(name);
  }
  if (sent > 0) send_all_changes();
  is_timed_ = sent > 0;
  if (queue_.empty()) return;
  const bool is_stuck = !may_copy(folds_) || std::ranges::none_of(progress_, &Progress::takes);
  const bool is_behind = sent > 0 && queue_.front().first <= context_.now();
  const Duration pause = is_stuck ? kRestWhenStuck : is_behind ? kBetweenLooks : kGathering;
  turns_.start_at(std::max(queue_.front().first, context_.now() + pause));
}

bool Replicator::may_copy(bool folds) const {
  return folds ? !churns_ && placement_.free_part() > kTooFullToFold : !placement_.scarce();
}

// With under two other racks, a mirror would find nothing to fold these pages with.
bool Replicator::should_fold() {
  if (placement_.free_part() > (folds_ ? kCopyAbove : kFoldBelow)) return false;
  std::vector<Racks::Rack> racks{placement_.rack_of(context_.self)};
  while (!folds_ && racks.size() < 3) {
    const auto other = placement_.draw_among(
        [&](const Peer& node) { return std::ranges::count(racks, placement_.rack_of(node)) == 0; });
    if (!other) return false;
    racks.push_back(placement_.rack_of(*other));
  }
  return true;
}

uint32_t Replicator::copy(const RunName& name, uint32_t pages) {
  const auto& [set, run] = name;
  const size_t place = Mirrors::place_of(set, run * kRunPages);
  const Mirror& mirror = mirrors_.all.at(place);
  Progress& progress = progress_.at(place);
  if (pages == 0 || progress.takes == 0 || links_.health(mirror.peer) != Health::answering ||
      !may_copy(mirror.folds()))
    return 0;
  RunMask left{run, pages};
  for (; left.pages != 0 && progress.takes > 0; ++left, --progress.takes, ++progress.copied)
    note({set, *left}, ReplicaChanges::Kind::add);
  return pages & ~left.pages;
}

bool Replicator::can_leave_rack(size_t place) {
  const auto is_elsewhere = [this](const Peer& node) {
    return placement_.rack_of(node) != placement_.rack_of(context_.self);
  };
  return !is_elsewhere(mirrors_.all.at(place).peer) &&
         context_.now() >= progress_.at(place).started + kShortestMirror &&
         placement_.draw_among(is_elsewhere).has_value();
}

void Replicator::review() {
  told_.clear();
  churns_ = std::exchange(departures_, 0) * kShortestStay > pages_.size();
  folds_ = should_fold();
  next_change_ = std::max(next_change_, context_.now());
  if (!is_timed_) awaited_ = 0;
  const bool is_needed = pages_.size() > 0 || context_.now() < orphans_until_;
  for (size_t place = 0; place < Mirrors::kCount; ++place) {
    const Mirror& mirror = mirrors_.all.at(place);
    const bool is_lost = mirror.id != 0 && links_.health(mirror.peer) == Health::lost;
    // Mirrors change their kind one after another, about as fast as they are filled again.
    const bool changes = mirror.id != 0 && may_copy(folds_) &&
                         next_change_ < context_.now() + kBetweenReviews &&
                         (mirror.folds() != folds_ || can_leave_rack(place));
    if (changes) next_change_ += static_cast<int64_t>(progress_.at(place).copied) * 100us;
    if (!is_needed || is_lost || changes) end(place);
    if (pages_.size() > 0 && mirror.id == 0 && may_copy(folds_)) start(place);
    if (mirror.id == 0) continue;
    const auto copied = static_cast<uint32_t>(progress_.at(place).copied);
    context_.now() < compares_from_ ? send_changes(place) : send_changes(place, {copied});
    links_.asked(mirror.peer);
    if (falls_short(place)) seek_successor(place);
  }
  if (is_needed) review_.start_in(kBetweenReviews);
}

std::optional<size_t> Replicator::place_of(const Peer& peer, uint64_t mirror) const {
  const auto* found = std::ranges::find(mirrors_.all, mirror, &Mirror::id);
  if (mirror == 0 || found == mirrors_.all.end() || found->peer != peer) return std::nullopt;
  return static_cast<size_t>(found - mirrors_.all.begin());
}

// Runs that are added meanwhile may keep it from the last ones. The counts then still differ.
void Replicator::list_some() {
  std::array<LendersList, Mirrors::kCount> lists;
  const std::vector<RunName> names = next_runs(next_listed_, LendersList::kUsualRuns);
  for (const auto& [set, run] : names) {
    const size_t place = Mirrors::place_of(set, run * kRunPages);
    const uint32_t copied = find({set, run})->copied;
    if (copied != 0 && progress_.at(place).unlisted > 0)
      lists.at(place).runs.push_back({mirrors_.all.at(place).name_of(set), {run, copied}});
  }
  for (size_t place = 0; place < Mirrors::kCount; ++place) {
    Progress& progress = progress_.at(place);
    progress.unlisted -= std::min(progress.unlisted, std::max<size_t>(names.size(), 1));
    if (progress.unlisted > 0) list_.start_in(LendersList::kInterval);
    if (lists.at(place).runs.empty()) continue;
    lists.at(place).mirror = mirrors_.all.at(place).id;
    context_.router.send(mirrors_.all.at(place).peer, lists.at(place));
  }
}

void Replicator::compare(const Peer& from, const MirrorsList& list) {
  if (list.runs.size() > MirrorsList::kMaxRuns || context_.now() < compares_from_) return;
  const std::optional<size_t> place = place_of(from, list.mirror);
  LendersList answer{.mirror = list.mirror, .is_answer = true};
  for (auto [name, pages] : list.runs) {
    const SetId set = Mirror{.id = list.mirror}.name_of(name);
    Run* run =
        place == Mirrors::place_of(set, pages.run * kRunPages) ? find({set, pages.run}) : nullptr;
    if (!list.is_answer) {
      if (run != nullptr) pages.pages &= ~run->copied;
      if (pages.pages != 0) answer.runs.push_back({name, pages});
    } else if (run != nullptr) {
      for (const PageIndex index : pages) part_with({set, index}, *run);
      queue({set, pages.run}, *run);
    }
  }
  if (answer.runs.empty()) return;
  // Orphans, and pages that are about to be taken out of their stripes, are not surplus.
  orphans_.flush();
  send_all_changes();
  context_.router.send(from, answer);
}

// A mirror that has lost many replicas has other uses for its memory. One that is merely full keeps
// what it has, unless it has little free memory at all.
void Replicator::receive(const Peer& from, const MirrorState& state) {
  links_.heard(from, state.room, 0);
  if (awaited_ > 0) --awaited_;
  if (awaited_ == 0 && std::exchange(is_timed_, false)) {
    const Duration rest = std::min(kRestsForRun * (context_.now() - sent_at_), kRestWhenStuck);
    rests_until_ = std::max(rests_until_, context_.now() + rest);
  }
  hand_over(from, state);
  const std::optional<size_t> known = place_of(from, state.mirror);
  if (!known) return context_.router.send(from, EndMirror{state.mirror});
  const size_t place = *known;
  const Mirror* mirror = &mirrors_.all.at(place);
  Progress& progress = progress_.at(place);
  progress.takes = state.takes;
  if (state.wants_list && progress.unlisted == 0 && progress.copied > 0) {
    progress.unlisted = run_count_ + 1;
    list_.no_later_than(context_.now() + LendersList::kInterval);
  }
  const size_t lacking = progress.copied - std::min<size_t>(progress.copied, state.pages);
  const size_t fair = pages_.size() / Mirrors::kCount;
  const bool is_too_small = state.room < (mirror->folds() ? 1 : 4) * fair &&
                            state.pages < fair * 3 / 4 && !queue_.empty() && may_copy(folds_);
  const bool has_failed = lacking > progress.copied / 8 + (awaited_ + 2) * kMaxPagesInMessage ||
                          (state.takes == 0 && (state.pages == 0 || is_too_small));
  if (!has_failed || context_.now() < progress.started + kShortestMirror) return;
  end(place);
  mirrors_.all.at(place).peer = from;  // Or it would be the least used, and be drawn again.
}

// A mirror in the lender's rack is the last resort. A node that mirrors one lender more often than
// others do fills up while they have room.
void Replicator::start(size_t place) {
  std::optional<Peer> peer;
  for (const bool in_rack : {false, true}) {
    for (ptrdiff_t uses = 0; !peer && std::cmp_less_equal(uses, Mirrors::kCount); ++uses) {
      peer = placement_.draw_among([&](const Peer& other) {
        return in_rack == (placement_.rack_of(other) == placement_.rack_of(context_.self)) &&
               std::ranges::count(mirrors_.all, other, &Mirror::peer) <= uses;
      });
    }
  }
  if (!peer) return;
  mirrors_.all.at(place) = new_mirror(*peer);
  progress_.at(place) = {.started = context_.now()};
}

Mirror Replicator::new_mirror(const Peer& peer) {
  return {peer, (context_.random() & ~Mirror::kFolds) | (folds_ ? Mirror::kFolds : 0) | 1U};
}

// A mirror that ends takes the stripes of other lenders' pages with it.
bool Replicator::falls_short(size_t place) const {
  const Progress& progress = progress_.at(place);
  const size_t part = parts_.at(place);
  return progress.takes == 0 && progress.started < context_.now() && may_copy(folds_) &&
         progress.copied + part / (mirrors_.all.at(place).folds() ? 4 : 32) < part;
}

// Replicas count as free memory, so only a node's own answer tells whether it has room for more.
void Replicator::seek_successor(size_t place) {
  const Peer& present = mirrors_.all.at(place).peer;
  const Racks::Rack rack = placement_.rack_of(context_.self);
  const auto peer = placement_.draw_among([&](const Peer& other) {
    return other != present &&
           (placement_.rack_of(other) != rack || placement_.rack_of(present) == rack);
  });
  if (!peer) return;
  const Mirror& successor = progress_.at(place).successor = new_mirror(*peer);
  context_.router.send(*peer, ReplicaChanges{.mirror = successor.id, .rack = rack});
  ++awaited_;
}

// Other lenders may be told of the same room.
void Replicator::hand_over(const Peer& from, const MirrorState& state) {
  for (size_t place = 0; place < Mirrors::kCount; ++place) {
    const Mirror successor = progress_.at(place).successor;
    if (successor.id != state.mirror || successor.peer != from) continue;
    progress_.at(place).successor = {};
    if (state.takes < 2 * parts_.at(place) || !falls_short(place)) return;
    end(place);
    mirrors_.all.at(place) = successor;
    progress_.at(place) = {.started = context_.now()};
    told_.clear();
  }
}

void Replicator::end(size_t place) {
  const Mirror mirror = std::exchange(mirrors_.all.at(place), {});
  if (mirror.id == 0) return;
  orphans_.flush();
  context_.router.send(mirror.peer, EndMirror{mirror.id});
  if (std::exchange(progress_.at(place), {}).copied == 0) return;
  ++generations_.at(place);
  next_requeued_ = {};
  requeue_.soon();
}

void Replicator::tell(const Peer& user) {
  if (std::ranges::any_of(mirrors_.all, &Mirror::id) && told_.insert(user).second) {
    context_.router.send(user, mirrors_);
  }
}

}  // namespace pagelend
