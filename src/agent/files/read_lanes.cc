#include "agent/files/read_lanes.h"

#include <sys/mman.h>

#include <algorithm>

#include "agent/attaching/link.h"
#include "agent/base/clock.h"
#include "agent/base/far_memory.h"

namespace pagelend::agent {

struct ReadLane::State {
  Lock lock;
  /// These two only guide the choice of a lane.
  std::atomic<uint64_t> place;
  std::atomic<uint64_t> last_use;
  reads::Client client;
};

namespace {

using reads::kLanes;
using State = ReadLane::State;

constinit std::array<State, kLanes> states{};
constinit std::array<SealCheck, kLanes> checks{};
constinit std::atomic<uint64_t> uses = 0;

constinit Lock connecting;
constinit std::atomic<reads::JobPage*> page = nullptr;
constinit std::atomic<reads::Lanes*> lanes = nullptr;
constinit std::atomic<long> away_until = 0;
constinit std::atomic<bool> was_lost = false;

reads::Connection connection() { return {lanes, page}; }

// Each lane that is in use takes memory, so another is begun only if those are all busy.
State& take_lane(uint64_t place, reads::Client::Waiter& waiter) {
  for (size_t tries = 0; tries < kLanes; ++tries) {
    State& best = *std::ranges::min_element(states, {}, [place](const State& lane) {
      if (lane.lock.is_locked()) return UINT64_MAX;
      if (lane.last_use == 0) return UINT64_MAX - 1;
      return lane.place == place ? 0 : lane.last_use.load();
    });
    if (best.lock.try_lock()) return best;
  }
  waiter.waits();
  State& any = states[++uses % kLanes];
  any.lock.lock();
  return any;
}

// Other threads may still be looking at an earlier daemon's, so the new one takes its place.
template <class Shared>
bool map_next(const Link& link, std::atomic<Shared*>& place) {
  const int fd = link.receive().fd;
  if (fd < 0) return false;
  const long address = place == nullptr
                           ? map_far_away(sizeof(Shared), fd)
                           : sys(SYS_mmap, place.load(), sizeof(Shared), PROT_READ | PROT_WRITE,
                                 MAP_SHARED | MAP_FIXED, fd, 0);
  sys(SYS_close, fd);
  if (failed(address)) return false;
  advise(pages_at(address, sizeof(Shared)), MADV_DONTDUMP);
  // A child's copy would keep the memory, and it gets lanes of its own.
  if (std::is_same_v<Shared, reads::Lanes>)
    advise(pages_at(address, sizeof(Shared)), MADV_DONTFORK);
  place = reinterpret_cast<Shared*>(address);
  return true;
}

void connect() {
  const std::scoped_lock lock(connecting);
  const long began = nanoseconds();
  if (connection().is_served() || began < away_until) return;
  const Link link;
  link.limit_waits(reads::kSilenceSeconds);
  link.send({.kind = job::Kind::want_reads});
  if (!map_next(link, page) || !map_next(link, lanes))
    away_until = began + reads::kAwayFactor * (nanoseconds() - began);
}

}  // namespace

ReadLane::ReadLane(reads::Handle handle, uint64_t offset, reads::Client::Waiter& waiter,
                   bool is_in_open)
    : state_(take_lane(handle + offset, waiter)), waiter_(waiter), is_in_open_(is_in_open) {
  state_.last_use = ++uses;
}

ReadLane::~ReadLane() { state_.lock.unlock(); }

reads::Client* ReadLane::client() {
  if (!connection().is_served()) {
    if (nanoseconds() < away_until) return nullptr;
    waiter_.waits();
    with_descriptors([] { connect(); });
    if (!connection().is_served()) return nullptr;
  }
  if (was_lost) {
    if (lanes.load()->pending != 0) return nullptr;
    was_lost = false;
  }
  if (!state_.client.is_served())
    state_.client = {connection(), static_cast<size_t>(&state_ - states.data())};
  return &state_.client;
}

reads::Client* ReadLane::show(int fd, const reads::Request& request) {
  reads::Client* own = client();
  if (own == nullptr) return nullptr;
  bool is_shown = false;
  const auto send = [&] {
    const long seal = open_seal(fd, seal_check().room_for_path());
    const job::Message message = own->show(request);
    const Link link;
    link.limit_waits(reads::kSilenceSeconds);
    if (!failed(seal)) {
      link.send(reads::for_seal(message), static_cast<int>(seal));
      sys(SYS_close, seal);
    }
    link.send(message, fd);
    is_shown = link.receive(false).message.kind == job::Kind::accepted;
  };
  waiter_.waits();
  with_descriptors(send, fd);
  return is_shown ? own : nullptr;
}

// A node that is at work clears that bit at once.
void ReadLane::note_loss() {
  if (!connection().is_served()) return;
  connection().ring(reads::Lanes::kHasClosed);
  was_lost = true;
}

void ReadLane::ended_at(reads::Handle handle, uint64_t offset) { state_.place = handle + offset; }

SealCheck& ReadLane::seal_check() { return checks[&state_ - states.data()]; }

void ReadLane::close(reads::Handle handle) {
  if (handle != 0 && connection().is_served()) connection().close(handle);
}

reads::JobPage* ReadLane::job_page() { return page; }

void ReadLane::forget_parents() {
  connecting.unlock();
  lanes = nullptr;
  was_lost = false;
  for (State& lane : states) {
    lane.lock.unlock();
    lane.client = {};
  }
}

}  // namespace pagelend::agent
