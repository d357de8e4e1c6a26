#pragma once

#include <filesystem>

#include "config/config.h"

namespace CLI {  // NOLINT(readability-identifier-naming): the library's own name.
class App;
}

namespace pagelend {

/// The node that a command talks to: one of a local cluster, or else this machine's.
struct Target {
  /// Adds --dir, --node and --config. The target must outlive the parsing.
  void add_options(CLI::App& command);

  /// Where the node's sockets are: absolute, and at most kMaxRunDirBytes long. Throws if there is
  /// no such node, but does not look whether it is running.
  std::filesystem::path run_dir() const;

  /// The entries of the site's configuration. A local cluster has none.
  OptionRules programs() const;
  IndexFolders indexes() const;
  Duration restart_wait() const;
  uid_t sealer() const;
  bool pages_on_old_kernel() const;

  std::string dir;
  size_t node = 0;
  std::string config_file;
};

}  // namespace pagelend
