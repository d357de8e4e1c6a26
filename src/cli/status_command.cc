#include <fmt/core.h>
#include <unistd.h>

#include <thread>

#include "cli/cluster_choice.h"
#include "status/status_text.h"
#include "status/totals.h"

namespace pagelend {
namespace {

constexpr Duration kWatchInterval = 2s;
constexpr const char* kClearScreen = "\033[H\033[2J";

struct Arguments {
  ClusterChoice cluster;
  bool json = false;
  bool watch = false;
  bool all = false;
  bool licences = false;
};

void show_status(const Arguments& arguments) {
  const StatusSource source = arguments.cluster.status_source();
  if (arguments.licences) return fmt::print("{:.0f}\n", licensable_bytes(source()) / (1U << 20U));
  const bool redraw = arguments.watch && !arguments.json && isatty(STDOUT_FILENO) != 0;
  StatusView view;
  if (arguments.all) view.most_nodes = kMaxHosts;
  Json before;
  for (Time last{};; view.before = &before) {
    const Time now = Time::clock::now();
    view.since = now - std::exchange(last, now);
    Json status = source();
    fmt::print("{}{}", redraw ? kClearScreen : "",
               arguments.json ? to_text(status) + '\n' : status_text(status, view));
    if (std::fflush(stdout) != 0) throw std::system_error(errno, std::generic_category(), "stdout");
    if (!arguments.watch) return;
    before = std::move(status);
    std::this_thread::sleep_until(now + kWatchInterval);
  }
}

}  // namespace

void add_status_command(CLI::App& app) {
  CLI::App& status = *app.add_subcommand("status", "Show the cluster's nodes, memory and faults");
  const auto arguments = std::make_shared<Arguments>();
  arguments->cluster.add_options(status);
  status.add_flag("--json", arguments->json, "Print every figure, as one line of JSON");
  status.add_flag("--watch", arguments->watch, "Repeat every 2 s, with faults a second");
  status.add_flag("--all", arguments->all, "List all nodes, not only the 24 that hold most");
  status.add_flag("--licences", arguments->licences,
                  "Print only how many megabytes Slurm may give to jobs that borrow");
  status.callback([arguments] { show_status(*arguments); });
}

}  // namespace pagelend
