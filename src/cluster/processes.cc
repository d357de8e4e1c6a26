#include "cluster/processes.h"

#include <algorithm>
#include <csignal>
#include <functional>
#include <map>
#include <set>
#include <thread>

#include "cluster/mounts.h"
#include "os/hung_processes.h"
#include "os/processes.h"
#include "os/thread_names.h"

namespace pagelend {
namespace {

/// A thread that waits for a page inside a system call does not stop, though it cannot run either.
constexpr Duration kStopTimeout = 200ms;
constexpr Duration kExitTimeout = 60s;
/// How long to wait for init to reap the dead. In some containers it never does.
constexpr Duration kReapTimeout = 200ms;

std::set<pid_t> find_processes(const ClusterLayout& layout, const std::vector<size_t>& nodes) {
  std::set<std::string> marks;
  std::vector<pid_t> unvisited;
  for (const size_t node : nodes) {
    marks.insert(fmt::format("{}={}", kRunDirVariable, layout.run_dir(node).native()));
    if (const auto daemon = layout.pid(node)) unvisited.push_back(*daemon);
  }
  std::map<pid_t, std::vector<pid_t>> children;
  std::vector<pid_t> living;
  for (const pid_t pid : all_processes()) {
    const ProcessStat process = stat_of(pid);
    if (process.has_ended()) continue;
    children[process.parent].push_back(pid);
    living.push_back(pid);
  }
  const auto is_marked = [marks](pid_t pid) {
    return std::ranges::any_of(environment_of(pid),
                               [&](const std::string& entry) { return marks.contains(entry); });
  };
  std::ranges::copy(select_unless_hung(living, is_marked), std::back_inserter(unvisited));
  std::set<pid_t> found;
  while (!unvisited.empty()) {
    const pid_t pid = unvisited.back();
    unvisited.pop_back();
    if (pid <= 1 || pid == getpid() || !found.insert(pid).second) continue;
    std::ranges::copy(children[pid], std::back_inserter(unvisited));
  }
  return found;
}

void send_signal(pid_t pid, int signal) {
  if (kill(pid, signal) != 0 && errno != ESRCH) must(-1, "cannot signal process {}", pid);
}

/// Returns those of which `reached` does not hold in time.
template <class Reached>
std::set<pid_t> await(std::set<pid_t> pids, Duration timeout, Reached reached) {
  const Time deadline = Time::clock::now() + timeout;
  while (true) {
    std::erase_if(pids, [&](pid_t pid) { return reached(stat_of(pid)); });
    if (pids.empty() || Time::clock::now() > deadline) return pids;
    std::this_thread::sleep_for(1ms);
  }
}

// The machine does not pause with a node, and nor do the programs that want its jobs' files.
bool guards_files(pid_t pid) {
  const std::string name = status_line(pid, "Name:\t");
  return name == kHolderName;
}

/// Looks again until no new process turns up, since a job may be forking.
std::set<pid_t> freeze(const ClusterLayout& layout, const std::vector<size_t>& nodes,
                       bool (*is_spared)(pid_t)) {
  std::set<pid_t> frozen;
  while (true) {
    std::set<pid_t> fresh = find_processes(layout, nodes);
    std::erase_if(fresh, [&](pid_t pid) { return is_spared(pid) || !frozen.insert(pid).second; });
    if (fresh.empty()) return frozen;
    for (const pid_t pid : fresh) send_signal(pid, SIGSTOP);
    await(fresh, kStopTimeout,
          [](const ProcessStat& process) { return process.is_stopped() || process.has_ended(); });
  }
}

}  // namespace

void stop_processes(const ClusterLayout& layout, const std::vector<size_t>& nodes) {
  freeze(layout, nodes, guards_files);
}

void continue_processes(const ClusterLayout& layout, const std::vector<size_t>& nodes) {
  for (const pid_t pid : find_processes(layout, nodes)) send_signal(pid, SIGCONT);
}

void kill_processes(const ClusterLayout& layout, const std::vector<size_t>& nodes) {
  const std::set<pid_t> victims = freeze(layout, nodes, [](pid_t) { return false; });
  for (const pid_t pid : victims) send_signal(pid, SIGKILL);
  remove_mounts(layout, nodes);
  const auto left = await(victims, kExitTimeout, std::mem_fn(&ProcessStat::has_ended));
  if (!left.empty())
    throw std::runtime_error(fmt::format("process {} does not end", *left.begin()));
  await(victims, kReapTimeout, [](const ProcessStat& process) { return process.state == 0; });
  // The clients of a machine's volumes die with it, and so does what it has promised them.
  for (const size_t node : nodes) {
    std::error_code ignored;
    for (const char* name : {kPromisesFile, kUnsavedFolder})
      std::filesystem::remove_all(layout.run_dir(node) / name, ignored);
  }
}

}  // namespace pagelend
