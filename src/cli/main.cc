#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "abi/protocol.h"
#include "cli/decimal.h"
#include "os/fd.h"

namespace pagelend {

#define PAGELEND_COMMAND(add) void add(CLI::App& app);
#include "commands.inc"
#undef PAGELEND_COMMAND

namespace {

constexpr int kUsageError = 2;

/// A command does its work in its callback. It fails by throwing, and sets an exit status without
/// a message by throwing CLI::RuntimeError.
int run_command_line(int argc, char** argv) {
  CLI::App app("Runs programs that overflow their node on other nodes' idle memory.", "pagelend");
  app.set_version_flag("--version", "pagelend " PAGELEND_VERSION);
  app.require_subcommand(1);
#define PAGELEND_COMMAND(add) add(app);
#include "commands.inc"
#undef PAGELEND_COMMAND
  read_integers_as_decimal(app);

  try {
    app.parse(argc, argv);
    must(std::fflush(stdout), "cannot write to standard output");
    return 0;
  } catch (const CLI::Success& request) {
    return app.exit(request);
  } catch (const CLI::RuntimeError& status) {
    return status.get_exit_code();
  } catch (const CLI::ParseError& error) {
    std::string command = "pagelend";
    const CLI::App* at = &app;
    while (!at->get_subcommands().empty()) {
      at = at->get_subcommands().front();
      command += " " + at->get_name();
    }
    const bool misspelt = at->get_require_subcommand_min() > 0 && !at->remaining().empty();
    fmt::print(
        stderr, "pagelend: {}\nSee '{} --help'.\n",
        misspelt ? fmt::format("'{}' is not a command", at->remaining().front()) : error.what(),
        command);
    // Any other status of `run` is its command's.
    return at->get_name() == "run" ? job::kFailureStatus : kUsageError;
  }
}

}  // namespace
}  // namespace pagelend

int main(int argc, char** argv) {
  try {
    return pagelend::run_command_line(argc, argv);
  } catch (const std::exception& error) {
    (void)std::fprintf(stderr, "pagelend: %s\n", error.what());
    return 1;
  }
}
