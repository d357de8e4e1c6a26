#include "sim/experiments/scenarios.h"

#include <algorithm>
#include <numeric>

#include "sim/experiments/traces.h"
#include "sim/world/dice.h"

namespace pagelend::sim {
namespace {

using Shape = Pattern::Shape;

// On a node of 8,192 pages, a uniform job of 1.4 times the node then misses 2,000 times a second.
constexpr double kUsesOfEachFrameInSecond = 7000.0 / 8192;

class Builder {
 public:
  explicit Builder(const ScenarioOptions& options)
      : options_(options),
        random_(options.seed),
        traffic_{options.nodes, options.node_pages, options.warm_up,
                 options.warm_up + options.measured},
        order_(shuffled(options.nodes)) {}

  Traffic herd() {
    if (options_.idle >= options_.nodes) throw std::runtime_error("every node would be idle");
    for (size_t i = options_.idle; i < options_.nodes; ++i) add(i, {Shape::uniform, pages(1.4)});
    return traffic_;
  }

  // Half of the nodes lend, and the others overflow by equal amounts.
  Traffic steady(Shape shape) {
    const size_t lenders = options_.nodes / 2;
    double idle = 0;
    for (size_t i = 0; i < lenders; ++i) idle += add_lender(i);
    const double overflow = idle * options_.demand / static_cast<double>(options_.nodes - lenders);
    for (size_t i = lenders; i < options_.nodes; ++i) add(i, {shape, pages(1 + overflow)});
    return traffic_;
  }

  Traffic trace() {
    const PageTrace trace = read_trace(options_.trace);
    const auto keys = std::make_shared<std::vector<PageIndex>>();
    const std::vector<uint32_t> numbers = shuffled(options_.shuffle ? trace.pages : 0);
    for (const auto record : trace.records) {
      keys->push_back(options_.shuffle ? numbers[record.page] : record.page);
    }
    const double overflow = trace.pages / static_cast<double>(options_.node_pages) - 1;
    double unmet = 0;
    for (size_t i = 0; i < options_.nodes; ++i) {
      if (unmet + overflow / 2 > 0) {
        unmet -= add_lender(i) * options_.demand;
      } else {
        unmet += overflow;
        add(i, {Shape::trace, trace.pages, keys}).uses_a_second *= 4;
      }
    }
    return traffic_;
  }

  // Every node runs one job after another: large or small, with a pause of up to a second between.
  Traffic moving(bool rests) {
    constexpr double kLarge = 0.5;
    constexpr double kMeanIdle = 0.1 + 0.9 / 4;
    const double mean_overflow = options_.demand * kMeanIdle * (1 - kLarge) / kLarge;
    for (size_t i = 0; i < options_.nodes; ++i) {
      for (Duration start{}; start < traffic_.length;) {
        const Duration end = start + between(random_, start == 0s ? 2s : 6s, 14s);
        if (chance(random_, kLarge)) {
          add(i, {Shape::uneven, pages(1 + 2 * mean_overflow * fraction(random_))});
        } else {
          add_lender(i);
          if (rests) rest(traffic_.jobs.back());
        }
        traffic_.jobs.back().start += start;
        traffic_.jobs.back().end = end;
        start = end + 1ms;
      }
    }
    return traffic_;
  }

 private:
  std::vector<uint32_t> shuffled(size_t count) {
    std::vector<uint32_t> numbers(count);
    std::iota(numbers.begin(), numbers.end(), 0);
    for (size_t i = 1; i < count; ++i) std::swap(numbers[i], numbers[below(random_, i + 1)]);
    return numbers;
  }

  PageIndex pages(double memories) const {
    return static_cast<PageIndex>(
        std::max(memories * static_cast<double>(options_.node_pages), 1.0));
  }

  PlannedJob& add(size_t place, Pattern pattern) {
    return traffic_.jobs.emplace_back(PlannedJob{
        .node = order_[place],
        .start = between(random_, 0s, 1s),
        .pattern = std::move(pattern),
        .uses_a_second = kUsesOfEachFrameInSecond * static_cast<double>(options_.node_pages)});
  }

  // Most lenders are nearly full, and a few nearly empty. Gives the idle share of its memory.
  double add_lender(size_t place) {
    const double u = fraction(random_);
    const double idle = 0.1 + 0.9 * u * u * u;
    add(place, {Shape::uniform, pages(1 - idle)}).uses_a_second *= 2 * (1.01 - idle);
    return idle;
  }

  void rest(PlannedJob& job) {
    job.rests_every = between(random_, 5s, 8s);
    job.rests_for = job.rests_every - 1s;
  }

  const ScenarioOptions& options_;
  Random random_;
  Traffic traffic_;
  std::vector<NodeIndex> order_;
};

}  // namespace

const std::vector<std::pair<std::string, std::string>>& scenarios() {
  static const std::vector<std::pair<std::string, std::string>> all{
      {"herd", "--idle nodes have no job, and each other one evicts 2,000 pages a second"},
      {"uniform", "half of the nodes overflow with uniform keys; the others' idleness is skewed"},
      {"uneven", "the same with uneven keys"},
      {"loop", "the same with loops"},
      {"scan", "the same with a hot set and a scan"},
      {"trace", "the same with as many nodes replaying --trace as make up --demand"},
      {"moving", "large and small jobs come and go on every node"},
      {"ambush", "the same, but small jobs rest for seconds, so that their nodes look idle"}};
  return all;
}

Traffic make_traffic(const std::string& scenario, const ScenarioOptions& options) {
  Builder builder(options);
  if (scenario == "herd") return builder.herd();
  if (scenario == "uniform") return builder.steady(Shape::uniform);
  if (scenario == "uneven") return builder.steady(Shape::uneven);
  if (scenario == "loop") return builder.steady(Shape::loop);
  if (scenario == "scan") return builder.steady(Shape::scan);
  if (scenario == "trace") return builder.trace();
  if (scenario == "moving" || scenario == "ambush") return builder.moving(scenario == "ambush");
  throw std::runtime_error("there is no scenario called " + scenario);
}

}  // namespace pagelend::sim
