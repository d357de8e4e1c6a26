#include "sim/epochs/strike.h"

namespace pagelend::sim {
namespace {

constexpr Duration kEpoch = EpochCluster::kEpoch;
constexpr NodeIndex kRack = 40;

struct Moment {
  NodeIndex coordinator = 0;
  NodeIndex inner_node = 0;
  /// Who is to start the next round, if that is known, and the latest round's number.
  std::optional<NodeIndex> heir;
  uint64_t number = 0;
};

/// Runs until the step. With `mute`, what the coordinator sends after it is lost.
Moment run_to(EpochCluster& cluster, Step step, bool mute) {
  size_t branches = std::min<size_t>(kFanOut, cluster.size() - 1);
  Moment moment;
  size_t polls = 0;
  size_t reports = 0;
  size_t plans = 0;
  const auto reached = [&] {
    if (step == Step::half_polled) return polls >= branches / 2;
    if (step == Step::gathering) return reports > 0;
    return plans >= (step == Step::half_planned ? branches / 2 : branches);
  };
  cluster.world.network.filter = [&](const Packet& packet) {
    const NodeIndex from = node_of(packet.from.address);
    if (reached()) return !mute || from != moment.coordinator;
    if (const auto poll = packet.as<Poll>();
        poll && poll->round.coordinator == packet.from.address) {
      if (polls++ > 0) return true;
      moment = {from, node_of(packet.to.address), {}, poll->round.number};
      // A coordinator that has been busy has fewer.
      branches = std::min<size_t>(branches, cluster.size() / poll->arc.count);
    } else if (polls > 0 && packet.type() == Report::kType) {
      ++reports;
    } else if (const auto plan = packet.as<Plan>();
               plan && polls > 0 && from == moment.coordinator) {
      ++plans;
      moment.heir = node_of(plan->heir);
    }
    return true;
  };
  PL_CHECK(cluster.world.run_until(reached, 4 * kEpoch));
  cluster.world.network.filter = nullptr;
  if (step == Step::named_heir) {
    cluster.world.run_for(kEpoch / 50);
    moment.coordinator = std::exchange(moment.heir, {}).value_or(moment.coordinator);
  }
  return moment;
}

std::set<NodeIndex> choose(EpochCluster& cluster, const Moment& moment, Victims victims) {
  if (victims == Victims::inner_node) return {moment.inner_node};
  std::set<NodeIndex> chosen{moment.coordinator};
  if (victims == Victims::rack) {
    const NodeIndex first = moment.coordinator / kRack * kRack;
    for (NodeIndex node = first; node < std::min(first + kRack, cluster.size()); ++node) {
      chosen.insert(node);
    }
  } else if (victims == Victims::and_three_successors) {
    if (moment.heir) chosen.insert(*moment.heir);
    const std::vector<Peer>& members = cluster[moment.coordinator].epochs.members();
    for (size_t at = 0; at < members.size(); ++at) {
      if (rank_of(at, members.size(), moment.number + 1) <= 3) {
        chosen.insert(node_of(members[at].address));
      }
    }
  }
  return chosen;
}

}  // namespace

Aftermath strike(EpochCluster& cluster, Step step, Victims victims, Harm harm) {
  const Moment moment = run_to(cluster, step, victims != Victims::inner_node);
  const std::set<NodeIndex> chosen = choose(cluster, moment, victims);
  for (const NodeIndex node : chosen) {
    harm == Harm::kill ? cluster.kill(node) : cluster[node].host.pause();
  }

  Aftermath aftermath;
  const std::vector<NodeIndex> running = cluster.running();
  MessageMeter meter(cluster);
  constexpr int kLooks = 50;
  int looks = 0;
  for (bool replanned = false; looks < 3 * kLooks || (!replanned && looks < 20 * kLooks);) {
    cluster.world.run_for(kEpoch / kLooks);
    if (++looks % kLooks == 0) {
      aftermath.most_messages = std::max(aftermath.most_messages, meter.most());
    }
    if (replanned) continue;
    aftermath.new_plan = 1.0 * looks / kLooks;
    replanned = true;
    for (const NodeIndex node : running) {
      replanned &= cluster[node].epochs.number() > moment.number;
      aftermath.kept_evicting &= cluster[node].epochs.placement().draw(1, 1).has_value();
    }
  }

  for (const NodeIndex node : chosen) {
    const NodeIndex seed = running[cluster.world.random() % running.size()];
    harm == Harm::kill ? cluster.start(node, {.seeds = {address_of(seed)}})
                       : cluster[node].host.resume();
  }
  aftermath.reunited = cluster.epochs_until_united();
  return aftermath;
}

Start start_together(EpochCluster& cluster, std::vector<NodeIndex> nodes, Duration spread) {
  constexpr int kLooks = 50;
  EpochOptions options;
  for (const NodeIndex node : node_range(0, cluster.size()))
    options.seeds.push_back(address_of(node));
  std::ranges::shuffle(nodes, cluster.world.random);
  MessageMeter meter(cluster);
  Start start;
  size_t started = 0;
  bool united = false;
  for (int look = 1; look <= 20 * kLooks; ++look) {
    const Duration passed = look * kEpoch / kLooks;
    while (started < nodes.size() && spread * started / nodes.size() < passed)
      cluster.start(nodes[started++], options);
    cluster.world.run_for(kEpoch / kLooks);
    if (!united) start.united = 1.0 * (passed - spread) / kEpoch;
    united = united || (started == nodes.size() && cluster.united(cluster.running()));
    if (look % kLooks != 0) continue;
    start.most_messages = std::max(start.most_messages, meter.most());
    if (united) break;
  }
  return start;
}

uint64_t MessageMeter::take(NodeIndex node) {
  Network& network = cluster_.world.network;
  const uint64_t all =
      network.sent(node).control_messages + network.received(node).control_messages;
  return all - std::exchange(before_.at(node), all);
}

uint64_t MessageMeter::most() {
  uint64_t most = 0;
  for (const NodeIndex node : cluster_.running()) most = std::max(most, take(node));
  return most;
}

}  // namespace pagelend::sim
