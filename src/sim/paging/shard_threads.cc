#include "sim/paging/shard_threads.h"

#include "sim/paging/fake_files.h"
#include "sim/paging/fiber.h"
#include "sim/paging/network_link.h"
#include "sim/world/dice.h"

namespace pagelend::sim {

using pager::Shard;

class ShardThreads::Thread {
 public:
  Thread(ShardThreads& node, BootId boot, std::shared_ptr<pager::ShardCommons> commons)
      : node_(node),
        boot_(boot),
        link_(new NetworkLink(node.host_, boot, clock(), one_of<size_t>(world_.random, {2, 128}))),
        shard_(std::move(commons), std::unique_ptr<ShardLink>(link_), clock()) {
    node.threads_.start(run());
  }

  Shard& shard() { return shard_; }
  bool is_paused() const { return fiber_.is_paused(); }
  void finish_step() { fiber_.finish(); }
  void kick() {
    is_kicked_ = true;
    changed_.notify();
  }
  void receive(const Packet& packet) {
    link_->packets.push_back(packet);
    changed_.notify();
  }

  /// It is empty once the thread has been dismissed.
  std::function<void()> rung;

 private:
  Time now() const { return clock_at_zero_ + world_.now(); }
  std::function<Time()> clock() {
    return [this] { return now(); };
  }
  FakeUserfault& lane(size_t number) const {
    return dynamic_cast<FakeUserfault&>(*FakeFile::find(shard_.commons().lanes[number]->fd()));
  }
  Shard::Lanes readable() const {
    Shard::Lanes lanes = 0;
    for (size_t number = 0; number < shard_.commons().lanes.size(); ++number)
      lanes |=
          (stepped_.lanes >> number & 1U) != 0 && lane(number).is_readable() ? 1U << number : 0;
    return lanes;
  }
  void tell_loop(std::function<void()> news) {
    world_.scheduler.in(node_.pace_.draw(world_.random),
                        lifetime_.guard([&host = node_.host_, news = std::move(news)] {
                          host.turn(std::cref(news));
                        }));
  }  // NOLINT(clang-analyzer-cplusplus.NewDeleteLeaks): the scheduler owns the action.

  Task run() {
    while (rung) {
      while (!fiber_.run()) co_await lose_core();
      if (stepped_.must_ring) tell_loop([this] { rung ? rung() : void(); });
      co_await await_work();
    }
    tell_loop([&hired = node_.hired_, boot = boot_] { hired.erase(boot); });
  }  // NOLINT(clang-analyzer-cplusplus.NewDeleteLeaks): the same.
  Task lose_core() {
    const Duration most = chance(world_.random, 0.5) ? Duration(2ms) : Duration(40ms);
    if (stalls_) {
      co_await node_.threads_.sleep(between(world_.random, 0ns, most));
    } else {
      co_await node_.threads_.yield();
    }
  }
  Task await_work() {
    const auto notify = lifetime_.guard([this] { changed_.notify(); });
    const Time until = stepped_.link.until;
    for (size_t number = 0; number < shard_.commons().lanes.size(); ++number) {
      if ((stepped_.lanes >> number & 1U) != 0) lane(number).readable = notify;
    }
    if (until != kNever) world_.scheduler.at(std::max(until, now()) - clock_at_zero_, notify);
    co_await node_.threads_.yield();
    while (!is_kicked_ && now() < until && readable() == 0 &&
           (until == kNever || link_->packets.empty()))
      co_await changed_.wait();
    is_kicked_ = false;
  }

  ShardThreads& node_;
  World& world_ = node_.host_.world();
  Time clock_at_zero_ = node_.host_.context().now() - world_.now();
  BootId boot_;
  NetworkLink* link_;
  Shard shard_;
  Shard::Stepped stepped_;
  Signal changed_{node_.threads_};
  bool is_kicked_ = false;
  bool stalls_ = false;
  Lifetime lifetime_;
  Fiber fiber_{[this] { stepped_ = shard_.step(readable()); },
               [this](double risk) {
                 stalls_ = chance(world_.random, risk * node_.pace_.stalled_shards);
                 return stalls_ || chance(world_.random, node_.pace_.overlaps);
               }};
};

class ShardThreads::Driver final : public pager::ShardDriver {
 public:
  explicit Driver(Thread& thread) : thread_(thread) {}
  Driver(const Driver&) = delete;
  Driver& operator=(const Driver&) = delete;
  ~Driver() override {
    thread_.rung = nullptr;
    thread_.kick();
  }

  void kick() override { thread_.kick(); }
  Shard& shard() override { return thread_.shard(); }

 private:
  Thread& thread_;
};

ShardThreads::ShardThreads(Host& host, Pace pace)
    : host_(host), pace_(pace), threads_(host.world(), pace) {
  World& world = host.world();
  world.network.divert = [this, &world](const Packet& packet, Duration arrival) {
    if (!hired_.contains(packet.to.boot)) return false;
    world.scheduler.at(arrival, lifetime_.guard([this, packet] {
      const auto thread = hired_.find(packet.to.boot);
      if (thread != hired_.end()) thread->second->receive(packet);
    }));
    return true;
  };
}

ShardThreads::~ShardThreads() { host_.world().network.divert = nullptr; }

bool ShardThreads::has_paused() const {
  return std::ranges::any_of(hired_, [](const auto& each) { return each.second->is_paused(); });
}

void ShardThreads::finish_steps() {
  threads_.kill();
  for (const auto& [boot, thread] : hired_) thread->finish_step();
}

std::unique_ptr<pager::ShardDriver> ShardThreads::hire(std::shared_ptr<pager::ShardCommons> commons,
                                                       std::function<void()> rung) {
  Random& random = host_.world().random;
  if (chance(random, 0.05)) return nullptr;
  const BootId boot{random(), random()};
  Thread& thread = *(hired_[boot] = std::make_unique<Thread>(*this, boot, std::move(commons)));
  thread.rung = std::move(rung);
  return std::make_unique<Driver>(thread);
}

}  // namespace pagelend::sim
