#include "ahead/scout/scout.h"

#include <poll.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <algorithm>

#include "abi/protocol.h"
#include "ahead/scout/job_thread.h"

namespace pagelend::ahead {
namespace {

/// A slice takes 3 to 30 µs. Between two turns, the scout reports and looks for a new command.
constexpr int64_t kSliceFuel = 2000;
/// That takes 6 µs, so a run that keeps finding a few pages in each turn takes longer ones.
constexpr int kMostSlicesInTurn = 16;
constexpr uint32_t kMostFindsInTurn = 16;
/// A run ends after this many slices in a row that find no missing page.
constexpr int kMaxBarrenSlices = 20;
/// The further a run leads, the more such intervals it may leave between reports.
constexpr Duration kReportInterval = 40us;
constexpr uint32_t kMostIntervals = 12;
/// Phantoms have other work meanwhile, and each report costs the daemon as much as some pages.
constexpr Duration kSplitReportInterval = 250us;
constexpr Duration kLongestSilence = 2ms;
/// A resident page must be reported before it is evicted, so a report has few.
constexpr size_t kMaxPagesInReport = 128;
/// A run's first probes are reported at once, since its thread waits. Batches then double.
constexpr size_t kMinProbeBatch = 32;
constexpr size_t kMaxProbeBatch = 512;

Time now() { return std::chrono::steady_clock::now(); }

Duration work_so_far() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

}  // namespace

Scout::Scout(int socket, JobMemory& job, Runner& runner, const Fd& maps,
             const FaultSampler& sampler, size_t data_bytes)
    : socket_(socket),
      job_(job),
      runner_(runner),
      maps_(maps),
      sampler_(sampler),
      machine_(job, runner, [this](Sighting seen) { sight(seen); }, data_bytes) {}

void Scout::serve() {
  if (!job_has_device()) {
    for (const uint64_t object : objects_in(maps_)) machine_.stand_in_for(object);
  }
  while (take_orders()) run_split();
}

// Returns when a run that splits has work to do.
bool Scout::take_orders() {
  // It is too large to clear for each call.
  static thread_local Patches patches;
  Command command;
  while (true) {
    job::Datagram datagram(patches, nullptr, 0);
    const ssize_t size = recvmsg(socket_, datagram.to_receive(), splits_ ? MSG_DONTWAIT : 0);
    if (size == sizeof patches) {
      use_lines(patches, Fd(datagram.received_fd()));
    } else if (size == sizeof command) {
      std::memcpy(static_cast<void*>(&command), &patches, sizeof command);
      obey(command);
    } else {
      return size < 0 && errno == EAGAIN;
    }
  }
}

void Scout::use_lines(const Patches& patches, const Fd& window) {
  constexpr size_t kBytes = sizeof(lines::Window);
  void* mapped = mmap(nullptr, kBytes, PROT_READ, MAP_SHARED, window.get(), 0);
  window_.reset();
  if (mapped != MAP_FAILED) {
    window_.reset(static_cast<lines::Window*>(mapped), [](void* start) { munmap(start, kBytes); });
  }
  const std::span loads(patches.loads.data(), patches.count);
  machine_.lines().use(window_.get());
  if (!machine_.set_patched(loads)) split_.abandon();
  barren_ = kMaxBarrenSlices;
}

void Scout::obey(const Command& command) {
  using enum Command::Kind;
  if (command.kind == give_up) return split_.give_up(command.fault_address);
  split_.set_depth(command.depth);
  if (command.kind == stalled && command.unasked != 0) {
    for (const uint64_t line : split_.lapsed_lines(command.fault_address))
      add_to_report({.address = line, .line = 1});
  }
  if (command.kind == stalled) return split_.stalled(command.fault_address);
  split_.end();
  splits_ = command.kind == split;
  if (splits_) start_split(command);
  if (command.kind == Command::Kind::guess && !order_waits()) this->guess(command);
}

std::optional<Registers> Scout::standing_thread(const Command& command) {
  // The latest fault is another if the thread has gone on, or stands inside a system call.
  const auto fault = stall_of(command);
  const bool stands =
      fault && fault->address / kSmallPageBytes == command.fault_address / kSmallPageBytes;
  return stands && !job_has_device() ? std::optional(fault->registers) : std::nullopt;
}

void Scout::start_split(const Command& command) {
  last_report_ = now();
  report_.run = command.run;
  site_ = 0;
  barren_ = kMaxBarrenSlices;
  seen_.fill({});
  machine_.set_blind(false);
  if (const auto registers = standing_thread(command)) split_.start(*registers, command.sites);
}

// Works until a report is due, or waits for a page or a command.
void Scout::run_split() {
  std::optional<Time> idle_until;
  const SplitRun::Phase phase = split_.phase();
  for (Time time = now(), due = time + kSplitReportInterval;
       !idle_until && time < due && split_.phase() == phase && split_.is_running(); time = now()) {
    idle_until = split_.step(time);
  }
  if (has_news_ || split_.phase() != phase || !split_.is_running() || idle_until == Time::max() ||
      now() - last_report_ > kLongestSilence) {
    send_report();
  }
  splits_ = split_.is_running();
  if (!idle_until) return;
  const Time before = now();
  const timespec pause{.tv_nsec = std::clamp<Duration>(*idle_until - before, 0s, 100ms).count()};
  pollfd orders{.fd = socket_, .events = POLLIN};
  ppoll(&orders, 1, idle_until == Time::max() ? nullptr : &pause, nullptr);
  last_report_ += now() - before;
}

void Scout::guess(const Command& command) {
  last_report_ = now();
  trail_.set_limit(command.probe_lead);
  machine_.set_blind(command.probe_lead > 0);
  const bool is_new = std::exchange(report_.run, command.run) != command.run;
  if (is_new || (command.at_probe != 0 && !follow(command))) start(command);
  if (trail_.untold() > 0) send_report();
  explore(command);
  send_report(true);
}

std::optional<FaultSampler::Fault> Scout::stall_of(const Command& command) const {
  if (command.registers) return FaultSampler::Fault{command.fault_address, *command.registers};
  return sampler_.latest();
}

// Returns whether the run is still worth going on with. One that has ended is, until the thread has
// passed its last probe.
bool Scout::follow(const Command& command) {
  const auto fault = stall_of(command);
  const std::optional<uint32_t> passed =
      fault ? trail_.follow(fault->address, command.unasked != 0) : std::nullopt;
  report_.followed += passed.value_or(0);
  return passed && (!has_ended() || trail_.lead() > kMinProbeBatch);
}

void Scout::start(const Command& command) {
  report_.found = found_ = 0;
  trail_.restart();
  probe_batch_ = kMinProbeBatch;
  const std::optional<Registers> registers = standing_thread(command);
  const uint64_t page = command.fault_address - command.fault_address % kSmallPageBytes;
  site_ = registers && command.probe_lead == 0 ? registers->rip : 0;
  price_ = Duration(command.price_ns);
  const bool may_run = registers && (site_ == 0 || sites_.may_run(site_, price_));
  barren_ = may_run ? 0 : kMaxBarrenSlices;
  if (!may_run) return;
  machine_.start(*registers);
  seen_.fill({});
  seen(page) = {.address = page, .missing = 1};
}

void Scout::explore(const Command& command) {
  const auto finds = [this] { return found_ + trail_.count(); };
  Time last_find = now();
  for (int slices = 1; found_ < command.depth && !trail_.is_at_limit() && !has_ended();) {
    const uint64_t before = finds();
    const bool stuck = machine_.run(slices * kSliceFuel) == Machine::Status::stuck;
    barren_ = stuck ? kMaxBarrenSlices : finds() == before ? barren_ + slices : 0;
    const uint32_t room = std::min({kMostFindsInTurn, found_ / 2, command.depth - found_});
    if (barren_ > 0 || finds() - before > room) {
      slices = (slices + 1) / 2;
    } else if (command.probe_lead == 0 && 2 * (finds() - before) <= room) {
      slices = std::min(2 * slices, kMostSlicesInTurn);
    }
    const Time time = now();
    if (barren_ == 0) last_find = time;
    if (command.probe_lead == 0 && time - last_find > Duration(command.patience_ns)) {
      barren_ = kMaxBarrenSlices;
    }
    if (stuck || order_waits()) return;
    if (trail_.untold() >= probe_batch_) {
      probe_batch_ = std::min(2 * probe_batch_, kMaxProbeBatch);
      send_report();
    }
    if (has_news_ &&
        time - last_report_ > kReportInterval * std::min(1 + found_ / 4, kMostIntervals))
      send_report();
  }
}

bool Scout::has_ended() const { return barren_ >= kMaxBarrenSlices; }

bool Scout::job_has_device() {
  if (now() >= next_look_at_maps_) {
    job_has_device_ = maps_a_device(maps_);
    job_.allow_files(files_without_holes(maps_));
    next_look_at_maps_ = now() + 1s;
  }
  return job_has_device_;
}

bool Scout::order_waits() const {
  Command command;
  return recv(socket_, &command, sizeof command, MSG_PEEK | MSG_DONTWAIT) >= 0;
}

Sighting& Scout::seen(uint64_t page) { return seen_[page / kSmallPageBytes % seen_.size()]; }

void Scout::sight(Sighting sighting) {
  if (!split_.sighted(sighting)) return;
  // A line that has come must also stay.
  if (sighting.line != 0) return add_to_report(sighting);
  // Few pages leave a process that reads lines.
  if (splits_ && window_ && sighting.missing == 0) return;
  sighting.address -= sighting.address % kSmallPageBytes;
  Sighting& earlier = seen(sighting.address);
  if (earlier.address != sighting.address || (splits_ && sighting.missing != 0)) {
    earlier = sighting;
    found_ += sighting.missing;
  } else if (earlier.written < sighting.written) {
    earlier.written = 1;
    if (sightings_ > 0 && report_.sightings[sightings_ - 1].address == earlier.address) {
      --sightings_;
    } else if (splits_) {
      earlier.missing = 0;
    }
  } else {
    return;
  }
  add_to_report(earlier);
}

void Scout::add_to_report(Sighting sighting) {
  has_news_ |= sighting.missing != 0;
  report_.sightings[sightings_++] = sighting;
  if (sightings_ == kMaxPagesInReport) send_report();
}

void Scout::send_report(bool paused) {
  const Time time = now();
  report_.ended = has_ended() ? 1 : 0;
  report_.surveys = split_.phase() == SplitRun::Phase::surveys ? 1 : 0;
  if (splits_) {
    report_.ended = split_.is_running() ? 0 : 1;
    report_.followed = split_.take_followed();
    report_.sites = split_.sites();
  }
  const uint32_t finds = found_ - std::exchange(report_.found, found_);
  const Duration work = work_so_far() + runner_.work();
  const Duration busy = work - std::exchange(work_at_last_report_, work);
  if (site_ != 0) sites_.earn(site_, finds * price_ - busy, price_);
  report_.busy_ns = as_nanoseconds(busy);
  report_.delayed_ns = as_nanoseconds(time - std::exchange(last_report_, time) - busy);
  has_news_ = false;
  report_.code_bytes = machine_.code_bytes();
  report_.probes = trail_.tell(std::span(report_.sightings).subspan(sightings_));
  report_.paused = paused && trail_.untold() == 0 ? 1 : 0;
  const size_t count = std::exchange(sightings_, 0) + report_.probes;
  send(socket_, &report_, kReportHeaderBytes + count * sizeof(Sighting), MSG_NOSIGNAL);
  report_.followed = 0;
  if (trail_.untold() > 0) send_report(paused);
}

}  // namespace pagelend::ahead
