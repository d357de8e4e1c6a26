#include "core/owner/owned_set.h"

#include "core/owner/owner.h"
#include "core/replicas/bequest.h"

namespace pagelend {

OwnedSet::OwnedSet(Owner& owner, const SetId& id, Backing& backing)
    : owner_(owner),
      borrowing_(owner.borrowing()),
      id_(id),
      activity_(borrowing_.context.now(), owner.epoch_),
      allowed_(backing.allowance()),
      copies_(borrowing_, id, *owner.eras_, backing.place()),
      recount_(borrowing_.context, id, copies_, owner.epoch_),
      need_(borrowing_.placement.needs(),
            [this] { return Need::Pages{away_count_, fillable_holes()}; }),
      duplicates_(borrowing_.context.timers,
                  [this](PageIndex index) {
                    if (!away(index) && !fetches_.pending(index)) copies_.release(index);
                  }),
      pushes_(borrowing_, id, false, owner.cipher_, *this),
      fetches_(borrowing_, id, owner.cipher_, backing, *this),
      loader_(owner.refill(), fetches_, *this) {
  owner_.sets_.emplace(id, this);
  Admission* admission = borrowing_.placement.admission();
  if (admission == nullptr || !backing.belongs_to_job()) return;
  const kept::Place place = backing.place();
  const auto set = place.earlier ? place.earlier->newest<kept::Set>() : std::nullopt;
  const auto turn = set ? set->newest<kept::Turn>() : std::nullopt;
  copies_.keep_rank(admission->join(*this, turn ? std::optional((*turn)->rank) : std::nullopt));
}

OwnedSet::~OwnedSet() {
  if (Admission* admission = borrowing_.placement.admission()) admission->leave(*this);
  borrowing_.lines.leave(*this);
  owner_.victim_cache_.erase(id_);
  owner_.sets_.erase(id_);
}

void OwnedSet::fetch(PageIndex index, Urgency urgency, FetchDone done) {
  activity_.count();
  need_.fetched();
  // A guess may be skipped, so the page is back only once it has arrived.
  if (urgency != Urgency::guess) set_away(index, false);
  fetches_.fetch(index, urgency, std::move(done));
}

void OwnedSet::fetch_lines(std::span<LineRequest> requests,
                           const std::shared_ptr<LineReceiver>& receiver) {
  if (!requests.empty()) fetches_.choice().wants_line();
  for (const LineRequest& request : requests) {
    activity_.count();
    need_.fetched();
    const auto [lender, version] = copies_.at_lender(request.page);
    if (lender == nullptr || !borrowing_.lines.ask(*this, *lender, version, request, receiver)) {
      receiver->refuse({&request, 1});
    }
  }
}

std::shared_ptr<Locators> OwnedSet::locators() {
  auto table = copies_.locators(cipher(), away_.size());
  fetches_.choice().serve_shards(table);
  return table;
}

void OwnedSet::fetched_by_shards(std::span<const ShardFetch> fetches) {
  using End = ShardFetch::End;
  fetches_.heard_from_shards(fetches);
  for (const ShardFetch& fetch : fetches) {
    const Fetches::Copy copy{fetch.lender, fetch.version};
    if (fetch.end == End::missing) failed(fetch.index, copy, Fetches::Failure::missing);
    if (fetch.end == End::rejected) failed(fetch.index, copy, Fetches::Failure::rejected);
    if (fetch.end != End::found) continue;
    activity_.count();
    need_.fetched();
    set_away(fetch.index, false);
    arrived(fetch.index, {.outcome = Outcome::remote, .hosted = fetch.hosted}, Urgency::fault);
  }
}

PageCipher& OwnedSet::cipher() { return owner_.cipher_; }

bool OwnedSet::is_current(PageIndex index, uint64_t version) const {
  const auto copy = copies_.recorded(index);
  return copy && copy->version == version;
}

bool OwnedSet::keeps_by_choice(PageIndex index) {
  if (fetches_.choice().worth_pushing()) return false;
  if (kept_by_choice_.size() <= index) kept_by_choice_.resize(size_t{index} + 1);
  kept_by_choice_[index] = true;
  return true;
}

bool OwnedSet::wants_bytes(PageIndex index) {
  if (has_place(index)) {
    duplicates_.count_on(index);
    return false;
  }
  return !keeps_by_choice(index) &&
         (borrowing_.placement.full() ||
          (!waiting_ && is_allowed(index) && borrowing_.placement.would_place(0)));
}

void OwnedSet::evicted(PageIndex index, Frame frame, Age age) {
  if (age != kAgeAsleep) activity_.count();
  on_disk(index, 1);
  duplicates_.has_left(index);
  // Or sleepers would fill the room that other sleepers have made for a busy job.
  if (has_place(index) || (age == kAgeAsleep && borrowing_.placement.scarce())) return;
  SourceChoice& choice = fetches_.choice();
  if (choice.start_sample()) {
    // A page that has just been written may still be in the drive's cache.
    const auto other = static_cast<PageIndex>(borrowing_.context.random() % away_.size());
    fetches_.sample_disk(away(other) ? other : index);
  }
  if (keeps_by_choice(index)) return;
  if (frame) choice.pushed();
  // A load's buffer would take the victims' frames, and so make the holes for the next load.
  if (frame && borrowing_.placement.full() && !need_.served())
    return owner_.victim_cache_.keep(id_, index, frame.bytes(), age);
  place(index, std::move(frame), age);
}

// The victims of a set that waits for its disk look old only because it does.
void OwnedSet::place(PageIndex index, Frame frame, Age age) {
  if (need_.served()) age = 0;
  if (frame && !waiting_ && is_allowed(index) && borrowing_.placement.would_place(age)) {
    push(index, std::move(frame), age);
  } else {
    ++borrowing_.counters.not_placed;
    if (borrowing_.placement.frees_duplicates()) duplicates_.sweep();
  }
}

void OwnedSet::push(PageIndex index, Frame frame, Age age) {
  unmark(index);
  if (allowed_.room(borrowed()) == 0) copies_.release(index);
  pushes_.push(index, std::move(frame), age);
  const bool was_tight = allowed_.is_tight();
  allowed_.count(borrowed());
  if (!was_tight && allowed_.is_tight()) duplicates_.sweep();
}

void OwnedSet::on_disk(PageIndex first, PageIndex count) {
  const size_t end = size_t{first} + count;
  if (away_.size() < first) away_.resize(first);
  for (PageIndex index = first; index < std::min(end, away_.size()); ++index) set_away(index, true);
  if (away_.size() >= end) return;
  away_count_ += end - away_.size();
  away_.resize(end, true);
}

void OwnedSet::at_home(PageIndex index) {
  set_away(index, false);
  duplicates_.suspect(index);
}

void OwnedSet::set_away(PageIndex index, bool is_away) {
  if (away(index) == is_away) return;
  away_[index] = is_away;
  is_away ? ++away_count_ : --away_count_;
}

void OwnedSet::set_waiting(bool waiting) {
  waiting_ = waiting && !need_.exempt();
  need_.set_in_turn(!waiting_);
}

void OwnedSet::forget(PageIndex index) {
  borrowing_.lines.changing(index);
  unmark(index);
  set_away(index, false);
  copies_.release(index);
  pushes_.cancel(index);
  owner_.victim_cache_.erase(id_, index);
  fetches_.supersede(index);
}

void OwnedSet::dropped(const Peer& lender, std::span<const PageIndex> pages) {
  for (const PageIndex index : pages) {
    if (!copies_.is_at(index, lender)) continue;
    may_have_replica(index, lender) ? copies_.orphan(index) : copies_.erase(index);
    adoptions_.look_at(index, index + 1);
    ++borrowing_.counters.dropped;
    if (away(index)) lost(1);
  }
}

// The version stays, so whatever the new lender has is checked as it would have been.
void OwnedSet::changed_hands(PageIndex index, const Address& from, const Peer& to) {
  moved_at_ = borrowing_.context.now();
  const auto copy = copies_.recorded(index);
  if (!copy || copy->lender.address != from || copy->lender == to) return release_stray(index, to);
  // A lender that was taken for lost may still have its copy.
  copies_.usable(index) || from == to.address ? copies_.erase(index) : copies_.release(index);
  copies_.record(index, to, copy->version);
  ++borrowing_.counters.moved;
}

void OwnedSet::moved(const MovedPages& news) {
  for (const PageIndex index : news.pages) changed_hands(index, news.from.address, news.to);
}

void OwnedSet::kept(const Peer& lender, const KeptPages& news) {
  for (const PageIndex index : news.pages) changed_hands(index, lender.address, lender);
  const Time until = borrowing_.context.now() + (news.is_last ? 0s : Bequest::kAwaitedFor);
  restart_overdue_.no_later_than(restarting_[lender.address] = until);
}

void OwnedSet::give_up_on_restarts() {
  const size_t overdue = std::erase_if(
      restarting_, [this](const auto& each) { return each.second <= borrowing_.context.now(); });
  for (const auto& [address, until] : restarting_) restart_overdue_.no_later_than(until);
  if (overdue == 0) return;
  adoptions_.look_at(0, pages());
  lost(copies_.size() - copies_.count_usable());
}

void OwnedSet::adopted(const AdoptedReplicas& reply) {
  moved(reply.moved);
  for (const PageIndex index : RunMask{reply.moved.pages.run, reply.missing}) replica_failed(index);
  adoptions_.answered(reply);
}

void OwnedSet::release_stray(PageIndex index, const Peer& lender) {
  if (copies_.is_at(index, lender) || pushes_.holds(index)) return;
  borrowing_.pushes.release(lender, id_, index);
}

void OwnedSet::renewed(const Peer& lender, const LeaseRenewed& reply) {
  if (reply.compares && reply.pages < copies_.count_at(lender)) recount_.doubt(lender, pages());
  // While pages change hands, a lender's word and the news of them pass each other.
  if (borrowing_.context.now() < moved_at_ + owner_.epoch_ / 16) return;
  if (reply.pages == 0 && !reply.compares) {
    lender_lost(lender);
    copies_.write_off(lender);
  }
  for (const RunMask run : reply.inventory) {
    for (const PageIndex index : run) {
      if (copies_.is_at(index, lender) ||
          (copies_.recorded(index) && recount_.may_explain_strays()))
        continue;
      release_stray(index, lender);
    }
  }
}

void OwnedSet::lender_lost(const Peer& lender) {
  if (restarting_.contains(lender.address)) return;
  if (copies_.count_at(lender) > 0) adoptions_.look_at(0, pages());
  lost(copies_.count_at(lender));
}

RenewLease OwnedSet::claim_at(const Peer& lender) const {
  return {id_, static_cast<uint32_t>(copies_.count_at(lender) + pushes_.in_flight()),
          activity_.asleep()};
}

void OwnedSet::maintain() {
  const Time now = borrowing_.context.now();
  activity_.review(now, copies_.size());
  allowed_.count(borrowed());
  if (frees_duplicates()) duplicates_.sweep();
  if (!borrowing_.placement.scarce()) loader_.resume();
  // A lease that is spared now must outlast the loss of its next renewal.
  const Time lately = activity_.slept_lately() ? kNever : now - owner_.epoch_ * 9 / 20;
  copies_.renew_leases(pushes_.in_flight(), lately, activity_.asleep());
}

Frame OwnedSet::held(PageIndex index) {
  const Frame frame = pushes_.held(index);
  return frame ? frame : owner_.victim_cache_.take(id_, index);
}

Fetches::Whereabouts OwnedSet::locate(PageIndex index, Urgency /*urgency*/) {
  return {.copy = copies_.usable(index)};
}

// A copy that fails its check was most likely taken by its lender's kernel, with its neighbours.
void OwnedSet::failed(PageIndex index, const Fetches::Copy& copy, Fetches::Failure failure) {
  const auto recorded = copies_.usable(index);
  if (!recorded || recorded->version != copy.version || recorded->lender != copy.lender) return;
  if (failure == Fetches::Failure::missing && may_have_replica(index, copy.lender)) {
    return dropped(copy.lender, std::span(&index, 1));  // Its notice is late or lost.
  }
  copies_.release(index);
  for (PageIndex step = 1; failure == Fetches::Failure::rejected && step < kRunPages; ++step) {
    if (copies_.is_at(index ^ step, copy.lender)) copies_.release(index ^ step);
  }
}

void OwnedSet::arrived(PageIndex index, const Fetched& fetched, Urgency urgency) {
  unmark(index);
  if (urgency == Urgency::guess) set_away(index, false);
  if (fetched.outcome == Outcome::remote) copies_.served(index, fetched.hosted);
  if (fetched.outcome == Outcome::remote && frees_duplicates()) {
    const size_t most = spared_duplicates();
    const bool has_room = most > 0 && copies_.size() <= away_count_ + most;
    has_room ? duplicates_.spare(index, most, owner_.epoch_) : copies_.release(index);
  } else {
    if (fetched.outcome == Outcome::remote) plentiful_at_ = borrowing_.context.now();
    duplicates_.suspect(index);
  }
  if (fetched.outcome == Outcome::disk && allowed_.is_tight()) ++borrowing_.counters.fetched_at_cap;
  if (fetched.outcome == Outcome::disk && urgency == Urgency::fault) {
    // A job that has all that it may have is not short of lenders.
    if (!fetches_.choice().worth_refilling() || allowed_more() < kRunPages) return;
    ++disk_faults_;
    need_.missed();
    loader_.missed(index);
  }
}

// All sets together take under a third of the room beyond the last tenth, and stripes get the rest.
// None is spared while each epoch's sweep makes room enough.
size_t OwnedSet::spared_duplicates() const {
  if (allowed_.is_tight() || borrowing_.context.now() < plentiful_at_ + owner_.epoch_) return 0;
  const double part = (borrowing_.placement.free_part() - 0.1) / 3;
  return static_cast<size_t>(std::max(part, 0.0) * static_cast<double>(copies_.size()));
}

void OwnedSet::placed(PageIndex index, const Peer& lender, uint64_t version) {
  copies_.record(index, lender, version);
  if (!away(index)) duplicates_.suspect(index);
}

void OwnedSet::unplaced(PageIndex /*index*/) {
  if (borrowing_.context.now() < loader_.repaid_at() + owner_.epoch_) lost(1);
}

void OwnedSet::lost(size_t pages) {
  if (pages > 0 && fetches_.choice().worth_refilling()) loader_.owe(pages);
}

bool OwnedSet::may_have_replica(PageIndex index, const Peer& lender) const {
  const Mirror* mirror = borrowing_.mirrors.find(lender, id_, index);
  return mirror != nullptr && (mirror->folds() || !borrowing_.placement.scarce());
}

bool OwnedSet::has_place(PageIndex index) const {
  return copies_.usable(index) || pushes_.holds(index) || owner_.victim_cache_.holds(id_, index);
}

bool OwnedSet::is_hole(PageIndex index) const {
  if (!away(index) || has_place(index) || fetches_.pending(index)) return false;
  const auto copy = restarting_.empty() ? std::nullopt : copies_.recorded(index);
  return !copy || !restarting_.contains(copy->lender.address);
}

// Copies of resident pages make it too few, but they are freed once memory is scarce.
size_t OwnedSet::holes() const {
  return away_count_ - std::min(away_count_, copies_.count_usable());
}

size_t OwnedSet::allowed_more() const {
  const size_t room = allowed_.room(borrowed());
  return room >= away_count_ ? room : room + copies_.size() - copies_.count_usable();
}

// Stale pages count as free memory. Displacing others would only make holes elsewhere.
BulkLoader::Room OwnedSet::room() const {
  const bool free =
      !waiting_ && allowed_more() > 0 && borrowing_.placement.would_place(need_.age_of_loads());
  return free && !fetches_.choice().prefers_disk() ? BulkLoader::Room::free
                                                   : BulkLoader::Room::none;
}

// A page that stays only briefly is unlikely to save a read, so it takes several to pay for one.
bool OwnedSet::claim(PageIndex first, PageIndex end) {
  std::vector<PageIndex> holes;
  for (PageIndex index = first; index < end; ++index) {
    if (is_hole(index) && is_allowed(index) && !adoptions_.awaits(index)) holes.push_back(index);
  }
  const size_t fewest = borrowing_.placement.fleeting() ? (end - first) / 16 : 0;
  if (holes.empty() || holes.size() < fewest) return false;
  loader_.read(first, holes);
  return true;
}

// A page that a fault has taken meanwhile is pushed when it is next evicted.
void OwnedSet::loaded(PageIndex index, const Fetched& fetched) {
  if (fetched.bytes.empty() || !away(index) || has_place(index)) return;
  if (!is_allowed(index)) return;
  ++borrowing_.counters.refilled;
  push(index,
       fetched.frame != nullptr ? *fetched.frame : borrowing_.memory.copy_to_frame(fetched.bytes),
       activity_.asleep() ? kAgeAsleep : 0);
}

}  // namespace pagelend
