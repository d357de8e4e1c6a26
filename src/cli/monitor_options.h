#pragma once

#include "cli/cluster_choice.h"

namespace pagelend {

/// The options of `pagelend monitor`, which hands them on to the program pagelend-monitor.
struct MonitorOptions {
  void add_options(CLI::App& command) {
    cluster.add_options(command);
    command.add_option("--address", address, "Where to listen. There is no login")
        ->type_name("ADDRESS")
        ->capture_default_str();
    command.add_option("--port", port, "The TCP port, or 0 for any")
        ->type_name("PORT")
        ->capture_default_str();
  }

  ClusterChoice cluster;
  std::string address = "127.0.0.1";
  uint16_t port = 7469;
};

}  // namespace pagelend
