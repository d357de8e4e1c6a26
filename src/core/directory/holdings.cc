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
                  for (const SectionId& id : std::exchange(changed_, {})) announce(id);
                }),
      repeat_(context.timers,
              [this] {
                for (const SectionId& id : std::exchange(grown_, {})) changed(id);
              }),
      drop_retired_(context.timers, [this] { drop_retired(); }),
      look_for_wiped_(context.timers, [this] { look_for_wiped(); }),
      end_epoch_(context.timers, [this] { end_epoch(); }) {
  lender.set_sharing(*this);
  Router& router = context.router;
  router.on<AskProvider>([this](const Peer& from, const AskProvider& ask, Bytes) {
    // The asker may be a home only in its own view of the members.
    if (HeldSection* section = find(ask.section)) section->told.back() = from;
    changed(ask.section);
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

Holdings::HeldSection* Holdings::find(const SectionId& id) {
  const auto set = sets_.find(id.set);
  if (set == sets_.end()) return nullptr;
  const auto section = set->second.sections.find(id.number);
  return section == set->second.sections.end() ? nullptr : &section->second;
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
  HeldSection* section = find(Layout(key.set).section_of(run));
  if (section == nullptr) return;
  const auto found = section->runs.find(run);
  if (found == section->runs.end()) return;
  ++found->second.now;
  ++sets_.at(key.set).load.now;
  ++counters_.served;
}

void Holdings::add(const SetId& set, Run run) {
  const SectionId id = Layout(set).section_of(run);
  arriving_.erase({set, run});
  overdue_.erase({set, run});
  if (sets_[set].sections[id.number].runs.try_emplace(run).second) {
    changed(id);
    sets_.at(set).grew = context_.now();
    grown_.insert(id);
    repeat_.no_later_than(context_.now() + kRepeatAfter);
    look_for_wiped_.no_later_than(context_.now() + kBetweenLooks);
  }
  end_epoch_.no_later_than(context_.now() + epoch_);
}

bool Holdings::holds(const SetId& set, Run run) {
  const HeldSection* section = find(Layout(set).section_of(run));
  return section != nullptr && section->runs.contains(run);
}

void Holdings::retire(const SetId& set, Run run) {
  if (!holds(set, run)) return;
  const SectionId id = Layout(set).section_of(run);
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
  const SectionId id = Layout(set).section_of(run);
  erase_hosted(set, run);
  if (Store* found = store(set)) found->drop(run);
  if (HeldSection* section = find(id); section != nullptr && section->runs.erase(run) != 0) {
    changed(id);
    if (pinned_.contains(set)) shrunk_.insert(set);
  }
}

void Holdings::set_pinned(std::set<SetId> sets) {
  const std::set<SetId> before = std::exchange(pinned_, std::move(sets));
  for (const auto& [set, held] : sets_) {
    if (before.contains(set) == pinned_.contains(set)) continue;
    for (const auto& [number, section] : held.sections) {
      drops_.add(std::ssize(section.runs) * kToPinRun,
                 [this, id = SectionId{set, number}] { apply_pin(id); });
    }
  }
}

void Holdings::apply_pin(const SectionId& id) {
  const HeldSection* section = find(id);
  if (section == nullptr) return;
  for (const auto& [run, served] : section->runs) pages_.pin(id.set, run, pinned_.contains(id.set));
}

void Holdings::erase_hosted(const SetId& set, Run run) {
  for (uint32_t left = pages_.mask(set, run); left != 0; left &= left - 1) {
    pages_.erase({set, run * kRunPages + static_cast<PageIndex>(std::countr_zero(left))});
  }
}

void Holdings::changed(const SectionId& id) {
  changed_.insert(id);
  announce_.soon();
}

void Holdings::members_changed() {
  for (const auto& [set, held] : sets_) {
    for (const auto& [number, section] : held.sections) {
      if (section.told != homes_.of({set, number})) changed({set, number});
    }
  }
}

// Former homes hear of it once more, so that they do not go on naming a run that has just left.
void Holdings::announce(const SectionId& id, bool is_reminder) {
  const std::array<Peer, 2> homes = homes_.of(id);
  std::set<Peer> listeners(homes.begin(), homes.end());
  Announce message{.section = id, .reads = store(id.set) != nullptr};
  if (HeldSection* section = find(id)) {
    for (const Peer& former : std::exchange(section->told, homes)) {
      if (former.boot) listeners.insert(former);
    }
    HeldSet& held = sets_.at(id.set);
    message.load = held.load.before;
    for (const auto& [run, served] : section->runs) message.runs.push_back({run, served.before});
    message.serial = section->serial = ++last_serial_;
    section->noted = {};
    section->is_reminder = is_reminder;
    if (held.idle_epochs > 0 || section->runs.empty()) {
      message.rest = static_cast<uint32_t>(held.sections.size());
      message.label = held.label;
    }
  }
  for (const Peer& home : listeners) context_.router.send(home, message);
}

// A home that has forgotten this node took it for dead, and so have the others.
void Holdings::noted(const Peer& from, const Noted& noted) {
  HeldSection* section = find(noted.section);
  if (section == nullptr || section->serial != noted.serial) return;
  HeldSet& held = sets_.at(noted.section.set);
  held.label.learn(noted.label);
  for (size_t i = 0; i < section->told.size(); ++i)
    section->noted.at(i) |= section->told.at(i) == from;
  if (!noted.was_known && section->is_reminder) {
    for (auto& [number, each] : held.sections) each.noted = {};
  }
  if (section->rests() && section->runs.empty() && !changed_.contains(noted.section))
    held.sections.erase(noted.section.number);
  if (held.sections.empty()) sets_.erase(noted.section.set);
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
    const auto next = held.sections.upper_bound(held.last_reminded);
    held.last_reminded = (next != held.sections.end() ? next : held.sections.begin())->first;
    for (auto& [number, section] : held.sections) {
      if (held.idle_epochs > 0 && section.rests()) {
        if (number == held.last_reminded) announce({set, number}, true);
        continue;
      }
      tending_.add(kToAnnounce + std::ssize(section.runs) * kToTouchRun,
                   [this, id = SectionId{set, number}] { end_epoch(id); });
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
  for (const auto& [number, section] : held.sections) {
    for (const auto& [run, served] : section.runs) runs.push_back(run);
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
  size_t sections = 0;
  for (const auto& [set, held] : sets_) sections += held.sections.size();
  if (sections == 0) return;
  std::vector<RunName> wiped;
  for (size_t runs = 0, left = sections; runs < kRunsInLook && left > 0;) {
    auto set = sets_.lower_bound(looked_at_.set);
    if (set != sets_.end() && set->first == looked_at_.set &&
        set->second.sections.rbegin()->first <= looked_at_.number)
      ++set;
    const bool goes_on = set != sets_.end() && set->first == looked_at_.set;
    if (set == sets_.end()) set = sets_.begin();
    const auto& [number, section] =
        *set->second.sections.lower_bound(goes_on ? looked_at_.number + 1 : 0);
    looked_at_ = {set->first, number};
    for (const auto& [run, served] : section.runs) {
      if (pages_.is_wiped(set->first, run)) wiped.emplace_back(set->first, run);
    }
    runs += section.runs.size() + 1;
    --left;
    suspect_sections_ -= std::min<size_t>(suspect_sections_, 1);
  }
  for (const RunName& name : wiped) {
    drops_.add(kToDropRun, [this, name] {
      if (pages_.is_wiped(name.first, name.second)) drop(name.first, name.second);
    });
  }
  if (!wiped.empty()) suspect_sections_ = sections;
  look_for_wiped_.start_in(suspect_sections_ > 0
                               ? kBetweenLooksAfterLoss + std::ssize(wiped) * 2 * kToDropRun
                               : kBetweenLooks);
}

// A run goes with its oldest page, so the use of one page counts for them all.
void Holdings::end_epoch(const SectionId& id) {
  HeldSection* section = find(id);
  if (section == nullptr) return;
  for (auto& [run, served] : section->runs) {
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
