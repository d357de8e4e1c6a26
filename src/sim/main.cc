#include <cstdio>

#include "sim/commands.h"

int main(int argc, char** argv) try {
  CLI::App app("Runs pagelend's protocol code on a simulated cluster. A seed replays exactly.",
               "pagelend-sim");
  app.require_subcommand(1);
  app.option_defaults()->always_capture_default();
  pagelend::sim::add_trials_commands(app);
  pagelend::sim::add_experiment_commands(app);
  CLI11_PARSE(app, argc, argv);
} catch (const std::exception& error) {
  (void)std::fprintf(stderr, "pagelend-sim: %s\n", error.what());
  return 1;
}
