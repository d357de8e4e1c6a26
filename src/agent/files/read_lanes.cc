#include "agent/files/read_lanes.h"

#include <fcntl.h>

#include <algorithm>
#include <utility>

#include "agent/attaching/link.h"
#include "agent/attaching/orphans.h"
#include "agent/base/clock.h"
#include "agent/files/index_reads.h"
#include "agent/files/low_numbers.h"
#include "agent/process.h"

namespace pagelend::agent {

struct ReadLane::State {
  Lock lock;
  /// Zero for none.
  std::atomic<int> socket;
  /// The program may close the socket, and give its number to something else.
  ino_t inode;
  /// These two only guide the choice of a lane.
  std::atomic<uint64_t> place;
  std::atomic<uint64_t> last_use;
  reads::Client client;
};

namespace {

using State = ReadLane::State;

constexpr size_t kLanes = 32;

constinit std::array<State, kLanes> lanes{};
constinit std::array<SealCheck, kLanes> checks{};
constinit std::atomic<uint64_t> uses = 0;
constinit std::atomic<long> away_until = 0;
/// While a LanesAside lasts, no lane is taken and none connects.
constinit std::atomic<int> closers = 0;

void await_closers(State& lane) {
  while (closers > 0) {
    lane.lock.unlock();
    while (closers > 0) pause_briefly();
    lane.lock.lock();
  }
}

void check_socket(State& lane) {
  if (lane.socket != 0 && reads::inode_of_socket(lane.socket) != lane.inode) lane.socket = 0;
}

void close_socket(State& lane) {
  check_socket(lane);
  if (const int socket = lane.socket.exchange(0); socket != 0) sys(SYS_close, socket);
}

size_t lane_of(int number) { return kLanes - 1 - number % kLanes; }

// A low limit of descriptors leaves numbers for only some lanes, and those come first.
State& unconnected_lane(State& fallback) {
  const int first = lowest_own_number();
  for (int number = std::min<int>(first + kLanes, end_of_own_numbers()); number-- > first;) {
    State& lane = lanes[lane_of(number)];
    if (lane.socket == 0 && !lane.lock.is_locked()) return lane;
  }
  return fallback;
}

State& take_lane(uint64_t place, reads::Client::Waiter& waiter) {
  for (size_t tries = 0; tries < kLanes; ++tries) {
    State& best = *std::ranges::min_element(lanes, {}, [place](const State& lane) {
      if (lane.lock.is_locked()) return UINT64_MAX;
      if (lane.socket == 0) return UINT64_MAX - 1;
      return lane.place == place ? 0 : lane.last_use.load();
    });
    State& chosen = best.socket != 0 ? best : unconnected_lane(best);
    if (chosen.lock.try_lock()) return chosen;
  }
  waiter.waits();
  State& any = lanes[++uses % kLanes];
  any.lock.lock();
  return any;
}

// A raw call may close a socket in the middle of a read, which then goes on with whatever has its
// number. So no two lanes ever use the same one, and a socket that has had another's is not used.
int move_out_of_the_way(int fd, size_t lane) {
  int number = lowest_own_number();
  while (lane_of(number) != lane || !failed(sys(SYS_fcntl, number, F_GETFD))) ++number;
  const bool is_anothers =
      fd != 0 && std::ranges::any_of(lanes, [fd](const State& each) { return each.socket == fd; });
  const long moved = sys(SYS_fcntl, fd, F_DUPFD_CLOEXEC, number);
  sys(SYS_close, fd);
  if (moved == number && !is_anothers) return number;
  if (!failed(moved)) sys(SYS_close, moved);
  return 0;
}

}  // namespace

ReadLane::ReadLane(reads::Handle handle, uint64_t offset, reads::Client::Waiter& waiter)
    : state_(take_lane(handle + offset, waiter)), waiter_(waiter) {
  await_closers(state_);
  check_socket(state_);
  state_.last_use = ++uses;
}

ReadLane::~ReadLane() { state_.lock.unlock(); }

reads::Client* ReadLane::client() {
  if (!is_connected()) {
    await_closers(state_);
    check_socket(state_);
  }
  if (is_connected()) return &state_.client;
  const long began = nanoseconds();
  if (began < away_until) return nullptr;
  waiter_.waits();
  const NumbersBorrowed borrowed;
  const Link::Received answer = ask_node([](const Link& link) {
    link.limit_waits(reads::kSilenceSeconds);
    link.send({.kind = job::Kind::want_reads});
    return link.receive();
  });
  state_.inode = reads::inode_of_socket(answer.fd);
  if (answer.fd >= 0) state_.socket = move_out_of_the_way(answer.fd, &state_ - lanes.data());
  if (!is_connected()) {
    away_until = began + reads::kAwayFactor * (nanoseconds() - began);
    return nullptr;
  }
  state_.client =
      reads::Client(state_.socket, answer.message.number >= reads::kKnowsAllVerbs, state_.inode);
  return &state_.client;
}

bool ReadLane::has_kept_its_socket() {
  check_socket(state_);
  return is_connected();
}

bool ReadLane::is_connected() const { return state_.socket != 0; }
void ReadLane::disconnect() { close_socket(state_); }
void ReadLane::ended_at(reads::Handle handle, uint64_t offset) { state_.place = handle + offset; }

SealCheck& ReadLane::seal_check() { return checks[&state_ - lanes.data()]; }

void ReadLane::disconnect_idle() {
  for (State& lane : lanes) {
    if (lane.socket == 0 || !lane.lock.try_lock()) continue;
    close_socket(lane);
    lane.lock.unlock();
  }
}

void ReadLane::forget_parents() {
  closers = 0;
  NumbersBorrowed::forget_parents();
  for (State& lane : lanes) lane.lock.unlock();
  disconnect_idle();
}

// A read that outlasts the wait is held inside one system call, which has its socket already.
LanesAside::LanesAside(unsigned first, unsigned last) {
  forget_plain_files(first, last);
  if (uses == 0 || std::cmp_less(last, lowest_own_number()) || borrows_memory() ||
      !process->has_own_read_lanes) {
    return;
  }
  blocked_.emplace();
  ++closers;
  const long deadline = nanoseconds() + 2'000'000'000;
  for (State& lane : lanes) {
    for (; lane.lock.is_locked(); pause_briefly()) {
      const unsigned socket = lane.socket;
      if (socket != 0 && (socket < first || socket > last)) break;
      lane.client.revoke();
      if (nanoseconds() > deadline) break;
    }
  }
}

LanesAside::~LanesAside() { closers -= blocked_ ? 1 : 0; }

bool LanesAside::is_needed_to_close(int fd) { return fd > 0 && lanes[lane_of(fd)].socket == fd; }

}  // namespace pagelend::agent
