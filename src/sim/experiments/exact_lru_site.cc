#include "sim/experiments/job_site.h"
#include "sim/experiments/yardsticks.h"

namespace pagelend::sim {
namespace {

constexpr Duration kRoundTrip = 150us;

Traffic traffic_of(const QueueOptions& options, const JobSite::Plan& plan) {
  Traffic traffic{.nodes = plan.workers, .node_pages = options.node_pages};
  for (const Behaviour& job : plan.jobs) traffic.jobs.push_back({.pattern = job.pattern});
  return traffic;
}

class ExactLruSite final : public JobSite {
 public:
  ExactLruSite(const QueueOptions& options, const Plan& plan, bool own_demand_wins)
      : plan_(plan),
        random_(options.seed),
        traffic_(traffic_of(options, plan)),
        nodes_(no_lending(traffic_, clock_)),
        running_(plan.workers) {
    const size_t idle = (options.nodes - plan.workers) * plan.lender_pages;
    cluster_ = own_demand_wins
                   ? exact_idle_lru(traffic_, idle)
                   : exact_lru(traffic_, clock_, plan.workers * options.node_pages + idle);
  }

  void start(NodeIndex node, size_t job) override {
    traffic_.jobs[job].node = node;
    running_[node] = {.job = job,
                      .disk_slots = std::vector<Duration>(disk_.at_once),
                      .ended_threads = plan_.jobs[job].threads};
    change(node, plan_.jobs[job]);
  }

  void change(NodeIndex node, const Behaviour& behaviour) override {
    Running& running = running_[node];
    running.behaviour = behaviour;
    running.keys.emplace(behaviour.pattern, random_());
    for (; running.ended_threads > 0; --running.ended_threads) {
      clock_.in(0s, [this, &running] { run(running); });
    }
  }

  uint64_t uses(NodeIndex node) override { return running_[node].uses; }

  void run_for(Duration duration) override {
    for (const Duration end = clock_.now() + duration; clock_.step(end);) continue;
  }

  std::optional<uint64_t> reap(NodeIndex node) override {
    const Running& running = running_[node];
    if (running.ended_threads < running.behaviour.threads) return std::nullopt;
    cluster_->end(running.job);
    nodes_->end(running.job);
    return running.disk_faults;
  }

  void crash(NodeIndex /*lender*/) override {}

 private:
  struct Running {
    size_t job = 0;
    /// When each of the disk's requests at once is done.
    std::vector<Duration> disk_slots;
    Behaviour behaviour;
    /// All threads draw from these.
    std::optional<Keys> keys;
    size_t ended_threads = 0;
    uint64_t uses = 0;
    uint64_t disk_faults = 0;
  };

  /// Runs a thread until its next miss.
  void run(Running& running) {
    const Behaviour& job = running.behaviour;
    if (running.uses >= job.uses) return void(++running.ended_threads);
    Duration next = clock_.now();
    for (bool missed = false; !missed && running.uses < job.uses; ++running.uses) {
      const PageIndex page = running.uses < job.pattern.pages ? static_cast<PageIndex>(running.uses)
                                                              : running.keys->next();
      missed = misses(*nodes_, running.job, page);
      next += job.think;
      if (misses(*cluster_, running.job, page)) {
        Duration& slot = *std::ranges::min_element(running.disk_slots);
        next = slot = std::max(slot, next) + disk_.latency;
        ++running.disk_faults;
        missed = true;
      } else if (missed) {
        next += kRoundTrip;
      }
    }
    clock_.at(next, [this, &running] { run(running); });
  }

  static bool misses(Policy& policy, size_t job, PageIndex page) {
    const uint64_t before = policy.misses().disk;
    policy.use(job, {&page, 1});
    return policy.misses().disk != before;
  }

  const Plan& plan_;
  const DiskModel disk_ = NodeOptions().disk;
  Random random_;
  Scheduler clock_;
  Traffic traffic_;
  std::unique_ptr<Policy> cluster_;
  std::unique_ptr<Policy> nodes_;
  std::vector<Running> running_;
};

}  // namespace

std::unique_ptr<JobSite> exact_lru_site(const QueueOptions& options, const JobSite::Plan& plan,
                                        bool own_demand_wins) {
  return std::make_unique<ExactLruSite>(options, plan, own_demand_wins);
}

}  // namespace pagelend::sim
