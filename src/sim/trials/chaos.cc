#include "sim/trials/chaos.h"

#include <fmt/format.h>

#include "sim/world/dice.h"

namespace pagelend::sim {
namespace {

constexpr std::string_view kKill = "fault: kill";
constexpr std::string_view kPowerLoss = "fault: power loss";
constexpr std::string_view kWipe = "fault: wipe";

}  // namespace

Chaos::Chaos(World& world, Verdict& verdict, Machines& machines, Duration epoch, Narrate narrate)
    : world_(world),
      verdict_(verdict),
      machines_(machines),
      epoch_(epoch),
      narrate_(std::move(narrate)),
      mean_gap_(epoch / one_of(world.random, {1, 3, 10})) {
  for (const Fault kind : {&Chaos::kill, &Chaos::pause, &Chaos::stutter, &Chaos::partition,
                           &Chaos::cut_one_way, &Chaos::spoil_network, &Chaos::jump_clock,
                           &Chaos::fail_disk, &Chaos::take_memory, &Chaos::kill_job}) {
    if (chance(world.random, 0.4)) kinds_.push_back(kind);
  }
  if (!kinds_.empty()) world.scheduler.in(mean_gap_, [this] { inject(); });
}

void Chaos::end() {
  ended_ = true;
  for (auto& undo : undos_) {
    if (undo) std::exchange(undo, nullptr)();
  }
}

void Chaos::inject() {
  if (ended_) return;
  const NodeIndex node = draw_victim();
  if (machines_[node].running()) (this->*kinds_[below(world_.random, kinds_.size())])(node);
  world_.scheduler.in(between(world_.random, 0ns, 2 * mean_gap_), [this] { inject(); });
}

NodeIndex Chaos::draw_victim() {
  const auto drawn = static_cast<NodeIndex>(below(world_.random, machines_.size()));
  const Node* node = machines_[drawn].node();
  if (node == nullptr || !chance(world_.random, 0.3)) return drawn;
  const NodeIndex coordinator = node_of(node->cache.epochs.coordinator().address);
  return coordinator < machines_.size() ? coordinator : drawn;
}

void Chaos::tell(std::string_view fault, NodeIndex node, Duration lasting) {
  verdict_.probe(fault);
  narrate_(fmt::format("{}: node {}, {} ms", fault, node, lasting / 1ms));
}

void Chaos::for_a_while(std::string_view fault, NodeIndex node, std::function<void()> undo) {
  const auto longest = one_of<Duration>(world_.random, {10ms, 100ms, epoch_, 6 * epoch_});
  const Duration lasting = between(world_.random, 0ns, longest);
  tell(fault, node, lasting);
  world_.scheduler.in(lasting, [&pending = undos_.emplace_back(std::move(undo))] {
    if (pending) std::exchange(pending, nullptr)();
  });
}

void Chaos::in_this_life(std::string_view fault, NodeIndex node, std::function<void(Node&)> undo) {
  for_a_while(fault, node,
              [this, node, life = machines_[node].node()->host.peer(), undo = std::move(undo)] {
                Node* now = machines_[node].node();
                if (now != nullptr && now->host.peer() == life) undo(*now);
              });
}

void Chaos::kill(NodeIndex node) {
  machines_[node].kill();
  const auto how =
      one_of<std::string_view>(world_.random, {kKill, kKill, kPowerLoss, kPowerLoss, kWipe});
  if (how == kPowerLoss) machines_[node].lose_power();
  if (how == kWipe) machines_[node].wipe();
  for_a_while(how, node, [this, node] { machines_[node].start(); });
}

void Chaos::pause(NodeIndex node) {
  machines_[node].node()->host.pause();
  in_this_life("fault: pause", node, [](Node& paused) { paused.host.resume(); });
}

// The node runs for an instant now and then.
void Chaos::stutter(NodeIndex node) {
  const auto ended = std::make_shared<bool>(false);
  machines_[node].node()->host.pause();
  beat(node, between(world_.random, 2ms, 60ms), ended);
  in_this_life("fault: stutter", node, [ended](Node& paused) {
    *ended = true;
    paused.host.resume();
  });
}

// A paused node is given no other fault, so it lives until its stutter ends.
void Chaos::beat(NodeIndex node, Duration period, const std::shared_ptr<bool>& ended) {
  world_.scheduler.in(period, [=, this] {
    if (*ended) return;
    machines_[node].node()->host.resume();
    machines_[node].node()->host.pause();
    beat(node, period, ended);
  });
}

void Chaos::partition(NodeIndex node) {
  std::vector<NodeIndex> side{node};
  const double share = one_of(world_.random, {0.0, 0.5});
  for (NodeIndex each = 0; each < machines_.size(); ++each) {
    if (chance(world_.random, share)) side.push_back(each);
  }
  world_.network.isolate(side);
  narrate_(fmt::format("isolated: {}", fmt::join(side, " ")));
  for_a_while("fault: partition", node, [this] { world_.network.heal(); });
}

void Chaos::cut_one_way(NodeIndex node) {
  const bool deaf = chance(world_.random, 0.5);
  const double share = one_of(world_.random, {0.3, 1.0});
  for (NodeIndex other = 0; other < machines_.size(); ++other) {
    if (other == node || !chance(world_.random, share)) continue;
    world_.network.cut(deaf ? other : node, deaf ? node : other);
  }
  for_a_while(deaf ? "fault: deaf" : "fault: mute", node, [this] { world_.network.heal(); });
}

void Chaos::spoil_network(NodeIndex node) {
  const auto rate = [this] { return one_of(world_.random, {0.0, 0.0, 0.01, 0.3}); };
  const auto set = [this](NetworkConditions conditions) {
    conditions.one_way = world_.network.conditions.one_way;
    world_.network.conditions = conditions;
  };
  set({.jitter = one_of<Duration>(world_.random, {0us, 200us, 20ms}),
       .bits_a_second = one_of(world_.random, {10e9, 10e9, 100e6}),
       .loss = rate(),
       .repeat = rate(),
       .damage = rate(),
       .late = rate(),
       .lateness = one_of<Duration>(world_.random, {60ms, epoch_})});
  for_a_while("fault: bad network", node, [set] { set({}); });
}

void Chaos::jump_clock(NodeIndex node) {
  const Duration leap =
      between(world_.random, 0ns, one_of<Duration>(world_.random, {100ms, 10s, 100h}));
  tell("fault: clock jump", node, leap);
  machines_[node].node()->host.jump_clock(leap);
}

void Chaos::fail_disk(NodeIndex node) {
  Node& victim = *machines_[node].node();
  const uint64_t how = below(world_.random, 4);
  victim.disk_has_failed = true;
  victim.disk.inject(
      {.full = how == 0, .fail_reads = how == 1, .fail_writes = how == 2, .fail_syncs = how == 3});
  in_this_life("fault: failing disk", node, [](Node& mended) { mended.disk.inject({}); });
}

// A program that pagelend did not start.
void Chaos::take_memory(NodeIndex node) {
  const auto cap = [](Node& lender, size_t pages) {
    const auto set_cap = [&] { lender.cache.memory.cap_hosted(pages); };
    if (!lender.host.turn(set_cap)) set_cap();
  };
  Node& victim = *machines_[node].node();
  cap(victim, below(world_.random, victim.cache.memory.limit() / 2));
  in_this_life("fault: memory taken", node,
               [cap](Node& freed) { cap(freed, freed.cache.memory.limit()); });
}

void Chaos::kill_job(NodeIndex node) {
  tell("fault: job killed", node, 0ms);
  machines_[node].end_a_client();
}

}  // namespace pagelend::sim
