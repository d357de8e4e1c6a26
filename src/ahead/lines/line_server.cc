#include "ahead/lines/line_server.h"

#include <linux/futex.h>
#include <sys/syscall.h>

#include "ahead/stubs/run_on.h"
#include "heap/images/image.h"

namespace pagelend::pager {
namespace {

using lines::kLineBits;
using Place = lines::SharedWindow::Place;

/// A probe often goes on through the next few cells, and a scout that reads zeros cannot tell. This
/// is how far it is taken to go, unless its line is looked at as it arrives.
constexpr uint64_t kReachBytes = 128;
/// How often the loop looks at the seats while it is awake anyway, and while it must wake for it.
constexpr Duration kBusyPollInterval = 5us;
constexpr Duration kPollInterval = 30us;
constexpr Duration kListenFor = 5ms;
/// Each step is taken for this many probes at a time, so that their cache misses overlap.
constexpr size_t kProbesAtOnce = 256;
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

/// A line that a blind scout names costs this many times less than one that somebody waits for.
constexpr size_t kWorthOfBlindLine = 8;

// A request's cookie has its way in the lower half, and its probe's place in the line above that.
constexpr unsigned kWayBits = 32;

lines::SharedWindow::Way way_of(uint64_t cookie) { return static_cast<uint32_t>(cookie); }

}  // namespace

class LineServer::Receiver final : public LineReceiver {
 public:
  explicit Receiver(LineServer& server) : server(&server), window_(server.shared_window_) {}

  bool is_notable(const LineRequest& landed) const override {
    return landed.urgency == Urgency::guess &&
           lines::may_run_on({landed.into, kLineBytes}, landed.cookie >> kWayBits);
  }
  void ended(std::span<const Result> results) override {
    if (server != nullptr) server->ended(results);
  }

  LineServer* server;

 private:
  /// Lines may land in it after the server has gone.
  std::shared_ptr<lines::SharedWindow> window_;
};

LineServer::LineServer(EventLoop& loop, Slicer& slicer, const ProcessHandle& process,
                       AddressSpace& space, size_t lines, size_t resident_pages, Hooks hooks)
    : loop_(loop),
      space_(space),
      hooks_(std::move(hooks)),
      shared_window_(std::make_shared<lines::SharedWindow>(lines)),
      marks_(slicer, process, space, window_),
      receiver_(std::make_shared<Receiver>(*this)),
      history_(resident_pages),
      poll_(loop.timers(), [this] { poll(); }) {}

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
  return std::exchange(counts_, {});
}

size_t LineServer::want(std::span<const uint64_t> probes, bool is_exact) {
  std::array<uint64_t, kProbesAtOnce> absent;  // NOLINT(*-member-init): it is written first.
  const uint64_t reach = is_exact ? 0 : kReachBytes;
  size_t lacking = 0;
  listen();
  last_scouted_ = last_use_;
  while (!probes.empty()) {
    const std::span part = probes.first(std::min(probes.size(), kProbesAtOnce));
    probes = probes.subspan(part.size());
    size_t count = 0;
    for (uint64_t probe : part) {
      if (probe % kOsPageBytes + reach >= kOsPageBytes && !may_have_line(probe))
        probe = round_up(probe, kOsPageBytes);
      // A branch could not be predicted.
      absent[count] = probe;
      count += static_cast<size_t>(may_have_line(probe));
    }
    const std::span wanted = std::span(absent).first(count);
    for (const uint64_t address : wanted) window_.expect_place(address >> kLineBits);
    for (const uint64_t address : wanted) {
      if (place(address).state == Place::State::filled) place_beyond(address, reach);
    }
    if (fresh_.empty()) continue;
    const size_t fresh = fresh_.size();
    const uint64_t last = fresh_.back().address;
    fetch_fresh(is_exact ? Urgency::ahead : Urgency::guess);
    for (const uint64_t address : refused_) hooks_.prefetch(address, 1);
    promotes(last, is_exact || hooks_.room() == Room::plenty
                       ? fresh
                       : (fresh + kWorthOfBlindLine - 1) / kWorthOfBlindLine);
    lacking += fresh;
  }
  serve_seats();
  return lacking;
}

bool LineServer::lacks(uint64_t probe) {
  return window_.is_absent(probe) && !window_.has(probe >> kLineBits);
}

bool LineServer::may_have_line(uint64_t address) const {
  return address >= kOsPageBytes && address >> lines::AbsenceMap::kAddressBits == 0 &&
         window_.is_absent(address);
}

Place LineServer::place(uint64_t address) {
  const Place place = window_.place(address >> kLineBits);
  if (place.state == Place::State::fresh) fresh_.push_back({address, place.way});
  return place;
}

void LineServer::place_beyond(uint64_t address, uint64_t reach) {
  if (address % kLineBytes + reach >= kLineBytes && may_have_line(address + reach))
    place(round_up(address, kLineBytes));
}

void LineServer::fetch_sequels() {
  for (const uint64_t address : sequels_) window_.expect_place(address >> kLineBits);
  for (const uint64_t address : sequels_) {
    if (may_have_line(address)) place(address);
  }
  sequels_.clear();
  fetch_fresh(Urgency::guess);
}

void LineServer::fetch_fresh(Urgency urgency) {
  refused_.clear();
  for (Fresh& fresh : fresh_) {
    fresh.page = space_.table().find_unfolded(fresh.address);
    if (fresh.page) __builtin_prefetch(&fresh.page->slot);
  }
  bool may_have_moved = false;
  for (auto [address, way, page] : fresh_) {
    may_have_moved |= !page;
    if (may_have_moved)
      page = marks_.is_current() ? space_.page_at(address) : space_.table().find(address);
    if (!page || !is_stored_only(page) || window_.line_in(way) == 0) {
      window_.settle(way, false);
      if (page) marks_.withdraw(page.range());
      continue;
    }
    // Another process has brought the whole page, which only needs mapping.
    if (page.chunk->image && page.chunk->image->has(page.file_page())) {
      window_.settle(way, false);
      refused_.push_back(address);
      continue;
    }
    LineRequest request{.line = static_cast<uint8_t>((address - page.origin()) >> kLineBits),
                        .urgency = urgency,
                        .into = window_.bytes_of(way),
                        .cookie = way | address % kLineBytes << kWayBits};
    const auto [set, index] = space_.stored(page);
    if (&set != requested_set_) send_requests();
    requested_set_ = &set;
    request.page = index;
    requests_.push_back(request);
  }
  send_requests();
  fresh_.clear();
}

void LineServer::send_requests() {
  if (!requests_.empty()) requested_set_->fetch_lines(requests_, receiver_);
  requests_.clear();
}

bool LineServer::promotes(uint64_t address, size_t lines) {
  until_promotion_ -= static_cast<int64_t>(lines);
  if (until_promotion_ > 0) return false;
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
  return ((verdict.is_hot || fills) && promote(address, 1)) || promotes(address, 1);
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
  using enum Place::State;
  const lines::Seat& asking = window_.seats().seats[seat];
  Waiter waiter{.seat = seat,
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
  if (walk.steps >= kStepsOfWalk || !may_have_line(address)) return wake(seat);
  const auto [way, state] = place(address);
  if (state == none) return wake(seat);
  if (state == fresh) {
    place_beyond(address, kReachBytes);
    fetch_fresh(Urgency::fault);
    if (window_.line_in(way) == 0) return wake(seat);
  }
  waiter.way = way;
  window_.has(address >> kLineBits) ? wake(seat) : waiters_.push_back(waiter);
  hooks_.stalled(waiter.thread,
                 {address, round_down(address, lines::kLineBytes), state != fresh, registers});
  // The thread goes on to fault on the page, which it finds on its way.
  if (state == fresh && promotes_missed(address)) end_waits(way, false);
}

void LineServer::ended(std::span<const LineReceiver::Result> results) {
  for (const LineReceiver::Result& result : results) window_.expect_settle(way_of(result.cookie));
  for (const auto [cookie, end, runs_on] : results) {
    const Way way = way_of(cookie);
    const uint64_t address = window_.line_in(way) << kLineBits;
    if (end == LineReceiver::End::refused) refused_.push_back(address);
    const bool has_come = end == LineReceiver::End::landed;
    counts_.fetched += has_come ? 1 : 0;
    const bool is_usable = window_.settle(way, has_come);
    if (runs_on && is_usable) sequels_.push_back(address + kLineBytes);
    if (std::ranges::find(waiters_, way, &Waiter::way) != waiters_.end()) end_waits(way, is_usable);
  }
  if (!sequels_.empty()) fetch_sequels_.soon();
}

void LineServer::end_waits(Way way, bool is_usable) {
  std::erase_if(waiters_, [&](const Waiter& waiter) {
    if (waiter.way != way) return false;
    if (is_usable) {
      wake(waiter.seat);
      hooks_.waited(std::chrono::steady_clock::now() - waiter.since);
    } else {
      give_up(waiter);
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
  if (wait.exchange(over) == asleep) syscall(SYS_futex, &wait, FUTEX_WAKE, INT32_MAX);
}

void LineServer::free_seats() {
  for (lines::Seat& seat : window_.seats().seats) {
    if (seat.wait == lines::Seat::Wait::over) seat.owner = 0;
  }
}

}  // namespace pagelend::pager
