// Measures the epochs' protocol on simulated nodes, and prints one JSON object a trial.

#include <CLI/CLI.hpp>
#include <iostream>
#include <nlohmann/json.hpp>

#include "sim/epochs/strike.h"

namespace pagelend::sim {
namespace {

using nlohmann::json;
constexpr Duration kEpoch = EpochCluster::kEpoch;

void print(EpochCluster& cluster, json row) {
  row["nodes"] = cluster.size();
  std::cout << row << '\n' << std::flush;
}

/// Lets the cluster settle, and stops at a random point of an epoch.
void settle(EpochCluster& cluster) {
  cluster.epochs_until_united();
  cluster.world.run_for(2 * kEpoch + cluster.world.random() % 100 * kEpoch / 100);
}

/// Runs until `done` or for `limit` epochs, and on to the end of that epoch.
json measure(EpochCluster& cluster, const char* trial, const std::function<bool()>& done,
             int limit) {
  MessageMeter meter(cluster);
  uint64_t most = 0;
  double epochs = 0;
  for (bool reached = false; !reached && epochs < limit;) {
    const Duration end = cluster.world.now() + kEpoch;
    epochs += cluster.epochs_until([&] { return reached = done(); }, 1);
    cluster.world.run_for(end - cluster.world.now());
    most = std::max(most, meter.most());
  }
  return {{"trial", trial}, {"epochs", epochs}, {"most_messages", most}};
}

json unite(EpochCluster& cluster, const char* trial) {
  return measure(cluster, trial, [&] { return cluster.united(cluster.running()); }, 20);
}

void steady(EpochCluster& cluster) {
  constexpr int kEpochs = 20;
  uint64_t messages = 0;
  uint64_t bytes = 0;
  uint64_t over_mtu = 0;
  size_t largest = 0;
  cluster.world.network.filter = [&](const Packet& packet) {
    ++messages;
    bytes += packet.wire_bytes;
    over_mtu += packet.wire_bytes > 1500 ? 1 : 0;
    largest = std::max(largest, packet.wire_bytes);
    return true;
  };
  const auto plans = [&] {
    uint64_t all = 0;
    for (const NodeIndex node : cluster.running()) all += cluster[node].epochs.counters().plans;
    return all;
  };
  const uint64_t plans_before = plans();
  MessageMeter meter(cluster);
  uint64_t most = 0;
  for (int epoch = 0; epoch < kEpochs; ++epoch) {
    cluster.world.run_for(kEpoch);
    most = std::max(most, meter.most());
  }
  cluster.world.network.filter = nullptr;
  const double each = 1.0 / kEpochs / cluster.size();
  print(cluster, {{"trial", "steady"},
                  {"most_messages", most},
                  {"sent_each", static_cast<double>(messages) * each},
                  {"bytes_each", static_cast<double>(bytes) * each},
                  {"plans_each", static_cast<double>(plans() - plans_before) * each},
                  {"over_mtu_an_epoch", over_mtu / kEpochs},
                  {"largest_bytes", largest}});
}

void strikes(EpochCluster& cluster, Victims victims, const char* name) {
  for (const auto& [step, step_name] : {std::pair{Step::named_heir, "named heir"},
                                        {Step::half_polled, "half polled"},
                                        {Step::gathering, "gathering"},
                                        {Step::half_planned, "half planned"},
                                        {Step::planned, "planned"}}) {
    for (const Harm harm : {Harm::kill, Harm::pause}) {
      settle(cluster);
      const Aftermath aftermath = strike(cluster, step, victims, harm);
      print(cluster, {{"trial", name},
                      {"step", step_name},
                      {"harm", harm == Harm::kill ? "kill" : "pause"},
                      {"epochs", aftermath.new_plan},
                      {"most_messages", aftermath.most_messages},
                      {"kept_evicting", aftermath.kept_evicting},
                      {"reunited", aftermath.reunited}});
    }
  }
}

/// The node with the largest weight runs for a moment once every one and a half epochs.
void slow(EpochCluster& cluster) {
  const NodeIndex slow = cluster.size() / 2;
  for (const NodeIndex node : cluster.running()) {
    if (node != slow) cluster[node].memory.force_charge(64);
  }
  settle(cluster);
  Duration planned = cluster.world.now();
  Duration longest{};
  uint64_t number = cluster[0].epochs.number();
  for (int look = 0; look < 20 * 50; ++look) {
    look % 75 == 0 ? cluster[slow].host.resume() : cluster[slow].host.pause();
    cluster.world.run_for(kEpoch / 50);
    longest = std::max(longest, cluster.world.now() - planned);
    if (std::exchange(number, cluster[0].epochs.number()) != number) planned = cluster.world.now();
  }
  cluster[slow].host.resume();
  print(cluster, {{"trial", "slow"}, {"epochs", 1.0 * longest / kEpoch}});
}

void partitions(EpochCluster& cluster) {
  for (const NodeIndex small : {1U, std::min(40U, cluster.size() / 4), cluster.size() / 2}) {
    for (const bool settled : {false, true}) {
      settle(cluster);
      const std::vector<NodeIndex> one = node_range(0, small);
      const std::vector<NodeIndex> other = node_range(small, cluster.size());
      cluster.world.network.isolate(one);
      json apart = measure(
          cluster, "apart", [&] { return cluster.united(one) && cluster.united(other); },
          settled ? 40 : 2);
      apart["side"] = small;
      if (settled) print(cluster, apart);
      cluster.world.run_for(cluster.world.random() % 100 * kEpoch / 100);
      cluster.world.network.heal();
      json row = unite(cluster, "heal");
      row["side"] = small;
      row["settled"] = settled;
      print(cluster, row);
    }
  }
}

void join(EpochCluster& cluster) {
  for (int joins = 0; joins < 4; ++joins) {
    settle(cluster);
    const auto node = static_cast<NodeIndex>(1 + cluster.world.random() % (cluster.size() - 1));
    cluster.kill(node);
    print(cluster, unite(cluster, "leave"));
    settle(cluster);
    cluster.start(node, {.seeds = {address_of(node - 1)}});
    print(cluster, unite(cluster, "join"));
  }
}

/// Each of the rack's nodes knows another member, or they all know the same.
void rack_joins(EpochCluster& cluster) {
  for (const bool same_seed : {false, true}) {
    settle(cluster);
    const std::vector<NodeIndex> rack = node_range(cluster.size() - 40, cluster.size());
    for (const NodeIndex node : rack) cluster.kill(node);
    settle(cluster);
    for (const NodeIndex node : rack) {
      cluster.start(node, {.seeds = {address_of(same_seed ? 0 : node - 40)}});
    }
    print(cluster, unite(cluster, same_seed ? "crowd" : "rack joins"));
  }
}

/// As at a site, each node knows all hosts. The last `count` start within `spread` of each other.
void power_on(EpochCluster& cluster, NodeIndex count, Duration spread) {
  std::vector<NodeIndex> nodes = node_range(cluster.size() - count, cluster.size());
  for (const NodeIndex node : nodes) cluster.kill(node);
  count < cluster.size() ? settle(cluster) : cluster.world.run_for(kEpoch);
  const Start start = start_together(cluster, nodes, spread);
  print(cluster, {{"trial", spread == 0s ? "power on" : "trickle"},
                  {"side", count},
                  {"epochs", start.united},
                  {"most_messages", start.most_messages}});
}

void starts(EpochCluster& cluster) {
  for (const NodeIndex count : {cluster.size(), cluster.size() / 4, 40U}) {
    for (const Duration spread : {Duration{}, 2 * kEpoch}) power_on(cluster, count, spread);
  }
}

int run(int argc, char** argv) {
  const std::map<std::string, std::function<void(EpochCluster&)>> trials{
      {"steady", steady},
      {"coordinator", [](auto& on) { strikes(on, Victims::coordinator, "coordinator"); }},
      {"successors", [](auto& on) { strikes(on, Victims::and_three_successors, "successors"); }},
      {"inner", [](auto& on) { strikes(on, Victims::inner_node, "inner"); }},
      {"rack", [](auto& on) { strikes(on, Victims::rack, "rack"); }},
      {"slow", slow},
      {"heal", partitions},
      {"join", join},
      {"starts", starts},
      {"crowd", rack_joins}};
  CLI::App app("Measures the epochs' protocol on simulated nodes.");
  std::string trial;
  NodeIndex nodes = 800;
  uint64_t seed = 1;
  bool rough = false;
  app.add_option("trial", trial)->required()->check(CLI::IsMember(trials));
  app.add_option("--nodes", nodes)->check(CLI::Range(80, 20000))->capture_default_str();
  app.add_option("--seed", seed)->capture_default_str();
  app.add_flag("--rough", rough, "Round trips of 1.5 to 3.5 ms, and 1% of messages lost");
  CLI11_PARSE(app, argc, argv);

  EpochCluster cluster(nodes, seed);
  if (rough) cluster.world.network.conditions = {.one_way = 750us, .jitter = 1ms, .loss = 0.01};
  print(cluster, unite(cluster, "start"));
  settle(cluster);
  trials.at(trial)(cluster);
  return 0;
}

}  // namespace
}  // namespace pagelend::sim

int main(int argc, char** argv) try {
  return pagelend::sim::run(argc, argv);
} catch (const std::exception& error) {
  std::cerr << "sim_coordinator: " << error.what() << '\n';
  return 1;
}
