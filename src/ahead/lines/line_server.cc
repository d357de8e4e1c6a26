#include "ahead/lines/line_server.h"

#include <bit>

namespace pagelend::pager {
namespace {

using lines::kLineBits;
using Place = lines::SharedWindow::Place;

/// A probe often goes on through the next few cells, and a scout that reads zeros cannot tell.
constexpr uint64_t kReachBytes = 64;
/// How often the loop looks at the seats while it is awake anyway, and while it must wake for it.
constexpr Duration kBusyPollInterval = 5us;
constexpr Duration kPollInterval = 30us;
constexpr Duration kListenFor = 5ms;
/// A set that is destroyed leaves its lines unanswered.
constexpr Duration kLongestWait = 30ms;
/// A thread whose misses are this many times in a row within a page's length is walking, and is
/// better served by pages and their read-ahead.
constexpr uint32_t kStepsOfWalk = 3;

/// One page is fetched whole for this many lines, so that pages become resident in proportion to
/// their use. With the eviction, a page costs about as much as 50 lines.
constexpr int64_t kLinesForPageInPlace = 1024;
/// Free memory is filled by whole runs and at once, since every page in it spares lines from then
/// on.
constexpr int64_t kLinesForRunInRoom = 32;

}  // namespace

class LineServer::Receiver final : public LineReceiver {
 public:
  explicit Receiver(LineServer& server) : server(&server) {}

  void arrived(uint64_t cookie, Bytes line) override {
    if (server != nullptr) server->arrived(cookie, line);
  }
  void unavailable(uint64_t cookie) override { arrived(cookie, {}); }

  LineServer* server;
};

LineServer::LineServer(EventLoop& loop, Slicer& slicer, const ProcessHandle& process,
                       AddressSpace& space, size_t lines, size_t resident_pages, Hooks hooks)
    : loop_(loop),
      space_(space),
      hooks_(std::move(hooks)),
      window_(lines),
      marks_(slicer, process, space, window_),
      receiver_(std::make_shared<Receiver>(*this)),
      history_(resident_pages),
      poll_(loop.timers(), [this] { poll(); }),
      settle_(loop.timers(), [this] { settle_arrivals(0); }) {}

// The process may keep the window, and must find nothing usable in it.
LineServer::~LineServer() {
  static_cast<Receiver&>(*receiver_).server = nullptr;
  marks_.set_current(false);
  window_.window().is_listening = 0;
  for (size_t seat = 0; seat < lines::Seats::kCount; ++seat) wake(seat);
}

LineServer::Counts LineServer::take_counts() {
  const uint64_t used = window_.seats().lines_used.exchange(0);
  counts_.used = used - std::min(used, std::exchange(repeats_, 0));
  counts_.written = edits_.take_count();
  return std::exchange(counts_, {});
}

size_t LineServer::want(std::span<const uint64_t> probes, bool is_exact) {
  using enum Asked::State;
  std::array<uint64_t, 64> absent;  // NOLINT(*-member-init): it is filled before it is read.
  size_t lacking = 0;
  listen();
  last_scouted_ = last_use_;
  while (!probes.empty()) {
    size_t count = 0;
    for (; count < absent.size() && !probes.empty(); probes = probes.subspan(1)) {
      const uint64_t probe = probes.front();
      if (!window_.is_absent(probe) && !window_.is_absent(probe + kReachBytes)) continue;
      absent[count++] = probe;
    }
    prepare(std::span(absent).first(count));
    for (const uint64_t probe : std::span(absent).first(count)) {
      const Asked::State state = ask(probe, false).state;
      if (state == refused) hooks_.prefetch(probe, 1);
      if (state == refused || state == fetching) ++lacking;
      if (state == refused || (state == fetching && promotes(probe))) continue;
      if (!is_exact) ask_beyond(probe, false);
    }
  }
  serve_seats();
  return lacking;
}

// Each probe misses the processor's caches several times. This lets those misses overlap.
void LineServer::prepare(std::span<const uint64_t> probes) {
  for (const uint64_t probe : probes) {
    window_.expect_place(probe >> kLineBits);
    window_.expect_place((probe + kReachBytes) >> kLineBits);
    if (const PageRef page = space_.table().find(probe)) __builtin_prefetch(&page->slot);
  }
}

bool LineServer::lacks(uint64_t probe) {
  return window_.is_absent(probe) && !window_.has(probe >> kLineBits);
}

LineServer::Asked LineServer::ask(uint64_t address, bool urgent) {
  using enum Asked::State;
  if (address < kOsPageBytes || address >> lines::AbsenceMap::kAddressBits != 0 ||
      !window_.is_absent(address)) {
    return {not_absent};
  }
  const auto [ticket, state] = window_.place(address >> kLineBits);
  if (state == Place::State::filled) return {present};
  const bool fresh = state == Place::State::fresh;
  if (!fresh && (!urgent || window_.is_hurried(ticket))) return {under_way, ticket};

  const PageRef page = marks_.is_current() ? space_.page_at(address) : space_.table().find(address);
  if (!page || !is_stored_only(page)) {
    page ? marks_.withdraw(page.range()) : window_.cancel(ticket);
    return {not_absent};
  }
  const auto line = static_cast<uint8_t>((address - page.origin()) >> kLineBits);
  const auto [set, index] = edits_.prepare(ticket, page, line);
  if (set.fetch_line({index, line, urgent, ticket}, receiver_)) {
    if (urgent) window_.set_hurried(ticket);
    return {fresh ? fetching : under_way, ticket};
  }
  window_.cancel(ticket);
  return {refused};
}

void LineServer::ask_beyond(uint64_t address, bool urgent) {
  const uint64_t beyond = address + kReachBytes;
  if (beyond >> kLineBits != address >> kLineBits) ask(beyond, urgent);
}

bool LineServer::promotes(uint64_t address) {
  if (--until_promotion_ > 0) return false;
  const bool has_room = hooks_.room() == Room::plenty;
  until_promotion_ = has_room ? kLinesForRunInRoom : kLinesForPageInPlace;
  return promote(address, has_room ? kRunPages : 1);
}

bool LineServer::promotes_missed(uint64_t address) {
  const lines::MissHistory::Verdict verdict = history_.missed(address / kPageBytes);
  repeats_ += verdict.is_repeat ? 1 : 0;
  const Room room = hooks_.room();
  if (room == Room::plenty) return promote(address, kRunPages);
  // A line that scouts name costs little, and the last room is then better left to the heap.
  const bool fills = room == Room::some && last_use_ - last_scouted_ > kListenFor;
  return ((verdict.is_hot || fills) && promote(address, 1)) || promotes(address);
}

bool LineServer::promote(uint64_t address, size_t pages) {
  const size_t promoted = hooks_.prefetch(address, pages);
  counts_.promoted += promoted;
  return promoted > 0;
}

void LineServer::listen() {
  last_use_ = loop_.timers().now();
  if (poll_.running()) return;
  window_.window().is_listening = 1;
  poll_.start_in(kPollInterval);
}

// A thread that has seen `is_listening` has rung before, so one more look finds it.
void LineServer::poll() {
  const Time now = loop_.timers().now();
  const bool is_idle = now - last_use_ > kListenFor && waiters_.empty();
  if (is_idle) window_.window().is_listening = 0;
  if (!serve_seats() && is_idle) return;
  while (!waiters_.empty() && now - waiters_.front().since > kLongestWait) {
    window_.cancel(waiters_.front().ticket);
    give_up(waiters_.front());
    waiters_.erase(waiters_.begin());
  }
  if (is_idle) window_.window().is_listening = 1;
  poll_.start_in(loop_.polling().until() > now ? kBusyPollInterval : kPollInterval);
}

bool LineServer::serve_seats() {
  return window_.seats().rung.take([this](size_t seat) { serve(seat); });
}

void LineServer::serve(size_t seat) {
  using enum Asked::State;
  const lines::Seat& asking = window_.seats().seats[seat];
  const Waiter waiter{.seat = seat,
                      .thread = asking.thread,
                      .address = asking.address,
                      .since = loop_.timers().now()};
  const uint64_t address = waiter.address;
  const ahead::Registers registers{asking.registers.general, asking.registers.rip,
                                   asking.registers.flags, asking.owner};
  last_use_ = waiter.since;
  loop_.polling().faulted(waiter.since);
  std::erase_if(waiters_, [seat](const Waiter& other) { return other.seat == seat; });

  Walk& walk = walks_[seat];
  const bool is_near = address - walk.address + kPageBytes < 2 * kPageBytes;
  walk = {address, is_near ? walk.steps + 1 : 0};
  const Asked asked = walk.steps < kStepsOfWalk ? ask(address, true) : Asked{not_absent};
  if (asked.state == not_absent || asked.state == refused) return wake(seat);
  if (asked.state == present) {
    wake(seat);
  } else {
    waiters_.push_back(waiter);
    waiters_.back().ticket = asked.ticket;
  }
  hooks_.stalled(waiter.thread, {address, round_down(address, lines::kLineBytes),
                                 asked.state != fetching, registers});
  if (asked.state != fetching) return;
  ask_beyond(address, true);
  // The thread goes on to fault on the page, which it finds on its way.
  if (promotes_missed(address)) settle(asked.ticket, {});
}

void LineServer::arrived(Ticket ticket, Bytes line) {
  if (line.size() != lines::kLineBytes) return settle(ticket, {});
  window_.expect_fill(ticket);
  settle_arrivals(arrivals_.size() - 1);
  Arrival& arrival = arrivals_[arrived_++ % arrivals_.size()];
  arrival.ticket = ticket;
  std::memcpy(arrival.bytes.data(), line.data(), lines::kLineBytes);
  if (!settle_.running()) settle_.soon();
}

void LineServer::settle_arrivals(size_t left) {
  while (arrived_ - settled_ > left) {
    const Arrival& arrival = arrivals_[settled_++ % arrivals_.size()];
    settle(arrival.ticket, arrival.bytes);
  }
}

void LineServer::settle(Ticket ticket, Bytes line) {
  line.empty() ? window_.cancel(ticket) : window_.fill(ticket, line);
  counts_.fetched += line.empty() ? 0 : 1;
  if (std::ranges::find(waiters_, ticket, &Waiter::ticket) == waiters_.end()) return;
  std::erase_if(waiters_, [&](const Waiter& waiter) {
    if (waiter.ticket != ticket) return false;
    if (line.empty() || !window_.has(waiter.address >> kLineBits)) {
      give_up(waiter);
    } else {
      wake(waiter.seat);
      hooks_.waited(std::chrono::steady_clock::now() - waiter.since);
    }
    return true;
  });
}

void LineServer::give_up(const Waiter& waiter) {
  std::erase_if(disappointed_, [&](const Waiter& other) { return other.seat == waiter.seat; });
  disappointed_.push_back(waiter);
  wake(waiter.seat);
}

void LineServer::dismiss(pid_t thread) {
  const auto waiter = std::ranges::find(waiters_, thread, &Waiter::thread);
  if (waiter == waiters_.end()) return;
  wake(waiter->seat);
  waiters_.erase(waiter);
}

std::optional<Time> LineServer::take_lost_wait(pid_t thread, uint64_t address) {
  const auto found = std::ranges::find(disappointed_, thread, &Waiter::thread);
  if (found == disappointed_.end()) return std::nullopt;
  const Waiter waiter = *found;
  disappointed_.erase(found);
  const bool is_same = waiter.address / kOsPageBytes == address / kOsPageBytes &&
                       loop_.timers().now() - waiter.since < 2 * kLongestWait;
  return is_same ? std::optional(waiter.since) : std::nullopt;
}

void LineServer::wake(size_t seat) {
  using enum lines::Seat::Wait;
  auto& wait = window_.seats().seats[seat].wait;
  if (wait.exchange(over) == asleep)
    loop_.waker().wake(reinterpret_cast<std::atomic<uint32_t>*>(&wait));
}

void LineServer::free_seats() {
  for (lines::Seat& seat : window_.seats().seats) {
    if (seat.wait == lines::Seat::Wait::over) seat.owner = 0;
  }
}

}  // namespace pagelend::pager
