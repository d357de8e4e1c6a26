#include "core/directory/shared_set.h"

namespace pagelend {
namespace {

/// How long read-ahead waits for some node to load a run.
constexpr Duration kLoadPatience = 100ms;
/// The same once the job has caught up with it. A load that its node's faults do not hold up takes
/// less, even behind three others.
constexpr Duration kStalledPatience = 32ms;
/// For a file on a server: how long it waits after the last sign that a load is under way.
constexpr Duration kServerPatience = 500ms;

}  // namespace

SharedSet::SharedSet(Borrowing& borrowing, Refill& refill, const Homes& homes,
                     DirectoryCounters& counters, Duration epoch, Readers& readers, uint32_t reader,
                     const SetId& set, std::shared_ptr<Share> share,
                     std::unique_ptr<SharedContent> content)
    : borrowing_(borrowing),
      homes_(homes),
      counters_(counters),
      epoch_(epoch),
      readers_(readers),
      reader_(reader),
      layout_(set),
      share_(std::move(share)),
      content_(std::move(content)),
      hints_(borrowing.context, borrowing.links, homes, counters, epoch, set, share_->label(),
             reader, [this] { return claims_.can_copy(); }),
      fetches_(borrowing, set, share_->cipher(), *content_, *this),
      claims_(borrowing.context.timers, borrowing.memory, borrowing.placement.needs(), refill,
              counters, set, hints_, *share_, fetches_, *content_),
      look_again_(borrowing.context.timers, [this] { look_again(); }) {
  readers_.emplace(reader, this);
}

SharedSet::~SharedSet() {
  borrowing_.lines.leave(*this);
  readers_.erase(reader_);
}

// A page's worth of lines counts as one fetch, as it does for the provider.
void SharedSet::fetch_lines(std::span<LineRequest> requests,
                            const std::shared_ptr<LineReceiver>& receiver) {
  fetches_.choice().wants_line();
  for (const LineRequest& request : requests) {
    if (!fetch_line(request, receiver)) receiver->refuse({&request, 1});
  }
}

bool SharedSet::fetch_line(const LineRequest& request,
                           const std::shared_ptr<LineReceiver>& receiver) {
  if (request.page >= layout_.pages()) return false;
  const Run run = request.page / kRunPages;
  const std::optional<Peer> provider = hints_.provider(run);
  const bool counts = ++lines_ % (kPageBytes / kLineBytes) == 0;
  if (provider) {
    if (counts) hints_.used(run, *provider);
    return borrowing_.lines.ask(*this, *provider, 0, request, receiver);
  }
  const bool asking = hints_.inquire(run);
  const auto lost = lost_copy(request.page);
  if (!lost || borrowing_.mirrors.find(lost->lender, set_id(), request.page) == nullptr) {
    return false;
  }
  if (counts && !asking) claims_.missed(run, true);
  return borrowing_.lines.ask(*this, lost->lender, 0, request, receiver);
}

std::shared_ptr<Locators> SharedSet::locators() {
  if (!locators_.is_started()) {
    hints_.changed = [this](Run run) { publish(run); };
    const auto make = [this] {
      return std::make_shared<Locators>(set_id(), share_->shared_cipher(), kRunPages);
    };
    locators_.start(make, layout_.runs(), hints_.changed);
  }
  fetches_.choice().serve_shards(locators_.table());
  return locators_.table();
}

// Each reader draws its own provider of a popular run, so that its copies share the load. What this
// node provides itself, the loop has at hand.
void SharedSet::publish(Run run) {
  std::vector<Peer> all = hints_.providers(run);
  std::erase_if(all,
                [this](const Peer& each) { return borrowing_.links.health(each) == Health::lost; });
  const Peer& self = borrowing_.context.self;
  const bool is_elsewhere = !all.empty() && std::ranges::count(all, self) == 0;
  const Peer* provider = is_elsewhere ? &all[mix(Hash{}(self) + run) % all.size()] : nullptr;
  locators_.publish(run, run * kRunPages, provider, 0);
}

// A page that failed its check is fetched again by the loop, which tells the two causes apart.
void SharedSet::fetched_by_shards(std::span<const ShardFetch> fetches) {
  fetches_.heard_from_shards(fetches);
  for (const ShardFetch& fetch : fetches) {
    if (fetch.index >= layout_.pages()) continue;
    const Run run = fetch.index / kRunPages;
    hints_.used(run, fetch.lender);
    ++counters_.fetches;
    ++(fetch.end == ShardFetch::End::found ? counters_.arrived : counters_.wasted_fetches);
    if (fetch.end == ShardFetch::End::missing) hints_.refute(run, fetch.lender);
  }
}

std::optional<Fetches::Copy> SharedSet::lost_copy(PageIndex index) {
  const auto provider =
      index < layout_.pages() ? hints_.former_provider(index / kRunPages) : std::nullopt;
  return provider ? std::optional(Fetches::Copy{*provider}) : std::nullopt;
}

void SharedSet::fetch(PageIndex index, Urgency urgency, FetchDone done) {
  const bool joins = fetches_.pending(index);
  fetches_.fetch(index, urgency, std::move(done));
  if (joins) fetches_.look_again(index);
}

void SharedSet::hurry(PageIndex index) {
  fetches_.hurry(index);
  fetches_.look_again(index);
}

Fetches::Whereabouts SharedSet::locate(PageIndex index, Urgency urgency) {
  if (index >= layout_.pages()) return {};
  const Run run = index / kRunPages;
  if (const std::optional<Peer> provider = hints_.provider(run)) {
    hints_.used(run, *provider);
    ++counters_.fetches;
    if (locators_.table()) publish(run);  // A provider may have been lost, or have come back.
    return {.copy = Fetches::Copy{*provider}};
  }
  const bool looking =
      !claims_.reading(run) && (content_->is_on_server() ? worth_sparing_server(index, urgency)
                                                         : worth_waiting(index, urgency));
  if (looking) detour(index).waits_ahead = urgency == Urgency::ahead;
  return {.looking = looking};
}

// A read of its own would only join the queue in which the load waits. A fault has its deadline.
bool SharedSet::worth_sparing_server(PageIndex index, Urgency urgency) {
  const Run run = index / kRunPages;
  hints_.inquire(run);
  if (urgency == Urgency::guess) return false;
  const Time now = borrowing_.context.now();
  Detour& way = detour(index);
  const bool is_known = hints_.answered(run) + kLoadPatience > way.began;
  if (is_known && !hints_.loading(run)) {
    claims_.missed(run, urgency == Urgency::fault && !std::exchange(way.counted, true));
  }
  if (hints_.loading(run)) {
    way.saw_load = std::min(way.saw_load, now);
    if (claims_.gives_up_on_load(now - way.saw_load, own_reads_.size())) {
      own_reads_.insert(index);
      return false;
    }
  }
  if (hints_.loading(run) || claims_.busy()) {
    way.until = std::min(now + kServerPatience, way.began + Claims::kLongestServerRead);
  } else if (is_known && !claims_.can_load()) {
    // Other readers that still have room will come to it.
    if (urgency == Urgency::fault || now > hints_.saw_loading() + kLoadPatience) return false;
  }
  return now < way.until;
}

// A fault waits for a lookup, but not for another node's disk, which is no faster than its own.
bool SharedSet::worth_waiting(PageIndex index, Urgency urgency) {
  const Run run = index / kRunPages;
  const bool home_answers =
      borrowing_.links.health(homes_.for_reading(layout_.section_of(run))) == Health::answering;
  if (urgency == Urgency::fault && home_answers && claims_.covers_fault(run)) {
    detour(index);
    return true;
  }
  const bool asking = hints_.inquire(run);
  if (urgency == Urgency::guess) return false;
  const Time now = borrowing_.context.now();
  Detour& way = detour(index);
  // The loads that keep this node's disk busy will come to the run.
  if (claims_.busy() && !hints_.loading(run)) way.until = now + kLoadPatience;
  const bool patient = now < way.until;
  if (asking) return patient;
  if (urgency == Urgency::fault) hasten_span(run);
  claims_.missed(run, urgency == Urgency::fault);
  return patient && urgency == Urgency::ahead && (hints_.loading(run) || claims_.can_load()) &&
         home_answers;
}

bool SharedSet::awaits_load(PageIndex index) const {
  const Run run = index / kRunPages;
  return !hints_.former_provider(run) && (hints_.loading(run) || claims_.busy());
}

void SharedSet::hasten_span(Run run) {
  const PageIndex first = run / Layout::kSpanRuns * Backing::kMaxReadPages;
  for (auto each = detours_.lower_bound(first);
       each != detours_.end() && each->first - first < Backing::kMaxReadPages; ++each) {
    each->second.until = std::min(each->second.until, borrowing_.context.now() + kStalledPatience);
  }
}

SharedSet::Detour& SharedSet::detour(PageIndex index) {
  look_again_.no_later_than(borrowing_.context.now() + hints_.trust_while_changing());
  const Time now = borrowing_.context.now();
  const Duration patience = content_->is_on_server() ? kServerPatience : kLoadPatience;
  return detours_.try_emplace(index, Detour{now + patience, now}).first->second;
}

// A page that fails its check once was damaged on its way. If it fails twice, the provider's kernel
// has taken it.
void SharedSet::failed(PageIndex index, const Fetches::Copy& copy, Fetches::Failure failure) {
  const Run run = index / kRunPages;
  ++counters_.wasted_fetches;
  Detour& way = detour(index);
  if (failure == Fetches::Failure::rejected) {
    way.rejected = !way.rejected;
    if (way.rejected) return;
    borrowing_.context.router.send(copy.lender, DropRun{layout_.set(), run});
  }
  hints_.refute(run, copy.lender);
}

void SharedSet::arrived(PageIndex index, const Fetched& fetched, Urgency /*urgency*/) {
  if (const auto way = detours_.find(index);
      way != detours_.end() && fetched.outcome == Outcome::disk)
    claims_.note_read(borrowing_.context.now() - way->second.began - fetched.before_disk);
  const size_t detoured = detours_.erase(index);
  own_reads_.erase(index);
  if (fetched.outcome == Outcome::disk) ++counters_.from_disk;
  if (fetched.outcome != Outcome::remote) return;
  ++counters_.arrived;
  counters_.arrived_indirectly += detoured;
}

void SharedSet::receive(const Peer& from, Entries& entries) {
  if (entries.section.set != layout_.set() || entries.section.number >= layout_.sections()) return;
  share_->set_readers(entries.readers);
  hints_.receive(from, entries);
  claims_.receive(entries);
  look_again(entries.section);
}

std::unique_ptr<Preload> SharedSet::preload() {
  return std::make_unique<Preload>(borrowing_, homes_, hints_, claims_, layout_, epoch_);
}

void SharedSet::look_again(std::optional<SectionId> only) {
  std::erase_if(detours_, [this](const auto& each) { return !fetches_.pending(each.first); });
  std::erase_if(own_reads_, [this](PageIndex index) { return !detours_.contains(index); });
  if (detours_.empty()) return;
  look_again_.no_later_than(borrowing_.context.now() + hints_.trust_while_changing());
  std::vector<PageIndex> indexes;
  indexes.reserve(detours_.size());
  for (const auto& [index, way] : detours_) {
    if (!only || layout_.section_of(index / kRunPages) == *only) indexes.push_back(index);
  }
  // Thousands of pages may be awaited, and all read-ahead in one run gets the same answer.
  std::pair<Run, Detour> still_waits{layout_.runs(), {}};
  for (const PageIndex index : indexes) {
    auto way = detours_.find(index);
    if (way == detours_.end()) continue;
    if (way->second.waits_ahead && index / kRunPages == still_waits.first) {
      way->second.until = std::max(way->second.until, still_waits.second.until);
      way->second.saw_load = std::min(way->second.saw_load, still_waits.second.saw_load);
      continue;
    }
    way->second.waits_ahead = false;
    fetches_.look_again(index);
    way = detours_.find(index);
    if (way != detours_.end() && way->second.waits_ahead)
      still_waits = {index / kRunPages, way->second};
  }
}

}  // namespace pagelend
