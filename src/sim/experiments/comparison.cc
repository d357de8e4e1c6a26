#include "sim/experiments/comparison.h"

#include "sim/experiments/live_cluster.h"
#include "sim/experiments/yardsticks.h"

namespace pagelend::sim {
namespace {

using nlohmann::json;

std::unique_ptr<Policy> yardstick(const std::string& name, const Traffic& traffic,
                                  const Scheduler& clock, uint64_t seed) {
  const size_t frames = traffic.nodes * traffic.node_pages;
  if (name == "exact-lru") return exact_lru(traffic, clock, frames);
  // Less what a real node keeps free for pages in transit and for evicting ahead.
  if (name == "lru-usable") return exact_lru(traffic, clock, frames - frames / 64);
  if (name == "original") return original_policy(traffic, clock, seed);
  if (name == "random") return random_placement(traffic, clock, seed);
  return no_lending(traffic, clock);
}

// `sample` gives {"totals": counts since the start, "levels": present values}.
json record(World& world, const Traffic& traffic, const std::function<json()>& sample) {
  json result;
  json before = sample();
  const auto seconds_measured = static_cast<double>((traffic.length - traffic.warm_up) / 1s);
  for (Duration time = 1s; time <= traffic.length; time += 1s) {
    world.run_for(1s);
    const json now = sample();
    json second = now.value("levels", json::object());
    for (const auto& [name, total] : now["totals"].items()) {
      second[name] = total.get<int64_t>() - before["totals"][name].get<int64_t>();
    }
    for (const auto& [name, value] : second.items()) {
      json& sum = result["measured"][name];
      const double share = now["totals"].contains(name) ? 1 : 1 / seconds_measured;
      sum = time <= traffic.warm_up ? 0 : sum.get<double>() + share * value.get<double>();
    }
    result["seconds"].push_back(std::move(second));
    before = now;
  }
  return result;
}

json with_misses(json sample, const Policy& policy) {
  const Misses misses = policy.misses();
  sample["totals"]["disk"] = misses.disk;
  sample["totals"]["remote"] = misses.remote;
  sample["totals"]["lenders_misses"] = misses.of_lenders;
  return sample;
}

}  // namespace

const std::vector<std::string>& policies() {
  static const std::vector<std::string> all{"pagelend", "exact-lru", "lru-usable",
                                            "original", "random",    "lend-off"};
  return all;
}

json measure(const std::string& policy, const Traffic& traffic, Duration epoch, uint64_t seed) {
  World world(seed, kPageBytesInExperiment);
  if (policy != "pagelend") {
    const auto model = yardstick(policy, traffic, world.scheduler, seed);
    const Player player(world.scheduler, traffic, *model, seed);
    return record(world, traffic, [&] { return with_misses({}, *model); });
  }
  LiveCluster cluster(world, traffic, epoch);
  const Player player(world.scheduler, traffic, cluster, seed);
  json result = record(world, traffic, [&] { return with_misses(cluster.details(), cluster); });
  if (!cluster.failure().empty()) throw std::runtime_error(cluster.failure());
  return result;
}

}  // namespace pagelend::sim
