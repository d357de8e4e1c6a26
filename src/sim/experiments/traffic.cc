#include "sim/experiments/traffic.h"

namespace pagelend::sim {
namespace {

constexpr size_t kUsesInStep = 8;
// A node's memory in a third of a second, which is 200 MB/s for a test node.
constexpr double kMemoriesLoadedInSecond = 3;

Duration time_for_step(double uses_a_second) {
  return Duration(static_cast<int64_t>(kUsesInStep * 1e9 / uses_a_second));
}

}  // namespace

Player::Player(Scheduler& scheduler, const Traffic& traffic, Policy& policy, uint64_t seed)
    : scheduler_(scheduler), traffic_(traffic), policy_(policy) {
  for (size_t job = 0; job < traffic.jobs.size(); ++job) {
    progress_.push_back({Keys(traffic.jobs[job].pattern, mix(seed + mix(job)))});
    scheduler.at(traffic.jobs[job].start, [this, job] {
      policy_.start(job);
      step(job);
    });
  }
}

void Player::step(size_t job) {
  const PlannedJob& plan = traffic_.jobs[job];
  Progress& progress = progress_[job];
  if (scheduler_.now() >= plan.end) {
    policy_.end(job);
    return;
  }
  const bool loading = progress.loaded < plan.pattern.pages;
  Duration next = (plan.rests_every - (scheduler_.now() - plan.start) % plan.rests_every);
  if (next > plan.rests_for) {
    std::array<PageIndex, kUsesInStep> pages{};
    for (PageIndex& page : pages) {
      page = progress.loaded < plan.pattern.pages ? progress.loaded++ : progress.keys.next();
    }
    policy_.use(job, pages);
    next =
        time_for_step(loading ? kMemoriesLoadedInSecond * static_cast<double>(traffic_.node_pages)
                              : plan.uses_a_second);
  }
  scheduler_.at(std::min(scheduler_.now() + next, plan.end), [this, job] { step(job); });
}

}  // namespace pagelend::sim
