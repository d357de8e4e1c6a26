#include "agent/eviction.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/uio.h>

#include <cstring>
#include <utility>

#include "agent/process.h"
#include "agent/userfaultfd.h"

namespace pagelend::agent {
namespace {

using job::Control;
using job::Order;
using State = Order::State;
using Task = Order::Task;

std::byte* buffer_at(size_t offset) { return &process->control->buffer[offset]; }

bool is_present(Range range) {
  unsigned char present[Control::kBufferBytes / kHalfBytes] = {};
  return !failed(sys(SYS_mincore, range.start, range.bytes(), present)) &&
         std::all_of(present, present + range.bytes() / kHalfBytes,
                     [](unsigned char half) { return (half & 1U) != 0; });
}

// The node's turn is one system call long, unless the node has died or been stopped.
template <class Condition>
bool wait_for_node(Condition is_over) {
  constexpr int kMaxTries = 1000;
  for (int tries = 0; tries < kMaxTries; ++tries) {
    if (is_over(*process->control)) return true;
    sys(SYS_sched_yield);
  }
  return false;
}

// The kernel reports it to the node, and waits until the node has read that. A longer range would
// be reported twice in part if mprotect split it meanwhile, and the second event taken for a
// discard.
bool drop_half(Order* order, uintptr_t half, int advice = MADV_DONTNEED) {
  ++order->own_drops_at(half);
  if (!failed(advise(pages_at(half, kHalfBytes), advice))) return true;
  order->own_drops_at(half) = 0;
  return false;
}

bool drop_any_half(Order* order) {
  bool any = false;
  for (uintptr_t half = order->range.start; half < order->range.end; half += kHalfBytes) {
    any |= drop_half(order, half);
  }
  return any;
}

void drop_run(std::span<Order*> run) {
  for (Order* order : run) order->state = drop_any_half(order) ? State::evicted : State::kept;
}

size_t offset_of(const Order& order, Range half) {
  return order.offset + (half.start - order.range.start);
}

// Memory that is registered with io_uring or an RDMA device.
bool has_lasting_pins() {
  const long file = sys(SYS_open, "/proc/thread-self/status", O_RDONLY | O_CLOEXEC);
  char status[8192] = {};
  sys(SYS_read, file, status, sizeof status - 1);
  sys(SYS_close, file);
  const char* pins = std::strstr(status, "VmPin:");
  return pins != nullptr && pins[6 + std::strspn(pins + 6, " \t")] != '0';
}

bool follows(const Order& earlier, const Order& later) {
  return later.task == earlier.task && later.range.start == earlier.range.end &&
         (later.task == Task::drop || later.offset == earlier.offset + earlier.range.bytes());
}

}  // namespace

Eviction::Eviction(int userfaultfd)
    : userfaultfd_(userfaultfd),
      memory_(sys(SYS_open, "/proc/thread-self/mem", O_RDONLY | O_CLOEXEC)) {
  allow_every_key();
}

void Eviction::carry_out(std::span<Order> orders) {
  Order* claimed[Control::kMaxOrders];
  size_t count = 0;
  has_lasting_pins_.reset();
  queues_emptied_ = false;
  for (Order& order : orders) {
    if (order.discarded != 0) order.leave_posted(State::cancelled);
    if (order.leave_posted(State::claimed)) claimed[count++] = &order;
  }

  for (size_t first = 0, end = 0; first < count; first = end) {
    for (end = first + 1; end < count && follows(*claimed[end - 1], *claimed[end]);) ++end;
    const Order& head = *claimed[first];
    const Range run{head.range.start, claimed[end - 1]->range.end};
    const bool whole = is_paged(run);
    const long moved = whole && moves_only_ ? move(run, head.task, head.offset) : 0;
    if (whole && !moves_only_ &&
        (head.task == Task::drop ||
         (head.task == Task::copy_and_drop && copy_out(run, head.offset)))) {
      drop_run({claimed + first, end - first});
      continue;
    }
    for (Order* order : std::span(claimed + first, end - first)) {
      const long ahead = moved - static_cast<long>(order->range.start - run.start);
      if (ahead >= static_cast<long>(order->range.bytes())) {
        order->state = State::evicted;
      } else {
        take_by_halves(*order, ahead > 0);
      }
    }
  }
}

void Eviction::move_out(std::span<Order> orders) {
  if (!wait_for_node([](Control& control) { return control.take_turn(Control::Turn::moving); })) {
    for (Order& order : orders) order.leave_posted(State::cancelled);
    return;
  }
  moves_only_ = true;
  carry_out(orders);
  moves_only_ = false;
  process->control->turn = Control::Turn::nobody;
  // Even after no move: whoever reads it as it is emptied leaves a page there, which refuses them
  // all.
  empty_staging();
  staged_bytes_ = 0;
}

// Memory that is not registered causes no event.
void Eviction::empty_staging() const {
  uffdio_register staging{
      .range = {reinterpret_cast<uintptr_t>(process->staging), sizeof process->staging},
      .mode = UFFDIO_REGISTER_MODE_MISSING};
  sys(SYS_ioctl, userfaultfd_, UFFDIO_UNREGISTER, &staging.range);
  advise(pages_at(staging.range.start, staging.range.len), MADV_DONTNEED);
  sys(SYS_ioctl, userfaultfd_, UFFDIO_REGISTER, &staging);
}

// A page's halves may lie in different mappings, and one may be missing, locked or pinned.
void Eviction::take_by_halves(Order& order, bool first_is_gone) {
  bool any_left = first_is_gone;
  bool all_copied = true;
  State otherwise = State::kept;
  for (size_t done = first_is_gone ? kHalfBytes : 0; done < order.range.bytes();
       done += kHalfBytes) {
    const Range half = pages_at(order.range.start + done, kHalfBytes);
    // In case it stays, or is missing.
    if (order.task == Task::take_dirty) std::memset(buffer_at(order.offset + done), 0, kHalfBytes);
    const Half outcome = take_half(order, half);
    any_left |= outcome == Half::gone || outcome == Half::was_missing;
    if (outcome == Half::busy) otherwise = State::cancelled;
    if (outcome == Half::unmovable) otherwise = State::unmovable;
    all_copied &= outcome == Half::gone;
    // A half that stays behind is no longer counted.
    if (!any_left && order.task == Task::take_dirty) break;
  }
  if (!any_left) {
    order.state = otherwise;
  } else {
    const bool has_bytes = all_copied || order.task == Task::take_dirty;
    order.state = has_bytes ? State::evicted : State::evicted_without_bytes;
  }
}

Eviction::Half Eviction::take_half(Order& order, Range half) {
  if (!is_paged(half)) return Half::was_missing;
  if (moves_only_) return move_half(order, half);
  return order.task == Task::take_dirty ? take_unmovable(order, half) : drop(order, half);
}

Eviction::Half Eviction::move_half(Order& order, Range half) {
  long moved = move(half, order.task, offset_of(order, half));
  // It is pinned, or it has been shared by fork. A write of its own ends only the latter.
  if (moved == -EBUSY) {
    if (order.task != Task::take_dirty) return Half::unmovable;
    const long made = make_exclusive(half);
    if (failed(made)) return made == -EAGAIN ? Half::busy : Half::stays;
    moved = move(half, order.task, offset_of(order, half));
  }
  if (moved > 0) return Half::gone;
  if (moved == -EAGAIN) return Half::busy;
  if (moved == -ENOENT) return Half::was_missing;
  return moved == -EINVAL ? Half::unmovable : Half::stays;
}

// io_uring unpins its buffers without marking them as written, so reclaiming would not be enough.
Eviction::Half Eviction::take_unmovable(Order& order, Range half) {
  if (!has_lasting_pins_) has_lasting_pins_ = has_lasting_pins();
  if (*has_lasting_pins_) return Half::stays;
  bool writable = touch(half);
  if (!writable) {
    if (protect(half, false) == -EAGAIN) return Half::busy;
    writable = touch(half);
  }
  const long result = protect(half, true);
  if (failed(result)) return result == -EAGAIN ? Half::busy : Half::stays;
  const bool held = writable && holder_.hold(half);
  // The kernel protects nothing while an event is unread, so the node has heard of every discard
  // that came before a write.
  if (!wait_for_node([](Control& control) { return control.turn != Control::Turn::reading; }) ||
      order.discarded != 0) {
    if (held) holder_.release(buffer_at(offset_of(order, half)));
    return Half::busy;
  }
  const Half outcome = writable ? reclaim(order, half, held) : drop(order, half);
  if (outcome != Half::stays || !writable || std::exchange(queues_emptied_, true)) return outcome;
  empty_page_queues();
  return take_unmovable(order, half);
}

// MADV_FREE marks the half as clean, and the kernel reclaims it only if it still is and has no pin.
// Whoever writes through a pin marks it before unpinning, so the copy must come after MADV_FREE.
Eviction::Half Eviction::reclaim(Order& order, Range half, bool held) {
  const size_t offset = offset_of(order, half);
  if (!held && !copy_out(half, offset)) return is_present(half) ? Half::stays : Half::was_missing;
  process->control->frees_lazily = 1;
  freed_half = half.start;
  const bool freed = drop_half(&order, half.start, MADV_FREE);
  held ? holder_.release(buffer_at(offset)) : void(copy_out(half, offset));
  if (freed) advise(half, MADV_PAGEOUT);
  const Half outcome = is_present(half) ? keep_freed(order, half) : Half::gone;
  freed_half = 0;
  return outcome;
}

// Unless it is written, the kernel may take it at any later time.
Eviction::Half Eviction::keep_freed(Order& order, Range half) {
  while (protect(half, false) == -EAGAIN) continue;
  if (touch(half)) return Half::stays;
  // The kernel has just done so, or the program has made it read-only.
  while (protect(half, true) == -EAGAIN) continue;
  return drop(order, half) == Half::stays ? Half::stays : Half::gone;
}

Eviction::Half Eviction::drop(Order& order, Range half) {
  if (order.task != Task::drop && !copy_out(half, offset_of(order, half))) {
    return is_present(half) ? Half::stays : Half::was_missing;
  }
  return drop_half(&order, half.start) ? Half::gone : Half::stays;
}

// The kernel does not report all that it unmaps, shmat's SHM_REMAP for one, so other memory may be
// in a victim's place. The request does nothing, and says ENOENT unless one watched mapping has it
// all.
bool Eviction::is_paged(Range range) const {
  uffdio_continue nothing{.range = {range.start, range.bytes()}};
  return sys(SYS_ioctl, userfaultfd_, UFFDIO_CONTINUE, &nothing) != -ENOENT;
}

// Gives the bytes moved, which may be fewer than asked, or a negative errno.
long Eviction::move(Range range, Task task, size_t offset) {
  std::byte* staging = &process->staging[staged_bytes_];
  MoveRequest request{.to = reinterpret_cast<uintptr_t>(staging),
                      .from = range.start,
                      .bytes = range.bytes(),
                      .mode = kMoveWithoutWaking};
  const long result = sys(SYS_ioctl, userfaultfd_, kMoveIoctl, &request);
  if (request.moved <= 0) return result;
  if (task != Task::drop) std::memcpy(buffer_at(offset), staging, request.moved);
  staged_bytes_ += request.moved;
  return request.moved;
}

long Eviction::make_exclusive(Range half) const {
  const long result = protect(half, false);
  return failed(result) ? result : advise(half, MADV_POPULATE_WRITE);
}

// EAGAIN means an unread event, which the node soon reads unless pages are being moved.
long Eviction::protect(Range range, bool wanted) const {
  uffdio_writeprotect request{
      .range = {range.start, range.bytes()},
      .mode = wanted ? UFFDIO_WRITEPROTECT_MODE_WP : UFFDIO_WRITEPROTECT_MODE_DONTWAKE};
  long result = 0;
  wait_for_node([&](Control& /*control*/) {
    result = sys(SYS_ioctl, userfaultfd_, UFFDIO_WRITEPROTECT, &request);
    return result != -EAGAIN || moves_only_;
  });
  return result;
}

// /proc reads pages without access, and fails on missing ones. A process that has changed its user
// cannot open it.
bool Eviction::copy_out(Range range, size_t offset) const {
  const auto bytes = static_cast<long>(range.bytes());
  if (!failed(memory_)) {
    return sys(SYS_pread64, memory_, buffer_at(offset), bytes, range.start) == bytes;
  }
  const iovec to{buffer_at(offset), range.bytes()};
  const iovec from{reinterpret_cast<void*>(range.start), range.bytes()};
  return is_present(range) &&
         sys(SYS_process_vm_readv, sys(SYS_gettid), &to, 1, &from, 1, 0) == bytes;
}

}  // namespace pagelend::agent
