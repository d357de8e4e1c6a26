#include "sim/experiments/sleepers.h"

#include "sim/experiments/job_site.h"

namespace pagelend::sim {
namespace {

/// Each kind of job has this part of the nodes, in this order.
constexpr size_t kParts = 8;
enum Kind : uint8_t { kBystander, kSleeper, kBusy, kKinds };
/// The bystanders have read for this many epochs when the busy jobs start.
constexpr int kHeadStart = 12;

using Uses = std::vector<double>;

JobSite::Plan make_plan(const SleeperOptions& options) {
  const size_t each = options.nodes / kParts;
  if (each == 0) throw std::runtime_error("it takes eight nodes");
  JobSite::Plan plan{.workers = kKinds * each, .lender_pages = options.node_pages / 2};
  const size_t idle = (options.nodes - plan.workers) * plan.lender_pages / each;
  const auto busy = static_cast<PageIndex>(options.node_pages * 3 / 2);
  const auto sleeper = static_cast<PageIndex>(2 * options.node_pages + idle);
  plan.jobs.resize(plan.workers, {.pattern = {.pages = busy}, .fills_first = true});
  for (size_t job = 0; job < each; ++job) {
    plan.jobs[kSleeper * each + job] = {
        .pattern = {.pages = sleeper}, .think = 10us, .uses = sleeper, .fills_first = true};
  }
  return plan;
}

Behaviour habit_of(const SleeperOptions& options, const Behaviour& filling) {
  if (options.habit == SleeperOptions::Habit::slow)
    return {.pattern = filling.pattern, .think = 50ms};
  if (options.habit == SleeperOptions::Habit::partial)
    return {.pattern = {.pages = static_cast<PageIndex>(options.node_pages * 11 / 10)}};
  return filling;
}

/// Every job's uses in each measured epoch.
std::vector<Uses> run(const std::string& policy, const SleeperOptions& options, bool sleepers) {
  const JobSite::Plan plan = make_plan(options);
  const QueueOptions cluster{.nodes = options.nodes,
                             .node_pages = options.node_pages,
                             .epoch = options.epoch,
                             .seed = options.seed,
                             .threads = options.threads};
  const auto site = policy == "pagelend" ? live_site(cluster, plan, true)
                                         : exact_lru_site(cluster, plan, policy == "idle-lru");
  const auto each = static_cast<NodeIndex>(plan.workers / kKinds);
  const auto fill = [&](Kind kind) {
    for (NodeIndex node = kind * each; node < (kind + 1U) * each; ++node) site->start(node, node);
    for (NodeIndex node = kind * each; node < (kind + 1U) * each; ++node) {
      while (site->uses(node) < plan.jobs[node].pattern.pages) site->run_for(options.epoch / 8);
    }
  };
  if (sleepers) {
    fill(kSleeper);
    for (NodeIndex node = kSleeper * each; node < kBusy * each; ++node) {
      site->change(node, habit_of(options, plan.jobs[node]));
    }
    site->run_for(options.slept);
  }
  fill(kBystander);
  site->run_for(kHeadStart * options.epoch);
  fill(kBusy);

  std::vector<Uses> epochs;
  for (Duration time{}; time < options.measured; time += options.epoch) {
    Uses& uses = epochs.emplace_back();
    for (NodeIndex node = 0; node < plan.workers; ++node)
      uses.push_back(static_cast<double>(site->uses(node)));
    site->run_for(options.epoch);
    for (NodeIndex node = 0; node < plan.workers; ++node)
      uses[node] = static_cast<double>(site->uses(node)) - uses[node];
  }
  return epochs;
}

std::span<const double> of(const Uses& uses, Kind kind) {
  return std::span(uses).subspan(uses.size() / kKinds * kind, uses.size() / kKinds);
}

double mean(std::span<const double> uses) {
  return std::accumulate(uses.begin(), uses.end(), 0.0) / static_cast<double>(uses.size());
}

}  // namespace

const std::vector<std::string>& sleeper_policies() {
  static const std::vector<std::string> all{"pagelend", "exact-lru", "idle-lru"};
  return all;
}

nlohmann::json run_beside_sleepers(const std::string& policy, const SleeperOptions& options) {
  const double full = mean(of(run(policy, options, false).back(), kBystander));
  const auto share = [&](double uses) { return std::round(100 * uses / full) / 100; };
  nlohmann::json result;
  for (const Uses& uses : run(policy, options, true)) {
    result["busy"].push_back(share(mean(of(uses, kBusy))));
    result["slowest"].push_back(share(std::ranges::min(of(uses, kBusy))));
    result["bystanders"].push_back(share(mean(of(uses, kBystander))));
  }
  return result;
}

}  // namespace pagelend::sim
