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
bool drop_half(Order* order, uintptr_t half) {
  ++order->own_drops_at(half);
  if (!failed(advise(pages_at(half, kHalfBytes), MADV_DONTNEED))) return true;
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
      memory_(sys(SYS_open, "/proc/thread-self/mem", O_RDONLY | O_CLOEXEC)) {}

void Eviction::carry_out(std::span<Order> orders) {
  Order* claimed[Control::kMaxOrders];
  size_t count = 0;
  const auto is_dirty = [](const Order& order) { return order.task == Task::take_dirty; };
  const bool keep_dirty =
      !can_move_pages && std::ranges::any_of(orders, is_dirty) && has_lasting_pins();
  for (Order& order : orders) {
    if (keep_dirty && is_dirty(order)) order.leave_posted(State::kept);
    if (order.leave_posted(State::claimed)) claimed[count++] = &order;
  }

  for (size_t first = 0, end = 0; first < count; first = end) {
    for (end = first + 1; end < count && follows(*claimed[end - 1], *claimed[end]);) ++end;
    const Order& head = *claimed[first];
    const Range run{head.range.start, claimed[end - 1]->range.end};
    const bool moves = is_moved(head);
    const bool whole = is_paged(run);
    const long moved = whole && moves ? move(run, head.task, head.offset) : 0;
    if (whole && !moves &&
        (head.task == Task::drop ||
         ((head.task == Task::copy_and_drop || protect(run)) && copy_out(run, head.offset)))) {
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
  if (moves_only_) process->control->turn = Control::Turn::nobody;
  // Whoever reads the staging area as it is emptied leaves a page there, which refuses every move.
  if (std::exchange(staged_bytes_, 0) > 0 || moves_only_) empty_staging();
}

void Eviction::move_out(std::span<Order> orders) {
  if (!wait_for_node([](Control& control) { return control.take_turn(Control::Turn::moving); })) {
    for (Order& order : orders) order.leave_posted(State::cancelled);
    return;
  }
  moves_only_ = true;
  carry_out(orders);
  moves_only_ = false;
}

bool Eviction::is_moved(const Order& order) const {
  return moves_only_ || (order.task == Task::take_dirty && can_move_pages);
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
    const Half outcome = is_paged(half) ? take_half(order, half) : Half::was_missing;
    any_left |= outcome == Half::gone || outcome == Half::was_missing;
    if (outcome == Half::busy) otherwise = State::cancelled;
    if (outcome == Half::unmovable) otherwise = State::unmovable;
    all_copied &= outcome == Half::gone;
    if (outcome != Half::gone && order.task == Task::take_dirty) {
      std::memset(buffer_at(order.offset + done), 0, kHalfBytes);
    }
  }
  if (!any_left) {
    order.state = otherwise;
  } else {
    const bool has_bytes = all_copied || order.task == Task::take_dirty;
    order.state = has_bytes ? State::evicted : State::evicted_without_bytes;
  }
}

Eviction::Half Eviction::take_half(Order& order, Range half) {
  const size_t offset = order.offset + (half.start - order.range.start);
  const Task task = order.task;
  if (is_moved(order)) {
    long moved = move(half, task, offset);
    // It is pinned, or it has been shared by fork. A write of its own ends only the latter.
    if (moved == -EBUSY) {
      if (task != Task::take_dirty) return Half::unmovable;
      const long made = make_exclusive(half);
      if (failed(made)) return made == -EAGAIN ? Half::busy : Half::stays;
      moved = move(half, task, offset);
    }
    if (moved > 0) return Half::gone;
    if (moved == -EAGAIN) return Half::busy;
    if (moved == -ENOENT) return Half::was_missing;
    if (moved != -EINVAL) return Half::stays;
    if (moves_only_) return Half::unmovable;
  }
  if (task == Task::take_dirty && !protect(half)) return Half::stays;
  if (task != Task::drop && !copy_out(half, offset)) {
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
  uffdio_writeprotect writable{.range = {half.start, half.bytes()},
                               .mode = UFFDIO_WRITEPROTECT_MODE_DONTWAKE};
  const long result = sys(SYS_ioctl, userfaultfd_, UFFDIO_WRITEPROTECT, &writable);
  return failed(result) ? result : advise(half, MADV_POPULATE_WRITE);
}

bool Eviction::protect(Range range) const {
  uffdio_writeprotect request{.range = {range.start, range.bytes()},
                              .mode = UFFDIO_WRITEPROTECT_MODE_WP};
  return !failed(sys(SYS_ioctl, userfaultfd_, UFFDIO_WRITEPROTECT, &request));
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
