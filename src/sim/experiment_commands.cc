#include <fmt/format.h>

#include <future>

#include "sim/commands.h"
#include "sim/experiments/comparison.h"
#include "sim/experiments/queue.h"
#include "sim/experiments/rack.h"
#include "sim/experiments/replacement.h"
#include "sim/experiments/scenarios.h"
#include "sim/experiments/sleepers.h"

namespace pagelend::sim {
namespace {

struct Comparison {
  std::string scenario;
  ScenarioOptions traffic;
  std::vector<std::string> policies = sim::policies();
  Duration epoch = EpochOptions().epoch;
  bool json = false;
};

template <class Unit>
void add_duration(CLI::App& command, const std::string& name, Duration& value,
                  const std::string& help) {
  command.add_option_function<int>(
             name, [&value](int count) { value = Unit(count); }, help)
      ->check(CLI::Range(1, 100'000))
      ->default_str(std::to_string(value / Unit(1)));
}

void add_cluster_options(CLI::App& command, size_t& nodes, size_t& pages, Duration& epoch,
                         uint64_t& seed) {
  command.add_option("--nodes", nodes)->check(CLI::Range(2, 20'000));
  command.add_option("--pages", pages, "Of each node's memory")->check(CLI::Range(64, 1 << 23));
  add_duration<std::chrono::milliseconds>(command, "--epoch-ms", epoch, "The length of an epoch");
  command.add_option("--seed", seed);
}

void compare(const Comparison& options) {
  const Traffic traffic = make_traffic(options.scenario, options.traffic);
  std::map<std::string, std::future<nlohmann::json>> runs;
  for (const std::string& policy : options.policies) {
    runs[policy] = std::async(std::launch::async, measure, policy, std::cref(traffic),
                              options.epoch, options.traffic.seed);
  }
  nlohmann::json results;
  for (auto& [policy, run] : runs) results[policy] = run.get();
  if (options.json) {
    fmt::print("{}\n", results.dump());
    return;
  }
  for (const auto& [policy, result] : results.items()) {
    fmt::print("{:10}", policy);
    for (const auto& [name, value] : result["measured"].items())
      fmt::print(" {}={:.0f}", name, value.get<double>());
    fmt::print("\n");
  }
}

void add_compare(CLI::App& app) {
  const auto options = std::make_shared<Comparison>();
  ScenarioOptions& traffic = options->traffic;
  CLI::App& command =
      *app.add_subcommand("compare", "Play the same traffic to pagelend and its yardsticks");
  std::string footer = "Scenarios:";
  for (const auto& [name, about] : scenarios()) footer += fmt::format("\n  {:9}{}", name, about);
  command.footer(footer);
  command.add_option("scenario", options->scenario)->required();
  add_cluster_options(command, traffic.nodes, traffic.node_pages, options->epoch, traffic.seed);
  command.add_option("--idle", traffic.idle, "For herd");
  command.add_option("--demand", traffic.demand, "As a share of idle memory")
      ->check(CLI::Range(0.0, 4.0));
  command.add_option("--trace", traffic.trace, "A .lis block trace");
  command.add_flag("--shuffle", traffic.shuffle, "Load the trace's pages in a random order");
  add_duration<std::chrono::seconds>(command, "--warm-up", traffic.warm_up,
                                     "Seconds before measuring");
  add_duration<std::chrono::seconds>(command, "--seconds", traffic.measured, "Seconds measured");
  command.add_option("--policies", options->policies)
      ->delimiter(',')
      ->check(CLI::IsMember(policies()));
  command.add_flag("--json", options->json, "Print every second's counts too");
  command.callback([options] { compare(*options); });
}

void add_rack(CLI::App& app) {
  const auto options = std::make_shared<RackOptions>();
  CLI::App& command =
      *app.add_subcommand("rack", "Lose a rack under load, and print the result as JSON");
  add_cluster_options(command, options->nodes, options->node_pages, options->epoch, options->seed);
  command.add_option("--rack", options->rack, "The nodes in each")->check(CLI::Range(1, 20'000));
  command.add_flag("--fast", options->fast, "A fast site, with jobs of 2.5 times a node");
  command.add_option("--job-threads", options->job_threads)->check(CLI::Range(1, 64));
  command.add_flag("--reclaim", options->reclaim, "Start jobs on a third of the lenders instead");
  command.add_flag("!--no-lend", options->lend, "Page to the disk");
  command.add_option("--threads", options->threads, "Up to 16 are used. The result is the same");
  add_duration<std::chrono::seconds>(command, "--before", options->before,
                                     "Seconds before the loss");
  add_duration<std::chrono::seconds>(command, "--after", options->after, "Seconds after it");
  command.callback([options] { fmt::print("{}\n", lose_a_rack(*options).dump()); });
}

void add_queue(CLI::App& app) {
  const auto options = std::make_shared<QueueOptions>();
  const auto policies = std::make_shared<std::vector<std::string>>(queue_policies());
  CLI::App& command =
      *app.add_subcommand("queue", "Work through a queue of jobs that wait for their pages");
  add_cluster_options(command, options->nodes, options->node_pages, options->epoch, options->seed);
  command.add_option("--demand", options->demand, "As a share of idle memory")
      ->check(CLI::Range(0.1, 4.0));
  command.add_option("--jobs", options->jobs_a_node, "For each node that runs jobs")
      ->check(CLI::Range(1, 100));
  add_duration<std::chrono::seconds>(command, "--job-seconds", options->job_length,
                                     "A job's mean length in RAM");
  command.add_option("--job-threads", options->job_threads)->check(CLI::Range(1, 64));
  command.add_flag_callback(
      "--uneven", [options] { options->shape = Pattern::Shape::uneven; }, "Use uneven keys");
  command.add_option("--deaths", options->deaths, "Of lenders, in a minute")
      ->check(CLI::Range(0, 600));
  command.add_option("--threads", options->threads, "Up to 16 are used. The result is the same");
  command.add_option("--policies", *policies)
      ->delimiter(',')
      ->check(CLI::IsMember(queue_policies()));
  command.callback([options, policies] {
    for (const std::string& policy : *policies) {
      fmt::print("{:10}{}\n", policy, work_through_queue(policy, *options).dump());
      (void)std::fflush(stdout);
    }
  });
}

void add_sleepers(CLI::App& app) {
  using Habit = SleeperOptions::Habit;
  const auto options = std::make_shared<SleeperOptions>();
  const auto policies = std::make_shared<std::vector<std::string>>(sleeper_policies());
  CLI::App& command =
      *app.add_subcommand("sleepers", "Start busy jobs where idle ones have filled the lenders");
  add_cluster_options(command, options->nodes, options->node_pages, options->epoch, options->seed);
  command.add_option("--habit", options->habit, "Of the jobs that came first")
      ->transform(CLI::CheckedTransformer(std::map<std::string, Habit>{
          {"asleep", Habit::asleep}, {"slow", Habit::slow}, {"partial", Habit::partial}}));
  add_duration<std::chrono::seconds>(command, "--slept", options->slept,
                                     "Seconds before the busy jobs start");
  add_duration<std::chrono::seconds>(command, "--seconds", options->measured, "Seconds measured");
  command.add_option("--threads", options->threads, "Up to 16 are used. The result is the same");
  command.add_option("--policies", *policies)
      ->delimiter(',')
      ->check(CLI::IsMember(sleeper_policies()));
  command.callback([options, policies] {
    for (const std::string& policy : *policies) {
      fmt::print("{:10}{}\n", policy, run_beside_sleepers(policy, *options).dump());
      (void)std::fflush(stdout);
    }
  });
}

struct Traces {
  std::vector<std::filesystem::path> paths;
  size_t pages = 8192;
};

void compare_replacement(const Traces& traces) {
  fmt::print("{:12}", "trace");
  for (const std::string& policy : replacement_policies())
    fmt::print("{:>11}{:>8}{:>8}", policy, "dirty", "again");
  for (const std::filesystem::path& path : traces.paths) {
    const PageTrace trace = read_trace(path);
    std::vector<std::future<Replacement>> runs;
    for (const std::string& policy : replacement_policies()) {
      runs.push_back(
          std::async(std::launch::async, replace, policy, std::cref(trace), traces.pages));
    }
    fmt::print("\n{:12}", path.stem().string());
    for (auto& run : runs) {
      const Replacement result = run.get();
      fmt::print("{:>11}{:>8}{:>8}", result.misses, result.dirty_evictions, result.pushes_again);
    }
  }
  fmt::print("\n");
}

void add_replace(CLI::App& app) {
  const auto traces = std::make_shared<Traces>();
  CLI::App& command =
      *app.add_subcommand("replace", "Count one node's misses under each replacement policy");
  command.add_option("traces", traces->paths, ".pages or .lis files")->required();
  command.add_option("--pages", traces->pages, "Of the node's memory")
      ->check(CLI::Range(64, 1 << 24));
  command.callback([traces] { compare_replacement(*traces); });
}

}  // namespace

void add_experiment_commands(CLI::App& app) {
  add_compare(app);
  add_queue(app);
  add_rack(app);
  add_replace(app);
  add_sleepers(app);
}

}  // namespace pagelend::sim
