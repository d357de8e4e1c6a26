#include "sim/world/host.h"

#include "sim/world/dice.h"

namespace pagelend::sim {
namespace {

constexpr size_t kSocketBufferBytes = size_t{4} << 20U;

}  // namespace

Host::Host(World& world, NodeIndex node)
    : world_(world),
      node_(node),
      clock_at_zero_(between(world.random, 1min, 1000h)),
      random_(world.random()),
      router_(*this),
      context_{{address_of(node), {random_(), random_()}}, timers_, random_, router_} {
  PL_CHECK(world.host(node) == nullptr);
  if (node >= world.hosts_.size()) world.hosts_.resize(node + 1);
  world.hosts_[node] = this;
  timers_.set_time(clock());
  // Notices the timers that the core's constructors are about to start.
  world.scheduler.in(0ns, [&world, node] {
    if (Host* host = world.host(node)) host->turn([] {});
  });
}

Host::~Host() { world_.hosts_[node_] = nullptr; }

void Host::resume() {
  paused_ = false;
  turn([this] {
    for (const Packet& packet : socket_buffer_) deliver(packet);
  });
  socket_buffer_.clear();
  buffered_bytes_ = 0;
}

void Host::jump_clock(Duration leap) {
  clock_at_zero_ += leap;
  turn([] {});
}

void Host::send(const Peer& to, const Outgoing& message) {
  if (!cut_off_) world_.network.send(peer(), to, message);
}

void Host::receive(const Packet& packet) {
  if (packet.to.boot && packet.to.boot != peer().boot) return;
  if (turn([&] { deliver(packet); })) return;
  if (buffered_bytes_ + packet.wire_bytes > kSocketBufferBytes) return;
  buffered_bytes_ += packet.wire_bytes;
  socket_buffer_.push_back(packet);
}

void Host::deliver(const Packet& packet) {
  router_.deliver(packet.from, packet.header, packet.payload);
}

// An event cannot be withdrawn, so one that is no longer the earliest does nothing.
void Host::schedule_wake() {
  const Time deadline = timers_.next_deadline();
  if (deadline == kNever || deadline - clock_at_zero_ >= wake_at_) return;
  wake_at_ = deadline - clock_at_zero_;
  world_.scheduler.at(wake_at_, [&world = world_, node = node_] {
    Host* host = world.host(node);
    if (host == nullptr || host->wake_at_ > world.now()) return;
    host->wake_at_ = Duration::max();
    host->turn([] {});
  });
}

}  // namespace pagelend::sim
