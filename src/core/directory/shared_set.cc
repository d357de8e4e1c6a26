#include "core/directory/shared_set.h"

namespace pagelend {
namespace {

/// How long read-ahead waits for some node to load a run.
constexpr Duration kLoadPatience = 100ms;
/// The same once the job has caught up with it. A load that its node's faults do not hold up takes
/// less, even behind three others.
constexpr Duration kStalledPatience = 32ms;
constexpr Duration kBetweenLooks = 2ms;

}  // namespace

SharedSet::SharedSet(Borrowing& borrowing, Refill& refill, const Homes& homes,
                     DirectoryCounters& counters, Duration epoch, Readers& readers, uint32_t reader,
                     const SetId& set, std::shared_ptr<Share> share,
                     std::unique_ptr<SharedContent> content)
    : borrowing_(borrowing),
      homes_(homes),
      counters_(counters),
      readers_(readers),
      reader_(reader),
      layout_(set),
      share_(std::move(share)),
      content_(std::move(content)),
      hints_(borrowing.context, borrowing.links, homes, counters, epoch, set, reader,
             [this] { return claims_.can_copy(); }),
      fetches_(borrowing, set, share_->cipher(), *content_, *this),
      claims_(borrowing.context.timers, borrowing.memory, borrowing.placement.needs(), refill,
              counters, set, hints_, *share_, fetches_, [this] { return content_->vouched(); }),
      look_again_(borrowing.context.timers, [this] { look_again(); }) {
  readers_.emplace(reader, this);
}

SharedSet::~SharedSet() {
  borrowing_.lines.leave(*this);
  readers_.erase(reader_);
}

// A page's worth of lines counts as one fetch, as it does for the holder.
bool SharedSet::fetch_line(const LineRequest& request,
                           const std::shared_ptr<LineReceiver>& receiver) {
  if (request.page >= layout_.pages()) return false;
  fetches_.choice().wants_line();
  const Run run = request.page / kRunPages;
  const std::optional<Peer> holder = hints_.holder(run);
  const bool counts = ++lines_ % (kPageBytes / kLineBytes) == 0;
  if (holder) {
    if (counts) hints_.used(run, *holder);
    return borrowing_.lines.ask(*this, *holder, 0, request, receiver);
  }
  const bool asking = hints_.inquire(run);
  const auto lost = lost_copy(request.page);
  if (!lost || borrowing_.mirrors.find(lost->lender, set_id(), request.page) == nullptr) {
    return false;
  }
  if (counts && !asking) claims_.missed(run, true);
  return borrowing_.lines.ask(*this, lost->lender, 0, request, receiver);
}

std::optional<Fetches::Copy> SharedSet::lost_copy(PageIndex index) {
  const auto holder =
      index < layout_.pages() ? hints_.former_holder(index / kRunPages) : std::nullopt;
  return holder ? std::optional(Fetches::Copy{*holder}) : std::nullopt;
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
  if (const std::optional<Peer> holder = hints_.holder(run)) {
    hints_.used(run, *holder);
    ++counters_.fetches;
    return {.copy = Fetches::Copy{*holder}};
  }
  return {.looking = !claims_.reading(run) && worth_waiting(index, urgency)};
}

// A fault waits for a lookup, but not for another node's disk, which is no faster than its own.
bool SharedSet::worth_waiting(PageIndex index, Urgency urgency) {
  const Run run = index / kRunPages;
  const bool home_answers =
      borrowing_.links.health(homes_.for_reading(layout_.shard_of(run))) == Health::answering;
  if (urgency == Urgency::fault && home_answers && claims_.covers_fault(run)) {
    detour(index);
    return true;
  }
  const bool asking = hints_.inquire(run);
  if (urgency == Urgency::guess) return false;
  const bool patient = borrowing_.context.now() < detour(index).until;
  if (asking) return patient;
  if (urgency == Urgency::fault) hasten_span(run);
  claims_.missed(run, urgency == Urgency::fault);
  return patient && urgency == Urgency::ahead && (hints_.loading(run) || claims_.can_load()) &&
         home_answers;
}

void SharedSet::hasten_span(Run run) {
  const PageIndex first = run / Layout::kSpanRuns * Backing::kMaxReadPages;
  for (auto each = detours_.lower_bound(first);
       each != detours_.end() && each->first - first < Backing::kMaxReadPages; ++each) {
    each->second.until = std::min(each->second.until, borrowing_.context.now() + kStalledPatience);
  }
}

SharedSet::Detour& SharedSet::detour(PageIndex index) {
  look_again_.no_later_than(borrowing_.context.now() + kBetweenLooks);
  return detours_.try_emplace(index, Detour{borrowing_.context.now() + kLoadPatience})
      .first->second;
}

// A page that fails its check once was damaged on its way. If it fails twice, the holder's kernel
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
  const size_t detoured = detours_.erase(index);
  if (fetched.outcome == Outcome::disk) ++counters_.from_disk;
  if (fetched.outcome != Outcome::remote) return;
  ++counters_.arrived;
  counters_.arrived_indirectly += detoured;
}

void SharedSet::receive(const Peer& from, Entries& entries) {
  if (entries.shard.set != layout_.set() || entries.shard.number >= layout_.shards()) return;
  share_->set_readers(entries.readers);
  hints_.receive(from, entries);
  claims_.receive(entries);
  look_again();
}

void SharedSet::look_again() {
  std::erase_if(detours_, [this](const auto& each) { return !fetches_.pending(each.first); });
  if (detours_.empty()) return;
  look_again_.no_later_than(borrowing_.context.now() + kBetweenLooks);
  std::vector<PageIndex> indexes;
  indexes.reserve(detours_.size());
  for (const auto& [index, way] : detours_) indexes.push_back(index);
  for (const PageIndex index : indexes) fetches_.look_again(index);
}

}  // namespace pagelend
