#include "core/owner/fetches.h"

namespace pagelend {

Fetches::Fetches(Borrowing& borrowing, const SetId& set, PageCipher& cipher, Backing& backing,
                 Locator& locator)
    : borrowing_(borrowing),
      set_(set),
      cipher_(cipher),
      locator_(locator),
      deadline_(borrowing.context.timers, [this] { meet_deadlines(); }),
      choice_(borrowing, backing.is_on_server()),
      disk_(borrowing.context.timers, borrowing.memory, backing, choice_,
            [this](PageIndex index, const Frame& frame) {
              const Pending& pending = *pending_.at(index);
              deliver(index, {.outcome = frame ? Outcome::disk : Outcome::damaged,
                              .bytes = frame ? frame.bytes() : Bytes{},
                              .before_disk = pending.before_disk,
                              .frame = frame ? &frame : nullptr,
                              .could_borrow = pending.by_choice && choice_.lenders_have_room()});
            }) {}

Fetches::~Fetches() {
  for (const auto& [index, pending] : pending_) borrowing_.fetches.cancel(pending->request);
}

void Fetches::fetch(PageIndex index, Urgency urgency, FetchDone done) {
  Pending*& entry = pending_[index];
  if (entry != nullptr) {
    entry->other_waiters.push_back(std::move(done));
    return raise(index, *entry, urgency);
  }
  Pending& pending = *(entry = &pool_.make());
  pending.index = index;
  pending.since = borrowing_.context.now();
  pending.first_waiter = std::move(done);
  raise(index, pending, urgency);
  look(index, pending);
}

Fetches::Pending* Fetches::find(PageIndex index) const {
  const auto found = pending_.find(index);
  return found != pending_.end() ? found->second : nullptr;
}

void Fetches::remove(const Pending& pending) {
  pending_.erase(pending.index);
  pool_.drop(pending.handle);
  if (pending_.empty()) drop_deadlines();
}

void Fetches::dismiss(Pending& pending, const Fetched& fetched) {
  const FetchDone first = std::move(pending.first_waiter);
  const std::vector<FetchDone> others = std::move(pending.other_waiters);
  remove(pending);
  if (first) first(fetched);
  for (const FetchDone& done : others) {
    if (done) done(fetched);
  }
}

void Fetches::hurry(PageIndex index) {
  if (Pending* pending = find(index)) raise(index, *pending, Urgency::fault);
}

void Fetches::supersede(PageIndex index) {
  Pending* pending = find(index);
  if (pending == nullptr) return;
  borrowing_.fetches.cancel(pending->request);
  disk_.cancel(index);
  dismiss(*pending, {.outcome = Outcome::superseded});
}

void Fetches::look_again(PageIndex index) {
  if (Pending* pending = find(index); pending != nullptr && pending->looking) look(index, *pending);
}

void Fetches::raise(PageIndex index, Pending& pending, Urgency urgency) {
  if (urgency >= pending.urgency || pending.delivering) return;
  pending.urgency = urgency;
  if (urgency != Urgency::fault) return;
  pending.since = borrowing_.context.now();
  pending.before_disk = {};
  deadlines_.push_back(
      {pending.since + (choice_.spares_disk() ? kServerDeadline : kDeadline), pending.handle});
  deadline_.no_later_than(deadlines_.front().time);
  borrowing_.fetches.hurry(pending.request);
  if (pending.on_disk) {
    disk_.read(index, true);
  } else if (pending.request && borrowing_.links.health(pending.copy.lender) != Health::answering) {
    overdue(index);
  }
}

void Fetches::look(PageIndex index, Pending& pending) {
  pending.looking = false;
  if (const Frame frame = locator_.held(index)) {
    deliver(index, {.outcome = Outcome::local, .bytes = frame.bytes(), .frame = &frame});
    return;
  }
  if (choice_.choose_disk(disk_.pages())) return turn_to_disk(index, pending);
  const Whereabouts where = locator_.locate(index, pending.urgency);
  if (where.copy) {
    if (borrowing_.mirrors.find_quicker(where.copy->lender, set_, index) != nullptr &&
        ask_mirror(index, pending, *where.copy)) {
      return;
    }
    pending.copy = *where.copy;
    pending.request =
        borrowing_.fetches.ask(*this, pending.copy.lender, set_, index, pending.copy.version,
                               pending.urgency == Urgency::fault);
    if (borrowing_.links.health(pending.copy.lender) != Health::answering) overdue(index);
    if (choice_.start_sample()) disk_.sample(index);
  } else if (const auto lost = locator_.lost_copy(index);
             lost && ask_mirror(index, pending, *lost)) {
    return;
  } else if (where.looking) {
    pending.looking = true;
  } else if (pending.urgency == Urgency::guess && !choice_.disk_is_quick()) {
    deliver(index, {.outcome = Outcome::skipped});
  } else {
    turn_to_disk(index, pending);
  }
}

bool Fetches::ask_mirror(PageIndex index, Pending& pending, Copy copy) {
  if (pending.replica != Replica::untried) return false;
  const Mirror* mirror = borrowing_.mirrors.find(copy.lender, set_, index);
  if (mirror == nullptr) return false;
  borrowing_.fetches.cancel(pending.request);
  pending.replica = Replica::asked;
  pending.copy = {mirror->peer, copy.version};
  pending.request = borrowing_.fetches.ask(*this, mirror->peer, mirror->name_of(set_), index,
                                           copy.version, pending.urgency == Urgency::fault);
  return true;
}

void Fetches::overdue(PageIndex index) {
  Pending& pending = *pending_.at(index);
  if (!ask_mirror(index, pending, pending.copy) && !choice_.spares_disk()) hedge(index, pending);
}

// Read-ahead keeps waiting: a lender that is merely slow must not flood the disk.
void Fetches::hedge(PageIndex index, Pending& pending) {
  if (pending.urgency != Urgency::fault || pending.on_disk) return;
  ++borrowing_.counters.hedged;
  turn_to_disk(index, pending);
}

void Fetches::fail(PageIndex index, Failure failure) {
  Pending& pending = *pending_.at(index);
  // A mirror is asked on the chance that it has the page.
  if (failure == Failure::missing && pending.replica != Replica::asked)
    ++borrowing_.counters.wasted_fetches;
  if (failure == Failure::rejected) ++borrowing_.counters.rejected;
  pending.request = {};
  pending.looking = !pending.on_disk;
  if (pending.replica == Replica::asked) {
    pending.replica = Replica::failed;
    locator_.replica_failed(index);
  } else {
    locator_.failed(index, Copy{pending.copy}, failure);
  }
  look_again(index);
}

void Fetches::turn_to_disk(PageIndex index, Pending& pending) {
  if (std::exchange(pending.on_disk, true)) return;
  pending.before_disk = borrowing_.context.now() - pending.since;
  pending.by_choice = choice_.disk_is_quick() || locator_.is_kept_by_choice(index);
  if (pending.urgency == Urgency::fault) locator_.reads_for_fault(index);
  disk_.read(index, pending.urgency == Urgency::fault);
}

void Fetches::meet_deadlines() {
  while (!deadlines_.empty()) {
    const Deadline deadline = deadlines_.front();
    Pending* pending = pool_.find(deadline.pending);
    if (pending != nullptr && deadline.time > borrowing_.context.now())
      return deadline_.start_at(deadline.time);
    deadlines_.pop_front();
    if (pending == nullptr) continue;
    if (pending->request) ask_mirror(pending->index, *pending, pending->copy);
    hedge(pending->index, *pending);
  }
}

// Or a node that seldom faults would wake for nothing.
void Fetches::drop_deadlines() {
  deadlines_.clear();
  deadline_.cancel();
}

// A waiter may fetch the page again, which joins this delivery, or forget it, which ends it.
void Fetches::deliver(PageIndex index, const Fetched& fetched) {
  Pending& pending = *pending_.at(index);
  const Handle handle = pending.handle;
  borrowing_.fetches.cancel(std::exchange(pending.request, {}));
  if (pending.on_disk) disk_.cancel(index);
  if (fetched.bytes.empty()) return dismiss(pending, fetched);
  pending.delivering = true;
  pending.looking = false;
  OwnerCounters& counters = borrowing_.counters;
  ++(fetched.outcome == Outcome::remote ? counters.fetched_remote
     : fetched.outcome == Outcome::disk ? counters.fetched_disk
                                        : counters.fetched_local);
  if (fetched.outcome == Outcome::remote) choice_.fetched(1);
  locator_.arrived(index, fetched, pending.urgency);
  for (size_t next = 0; pool_.find(handle) != nullptr; ++next) {
    if (next > pending.other_waiters.size()) return remove(pending);
    const FetchDone done =
        std::exchange(next == 0 ? pending.first_waiter : pending.other_waiters[next - 1], nullptr);
    // Such bytes have just been decrypted. Another waiter might hold on to their buffer.
    if (fetched.outcome == Outcome::remote && fetched.frame == nullptr &&
        pending.other_waiters.empty()) {
      remove(pending);
      Fetched own = fetched;
      own.own_bytes = {const_cast<std::byte*>(own.bytes.data()), own.bytes.size()};
      return done(own);
    }
    done(fetched);
  }
}

}  // namespace pagelend
