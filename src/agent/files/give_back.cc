#include "agent/files/give_back.h"

#include <sys/mman.h>

#include "agent/evicting/move_turn.h"
#include "agent/hooks/marks.h"
#include "agent/process.h"

namespace pagelend::agent {
namespace {

using job::Order;

// The node keeps its turn until it has compared an event with the orders.
void await_events(int userfaultfd) {
  constexpr timespec kPause{.tv_nsec = 20'000};
  while (has_unread_event(userfaultfd)) sys(SYS_nanosleep, &kPause, nullptr);
  await_reading();
}

// The node ends the turn when it sees us wait for our event. Without one, the mapping had gone.
bool replace(const Order& order, int file, const Link& link) {
  const int sharing = order.task == Order::Task::map_shared ? MAP_SHARED : MAP_PRIVATE;
  const bool writable = order.task == Order::Task::map_writable;
  const int protection = PROT_READ | (writable ? PROT_WRITE : 0);
  const int flags = sharing | MAP_FIXED | (writable ? MAP_NORESERVE : 0);
  const Marks marks(order.range);
  const RangeSet no_lines(process->lines.given_back, order.range);
  for (;; await_reading()) {
    const MoveTurn turn(link);
    if (!turn.is_held()) continue;
    if (failed(map_at(order.range.start, order.range.bytes(), protection, flags, file,
                      order.offset))) {
      return false;
    }
    if ((order.events & Order::kReplaced) == 0) return false;
    marks.restore();
    return true;
  }
}

}  // namespace

// A raw call may have put other memory there just before. Its event can come later than ours, and
// the node finds it out as long as the order is claimed.
void give_back(std::span<Order> orders, int file, int userfaultfd, const Link& link) {
  const Order* undone = nullptr;
  for (Order& order : orders) {
    if (!order.leave_posted(Order::State::claimed) || replace(order, file, link)) continue;
    undone = &order;
    break;
  }
  sys(SYS_close, file);
  await_events(userfaultfd);
  for (Order& order : orders) {
    if (order.state != Order::State::claimed) continue;
    order.state = &order != undone ? Order::State::evicted : Order::State::kept;
  }
}

}  // namespace pagelend::agent
