#include "sim/experiments/queue.h"

#include "sim/experiments/job_site.h"
#include "sim/world/dice.h"

namespace pagelend::sim {
namespace {

constexpr double kMeanOverflow = 0.4;
constexpr size_t kFewestLenderPages = 64;
/// Between two uses of a thread. With remote faults, it then misses 2,000 times a second.
constexpr Duration kThink = 100us;
/// The queue hands out jobs this often.
constexpr Duration kStep = 50ms;

double seconds(Duration time) { return std::chrono::duration<double>(time).count(); }

JobSite::Plan make_plan(const QueueOptions& options) {
  const auto pages = static_cast<double>(options.node_pages);
  JobSite::Plan plan{.workers = options.nodes / 2,
                     .lender_pages = static_cast<size_t>(pages * kMeanOverflow / options.demand)};
  if (plan.lender_pages < kFewestLenderPages) throw std::runtime_error("the nodes are too small");
  Random random(options.seed);
  while (plan.jobs.size() < plan.workers * options.jobs_a_node) {
    const auto size =
        static_cast<PageIndex>(pages * (1 + kMeanOverflow * (0.5 + fraction(random))));
    const Duration length = between(random, options.job_length / 2, options.job_length * 3 / 2);
    plan.jobs.push_back(
        {.pattern = {options.shape, size},
         .threads = options.job_threads,
         .think = kThink,
         .uses = size + static_cast<uint64_t>(length / kThink) * options.job_threads,
         .fills_first = true});
  }
  return plan;
}

}  // namespace

const std::vector<std::string>& queue_policies() {
  static const std::vector<std::string> all{"pagelend", "no-turns", "exact-lru", "idle-lru"};
  return all;
}

nlohmann::json work_through_queue(const std::string& policy, const QueueOptions& options) {
  const JobSite::Plan plan = make_plan(options);
  const auto site = policy.ends_with("lru") ? exact_lru_site(options, plan, policy == "idle-lru")
                                            : live_site(options, plan, policy == "pagelend");
  struct Started {
    Duration at;
    Duration in_ram;
  };
  std::vector<std::optional<Started>> running(plan.workers);
  Random random(options.seed);
  size_t started = 0;
  uint64_t disk_faults = 0;
  double worst_slowdown = 0;
  Duration now{};
  for (size_t finished = 0; finished < plan.jobs.size();) {
    for (NodeIndex node = 0; node < plan.workers && started < plan.jobs.size(); ++node) {
      if (running[node]) continue;
      const Behaviour& job = plan.jobs[started];
      running[node] = {now, job.think * static_cast<int64_t>(job.uses / job.threads)};
      site->start(node, started++);
    }
    if (chance(random, options.deaths * seconds(kStep) / 60)) {
      site->crash(static_cast<NodeIndex>(between(random, plan.workers, options.nodes - 1)));
    }
    site->run_for(kStep);
    now += kStep;
    for (NodeIndex node = 0; node < plan.workers; ++node) {
      const auto faults = running[node] ? site->reap(node) : std::nullopt;
      if (!faults) continue;
      const auto [at, in_ram] = *std::exchange(running[node], std::nullopt);
      worst_slowdown = std::max(worst_slowdown, seconds(now - at) / seconds(in_ram));
      disk_faults += *faults;
      ++finished;
    }
  }
  return {{"jobs_an_hour", 3600 * static_cast<double>(plan.jobs.size()) / seconds(now)},
          {"last_finish_s", seconds(now)},
          {"worst_slowdown", worst_slowdown},
          {"disk_faults", disk_faults}};
}

}  // namespace pagelend::sim
