#include "os/stopped_processes.h"

#include <sys/syscall.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "os/process_handle.h"

namespace pagelend {
namespace {

constexpr Duration kLookInterval = 100us;
/// Somebody outside may keep continuing them.
constexpr size_t kMaxRounds = 16;

bool is_running(pid_t process) {
  return std::ranges::any_of(threads_of(process), [](pid_t thread) {
    return status_line(thread, "State:\t").starts_with('R');
  });
}

}  // namespace

void stop_threads_of(pid_t process) {
  for (const pid_t thread : threads_of(process)) syscall(SYS_tgkill, process, thread, SIGSTOP);
}

StoppedProcesses::StoppedProcesses(uid_t user)
    : admits_([user](pid_t pid) { return ProcessHandle({}, pid, user).is_users(pid); }) {}

bool StoppedProcesses::add(std::vector<pid_t> processes, size_t most) {
  std::ranges::reverse(processes);
  while (!processes.empty()) {
    const pid_t process = processes.back();
    processes.pop_back();
    if (!seen_.insert(process).second) continue;
    if (seen_.size() > most) return false;
    if (signal(process, SIGSTOP)) {
      stopped_.push_back(process);
      stop_threads_of(process);
    }
    const std::vector<pid_t> children = listed_children_of(process);
    processes.insert(processes.end(), children.rbegin(), children.rend());
  }
  return true;
}

bool StoppedProcesses::stop(const std::function<std::vector<pid_t>()>& list, Duration patience,
                            size_t most) {
  if (!add(list(), most)) return false;
  const Time give_up = Time::clock::now() + patience;
  for (size_t round = 0, next = 0; round < kMaxRounds && next < stopped_.size(); ++round) {
    for (const size_t end = stopped_.size(); next < end; ++next) {
      while (Time::clock::now() < give_up && is_running(stopped_[next]))
        std::this_thread::sleep_for(kLookInterval);
      if (!add(listed_children_of(stopped_[next]), most)) return false;
    }
    if (!add(list(), most)) return false;
  }
  return true;
}

// Children go first, since the kernel continues a process group that has lost its parent.
void StoppedProcesses::kill() const {
  std::for_each(stopped_.rbegin(), stopped_.rend(), [this](pid_t each) { signal(each, SIGKILL); });
}

bool StoppedProcesses::signal(pid_t process, int number) const {
  const Fd handle = open_process(process);
  return process != getpid() && admits_(process) &&
         syscall(SYS_pidfd_send_signal, handle.get(), number, nullptr, 0) == 0;
}

}  // namespace pagelend
