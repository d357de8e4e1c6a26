#pragma once

#include <vector>

#include "core/base/context.h"
#include "sim/world/world.h"

namespace pagelend::sim {

/// One life of one node: the Context that its core runs in. Declare it before the core's parts.
/// Destroying it is a silent death, and a new Host with the same number is a restart, with another
/// boot id and an unrelated clock. Never destroy it from within one of its own turns.
class Host final : private Transport {
 public:
  Host(World& world, NodeIndex node);
  Host(const Host&) = delete;
  Host& operator=(const Host&) = delete;
  ~Host() override;

  Context& context() { return context_; }
  const Peer& peer() const { return context_.self; }
  NodeIndex node() const { return node_; }
  World& world() const { return world_; }

  /// Runs `events` as one turn of the node's loop. This is how an event of the scheduler calls into
  /// the core. A paused node runs nothing, and false is returned.
  template <class Events>
  bool turn(Events events) {
    if (paused_) return false;
    timers_.set_time(clock());
    events();
    timers_.fire_due();
    schedule_wake();
    return true;
  }

  /// The clock runs on, and packets wait in a bounded socket buffer.
  void pause() { paused_ = true; }
  void resume();
  bool paused() const { return paused_; }

  /// Loses all that it sends from now on. Call it before a kill, or destructors say goodbye.
  void cut_off() { cut_off_ = true; }

  /// The node's clock, which is monotonic, leaps forward.
  void jump_clock(Duration leap);

 private:
  friend class World;

  void send(const Peer& to, const Outgoing& message) override;
  void receive(const Packet& packet);
  void deliver(const Packet& packet);
  Time clock() const { return clock_at_zero_ + world_.now(); }
  void schedule_wake();

  World& world_;
  NodeIndex node_;
  Time clock_at_zero_;
  Timers timers_;
  Random random_;
  Router router_;
  Context context_;
  bool paused_ = false;
  bool cut_off_ = false;
  Duration wake_at_ = Duration::max();
  std::vector<Packet> socket_buffer_;
  size_t buffered_bytes_ = 0;
};

}  // namespace pagelend::sim
