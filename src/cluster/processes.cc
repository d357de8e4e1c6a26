#include "cluster/processes.h"

#include <algorithm>
#include <csignal>
#include <fstream>
#include <functional>
#include <map>
#include <set>
#include <sstream>
#include <thread>

#include "os/fd.h"

namespace pagelend {
namespace {

namespace fs = std::filesystem;

/// A thread that waits for a page inside a system call does not stop, though it cannot run either.
constexpr Duration kStopTimeout = 200ms;
constexpr Duration kExitTimeout = 60s;
/// How long to wait for init to reap the dead. In some containers it never does.
constexpr Duration kReapTimeout = 200ms;

struct Process {
  /// As in ps, or 0 if there is no such process.
  char state = 0;
  pid_t parent = 0;
  int threads = 0;

  bool stopped() const { return state == 'T' || state == 't'; }
  /// A process keeps its files open until its last thread has gone.
  bool ended() const { return state == 0 || state == 'X' || (state == 'Z' && threads <= 1); }
};

Process look_at(pid_t pid) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), line, '\0');
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  Process process;
  fields >> process.state >> process.parent;
  std::string skipped;
  for (int field = 5; field < 20; ++field) fields >> skipped;
  fields >> process.threads;
  return process;
}

bool has_any_of(pid_t pid, const std::set<std::string>& variables) {
  std::ifstream environment(fmt::format("/proc/{}/environ", pid));
  for (std::string variable; std::getline(environment, variable, '\0');) {
    if (variables.contains(variable)) return true;
  }
  return false;
}

std::set<pid_t> find_processes(const ClusterLayout& layout, const std::vector<size_t>& nodes) {
  std::set<std::string> marks;
  std::vector<pid_t> unvisited;
  for (const size_t node : nodes) {
    marks.insert(fmt::format("{}={}", kRunDirVariable, layout.run_dir(node).native()));
    if (const auto daemon = layout.pid(node)) unvisited.push_back(*daemon);
  }
  std::map<pid_t, std::vector<pid_t>> children;
  for (const fs::directory_entry& entry : fs::directory_iterator("/proc")) {
    const auto pid = static_cast<pid_t>(std::strtol(entry.path().filename().c_str(), nullptr, 10));
    const Process process = pid > 0 ? look_at(pid) : Process{};
    if (process.ended()) continue;
    children[process.parent].push_back(pid);
    if (has_any_of(pid, marks)) unvisited.push_back(pid);
  }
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
    std::erase_if(pids, [&](pid_t pid) { return reached(look_at(pid)); });
    if (pids.empty() || Time::clock::now() > deadline) return pids;
    std::this_thread::sleep_for(1ms);
  }
}

/// Looks again until no new process turns up, since a job may be forking.
std::set<pid_t> freeze(const ClusterLayout& layout, const std::vector<size_t>& nodes) {
  std::set<pid_t> frozen;
  while (true) {
    std::set<pid_t> fresh = find_processes(layout, nodes);
    std::erase_if(fresh, [&](pid_t pid) { return !frozen.insert(pid).second; });
    if (fresh.empty()) return frozen;
    for (const pid_t pid : fresh) send_signal(pid, SIGSTOP);
    await(fresh, kStopTimeout,
          [](const Process& process) { return process.stopped() || process.ended(); });
  }
}

}  // namespace

void stop_processes(const ClusterLayout& layout, const std::vector<size_t>& nodes) {
  freeze(layout, nodes);
}

void continue_processes(const ClusterLayout& layout, const std::vector<size_t>& nodes) {
  for (const pid_t pid : find_processes(layout, nodes)) send_signal(pid, SIGCONT);
}

void kill_processes(const ClusterLayout& layout, const std::vector<size_t>& nodes) {
  const std::set<pid_t> victims = freeze(layout, nodes);
  for (const pid_t pid : victims) send_signal(pid, SIGKILL);
  const auto left = await(victims, kExitTimeout, std::mem_fn(&Process::ended));
  if (!left.empty())
    throw std::runtime_error(fmt::format("process {} does not end", *left.begin()));
  await(victims, kReapTimeout, [](const Process& process) { return process.state == 0; });
}

bool is_stopped(pid_t pid) { return look_at(pid).stopped(); }

}  // namespace pagelend
