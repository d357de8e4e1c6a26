#include "core/epochs/planning.h"

#include <cmath>

namespace pagelend {
namespace {

/// What one evictor gets.
constexpr size_t kLeastPicks = 24;
/// There is a shortage when no more than this part of the pool is free and expected to stay so.
constexpr uint64_t kShortage = 8;

/// Whether much memory is wanted while there is some to be found, free or from the first cutoff. A
/// cluster that is simply full gains nothing from an early plan.
bool next_plan_is_urgent(const Plan& plan, const Summary& cluster) {
  const uint64_t pool = plan.totals.pool;
  return plan.totals.shortage && plan.totals.demand > pool / 16 &&
         (cluster.lasting + cluster.passing > pool / kStillFree ||
          (plan.cutoff == kAgeBuckets && plan.next_cutoff < kAgeBuckets));
}

/// Whether all admitted jobs would stay at their disks' pace, with the stale pages and with any
/// others. A job that only pauses would lose its pages to them for nothing.
bool turns_gain_nothing(const Plan& plan, std::span<const StarvedJobs> starved, uint64_t stale) {
  return !starved.empty() && std::ranges::all_of(starved, [&](const StarvedJobs& jobs) {
    return jobs.rank > plan.admitted ||
           jobs.evicted > std::max(plan.totals.pool, jobs.lent + 2 * stale);
  });
}

/// Decides which hosted pages are stale, and which jobs have their turn in the room that they make.
void relieve(Plan& plan, const Summary& cluster, Duration epoch) {
  const AgeHistogram held = cluster.held.unpack();
  const AgeHistogram fetched = cluster.fetched.unpack();
  // In a shortage the little that is free is too scattered to be refilled.
  plan.relief = choose_relief(held, fetched, cluster.needs.unpack(),
                              plan.totals.shortage ? 0 : cluster.free_for_all(), epoch);
  Age& stale_from = plan.relief.stale_from;
  plan.admitted = choose_admitted(cluster.starved, cluster.free + held.at_least(stale_from),
                                  cluster.oldest_running);
  // One that can never fit would only keep the cluster full, where jobs that pause lose pages.
  const auto waits_in_vain = [&](const StarvedJobs& jobs) {
    return jobs.rank > plan.admitted && jobs.evicted > plan.totals.pool;
  };
  if (std::ranges::none_of(cluster.starved, waits_in_vain)) {
    plan.given_up =
        choose_given_up(cluster.starved, cluster.free + held.at_least(stale_from), plan.admitted);
  }
  if (turns_gain_nothing(plan, cluster.starved, held.at_least(stale_from)))
    plan.relief.served_in_turn_below = plan.relief.served_below;
  plan.user_limits = choose_limits(cluster.users, cluster.free + held.at_least(stale_from));
  // Or jobs would have to lose pages to their disks again and again, to show that they need room.
  // That begins well before a shortage, since owners who count on them let free memory run out.
  if (plan.totals.shortage || cluster.free_for_all() < plan.totals.pool / 3 + plan.totals.demand) {
    const uint64_t wanted = plan.totals.demand + plan.totals.pool / 3;
    stale_from = std::min(stale_from, choose_unused(held, fetched, wanted, epoch));
  }
  plan.totals.stale = held.at_least(stale_from);
  plan.totals.unused = held.at_least(choose_unused(held, fetched, held.total(), epoch));
}

double mass_of(const Pick& pick) { return static_cast<double>(pick.mass.pages()); }

/// Picks of at least this mass are certain to be drawn, and the others stand for this much each.
double threshold(std::span<const Pick> picks, size_t size) {
  std::vector<double> masses(picks.size());
  std::ranges::transform(picks, masses.begin(), mass_of);
  std::ranges::sort(masses, std::greater());
  double rest = std::accumulate(masses.begin(), masses.end(), 0.0);
  for (size_t certain = 0; size > 1 && masses[certain] * static_cast<double>(size) > rest; --size) {
    rest -= masses[certain++];
  }
  return std::max(rest / static_cast<double>(size), 1.0);
}

}  // namespace

Plan make_plan(const Report& cluster, Age cutoff, Duration epoch, Random& random) {
  // A node that two parents polled has reported twice.
  std::vector<Weight> weights = cluster.weights;
  std::ranges::sort(weights, {}, &Weight::lender);
  weights.erase(std::ranges::unique(weights, {}, &Weight::lender).begin(), weights.end());
  std::ranges::shuffle(weights, random);

  const AgeHistogram demand = cluster.summary.demand.unpack();
  Plan plan{.round = cluster.round, .cutoff = cutoff};
  plan.totals = {.nodes = cluster.summary.nodes,
                 .lenders = static_cast<uint32_t>(weights.size()),
                 .demand = demand.total() - demand.at_least(cutoff),
                 .free = cluster.summary.free,
                 .pool = cluster.summary.pool(),
                 .shortage = cluster.summary.lasting <= cluster.summary.pool() / kShortage};
  for (const Weight& weight : weights) {
    plan.totals.weight += weight.amount.pages();
    plan.sample.push_back({weight, weight.amount});
  }
  plan.next_cutoff = choose_cutoff(cluster.summary, epoch);
  relieve(plan, cluster.summary, epoch);
  plan.hurry = next_plan_is_urgent(plan, cluster.summary);
  return plan;
}

size_t sample_size(size_t nodes) {
  return std::clamp(nodes + nodes / 2, kLeastPicks, Plan::kMaxPicks);
}

std::vector<Pick> resample(std::span<const Pick> picks, size_t size, double phase) {
  if (picks.size() <= size) return {picks.begin(), picks.end()};
  const double unit = threshold(picks, size);
  std::vector<Pick> sample;
  for (const Pick& pick : picks) {
    if (mass_of(pick) >= unit) {
      sample.push_back(pick);
      continue;
    }
    phase += mass_of(pick) / unit;
    if (phase >= 1) {
      phase -= 1;
      sample.push_back({pick.weight, Amount(static_cast<uint64_t>(std::llround(unit)))});
    }
  }
  sample.resize(std::min(sample.size(), size));
  return sample;
}

}  // namespace pagelend
