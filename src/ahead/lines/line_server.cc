#include "ahead/lines/line_server.h"

#include "ahead/stubs/run_on.h"
#include "heap/images/image.h"

namespace pagelend::pager {
namespace {

using lines::kLineBits;

/// How often the loop makes the shard's steps while it is awake anyway.
constexpr Duration kBusyInterval = 5us;
/// With a thread, it hears the news that can wait after this long.
constexpr Duration kHearingInterval = 2ms;
/// A cache of 4 MB is worth the thread's memory.
constexpr size_t kLeastLinesForThread = 16384;
/// A thread that faults this much later has not waited all the time.
constexpr Duration kLongestLostWait = 60ms;
/// Of so many probes, one is looked up to see whether its image has the page by now.
constexpr uint64_t kProbesForLook = 8;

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
  void located(const LineRequest& request, const Locator& page) override {
    if (server != nullptr && server->thread_)
      server->located(window_->line_in(way_of(request.cookie)) << kLineBits, page);
  }
  void ended(std::span<const Result> results) override {
    if (server == nullptr) return;
    for (const auto [cookie, end, runs_on] : results) {
      if (end == End::refused)
        server->refused_.push_back(window_->line_in(way_of(cookie)) << kLineBits);
      server->end({way_of(cookie), end == End::landed, runs_on});
    }
    server->kick();
  }

  LineServer* server;

 private:
  /// Lines may land in it after the server has gone.
  std::shared_ptr<lines::SharedWindow> window_;
};

bool LineServer::Network::has_thread_for(size_t lines) const {
  return ports != nullptr && (is_forced || lines >= kLeastLinesForThread);
}

LineServer::LineServer(EventLoop& loop, Slicer& slicer, const ProcessHandle& process,
                       AddressSpace& space, Network network, size_t lines, size_t resident_pages,
                       Hooks hooks)
    : loop_(loop),
      space_(space),
      network_(network),
      hooks_(std::move(hooks)),
      shared_window_(std::make_shared<lines::SharedWindow>(lines)),
      marks_(slicer, process, space, window_),
      receiver_(std::make_shared<Receiver>(*this)),
      shard_(std::make_shared<LineShard>(shared_window_,
                                         network.has_thread_for(lines) ? network.ports : nullptr)),
      history_(resident_pages) {
  if (network.has_thread_for(lines)) thread_.emplace(loop, shard_, [this] { hear(); });
}

// The process may keep the window, and must find nothing usable in it.
LineServer::~LineServer() {
  thread_.reset();
  static_cast<Receiver&>(*receiver_).server = nullptr;
  marks_.set_current(false);
  window_.set_listening(false);
  for (size_t seat = 0; seat < lines::Seats::kCount; ++seat) window_.wake(seat);
  space_.tables().remove(table_bytes_);
}

LineServer::Counts LineServer::take_counts() {
  const uint64_t used = window_.seats().lines_used.exchange(0);
  counts_.used = used - std::min(used, std::exchange(repeats_, 0));
  return std::exchange(counts_, {});
}

// Lines are placed a little later, so the count is that of earlier probes, of any scout.
size_t LineServer::want(std::span<const uint64_t> probes, bool is_exact) {
  const uint64_t reach = is_exact ? 0 : LineShard::kReachBytes;
  const bool shares = thread_ && space_.residency().shared() > 0;
  for (uint64_t probe : probes) {
    if (probe % kOsPageBytes + reach >= kOsPageBytes && !window_.may_have_line(probe))
      probe = round_up(probe, kOsPageBytes);
    if (!window_.may_have_line(probe)) continue;
    if (shares && ++probes_ % kProbesForLook == 0 &&
        maps_if_at_hand(space_.table().find_unfolded(probe)))
      continue;
    (void)desk_.probes.push({probe, is_exact ? 1U : 0U});
  }
  desk_.probes.publish();
  last_scouted_ = loop_.timers().now();
  listen();
  const size_t placed = desk_.placed.at(is_exact ? 1 : 0).exchange(0);
  const bool are_dear = is_exact || hooks_.room() == Room::plenty;
  promote_by_count(desk_.last_placed,
                   are_dear ? placed : (placed + kWorthOfBlindLine - 1) / kWorthOfBlindLine);
  return placed;
}

bool LineServer::lacks(uint64_t probe) {
  return window_.is_absent(probe) && !window_.has(probe >> kLineBits);
}

void LineServer::listen() {
  desk_.used_at = loop_.timers().now();
  kick();
}

void LineServer::kick() {
  desk_.ended.publish();
  if (!thread_) return attend_.soon();
  thread_->kick();
  if (!attend_.running()) attend_.start_in(kHearingInterval);
}

void LineServer::step() {
  const Time now = loop_.timers().now();
  if (!thread_) {
    const LineShard::Stepped stepped = shard_->step(now);
    const Duration interval =
        loop_.polling().until() > now ? kBusyInterval : LineShard::kLookInterval;
    if (stepped.is_listening) attend_.no_later_than(std::min(now + interval, stepped.link.until));
  }
  hear();
}

void LineServer::hear() {
  desk_.handed.drain([this](const PlacedLine& line) { handed_.push_back(line); });
  if (!handed_.empty()) fetch_handed();
  desk_.stalls.drain([this](const LineDesk::Stall& stall) { stalled(stall); });
  desk_.waits.drain(std::ref(hooks_.waited));
  desk_.answers.drain([this](const LineClient::Answer& answer) {
    counts_.fetched += answer.lines;
    counts_.by_thread += answer.lines;
    network_.client.heard_of(answer);
  });
  desk_.room = network_.client.room();
  desk_.opens_at = network_.client.opens_at();
}

void LineServer::stalled(const LineDesk::Stall& stall) {
  const uint64_t address = stall.wait.address;
  if (!thread_) loop_.polling().faulted(stall.wait.since);
  stalling_ = &stall.wait;
  hooks_.stalled(stall.wait.thread,
                 {address, round_down(address, kLineBytes), stall.was_under_way, stall.registers});
  stalling_ = nullptr;
  if (!stall.was_under_way && window_.is_absent(address) &&
      !maps_if_at_hand(space_.table().find_unfolded(address)))
    promote_missed(address);
}

bool LineServer::maps_if_at_hand(PageRef page) {
  if (!page || !page.chunk->image || !page.chunk->image->has(page.file_page())) return false;
  hooks_.prefetch(page.range().start, 1);
  return true;
}

// The shard may have placed a line after its page had lost its mark.
void LineServer::fetch_handed() {
  for (const auto [address, way, urgency] : handed_) {
    window_.set_origin(address, std::nullopt);
    const PageRef page = !window_.is_absent(address) ? PageRef{}
                         : marks_.is_current()       ? space_.page_at(address)
                                                     : space_.table().find(address);
    if (page && !is_stored_only(page)) marks_.withdraw(page.range());
    const bool is_at_hand = page && page.chunk->image && page.chunk->image->has(page.file_page());
    if (is_at_hand) refused_.push_back(address);
    if (!page || is_at_hand || !is_stored_only(page) || window_.line_in(way) == 0) {
      end({way});
      continue;
    }
    const auto [set, index] = space_.stored(page);
    if (&set != requested_set_) send_requests();
    requested_set_ = &set;
    requests_.push_back({.page = index,
                         .line = static_cast<uint8_t>((address - page.origin()) >> kLineBits),
                         .urgency = urgency,
                         .into = window_.bytes_of(way),
                         .cookie = way | address % kLineBytes << kWayBits});
  }
  handed_.clear();
  send_requests();
  for (const uint64_t address : std::exchange(refused_, {})) hooks_.prefetch(address, 1);
  kick();
}

void LineServer::send_requests() {
  if (!requests_.empty()) requested_set_->fetch_lines(requests_, receiver_);
  requests_.clear();
}

// The address is 0 if the line has been dropped.
void LineServer::located(uint64_t address, const Locator& page) {
  if (address == 0 || page.lender == network_.ports->owner ||
      !space_.tables().has_plenty_for(kPageBytes)) {
    return;
  }
  const uint64_t key = Hash{}(page.lender) ^ Hash {}(page.name.set);
  if (!routes_.contains(key)) {
    if (routes_.size() == desk_.routes.size()) return;
    const auto number = static_cast<uint16_t>(routes_.size());
    desk_.routes.at(number) =
        std::make_unique<LineRoute>(LineRoute{page.name.set, page.lender, *page.cipher});
    routes_.emplace(key, number);
  }
  const uint16_t number = routes_.at(key);
  const LineRoute& route = *desk_.routes.at(number);
  if (route.set != page.name.set || route.lender != page.lender) return;
  const PageRef whole = space_.table().find_unfolded(address);
  const Range range = whole ? whole.range() : Range{};
  for (uint64_t half = range.start; half < range.end; half += kOsPageBytes) {
    const auto line = static_cast<uint8_t>((half - whole.origin()) >> kLineBits);
    window_.set_origin(half, {{page.name.version, page.name.index, number, line}});
  }
  const size_t bytes = window_.bytes_of_origins();
  if (bytes != table_bytes_) space_.tables().add(bytes - std::exchange(table_bytes_, bytes));
}

void LineServer::end(EndedLine line) {
  counts_.fetched += line.has_come ? 1 : 0;
  PL_CHECK(desk_.ended.push(line));
}

void LineServer::promote_by_count(uint64_t address, size_t lines) {
  until_promotion_ -= static_cast<int64_t>(lines);
  if (until_promotion_ > 0 || lines == 0) return;
  const bool has_room = hooks_.room() == Room::plenty;
  until_promotion_ = has_room ? kLinesForRunInRoom : kLinesForPageInPlace;
  promote(address, has_room ? kRunPages : 1);
}

void LineServer::promote_missed(uint64_t address) {
  const lines::MissHistory::Verdict verdict = history_.missed(address / kPageBytes);
  repeats_ += verdict.is_repeat ? 1 : 0;
  const Room room = hooks_.room();
  if (room == Room::plenty) return void(promote(address, kRunPages));
  // A line that scouts name costs little, and the last room is then better left to the heap.
  const bool fills =
      room == Room::some && loop_.timers().now() - last_scouted_ > LineShard::kListenFor;
  if (!((verdict.is_hot || fills) && promote(address, 1))) promote_by_count(address, 1);
}

bool LineServer::promote(uint64_t address, size_t pages) {
  const size_t promoted = hooks_.prefetch(address, pages);
  counts_.promoted += promoted;
  return promoted > 0;
}

void LineServer::dismiss(pid_t thread) {
  if (stalling_ != nullptr && stalling_->thread == thread &&
      window_.seats().seats[stalling_->seat].address == stalling_->address) {
    window_.wake(stalling_->seat);
  }
}

std::optional<Time> LineServer::take_lost_wait(pid_t thread, uint64_t address) {
  desk_.lost_waits.drain([this](const LineDesk::Wait& lost) {
    std::erase_if(lost_waits_, [&](const auto& other) { return other.seat == lost.seat; });
    lost_waits_.push_back(lost);
  });
  const auto found = std::ranges::find(lost_waits_, thread, &LineDesk::Wait::thread);
  if (found == lost_waits_.end()) return std::nullopt;
  const LineDesk::Wait lost = *found;
  lost_waits_.erase(found);
  const bool is_same = lost.address / kOsPageBytes == address / kOsPageBytes &&
                       loop_.timers().now() - lost.since < kLongestLostWait;
  return is_same ? std::optional(lost.since) : std::nullopt;
}

void LineServer::free_seats() {
  for (lines::Seat& seat : window_.seats().seats) {
    if (seat.wait == lines::Seat::Wait::over) seat.owner = 0;
  }
}

}  // namespace pagelend::pager
