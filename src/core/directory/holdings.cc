#include "core/directory/holdings.h"

namespace pagelend {
namespace {

constexpr uint32_t kEpochsToUnused = 4;
constexpr Duration kToAnnounce = 20us;
/// A new run is announced twice. The pushes that load a set can overrun a home's link, and until
/// the home hears of the run, its readers go to disk and nobody may load it.
constexpr Duration kRepeatAfter = 50ms;
constexpr Duration kToTouchRun = 2us;
constexpr Duration kToDropRun = 50us;
constexpr Duration kToPinRun = 4us;
/// A node loads only while its share of the free pages is up to half of this.
constexpr size_t kRoomForPreloads = 1024;
/// The kernel tells nobody when it takes pages. It takes many at once, so a sample finds that out.
constexpr size_t kRunsInLook = 128;
constexpr Duration kBetweenLooks = 1s;
constexpr Duration kBetweenLooksAfterLoss = 2ms;

}  // namespace

Holdings::Holdings(Context& context, const Homes& homes, Placement& placement,
                   DirectoryCounters& counters, Duration epoch, Lender& lender)
    : context_(context),
      homes_(homes),
      placement_(placement),
      counters_(counters),
      epoch_(epoch),
      lender_(lender),
      pages_(lender.pages()),
      tending_(context.timers),
      drops_(context.timers),
      announce_(context.timers,
                [this] {
                  for (const ShardId& id : std::exchange(changed_, {})) announce(id);
                }),
      repeat_(context.timers,
              [this] {
                for (const ShardId& id : std::exchange(grown_, {})) changed(id);
              }),
      drop_retired_(context.timers, [this] { drop_retired(); }),
      look_for_wiped_(context.timers, [this] { look_for_wiped(); }),
      end_epoch_(context.timers, [this] { end_epoch(); }) {
  lender.set_sharing(*this);
  Router& router = context.router;
  router.on<AskHolder>([this](const Peer& from, const AskHolder& ask, Bytes) {
    // The asker may be a home only in its own view of the members.
    if (HeldShard* shard = find(ask.shard)) shard->told.back() = from;
    changed(ask.shard);
  });
  router.on<Noted>([this](const Peer& from, const Noted& note, Bytes) { noted(from, note); });
  router.on<DropRun>([this](const Peer&, const DropRun& order, Bytes) {
    if (holds(order.set, order.run)) drop(order.set, order.run);
  });
  router.on<MakeWay>([this](const Peer&, const MakeWay& plea, Bytes) { make_way_for(plea.set); });
  router.on<RetireRun>([this](const Peer&, auto& order, Bytes) { retire(order.set, order.run); });
}

void Holdings::set_store(const SetId& set, Store* store) {
  stores_.erase(set);
  if (store != nullptr) stores_.emplace(set, store);
}

Holdings::Store* Holdings::store(const SetId& set) const {
  const auto found = stores_.find(set);
  return found == stores_.end() ? nullptr : found->second;
}

Holdings::HeldShard* Holdings::find(const ShardId& id) {
  const auto set = sets_.find(id.set);
  if (set == sets_.end()) return nullptr;
  const auto shard = set->second.shards.find(id.number);
  return shard == set->second.shards.end() ? nullptr : &shard->second;
}

Bytes Holdings::find_elsewhere(const HostedPages::Key& key) {
  Store* found = store(key.set);
  return found != nullptr ? found->encrypted(key.index) : Bytes{};
}

void Holdings::stored(const HostedPages::Key& key) {
  const Layout layout(key.set);
  const Run run = key.index / kRunPages;
  end_epoch_.no_later_than(context_.now() + epoch_);
  if (run >= layout.runs() || pages_.mask(key.set, run) != layout.mask_of(run)) {
    arriving_.emplace(key.set, run);
    return;
  }
  add(key.set, run);
  if (pinned_.contains(key.set)) pages_.pin(key.set, run, true);
  if (Store* found = store(key.set)) found->hosted(run);
}

void Holdings::served(const HostedPages::Key& key) {
  const Run run = key.index / kRunPages;
  HeldShard* shard = find(Layout(key.set).shard_of(run));
  if (shard == nullptr) return;
  const auto found = shard->runs.find(run);
  if (found == shard->runs.end()) return;
  ++found->second.now;
  ++sets_.at(key.set).load.now;
  ++counters_.served;
}

void Holdings::add(const SetId& set, Run run) {
  const ShardId id = Layout(set).shard_of(run);
  arriving_.erase({set, run});
  overdue_.erase({set, run});
  if (sets_[set].shards[id.number].runs.try_emplace(run).second) {
    changed(id);
    sets_.at(set).grew = context_.now();
    grown_.insert(id);
    repeat_.no_later_than(context_.now() + kRepeatAfter);
    look_for_wiped_.no_later_than(context_.now() + kBetweenLooks);
  }
  end_epoch_.no_later_than(context_.now() + epoch_);
}

bool Holdings::holds(const SetId& set, Run run) {
  const HeldShard* shard = find(Layout(set).shard_of(run));
  return shard != nullptr && shard->runs.contains(run);
}

void Holdings::retire(const SetId& set, Run run) {
  if (!holds(set, run)) return;
  const ShardId id = Layout(set).shard_of(run);
  find(id)->runs.erase(run);
  changed(id);
  if (Store* found = store(set)) found->retire(run);
  retired_.push_back({context_.now() + epoch_ * 5 / 4, {set, run}});
  drop_retired_.no_later_than(retired_.front().first);
}

void Holdings::drop_retired() {
  for (; !retired_.empty() && retired_.front().first <= context_.now(); retired_.pop_front()) {
    const auto [set, run] = retired_.front().second;
    if (!holds(set, run)) drop(set, run);
  }
  if (!retired_.empty()) drop_retired_.start_at(retired_.front().first);
}

void Holdings::drop(const SetId& set, Run run) {
  const ShardId id = Layout(set).shard_of(run);
  erase_hosted(set, run);
  if (Store* found = store(set)) found->drop(run);
  if (HeldShard* shard = find(id); shard != nullptr && shard->runs.erase(run) != 0) {
    changed(id);
    if (pinned_.contains(set)) shrunk_.insert(set);
  }
}

void Holdings::set_pinned(std::set<SetId> sets) {
  const std::set<SetId> before = std::exchange(pinned_, std::move(sets));
  for (const auto& [set, held] : sets_) {
    if (before.contains(set) == pinned_.contains(set)) continue;
    for (const auto& [number, shard] : held.shards) {
      drops_.add(std::ssize(shard.runs) * kToPinRun,
                 [this, id = ShardId{set, number}] { apply_pin(id); });
    }
  }
}

void Holdings::apply_pin(const ShardId& id) {
  const HeldShard* shard = find(id);
  if (shard == nullptr) return;
  for (const auto& [run, served] : shard->runs) pages_.pin(id.set, run, pinned_.contains(id.set));
}

void Holdings::erase_hosted(const SetId& set, Run run) {
  for (uint32_t left = pages_.mask(set, run); left != 0; left &= left - 1) {
    pages_.erase({set, run * kRunPages + static_cast<PageIndex>(std::countr_zero(left))});
  }
}

void Holdings::changed(const ShardId& id) {
  changed_.insert(id);
  announce_.soon();
}

void Holdings::members_changed() {
  for (const auto& [set, held] : sets_) {
    for (const auto& [number, shard] : held.shards) {
      if (shard.told != homes_.of({set, number})) changed({set, number});
    }
  }
}

// Former homes hear of it once more, so that they do not go on naming a run that has just left.
void Holdings::announce(const ShardId& id, bool is_reminder) {
  const std::array<Peer, 2> homes = homes_.of(id);
  std::set<Peer> listeners(homes.begin(), homes.end());
  Announce message{.shard = id, .reads = store(id.set) != nullptr};
  if (HeldShard* shard = find(id)) {
    for (const Peer& former : std::exchange(shard->told, homes)) {
      if (former.boot) listeners.insert(former);
    }
    HeldSet& held = sets_.at(id.set);
    message.load = held.load.before;
    for (const auto& [run, served] : shard->runs) message.runs.push_back({run, served.before});
    message.serial = shard->serial = ++last_serial_;
    shard->noted = {};
    shard->is_reminder = is_reminder;
    if (held.idle_epochs > 0 || shard->runs.empty()) {
      message.rest = static_cast<uint32_t>(held.shards.size());
      message.label = held.label;
    }
  }
  for (const Peer& home : listeners) context_.router.send(home, message);
}

// A home that has forgotten this node took it for dead, and so have the others.
void Holdings::noted(const Peer& from, const Noted& noted) {
  HeldShard* shard = find(noted.shard);
  if (shard == nullptr || shard->serial != noted.serial) return;
  HeldSet& held = sets_.at(noted.shard.set);
  held.label.learn(noted.label);
  for (size_t i = 0; i < shard->told.size(); ++i) shard->noted.at(i) |= shard->told.at(i) == from;
  if (!noted.was_known && shard->is_reminder) {
    for (auto& [number, each] : held.shards) each.noted = {};
  }
  if (shard->rests() && shard->runs.empty() && !changed_.contains(noted.shard))
    held.shards.erase(noted.shard.number);
  if (held.shards.empty()) sets_.erase(noted.shard.set);
}

void Holdings::end_epoch() {
  const bool dropping = !drops_.empty();
  const bool behind = !tending_.empty();
  for (const auto& [set, run] : std::exchange(overdue_, std::exchange(arriving_, {}))) {
    erase_hosted(set, run);
  }
  for (auto& [set, held] : sets_) {
    held.load.before = std::exchange(held.load.now, 0);
    held.idle_epochs = held.load.before == 0 ? held.idle_epochs + 1 : 0;
    if (held.idle_epochs >= kEpochsToUnused && !dropping && placement_.scarce() &&
        (placement_.in_demand() || placement_.full()) &&
        context_.now() >= held.grew + kEpochsToUnused * epoch_ && !lender_.is_mostly_free())
      make_way(set, held);
    if (behind) continue;
    const auto next = held.shards.upper_bound(held.last_reminded);
    held.last_reminded = (next != held.shards.end() ? next : held.shards.begin())->first;
    for (auto& [number, shard] : held.shards) {
      if (held.idle_epochs > 0 && shard.rests()) {
        if (number == held.last_reminded) announce({set, number}, true);
        continue;
      }
      tending_.add(kToAnnounce + std::ssize(shard.runs) * kToTouchRun,
                   [this, id = ShardId{set, number}] { end_epoch(id); });
    }
  }
  if (!sets_.empty() || !overdue_.empty()) end_epoch_.start_in(epoch_);
}

// No lease ends a shared set, and owners load nothing in bulk while memory is scarce. So a set that
// nobody uses gives up a quarter of its runs each epoch, until that is over, or some memory is free
// and nobody wants it.
void Holdings::make_way(const SetId& set, const HeldSet& held) {
  if (store(set) != nullptr || pinned_.contains(set)) return;
  std::vector<Run> runs;
  for (const auto& [number, shard] : held.shards) {
    for (const auto& [run, served] : shard.runs) runs.push_back(run);
  }
  std::ranges::sort(runs);
  for (const Run run : std::span(runs).last((runs.size() + 3) / 4)) {
    drops_.add(kToDropRun, [this, set, run] { drop(set, run); });
  }
}

void Holdings::make_way_for(const SetId& wanted) {
  if (!drops_.empty() || lender_.free_room() >= kRoomForPreloads) return;
  for (const auto& [set, held] : sets_) {
    if (set != wanted && held.idle_epochs >= kEpochsToUnused) make_way(set, held);
  }
}

void Holdings::look_for_wiped() {
  size_t shards = 0;
  for (const auto& [set, held] : sets_) shards += held.shards.size();
  if (shards == 0) return;
  std::vector<RunName> wiped;
  for (size_t runs = 0, left = shards; runs < kRunsInLook && left > 0;) {
    auto set = sets_.lower_bound(looked_at_.set);
    if (set != sets_.end() && set->first == looked_at_.set &&
        set->second.shards.rbegin()->first <= looked_at_.number)
      ++set;
    const bool goes_on = set != sets_.end() && set->first == looked_at_.set;
    if (set == sets_.end()) set = sets_.begin();
    const auto& [number, shard] =
        *set->second.shards.lower_bound(goes_on ? looked_at_.number + 1 : 0);
    looked_at_ = {set->first, number};
    for (const auto& [run, served] : shard.runs) {
      if (pages_.is_wiped(set->first, run)) wiped.emplace_back(set->first, run);
    }
    runs += shard.runs.size() + 1;
    --left;
    suspect_shards_ -= std::min<size_t>(suspect_shards_, 1);
  }
  for (const RunName& name : wiped) {
    drops_.add(kToDropRun, [this, name] {
      if (pages_.is_wiped(name.first, name.second)) drop(name.first, name.second);
    });
  }
  if (!wiped.empty()) suspect_shards_ = shards;
  look_for_wiped_.start_in(suspect_shards_ > 0
                               ? kBetweenLooksAfterLoss + std::ssize(wiped) * 2 * kToDropRun
                               : kBetweenLooks);
}

// A run goes with its oldest page, so the use of one page counts for them all.
void Holdings::end_epoch(const ShardId& id) {
  HeldShard* shard = find(id);
  if (shard == nullptr) return;
  for (auto& [run, served] : shard->runs) {
    served.before = std::exchange(served.now, 0);
    if (served.before == 0) continue;
    for (PageIndex page = 0; page < kRunPages; ++page) pages_.get({id.set, run * kRunPages + page});
  }
  changed(id);
}

void Holdings::report(SharedSetReports& reports) const {
  for (const auto& [set, held] : sets_) {
    SharedSetReport& report = reports[set];
    report.label.learn(held.label);
    report.hosted = pages_.size(set);
    report.pinned = pinned_.contains(set) ? report.hosted : 0;
  }
}

}  // namespace pagelend
