#include "cluster/launch.h"

#include <fcntl.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <map>
#include <thread>

#include "admin/client.h"
#include "cluster/processes.h"
#include "config/host_list.h"
#include "os/detached.h"

namespace pagelend {
namespace {

constexpr Duration kStartTimeout = 120s;

pid_t spawn_daemon(const ClusterLayout& layout, size_t node) {
  const Fd nothing(must(open("/dev/null", O_RDONLY | O_CLOEXEC), "cannot open /dev/null"));
  constexpr int kAppend = O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC;
  const Fd log(
      must(open(layout.log_file(node).c_str(), kAppend, 0600), "cannot start node {}", node));
  setenv(kRunDirVariable, layout.run_dir(node).c_str(), 1);
  return start_detached({"cluster", "node", "--dir", layout.dir(), std::to_string(node)}, environ,
                        nothing, log);
}

std::string last_line_of(const std::filesystem::path& file) {
  std::ifstream lines(file);
  std::string last;
  for (std::string line; std::getline(lines, line);) last = line;
  return last;
}

/// Asks the nodes for their status until `ready` holds of each. Calls `between` after each round.
void await(const ClusterLayout& layout, std::vector<size_t> nodes, std::string_view failure,
           const std::function<bool(const Json&)>& ready, const std::function<void()>& between) {
  const Time deadline = Time::clock::now() + kStartTimeout;
  while (true) {
    const auto answers = admin_call_all(layout.requests(nodes, "status"), 1s);
    std::vector<size_t> late;
    for (size_t i = 0; i < nodes.size(); ++i) {
      if (!answers[i].error.empty() || !ready(answers[i].result)) late.push_back(nodes[i]);
    }
    nodes = std::move(late);
    if (nodes.empty()) return;
    between();
    if (Time::clock::now() > deadline) {
      throw std::runtime_error(fmt::format("nodes {} {}: see {}", fold_numbers(nodes), failure,
                                           layout.log_file(nodes.front()).native()));
    }
    std::this_thread::sleep_for(10ms + nodes.size() * 200us);
  }
}

}  // namespace

void launch_nodes(const ClusterLayout& layout, const std::vector<size_t>& nodes) {
  layout.link();
  std::map<pid_t, size_t> started;
  const auto check_alive = [&] {
    const auto dead = started.find(waitpid(-1, nullptr, WNOHANG));
    if (dead == started.end()) return;
    const std::filesystem::path log = layout.log_file(dead->second);
    throw std::runtime_error(fmt::format("node {} did not start. {} ends with:\n{}", dead->second,
                                         log.native(), last_line_of(log)));
  };
  try {
    for (const size_t node : nodes) started.emplace(spawn_daemon(layout, node), node);
    await(layout, nodes, "do not answer", [](const Json&) { return true; }, check_alive);
  } catch (const std::exception&) {
    // Jobs that wait for a daemon may yet get one.
    for (const auto& [pid, node] : started) {
      if (waitpid(pid, nullptr, WNOHANG) != 0) continue;
      kill(pid, SIGKILL);
      waitpid(pid, nullptr, 0);
    }
    throw;
  }
}

void await_common_plan(const ClusterLayout& layout) {
  const auto counts_all = [&](const Json& status) { return status.at("members") >= layout.size(); };
  await(layout, layout.all_nodes(), "have not joined the others", counts_all, [] {});
}

}  // namespace pagelend
