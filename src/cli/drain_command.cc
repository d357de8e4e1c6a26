#include <fmt/format.h>

#include <map>
#include <set>
#include <thread>

#include "admin/client.h"
#include "cli/options.h"
#include "cli/target.h"
#include "cluster/layout.h"
#include "config/config_file.h"
#include "config/host_list.h"
#include "config/name_lookups.h"
#include "status/cluster_status.h"
#include "status/totals.h"

namespace pagelend {
namespace {

/// It outlasts a daemon's restart.
constexpr Duration kLongestSilence = 10s;

struct Arguments {
  Target target;
  std::vector<std::string> lists;
  bool undo = false;
  bool jobs = false;
};

/// A node that the command waits for.
struct Awaited {
  size_t number = 0;
  std::string name;
  bool has_obeyed = false;
  DrainOrder order;
  Time heard = Time::clock::now();
  /// Once the wait is over: why it has failed, or nothing.
  std::optional<std::string> failure;
};
using Nodes = std::vector<Awaited>;

/// Gives the nodes their orders, and returns the status of each, which has no `drain` if it is
/// silent.
using Ask = std::function<Json(const DrainOrders&)>;

/// A list has names, or the numbers that `status` shows.
Nodes listed_nodes(const std::vector<std::string>& names, const std::vector<std::string>& lists) {
  std::set<size_t> numbers;
  for (const std::string& list : lists) {
    const bool has_numbers =
        !list.empty() && list.find_first_not_of("0123456789,-") == std::string::npos;
    for (const std::string& word : expand_host_list(has_numbers ? '[' + list + ']' : list)) {
      const size_t number =
          has_numbers ? std::stoul(word) : std::ranges::find(names, word) - names.begin();
      if (number >= names.size())
        throw std::runtime_error(
            fmt::format("the cluster has no node {}{}", has_numbers ? "" : "named ", word));
      numbers.insert(number);
    }
  }
  if (numbers.empty()) throw std::runtime_error("the list names no node");
  Nodes nodes;
  for (const size_t number : numbers) nodes.push_back({number, names[number]});
  return nodes;
}

Ask over_network(Config config, const Nodes& nodes) {
  if (access(config.key_file.c_str(), R_OK) != 0)
    throw std::runtime_error(
        fmt::format("only root, with {}, may drain nodes", config.key_file.native()));
  const std::vector<Host> all = std::exchange(config.hosts, {});
  for (const Awaited& node : nodes) config.hosts.push_back(all[node.number]);
  NameLookups(config.hosts).fill(config.hosts);
  return
      [ask = network_commander(config)](const DrainOrders& orders) { return ask(orders)["nodes"]; };
}

Ask over_sockets(const ClusterLayout& layout, const Nodes& nodes) {
  return [layout, nodes](const DrainOrders& orders) {
    std::vector<AdminRequest> requests;
    requests.reserve(nodes.size());
    for (size_t at = 0; at < nodes.size(); ++at) {
      requests.push_back({layout.run_dir(nodes[at].number),
                          "lasting_drain",
                          {{"number", orders[at].number}, {"on", orders[at].on}}});
    }
    Json statuses = Json::array();
    for (const AdminAnswer& answer : admin_call_all(requests, 1s)) {
      if (answer.answered && !answer.error.empty()) throw std::runtime_error(answer.error);
      statuses.push_back(answer.result);
    }
    return statuses;
  };
}

void review(Awaited& node, const Json& status, const Arguments& arguments) {
  if (!status.contains("drain")) {
    if (Time::clock::now() - node.heard > kLongestSilence) node.failure = "no answer";
    return;
  }
  node.heard = Time::clock::now();
  const Json& drain = status["drain"];
  const uint32_t obeyed = drain.at("orders");
  node.has_obeyed = node.has_obeyed || (node.order.number != 0 && obeyed >= node.order.number);
  node.order = {node.has_obeyed ? 0 : obeyed + 1, !arguments.undo};
  if (!node.has_obeyed) return;
  const bool is_listed = !arguments.lists.empty();
  const bool is_idle =
      figure(status, "/hosted_bytes") == 0 && (!arguments.jobs || figure(status, "/jobs") == 0);
  if ((status.at("state") == "draining") == arguments.undo) {
    node.failure = "the order was called off";
  } else if (is_listed && (drain.at("saving") || drain.at("lasts") == arguments.undo)) {
    if (!drain.at("saving"))
      node.failure = "the order could not be saved, and a restart will undo it";
  } else if (arguments.undo || is_idle) {
    node.failure = "";
  }
}

/// Gives the nodes' last statuses. Throws once all others are done, if any has failed.
Json wait_for(Nodes nodes, const Ask& ask, const Arguments& arguments) {
  const bool show_progress = isatty(STDERR_FILENO) != 0;
  Json status{{"nodes", Json::array()}};
  for (size_t left = nodes.size(); left > 0; std::this_thread::sleep_for(left > 0 ? 100ms : 0ms)) {
    DrainOrders orders;
    for (const Awaited& node : nodes) orders.push_back(node.order);
    const Json answers = ask(orders);
    for (size_t at = 0; at < nodes.size(); ++at) {
      if (answers[at].contains("drain")) status["nodes"][at] = answers[at];
      if (!nodes[at].failure) review(nodes[at], answers[at], arguments);
    }
    left = std::ranges::count_if(nodes, [](const Awaited& node) { return !node.failure; });
    if (!show_progress) continue;
    fmt::print(stderr, "\rNodes to go: {}, with {} hosted. Jobs: {}\033[K{}", left,
               format_size(static_cast<uint64_t>(total(status, "/hosted_bytes"))),
               total(status, "/jobs"), left > 0 ? "" : "\r\033[K");
  }
  std::map<std::string, std::vector<std::string>> names;
  for (const Awaited& node : nodes) names[node.failure.value_or("")].push_back(node.name);
  if (names[""].size() == nodes.size()) return status;
  std::string message = fmt::format("done on {} of {} nodes", names[""].size(), nodes.size());
  names.erase("");
  for (const auto& [why, failed] : names)
    message += fmt::format("\n  {}: {}", why, fmt::join(failed, ","));
  throw std::runtime_error(message);
}

// A drain without a list ends with the daemon, as scripts that drain before a reboot expect.
void drain_own_node(const Arguments& arguments) {
  const std::filesystem::path run_dir = arguments.target.run_dir();
  admin_call(run_dir, "drain", {{"on", !arguments.undo}});
  if (arguments.undo) return;
  const Json status = wait_for(
      {{.name = "this node", .has_obeyed = true}},
      [&](const DrainOrders&) { return Json::array({admin_call(run_dir, "status")}); }, arguments);
  fmt::print("The node hosts nothing. Jobs running on it: {}.\n", total(status, "/jobs"));
  if (!status["nodes"][0]["drain"].at("lasts"))
    fmt::print("A restart ends this drain. Name the node for one that lasts.\n");
}

void drain_listed_nodes(const Arguments& arguments) {
  const Target& target = arguments.target;
  const auto layout =
      target.dir.empty() ? std::nullopt : std::optional(ClusterLayout::open(target.dir));
  const Config config = layout ? layout->config(0) : read_config_as_client(target.config_file);
  const Nodes nodes = listed_nodes(config.names(), arguments.lists);
  const Json status = wait_for(
      nodes, layout ? over_sockets(*layout, nodes) : over_network(config, nodes), arguments);
  const std::string count = fmt::format("{} of {} nodes", nodes.size(), config.hosts.size());
  if (arguments.undo) return fmt::print("No longer drained: {}.\n", count);
  fmt::print("Drained until --undo: {}. Jobs running on them: {}.\n", count,
             total(status, "/jobs"));
}

}  // namespace

void add_drain_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("drain", "Stop nodes' lending, and wait until they host nothing");
  const auto arguments = std::make_shared<Arguments>();
  arguments->target.add_options(command);
  CLI::Option* node = command.get_option("--node");
  command.get_option("--dir")->remove_needs(node);
  command
      .add_option("NODES", arguments->lists,
                  "Such as n[001-064] or 0-63. They stay drained through restarts. Default: this "
                  "node, until it restarts")
      ->excludes(node);
  CLI::Option* undo = command.add_flag("--undo", arguments->undo, "Lend again");
  command.add_flag("--wait-for-jobs", arguments->jobs, "Wait also until no job runs on them")
      ->excludes(undo);
  command.callback([arguments, node] {
    if (!arguments->lists.empty()) return drain_listed_nodes(*arguments);
    if (!arguments->target.dir.empty() && node->empty())
      throw CLI::RequiresError("--dir", "--node or a list of nodes");
    drain_own_node(*arguments);
  });
}

}  // namespace pagelend
