#include "agent/evicting/eviction.h"

#include <sys/uio.h>

#include <bit>
#include <cstring>

#include "abi/userfaultfd.h"
#include "agent/evicting/held_pages.h"
#include "agent/evicting/move_turn.h"
#include "agent/evicting/protections.h"
#include "agent/hooks/marks.h"
#include "agent/hooks/raw_code.h"
#include "agent/hooks/unwatched.h"
#include "agent/process.h"

namespace pagelend::agent {
namespace {

using job::Control;
using job::Order;
using Fate = Victim::Fate;
using State = Order::State;
using Task = Order::Task;

constexpr int kProtectionKeys = 16;
/// The kernel's own references to a page soon pass, unlike those of a pipe or a direct read.
constexpr int kMaxReleases = 8;
/// They take a minute or more.
constexpr int kMaxWaitsForReaders = 600'000;

// Pages are out of their place, so the process cannot go on without its node.
void wait_for_node(const Link& link) {
  constexpr timespec kPause{.tv_nsec = 50'000};
  if (link.is_broken()) await_end_of_job();
  sys(SYS_nanosleep, &kPause, nullptr);
}

// A read from outside gives the process a page of its own where fork or KSM has shared one, and
// leaves it write-protected.
void unshare_page(const Victim& victim) {
  char byte = 0;
  const iovec to{&byte, 1};
  const iovec from{reinterpret_cast<void*>(victim.address), 1};
  sys(SYS_process_vm_readv, sys(SYS_gettid), &to, 1, &from, 1, 0);
}

uint64_t digest_of(const void* half) {
  constexpr uint64_t kOdd = 0x9e3779b97f4a7c15;
  uint64_t digest = 0;
  for (const uint64_t word : std::span(static_cast<const uint64_t*>(half), kOsPageBytes / 8))
    digest = std::rotl((digest ^ word) * kOdd, 29);
  return digest;
}

bool has_been_written(const Victim& victim) {
  uint64_t words[kOsPageBytes / 8];
  const iovec to{words, kOsPageBytes};
  const iovec from{reinterpret_cast<void*>(victim.address), kOsPageBytes};
  return sys(SYS_process_vm_readv, sys(SYS_gettid), &to, 1, &from, 1, 0) == kOsPageBytes &&
         digest_of(words) != victim.digest;
}

bool is_read_only(const Victim& victim) {
  return victim.protection != 0 && (victim.protection & PROT_WRITE) == 0;
}

bool is_being_hidden(const Victim& victim) {
  return std::ranges::any_of(process->hidings, [&](const Process::Hiding& place) {
    return Range{place.start, place.end}.contains(victim.address);
  });
}

// A raw mprotect that came during their eviction would be undone.
void spare_unless_hidden(std::span<Victim> victims, int protection) {
  for (Victim& victim : victims) {
    if (victim.protection == protection && victim.fate == Fate::unmatched &&
        !is_being_hidden(victim))
      victim = {victim.order, victim.address, nullptr, Fate::stays};
  }
}

long write_protect(int userfaultfd, Range range, uint64_t mode = UFFDIO_WRITEPROTECT_MODE_WP) {
  uffdio_writeprotect request{.range = {range.start, range.bytes()}, .mode = mode};
  return sys(SYS_ioctl, userfaultfd_at(range.start, userfaultfd), UFFDIO_WRITEPROTECT, &request);
}

Range range_of(std::span<Victim> run) { return {run.front().address, run.back().range().end}; }

/// Visits each longest run of neighbours that are all `wanted`.
template <class Wanted, class Visit>
void for_each_run(std::span<Victim> victims, Wanted wanted, Visit visit) {
  for (size_t first = 0, end = 0; first < victims.size(); first = end) {
    end = first + 1;
    if (!wanted(victims[first])) continue;
    while (end < victims.size() && wanted(victims[end]) &&
           Staging::are_neighbours(victims[end - 1], victims[end])) {
      ++end;
    }
    visit(victims.subspan(first, end - first));
  }
}

bool any_is(std::span<Victim> victims, Fate fate) {
  return std::ranges::find(victims, fate, &Victim::fate) != victims.end();
}

bool is_dirty(const Victim& victim) { return victim.order->task == Task::take_dirty; }

bool is_staged(const Victim& victim) { return victim.fate == Fate::staged; }

bool has_left(const Victim& half) { return half.fate == Fate::gone || half.fate == Fate::missing; }

bool any_has_events(std::span<Victim> victims) {
  return std::ranges::any_of(victims,
                             [](const Victim& victim) { return victim.order->events != 0; });
}

// A page counts as evicted once any half has left, and a half that is present wins over any copy.
// A child that was forked while a half was away has no such half, and needs the copy.
State outcome_of(const Order& order, std::span<Victim> halves) {
  const bool forked_without =
      (order.events & Order::kForked) != 0 && any_is(halves, Fate::put_back);
  if (std::ranges::none_of(halves, has_left) && !forked_without) {
    if (any_is(halves, Fate::put_back)) return State::put_back;
    return any_is(halves, Fate::busy) ? State::cancelled : State::kept;
  }
  for (const Victim& half : halves) {
    if (half.staged != nullptr) continue;
    if (order.task != Task::take_dirty) return State::evicted_without_bytes;
    std::memset(half.copy(), 0, kOsPageBytes);
  }
  return State::evicted;
}

// Read-only memory that is made writable may join its neighbours, and at vm.max_map_count the
// kernel would not part them again.
bool can_split_mappings() {
  const Range page = pages_at(reinterpret_cast<uintptr_t>(process->old_doorbell), kOsPageBytes);
  const long result = advise(page, MADV_SEQUENTIAL);
  advise(page, MADV_NORMAL);
  return result != -EAGAIN;
}

}  // namespace

Eviction::Eviction(int userfaultfd, int guard, const Link& link)
    : userfaultfd_(userfaultfd), link_(link), staging_(userfaultfd, guard) {
  process->control->hook_stack =
      pages_at(reinterpret_cast<uintptr_t>(process->hook_stack), sizeof process->hook_stack);
}

void Eviction::carry_out(std::span<Order> orders) {
  keep_held_pages(orders);
  // No page could be moved there, or freed. A raw mlockall does that.
  const Range staging =
      pages_at(reinterpret_cast<uintptr_t>(process->staging), sizeof process->staging);
  if (is_any_locked(staging)) sys(SYS_munlock, staging.start, staging.bytes());
  node_is_stopped_ = false;
  // It is not initialised, so that short batches touch little of the stack.
  alignas(Victim) std::byte bytes[2 * Control::kMaxOrders * sizeof(Victim)];
  auto* const room = reinterpret_cast<Victim*>(bytes);
  size_t count = 0;
  for (Order& order : orders) {
    if (order.events != 0) order.leave_posted(State::cancelled);
    if (!order.leave_posted(State::claimed)) continue;
    for (uintptr_t half = order.range.start; half < order.range.end; half += kOsPageBytes) {
      room[count++] = {&order, half};
    }
  }
  Victims victims(room, count);
  const bool is_guarded = guard_soft_dirty_bits(victims);
  take(victims);
  if (any_is(victims, Fate::unmatched)) take_unmatched(victims);
  if (is_guarded) unprotect_what_stays(victims);
  while (!victims.empty()) {
    Order& order = *victims.front().order;
    const Victims halves = victims.first(order.range.bytes() / kOsPageBytes);
    order.has_rest = std::ranges::all_of(halves, has_left) ? 0 : 1;
    order.state = damaged_ ? State::damaged : outcome_of(order, halves);
    victims = victims.subspan(halves.size());
  }
}

bool Eviction::hides_writes(std::span<const Order> orders) const {
  return std::ranges::count(orders, Task::take_dirty, &Order::task) > 0 &&
         staging_.page_map().has_cleared_soft_dirty_bits();
}

// No write can follow the protection. So if the bits are all there after that, none of these pages
// is written after their clearing, and their empty entries will tell the truth.
bool Eviction::guard_soft_dirty_bits(Victims victims) const {
  const auto leave = [](Victims run) {
    for (Victim& victim : run) victim.fate = Fate::busy;
  };
  if (std::ranges::none_of(victims, is_dirty)) return false;
  const bool has_bits = staging_.page_map().has_all_soft_dirty_bits();
  if (has_bits) {
    for_each_run(victims, is_dirty, [&](Victims run) {
      long result = write_protect(userfaultfd_, range_of(run));
      // The kernel stops at memory that is no longer watched, which is not moved either.
      for (const Victim& victim : result == -ENOENT ? run : Victims()) {
        if (write_protect(userfaultfd_, victim.range()) == -EAGAIN) result = -EAGAIN;
      }
      if (result == -EAGAIN) leave(run);
    });
  }
  if (staging_.page_map().has_cleared_soft_dirty_bits()) leave(victims);
  return has_bits;
}

// Some of the kernel's own writes cannot wait. After an event a clean page may be in that place,
// so the node is then left to lift the protection at a fault.
void Eviction::unprotect_what_stays(Victims victims) const {
  const auto has_stayed = [](const Victim& victim) {
    return is_dirty(victim) && !has_left(victim) && victim.fate != Fate::put_back;
  };
  if (node_is_stopped_) return;
  for_each_run(victims, has_stayed, [&](Victims run) {
    const MoveTurn turn(link_);
    if (turn.is_held() && !any_has_events(run)) write_protect(userfaultfd_, range_of(run), 0);
  });
}

void Eviction::take(Victims victims) {
  const auto is_untried = [](const Victim& victim) { return victim.fate == Fate::untried; };
  staging_.begin(victims);
  Shares(victims).visit_at_once([&](Victims part) {
    for_each_run(part, is_untried, [this](Victims run) { stage(run, Staging::Place::own); });
  });
  for_each_run(victims, is_untried, [&](Victims run) {
    // A page's halves may lie in different mappings, and one may be missing, shared or pinned.
    const Victim* before = nullptr;
    for (Victim& victim : run) {
      // A half that stays behind its page is no longer counted.
      const bool follows = before != nullptr && before->order == victim.order &&
                           (before->fate == Fate::stays || before->fate == Fate::busy);
      if (is_untried(victim)) follows ? void(victim.fate = before->fate) : take_one(victim);
      before = &victim;
    }
  });
  for (int left = kMaxReleases; left > 0; --left) {
    staging_.release(victims);
    for_each_run(victims, is_staged, [this](Victims run) { put_back_at_once(run); });
    for (Victim& victim : victims) {
      if (victim.fate == Fate::staged) put_back(victim);
    }
    if (!any_is(victims, Fate::staged)) break;
    wait_for_node(link_);
  }
  for (Victim& victim : victims) {
    if (victim.fate != Fate::staged) continue;
    victim.order->events |= Order::kAbandoned;
    victim.fate = Fate::gone;
  }
  // No event keeps mremap from putting a page back, so a fork from just before may be unheard of.
  if (moves_lose_watch() && any_is(victims, Fate::put_back)) await_events();
  damaged_ |= staging_.has_taken_a_stranger();
  staging_.clear();
}

// Other memory can come in a victim's place only with an event. The orders show every event that
// has been read, none is read during the turn, and the kernel refuses the move while one is unread.
long Eviction::stage(Victims run, Staging::Place place) {
  if (node_is_stopped_) return -EAGAIN;
  const MoveTurn turn(link_, MoveTurn::Lanes::may_be_read);
  if (!turn.is_held()) node_is_stopped_ = true;
  if (node_is_stopped_ || any_has_events(run)) return -EAGAIN;
  const long look = look_at(range_of(run));
  return look == -ENOENT || look == -EAGAIN ? look : staging_.take(run, place);
}

void Eviction::take_one(Victim& victim) {
  long result = stage({&victim, 1});
  // The kernel says the same of a page that is shared and of one that is pinned.
  if (result == -EBUSY) {
    unshare_page(victim);
    result = stage({&victim, 1});
  }
  // A huge page that a fork has shared stays so until the kernel splits it, as this advice makes
  // it.
  if (result == -EBUSY) {
    advise(victim.range(), MADV_COLD);
    result = stage({&victim, 1});
  }
  if (result > 0) return;
  victim.fate = Fate::stays;
  if (result == -EAGAIN) victim.fate = Fate::busy;
  if (result == -ENOENT) victim.fate = Fate::missing;
  if (result == -EINVAL) victim.fate = Fate::unmatched;
}

// mremap stages whole buffers that are pinned, and each return waits for the node.
void Eviction::put_back_at_once(Victims run) {
  const auto has_changed = [](const Victim& victim) {
    return (victim.order->events & ~Order::kForked) != 0;
  };
  if (!moves_lose_watch()) return;
  for (;; wait_for_node(link_)) {
    const MoveTurn turn(link_);
    if (!turn.is_held()) continue;
    const long result =
        std::ranges::any_of(run, has_changed) ? -ENOENT : staging_.put_back_at_once(run);
    if (result == -EAGAIN) continue;
    if (result == -ENOENT) return;
    damaged_ |= failed(result);
    for (Victim& victim : run) victim.fate = Fate::put_back;
    return;
  }
}

// Another program that reads the staging area pins the victim, for as long as its call lasts.
void Eviction::put_back(Victim& victim) {
  if (is_read_only(victim)) victim.digest = digest_of(victim.staged);
  long result = try_to_put_back(victim);
  for (int left = kMaxWaitsForReaders; result == -EBUSY && left > 0; --left) {
    staging_.turn_readers_away();
    result = try_to_put_back(victim);
  }
  damaged_ |= failed(result);
}

// The node holds every fault on the page meanwhile, and marks the order as it reads events. After
// an unmap the page stays staged: it has no place to go back to, but the call may have failed.
long Eviction::try_to_put_back(Victim& victim) {
  for (;; wait_for_node(link_)) {
    const MoveTurn turn(link_);
    if (!turn.is_held()) continue;
    const uint8_t events = victim.order->events;
    const bool emptied = (events & Order::emptied_at(victim.address)) != 0;
    long result = (events & Order::kMoved) != 0 ? -EFAULT : 0;
    if (result == 0 && !emptied) result = staging_.put_back(victim);
    if (result == -EINVAL) result = staging_.put_back_to_locked(victim);
    if (result == -EAGAIN || (failed(result) && has_unread_event(userfaultfd_))) continue;
    // A move leaves a page writable. A store that comes first is found by the digest.
    if (result == 0 && !emptied && is_read_only(victim))
      write_protect(userfaultfd_, victim.range());
    if (result == 0 && emptied && (events & Order::kUnmapped) != 0) return 0;
    victim.fate = emptied ? Fate::gone : Fate::put_back;
    return result;
  }
}

void Eviction::take_unmatched(Victims victims) {
  look_up_protections(victims);
  for (const int protection : {PROT_READ, PROT_WRITE, PROT_READ | PROT_WRITE}) {
    take_protected(victims, protection);
    take_protected(victims, protection | PROT_EXEC);
  }
  staging_.protect(PROT_READ | PROT_WRITE, -1);
}

// The kernel moves only writable memory. So read-only pages are made writable for the moment, under
// the userfaultfd's write protection, which holds up any write until they are read-only again.
// Nothing could hold up a read, so memory without access stays.
void Eviction::take_protected(Victims victims, int protection) {
  const bool read_only = (protection & PROT_WRITE) == 0;
  if (read_only && !lacks_raw(job::RawCall::mprotect)) spare_unless_hidden(victims, protection);
  const auto is_wanted = [&](const Victim& victim) {
    return victim.protection == protection && victim.fate == Fate::unmatched;
  };
  if (std::ranges::none_of(victims, is_wanted)) return;
  // A child would inherit them writable.
  if ((read_only && (process->forks > 0 || !can_split_mappings())) ||
      !staging_.protect(protection | PROT_WRITE, -1))
    return;
  for_each_run(victims, is_wanted, [&](Victims run) {
    if (!read_only || make_writable(run)) return;
    const Fate fate =
        has_unread_event(userfaultfd_) || any_has_events(run) ? Fate::busy : Fate::stays;
    for (Victim& victim : run) victim = {victim.order, victim.address, nullptr, fate};
  });
  // Nothing cheap tells a mapping's protection key, so each that the program has is tried.
  bool has_key = false;
  for (int key = 0; key < kProtectionKeys && std::ranges::any_of(victims, is_wanted); ++key) {
    if (key > 0 && !staging_.protect(protection | PROT_WRITE, key)) continue;
    has_key = key > 0;
    for (Victim& victim : victims) {
      if (is_wanted(victim)) victim.fate = Fate::untried;
    }
    take(victims);
  }
  if (has_key) staging_.protect(protection | PROT_WRITE, 0);
  if (read_only) restore_protection(victims, protection);
}

bool Eviction::make_writable(Victims run) const {
  const Range range = range_of(run);
  const int protection = run.front().protection;
  const MoveTurn turn(link_);
  if (!turn.is_held() || any_has_events(run) || failed(write_protect(userfaultfd_, range)))
    return false;
  if (!failed(sys(SYS_mprotect, range.start, range.bytes(), protection | PROT_WRITE))) return true;
  sys(SYS_mprotect, range.start, range.bytes(), protection);
  return false;
}

// If a raw call has replaced, moved or forked the memory meanwhile, some has the wrong protection.
// What is known to have been replaced is left alone, since its thread may be using it by now.
void Eviction::restore_protection(Victims victims, int protection) {
  const auto was_changed = [&](const Victim& victim) { return victim.protection == protection; };
  const auto is_in_place = [&](const Victim& victim) {
    return was_changed(victim) && (victim.order->events & Order::kUnmapped) == 0;
  };
  for (;; wait_for_node(link_)) {
    const MoveTurn turn(link_);
    if (!turn.is_held()) continue;
    const auto restore = [&] {
      bool has_failed = false;
      for_each_run(victims, is_in_place, [&](Victims run) {
        has_failed |=
            failed(sys(SYS_mprotect, run.front().address, range_of(run).bytes(), protection));
      });
      return !has_failed;
    };
    // One run may need the mappings that a later one gives back.
    if (!restore()) damaged_ |= !restore();
    for (const Victim& victim : victims) {
      const bool has_returned = was_changed(victim) && victim.fate == Fate::put_back;
      damaged_ |= has_returned && victim.order->events == 0 && has_been_written(victim);
    }
    break;
  }
  await_events();
  for (const Victim& victim : victims) {
    constexpr uint8_t kHarmful = Order::kUnmapped | Order::kMoved | Order::kForked;
    damaged_ |= was_changed(victim) && (victim.order->events & kHarmful) != 0;
  }
}

// The node marks the orders within its turn, so the next turn of ours finds them marked.
void Eviction::await_events() const {
  while (has_unread_event(userfaultfd_) || !MoveTurn(link_).is_held()) wait_for_node(link_);
}

// The kernel does not report all that it unmaps, shmat's SHM_REMAP for one, so other memory may be
// in a victim's place. The request does nothing, and says ENOENT unless one watched mapping has it
// all. It says EAGAIN while the victims' lane has an event, which no move would notice.
long Eviction::look_at(Range range) const {
  uffdio_continue nothing{.range = {range.start, range.bytes()}};
  return sys(SYS_ioctl, userfaultfd_at(range.start, userfaultfd_), UFFDIO_CONTINUE, &nothing);
}

}  // namespace pagelend::agent
