#pragma once

#include <CLI/CLI.hpp>

namespace pagelend::sim {

void add_trials_commands(CLI::App& app);
void add_experiment_commands(CLI::App& app);

}  // namespace pagelend::sim
