#include "cluster/launch.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <map>
#include <thread>

#include "admin/client.h"
#include "cluster/processes.h"
#include "config/host_list.h"
#include "os/fd.h"

namespace pagelend {
namespace {

constexpr Duration kStartTimeout = 120s;

/// In a session of its own, with none of the caller's descriptors, so that a caller who reads our
/// output to its end is not kept waiting.
pid_t spawn_daemon(const ClusterLayout& layout, size_t node) {
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, layout.log_file(node).c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0600);
  posix_spawn_file_actions_adddup2(&files, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  posix_spawn_file_actions_addchdir_np(&files, "/");
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);

  std::vector<std::string> words{std::filesystem::read_symlink("/proc/self/exe"),
                                 "cluster",
                                 "node",
                                 "--dir",
                                 layout.dir(),
                                 std::to_string(node)};
  std::vector<char*> arguments(words.size() + 1);
  std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });
  setenv(kRunDirVariable, layout.run_dir(node).c_str(), 1);
  pid_t pid = 0;
  errno = posix_spawn(&pid, arguments[0], &files, &attributes, arguments.data(), environ);
  const int result = errno == 0 ? pid : -1;
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  return must(result, "cannot start node {}", node);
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
