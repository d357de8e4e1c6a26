#pragma once

#include "cli/options.h"
#include "status/cluster_status.h"

namespace pagelend {

/// The cluster that a command looks at: a local one, or else the site's.
struct ClusterChoice {
  /// Adds --dir and --config. The choice must outlive the parsing.
  void add_options(CLI::App& command) {
    command.add_option("--dir", dir, "A local cluster's folder")->type_name("DIR");
    add_config_option(command, config_file);
  }

  StatusSource status_source() const {
    return dir.empty() ? site_status_source(config_file) : local_status_source(dir);
  }

  std::string dir;
  std::string config_file;
};

}  // namespace pagelend
