#include "pager/jobs/orders.h"

#include <fcntl.h>
#include <immintrin.h>
#include <sys/mman.h>

#include "core/base/check.h"

namespace pagelend::pager {
namespace {

constexpr Duration kKeepBuffer = 500ms;
/// A move takes about 10 µs. An agent that needs much longer has lost its core.
constexpr Duration kLongestWaitForMove = 30us;

}  // namespace

Orders::Orders(Timers& timers, Channel& channel, uint64_t process)
    : channel_(channel), free_buffer_(timers, [this] {
        if (!busy_) madvise(control_->buffer.data(), control_->buffer.size(), MADV_REMOVE);
      }) {
  const Fd memory(must(memfd_create("pagelend", MFD_CLOEXEC | MFD_ALLOW_SEALING), "memfd_create"));
  must(ftruncate(memory.get(), sizeof(job::Control)), "ftruncate");
  // A job that could shrink it would kill the daemon with SIGBUS.
  must(fcntl(memory.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL), "F_ADD_SEALS");
  void* mapped =
      mmap(nullptr, sizeof(job::Control), PROT_READ | PROT_WRITE, MAP_SHARED, memory.get(), 0);
  must(mapped == MAP_FAILED ? -1 : 0, "mmap");
  control_ = static_cast<job::Control*>(mapped);
  channel_.send({.kind = job::Kind::control, .process = process}, {}, memory.get());
}

Orders::~Orders() { munmap(control_, sizeof(job::Control)); }

void Orders::post(job::Kind kind, std::vector<Entry> orders, Settle settle, int file) {
  PL_CHECK(!busy_ && orders.size() <= job::Control::kMaxOrders);
  busy_ = true;
  kind_ = kind;
  orders_ = std::move(orders);
  settle_ = std::move(settle);
  for (size_t i = 0; i < orders_.size(); ++i) {
    job::Order& shared = control_->orders[i];
    shared.range = orders_[i].range;
    shared.offset = orders_[i].offset;
    shared.task = orders_[i].task;
    shared.of_file = orders_[i].of_file ? 1 : 0;
    shared.events = 0;
    shared.state.store(State::posted, std::memory_order_release);
  }
  channel_.send({.kind = kind, .number = orders_.size()}, {}, file);
}

// Our bit keeps the agent from beginning another move while we wait for this one.
bool Orders::begin_reading() {
  using job::Control;
  std::atomic<uint8_t>& turn = control_->turn;
  if ((turn.fetch_or(Control::kReading) & Control::kMoving) == 0) return true;
  const Time give_up = std::chrono::steady_clock::now() + kLongestWaitForMove;
  while ((turn & (Control::kMoving | Control::kAwaited)) == Control::kMoving &&
         std::chrono::steady_clock::now() < give_up) {
    _mm_pause();
  }
  uint8_t before = turn;
  if ((before & Control::kMoving) == 0) return true;
  return !turn.compare_exchange_strong(before, Control::kMoving | Control::kAwaited) &&
         (before & Control::kMoving) == 0;
}

void Orders::end_reading() { control_->turn &= ~job::Control::kReading; }

void Orders::mark(Range range, uint8_t event) {
  const bool empties = event == 0 || event == job::Order::kUnmapped;
  const bool vacates = event == job::Order::kUnmapped || event == job::Order::kMoved;
  for (size_t i = 0; i < orders_.size(); ++i) {
    const Range both = orders_[i].range.within(range);
    if (vacates && !both.empty()) control_->orders[i].leave_posted(State::cancelled);
    if (kind_ != job::Kind::evict) continue;
    for (uintptr_t half = both.start; half < both.end; half += kOsPageBytes) {
      control_->orders[i].events |= event | (empties ? job::Order::emptied_at(half) : 0);
    }
  }
}

bool Orders::recall(Range range) {
  bool recalled = true;
  for (size_t i = 0; i < orders_.size(); ++i) {
    if (!orders_[i].range.overlaps(range)) continue;
    job::Order& shared = control_->orders[i];
    if (shared.leave_posted(State::cancelled) || shared.state == State::cancelled) {
      settle(i, State::cancelled);
    } else {
      recalled = false;
    }
  }
  return recalled;
}

bool Orders::finish() {
  bool whole = true;
  for (size_t i = 0; i < orders_.size(); ++i) {
    if (orders_[i].range.empty()) continue;
    const State state = control_->orders[i].state.load(std::memory_order_acquire);
    whole &= state != State::claimed;
    settle(i, state);
  }
  orders_.clear();
  busy_ = false;
  free_buffer_.start_in(kKeepBuffer);
  return whole;
}

void Orders::settle(size_t index, State state) {
  settle_(std::exchange(orders_[index], {}), state);
}

}  // namespace pagelend::pager
