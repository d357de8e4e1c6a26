#pragma once

#include "admin/client.h"
#include "config/config.h"

namespace pagelend {

/// What `cluster up` was asked for.
struct ClusterOptions {
  static constexpr size_t kMaxNodes = 10000;

  size_t nodes = 0;
  uint64_t memory_bytes = uint64_t{64} << 20U;
  bool lend = true;
  /// Config::always_borrow says what it gains, and why it is off.
  bool always_borrow = false;
  /// Zero stands for the default for that much memory.
  Duration epoch{};
  Duration restart_wait = 10s;
  Duration full_disk_wait = 10s;
  uint32_t sealer = 0;
  IndexFolders indexes;
  Injected injected;
};

/// A local cluster's folder, and each node's place in it and on loopback:
///
///   cluster.json  key  uplinks  nodeN/{run/, disk/, log, faults.json}
///
/// If the folder's path is too long for sockets, they are reached through a link in /tmp.
class ClusterLayout {
 public:
  /// Writes the folder. It may exist if it is empty or holds a stopped cluster, whose disks stay.
  static ClusterLayout create(const std::filesystem::path& dir, const ClusterOptions& options);
  /// Throws if the folder holds no cluster.
  static ClusterLayout open(const std::filesystem::path& dir);

  const std::filesystem::path& dir() const { return dir_; }
  size_t size() const { return options_.nodes; }
  const IndexFolders& indexes() const { return options_.indexes; }
  std::vector<size_t> all_nodes() const;
  /// Expands arguments like "3" and "0-9,12". Throws if one is not a node of this cluster.
  std::vector<size_t> parse_nodes(const std::vector<std::string>& lists) const;

  Config config(size_t node) const;
  Address address(size_t node) const;
  std::filesystem::path run_dir(size_t node) const;
  std::filesystem::path store_dir(size_t node) const { return node_dir(node) / "disk"; }
  std::filesystem::path log_file(size_t node) const { return node_dir(node) / "log"; }
  std::filesystem::path faults_file(size_t node) const { return node_dir(node) / "faults.json"; }

  /// The same request for each of the nodes.
  std::vector<AdminRequest> requests(const std::vector<size_t>& nodes, const std::string& verb,
                                     const Json& arguments = Json::object()) const;

  /// The daemon's process, if it is running or paused.
  std::optional<pid_t> pid(size_t node) const;

  /// Makes the link in /tmp, if one is needed.
  void link() const;
  /// Removes that link and all sockets.
  void remove_sockets() const;

 private:
  ClusterLayout(const std::filesystem::path& dir, ClusterOptions options, Address first);

  void check(size_t node) const;
  std::filesystem::path node_dir(size_t node) const;

  std::filesystem::path dir_;
  std::filesystem::path short_dir_;
  ClusterOptions options_;
  Address first_;
};

}  // namespace pagelend
