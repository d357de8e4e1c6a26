#include <fmt/core.h>

#include <thread>

#include "admin/client.h"
#include "cli/options.h"
#include "cli/target.h"

namespace pagelend {
namespace {

struct Arguments {
  Target target;
  bool undo = false;
};

void drain(const Arguments& arguments) {
  const std::filesystem::path run_dir = arguments.target.run_dir();
  admin_call(run_dir, "drain", {{"on", !arguments.undo}});
  if (arguments.undo) return;
  const bool show_progress = isatty(STDERR_FILENO) != 0;
  while (true) {
    const Json status = admin_call(run_dir, "status");
    if (status.at("state") != "draining") throw std::runtime_error("the drain was called off");
    const uint64_t hosted = status.at("hosted_bytes");
    if (show_progress) fmt::print(stderr, "\r{} still hosted\033[K", format_size(hosted));
    if (hosted == 0) {
      if (show_progress) fmt::print(stderr, "\r\033[K");
      fmt::print("The node hosts nothing. Jobs running on it: {}.\n", status.value("jobs", 0));
      return;
    }
    std::this_thread::sleep_for(100ms);
  }
}

}  // namespace

void add_drain_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("drain", "Stop a node's lending, and wait until it hosts nothing");
  const auto arguments = std::make_shared<Arguments>();
  arguments->target.add_options(command);
  command.add_flag("--undo", arguments->undo, "Lend again");
  command.callback([arguments] { drain(*arguments); });
}

}  // namespace pagelend
