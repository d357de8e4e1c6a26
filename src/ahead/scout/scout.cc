#include "ahead/scout/scout.h"

#include <sys/socket.h>

#include <algorithm>

#include "ahead/scout/job_thread.h"

namespace pagelend::ahead {
namespace {

/// A slice takes about 30 µs. Between two, the scout reports and looks for a new order.
constexpr int64_t kSliceFuel = 2000;
/// A run ends after this many slices in a row that find no missing page.
constexpr int kMaxBarrenSlices = 20;
constexpr Duration kReportInterval = 40us;

Time now() { return std::chrono::steady_clock::now(); }

Duration work_so_far() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

uint32_t as_nanoseconds(Duration time) { return std::clamp<Duration>(time, 0s, 1s).count(); }

}  // namespace

Scout::Scout(int socket, const JobMemory& job, const Fd& maps, const FaultSampler& sampler)
    : socket_(socket),
      maps_(maps),
      sampler_(sampler),
      machine_(job, [this](Sighting seen) { sight(seen); }) {}

void Scout::serve() {
  Order order;
  while (recv(socket_, &order, sizeof order, 0) == sizeof order) {
    if (order_waits()) continue;
    last_report_ = now();
    if (std::exchange(report_.run, order.run) != order.run) start(order.fault_address);
    explore(order.depth);
    send_report();
  }
}

void Scout::start(uint64_t fault_address) {
  found_ = 0;
  const std::optional<Registers> registers = sampler_.registers_at(fault_address);
  barren_ = registers && !job_has_device() ? 0 : kMaxBarrenSlices;
  if (has_ended()) return;
  machine_.start(*registers);
  seen_.fill({});
  const uint64_t page = fault_address - fault_address % kSmallPageBytes;
  seen(page) = {.address = page, .missing = 1};
}

void Scout::explore(uint32_t depth) {
  while (found_ < depth && !has_ended()) {
    const uint32_t before = found_;
    const bool stuck = machine_.run(kSliceFuel) == Machine::Status::stuck;
    barren_ = stuck ? kMaxBarrenSlices : found_ == before ? barren_ + 1 : 0;
    if (stuck || order_waits()) return;
    if (has_news_ && now() - last_report_ > kReportInterval) send_report();
  }
}

bool Scout::has_ended() const { return barren_ >= kMaxBarrenSlices; }

bool Scout::job_has_device() {
  if (now() >= next_look_at_maps_) {
    job_has_device_ = maps_a_device(maps_);
    next_look_at_maps_ = now() + 1s;
  }
  return job_has_device_;
}

bool Scout::order_waits() const {
  Order order;
  return recv(socket_, &order, sizeof order, MSG_PEEK | MSG_DONTWAIT) >= 0;
}

Sighting& Scout::seen(uint64_t page) { return seen_[page / kSmallPageBytes % seen_.size()]; }

void Scout::sight(Sighting sighting) {
  sighting.address -= sighting.address % kSmallPageBytes;
  Sighting& earlier = seen(sighting.address);
  if (earlier.address != sighting.address) {
    earlier = sighting;
    found_ += sighting.missing;
  } else if (earlier.written < sighting.written) {
    earlier.written = 1;
    if (sightings_ > 0 && report_.sightings[sightings_ - 1].address == earlier.address)
      --sightings_;
  } else {
    return;
  }
  has_news_ |= earlier.missing != 0;
  report_.sightings[sightings_++] = earlier;
  if (sightings_ == Report::kMaxSightings) send_report();
}

void Scout::send_report() {
  const Time time = now();
  report_.ended = has_ended() ? 1 : 0;
  report_.found = found_;
  const Duration work = work_so_far();
  const Duration busy = work - std::exchange(work_at_last_report_, work);
  report_.busy_ns = as_nanoseconds(busy);
  report_.delayed_ns = as_nanoseconds(time - std::exchange(last_report_, time) - busy);
  has_news_ = false;
  send(socket_, &report_, kReportHeaderBytes + std::exchange(sightings_, 0) * sizeof(Sighting),
       MSG_NOSIGNAL);
}

}  // namespace pagelend::ahead
