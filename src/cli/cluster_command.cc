#include <fmt/core.h>
#include <unistd.h>

#include "cli/options.h"
#include "cluster/faults.h"
#include "cluster/processes.h"
#include "cluster/verbs.h"
#include "config/config_file.h"
#include "doctor/checks.h"
#include "node/daemon.h"
#include "swap/client.h"

namespace pagelend {
namespace {

struct Arguments {
  std::string dir;
  std::vector<std::string> nodes;
  ClusterOptions up;
  bool one_way = false;
  uint64_t seed = 0;
  NodeFaults faults;

  /// To another user the nodes would look dead, so that `kill` would succeed and do nothing.
  ClusterLayout layout() const {
    ClusterLayout opened = ClusterLayout::open(dir);
    if (access(opened.log_file(0).parent_path().c_str(), W_OK) != 0 && errno == EACCES) {
      throw std::runtime_error("only root or the user who started this cluster may do that");
    }
    return opened;
  }
};
using Shared = std::shared_ptr<Arguments>;
using NodeVerb = std::function<void(const ClusterLayout&, const std::vector<size_t>&)>;

CLI::App& add_verb(CLI::App& cluster, const Shared& arguments, const char* name, const char* help) {
  CLI::App& verb = *cluster.add_subcommand(name, help);
  verb.add_option("--dir", arguments->dir, "The cluster's folder")->required()->type_name("DIR");
  return verb;
}

CLI::App& add_node_verb(CLI::App& cluster, const Shared& arguments, const char* name,
                        const char* help, NodeVerb act) {
  CLI::App& verb = add_verb(cluster, arguments, name, help);
  verb.add_option("NODE", arguments->nodes, "Numbers from 0, or ranges like 0-9")->required();
  verb.callback([arguments, act = std::move(act)] {
    const ClusterLayout layout = arguments->layout();
    act(layout, layout.parse_nodes(arguments->nodes));
  });
  return verb;
}

void add_up(CLI::App& cluster, const Shared& arguments) {
  CLI::App& up =
      add_verb(cluster, arguments, "up", "Start the nodes, and wait until all are ready");
  ClusterOptions& options = arguments->up;
  up.add_option("--nodes", options.nodes, "How many nodes")
      ->required()
      ->check(CLI::Range(size_t{1}, ClusterOptions::kMaxNodes));
  add_size_option(up, "--memory", options.memory_bytes, "Page data on each node (default 64M)");
  add_choice_option(up, "--lend", options.lend, {{"on", true}, {"off", false}},
                    "Off sends evictions to disk only (default on)");
  up.add_flag("--always-borrow", options.always_borrow,
              "Use lenders even if the disk is quicker (implied by --disk none)");
  add_time_option(up, "--net-delay", options.injected.net_delay,
                  "The shortest round trip (default 150us); 0 also lifts the link's limit");
  up.add_option("--link-speed", options.injected.link_gbps,
                "Gb/s on each link, each way (default 10)")
      ->type_name("GBPS")
      ->check(CLI::Range(1U, Injected::kMaxLinkGbps));
  up.add_option("--workers", options.injected.workers,
                "Has this many threads serve each lender's pages (default 0: as the load needs)")
      ->type_name("N")
      ->envname("PAGELEND_WORKERS")
      ->check(CLI::Range(0U, 6U));
  CLI::Option* racks =
      up.add_option("--racks", options.injected.racks, "Divide the nodes among racks, in order")
          ->check(CLI::Range(size_t{1}, ClusterOptions::kMaxNodes));
  up.add_option("--uplink", options.injected.uplink_gbps,
                "Gb/s between each rack and all others, each way (default: no limit)")
      ->type_name("GBPS")
      ->check(CLI::Range(0.1, 100'000.0).description(""))
      ->needs(racks);
  using enum Injected::Disk;
  add_choice_option(up, "--disk", options.injected.disk,
                    {{"hdd", hdd}, {"nvme", nvme}, {"none", none}},
                    "The delay in front of each node's disk (default hdd)");
  add_parsed_option(up, "--epoch", options.epoch, parse_epoch,
                    "The longest epoch (default: by the nodes' memory)")
      ->type_name("TIME");
  add_parsed_option(up, "--restart-wait", options.restart_wait, parse_duration,
                    "How long jobs wait for the next daemon when theirs has died (default 10s)")
      ->type_name("TIME");
  add_parsed_option(up, "--full-disk-wait", options.full_disk_wait, parse_duration,
                    "How long jobs wait for room in a full backing store (default 10s)")
      ->type_name("TIME");
  add_parsed_option(up, "--sealer", options.sealer, parse_sealer,
                    "An account whose seals all users share, as they do root's")
      ->type_name("USER");
  const auto name_folders = [&options](const std::vector<std::string>& folders) {
    for (const std::string& each : folders)
      options.indexes.push_back(as_index_name(std::filesystem::canonical(each)));
  };
  up.add_option_function<std::vector<std::string>>(
        "--indexes", name_folders, "A folder whose files are indexes for all users, without seals")
      ->check(CLI::ExistingPath.description(""))
      ->type_name("DIR");
  up.callback([arguments] {
    if (arguments->up.injected.racks > arguments->up.nodes)
      throw CLI::ValidationError("--racks", "there are more racks than nodes");
    cluster_up(arguments->dir, arguments->up);
    if (check_permissions().level == Finding::Level::fine) return;
    fmt::print(stderr,
               "pagelend: this user cannot open /dev/userfaultfd or lacks CAP_SYS_PTRACE, which "
               "jobs need. "
               "Volumes work. For jobs, end this cluster and start it as root.\n");
  });
}

void add_partition(CLI::App& cluster, const Shared& arguments) {
  CLI::App& cut = add_verb(cluster, arguments, "partition", "Silently cut the network");
  cut.add_option("SIDE", arguments->nodes, "Nodes like 0-9,12. One side is cut from all others")
      ->required();
  cut.add_flag("--one-way", arguments->one_way, "Lose only what a side sends to later sides");
  cut.callback([arguments] {
    const ClusterLayout layout = arguments->layout();
    std::vector<std::vector<size_t>> sides;
    for (const std::string& side : arguments->nodes) sides.push_back(layout.parse_nodes({side}));
    partition(layout, sides, arguments->one_way);
  });
  add_verb(cluster, arguments, "heal", "End the partition").callback([arguments] {
    partition(arguments->layout(), {}, false);
  });
}

void add_fault(CLI::App& cluster, const Shared& arguments) {
  CLI::App& fault = add_node_verb(
      cluster, arguments, "fault", "Set nodes' network and disk faults; no option ends them",
      [arguments](auto& layout, auto& nodes) { set_faults(layout, nodes, arguments->faults); });
  const auto add_share = [&](const char* name, double& share, const std::string& fate) {
    fault.add_option(name, share, "The share of arriving packets that " + fate)
        ->check(CLI::Range(0.0, 1.0).description(""))
        ->type_name("0..1");
  };
  NetworkFaults& network = arguments->faults.network;
  add_share("--loss", network.loss, "are lost");
  add_share("--repeat", network.repeat, "come twice");
  add_share("--reorder", network.reorder, "are held for up to 10 ms");
  add_share("--damage", network.damage, "have a bit flipped");
  add_time_option(fault, "--delay", network.delay, "Every packet arrives this much later");
  add_time_option(fault, "--jitter", network.jitter, "And by a random part of this");
  fault.add_option("--seed", network.seed, "Seeds those draws");
  DiskFaults& disk = arguments->faults.disk;
  fault.add_flag("--disk-full", disk.full, "Writes find no space");
  fault.add_flag("--fail-reads", disk.fail_reads, "Disk reads fail");
  fault.add_flag("--fail-writes", disk.fail_writes, "Disk writes fail");
  fault.add_flag("--fail-syncs", disk.fail_syncs, "Syncs fail");
  fault.add_flag("--corrupt-reads", disk.corrupt_reads, "Disk reads return a wrong bit");
}

}  // namespace

void add_cluster_command(CLI::App& app) {
  CLI::App& cluster = *app.add_subcommand("cluster", "Run a cluster of nodes on this machine");
  cluster.require_subcommand(1);
  const auto arguments = std::make_shared<Arguments>();
  add_up(cluster, arguments);
  add_verb(cluster, arguments, "down", "End all nodes and their jobs").callback([arguments] {
    const ClusterLayout layout = arguments->layout();
    for (const size_t node : layout.all_nodes()) {
      if (swap::is_on(layout.run_dir(node))) swap::turn_off(layout.run_dir(node), true);
    }
    cluster_down(layout);
  });
  add_node_verb(cluster, arguments, "kill", "Kill nodes and their jobs", kill_processes);
  add_node_verb(cluster, arguments, "pause", "Freeze nodes and their jobs", stop_processes);
  add_node_verb(cluster, arguments, "resume", "Let paused nodes go on", resume_nodes);
  add_node_verb(cluster, arguments, "restart", "Start killed nodes on their old disks",
                restart_nodes);
  add_node_verb(cluster, arguments, "wipe", "Empty killed nodes' disks", wipe_nodes);
  add_node_verb(
      cluster, arguments, "power-loss", "Kill nodes, whose disks lose what was not synced",
      [arguments](auto& layout, auto& nodes) { cut_power(layout, nodes, arguments->seed); })
      .add_option("--seed", arguments->seed, "Lose a random part of it, not all");
  add_partition(cluster, arguments);
  add_fault(cluster, arguments);
  add_node_verb(cluster, arguments, "node", "Be one node: what up and restart run",
                [](auto& layout, auto& nodes) { serve_local_node(layout, nodes.front()); })
      .group("");
}

}  // namespace pagelend
