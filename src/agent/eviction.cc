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

bool drop_any_half(Range page) {
  bool any = false;
  for (uintptr_t half = page.start; half < page.end; half += kHalfBytes) {
    any |= !failed(advise(pages_at(half, kHalfBytes), MADV_DONTNEED));
  }
  return any;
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
         later.offset == earlier.offset + earlier.range.bytes();
}

}  // namespace

Eviction::Eviction(int userfaultfd)
    : userfaultfd_(userfaultfd),
      memory_(sys(SYS_open, "/proc/thread-self/mem", O_RDONLY | O_CLOEXEC)),
      pidfd_(sys(SYS_pidfd_open, sys(SYS_getpid), 0)) {}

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

  Order* to_drop[Control::kMaxOrders];
  size_t drops = 0;
  for (size_t first = 0, end = 0; first < count; first = end) {
    for (end = first + 1; end < count && follows(*claimed[end - 1], *claimed[end]);) ++end;
    const Order& head = *claimed[first];
    const Range run{head.range.start, claimed[end - 1]->range.end};
    const bool moves = is_moved(head);
    const long moved = moves ? move(run, head.offset) : 0;
    const bool copied =
        head.task == Task::drop || (!moves && (head.task == Task::copy_and_drop || protect(run)) &&
                                    copy_out(run, head.offset));
    for (Order* order : std::span(claimed + first, end - first)) {
      const long ahead = moved - static_cast<long>(order->range.start - run.start);
      if (copied) {
        to_drop[drops++] = order;
      } else if (ahead >= static_cast<long>(order->range.bytes())) {
        order->state = State::evicted;
      } else {
        take_by_halves(*order, ahead > 0);
      }
    }
  }
  drop({to_drop, drops});
  if (std::exchange(staged_, false)) empty_staging();
}

void Eviction::move_out(std::span<Order> orders) {
  moves_only_ = true;
  carry_out(orders);
  moves_only_ = false;
}

bool Eviction::is_moved(const Order& order) const {
  return moves_only_ || (order.task == Task::take_dirty && can_move_pages);
}

void Eviction::empty_staging() const {
  uffdio_register staging{
      .range = {reinterpret_cast<uintptr_t>(process->staging), sizeof process->staging},
      .mode = UFFDIO_REGISTER_MODE_MISSING};
  if (moves_only_) sys(SYS_ioctl, userfaultfd_, UFFDIO_UNREGISTER, &staging.range);
  advise(pages_at(staging.range.start, staging.range.len), MADV_DONTNEED);
  if (moves_only_) sys(SYS_ioctl, userfaultfd_, UFFDIO_REGISTER, &staging);
}

// A page's halves may lie in different mappings, and one may be missing, locked or pinned.
void Eviction::take_by_halves(Order& order, bool first_is_gone) {
  bool any_left = first_is_gone;
  bool all_copied = true;
  bool busy = false;
  for (size_t done = first_is_gone ? kHalfBytes : 0; done < order.range.bytes();
       done += kHalfBytes) {
    const Range half = pages_at(order.range.start + done, kHalfBytes);
    const Half outcome = take_half(order, half);
    any_left |= outcome == Half::gone || outcome == Half::was_missing;
    busy |= outcome == Half::busy;
    all_copied &= outcome == Half::gone;
    if (outcome != Half::gone && order.task == Task::take_dirty) {
      std::memset(buffer_at(order.offset + done), 0, kHalfBytes);
    }
  }
  if (!any_left) {
    order.state = busy ? State::cancelled : State::kept;
  } else {
    const bool has_bytes = all_copied || order.task == Task::take_dirty;
    order.state = has_bytes ? State::evicted : State::evicted_without_bytes;
  }
}

Eviction::Half Eviction::take_half(const Order& order, Range half) {
  const size_t offset = order.offset + (half.start - order.range.start);
  const Task task = order.task;
  if (is_moved(order)) {
    long moved = move(half, offset);
    // It is pinned, or it has been shared by fork. A write of its own ends only the latter.
    if (moved == -EBUSY) {
      const long made = make_exclusive(half);
      if (failed(made)) return made == -EAGAIN ? Half::busy : Half::stays;
      moved = move(half, offset);
    }
    if (moved > 0) return Half::gone;
    if (moved == -EAGAIN) return Half::busy;
    if (moved == -ENOENT) return Half::was_missing;
    if (moved != -EINVAL || moves_only_) return Half::stays;
  }
  if (task == Task::take_dirty && !protect(half)) return Half::stays;
  if (task != Task::drop && !copy_out(half, offset)) {
    return is_present(half) ? Half::stays : Half::was_missing;
  }
  return failed(advise(half, MADV_DONTNEED)) ? Half::stays : Half::gone;
}

// Gives the bytes moved, which may be fewer than asked, or a negative errno.
long Eviction::move(Range range, size_t offset) {
  MoveRequest request{.to = reinterpret_cast<uintptr_t>(&process->staging[offset]),
                      .from = range.start,
                      .bytes = range.bytes(),
                      .mode = kMoveWithoutWaking};
  const long result = sys(SYS_ioctl, userfaultfd_, kMoveIoctl, &request);
  if (request.moved <= 0) return result;
  std::memcpy(buffer_at(offset), &process->staging[offset], request.moved);
  staged_ = true;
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

// One call drops them all since Linux 6.13. Before that, each run of pages costs one.
void Eviction::drop(std::span<Order*> orders) {
  iovec runs[Control::kMaxOrders];
  size_t count = 0;
  uintptr_t end = 0;
  for (const Order* order : orders) {
    if (order->range.start != end) runs[count++] = {reinterpret_cast<void*>(order->range.start), 0};
    runs[count - 1].iov_len += order->range.bytes();
    end = order->range.end;
  }
  if (count == 0) return;
  long dropped = sys(SYS_process_madvise, pidfd_, runs, count, MADV_DONTNEED, 0);
  auto order = orders.begin();
  for (const iovec& run : std::span(runs, count)) {
    const Range range = pages_at(reinterpret_cast<uintptr_t>(run.iov_base), run.iov_len);
    dropped -= static_cast<long>(run.iov_len);
    const bool gone = dropped >= 0 || !failed(advise(range, MADV_DONTNEED));
    for (; order != orders.end() && range.contains((*order)->range.start); ++order) {
      (*order)->state = gone || drop_any_half((*order)->range) ? State::evicted : State::kept;
    }
  }
}

}  // namespace pagelend::agent
