#include <CLI/CLI.hpp>

#include "files/mapped/open_gate_process.h"

namespace pagelend {

// Only a daemon runs it.
void add_open_gate_command(CLI::App& app) {
  app.add_subcommand(pager::kOpenGateCommand)->group("")->callback(pager::run_open_gate);
}

}  // namespace pagelend
