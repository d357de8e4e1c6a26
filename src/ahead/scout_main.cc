// pagelend-scout PROCESS THREAD USER BYTES: started by a node, which talks to it on its standard
// input. Its standard output is a pidfd of the process. Then come its runner's socket and the
// process's PresenceMap.

#include <linux/capability.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <string>

#include "ahead/scout/cgroups.h"
#include "ahead/scout/job_thread.h"
#include "ahead/scout/sandbox.h"
#include "ahead/scout/scout.h"
#include "os/notice.h"
#include "os/process_handle.h"

namespace pagelend::ahead {
namespace {

constexpr int kRunnerSocket = 3;
constexpr int kPresenceMap = 4;

void tell(auto news) { send(STDIN_FILENO, &news, sizeof news, MSG_DONTWAIT | MSG_NOSIGNAL); }

[[noreturn]] void refuse(Refusal why) {
  tell(why);
  _exit(1);
}

// Memory that the scout has by now stays the node's. A node in a container may have no way to
// change cgroups, and its jobs are still far better off with scouts.
void charge_to_job(pid_t process) {
  try {
    if (!share_cpu_cgroups(process)) refuse(Refusal::few_tasks);
  } catch (const std::system_error& error) {
    (void)std::fprintf(stderr, "pagelend-scout: the node pays for this scout: %s\n", error.what());
  }
}

// Opened with CAP_SYS_ADMIN, it would show physical addresses.
Fd open_pagemap(pid_t process, pid_t thread) {
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> before{};
  must(syscall(SYS_capget, &header, before.data()), "capget");
  auto lesser = before;
  lesser[0].effective &= ~(1U << CAP_SYS_ADMIN);
  must(syscall(SYS_capset, &header, lesser.data()), "capset");
  Fd pagemap = open_thread_file(process, thread, "pagemap");
  must(syscall(SYS_capset, &header, before.data()), "capset");
  return pagemap;
}

// A runner is an orphan. The first process of a container would inherit it, and might take its
// status for that of its own child. That is ruled out only if the job's keeper comes first.
bool would_go_to_first_of_container(pid_t process) {
  const auto depth = [](pid_t each) {
    return std::ranges::count(status_line(each, "NSpid:"), '\t');
  };
  const auto own_depth = depth(process);
  if (own_depth == depth(getpid())) return false;
  while (depth(process) == own_depth && status_line(process, "Name:\t") != kKeeperName)
    process = parent_of(process);
  return depth(process) != own_depth;
}

[[noreturn]] void serve(pid_t process, pid_t own_id, uid_t user, size_t data_bytes) {
  closefrom(kPresenceMap + 1);
  const pid_t thread = find_thread(process, own_id);
  Fd memory = open_thread_file(process, thread, "mem");
  Fd pagemap = open_pagemap(process, thread);
  const int memory_fd = memory.get();
  const int pagemap_fd = pagemap.get();
  JobMemory job(std::move(memory), std::move(pagemap));
  const FaultSampler sampler(thread, job);
  // Opened last, this also shows that the id had not passed to another process's thread.
  const Fd maps = open_thread_file(process, thread, "maps");
  const ProcessHandle handle(Fd(STDOUT_FILENO), process, user);
  if (!handle.look_inside([](pid_t /*thread*/) { return true; })) _exit(1);
  if (maps_a_device(maps) || would_go_to_first_of_container(process)) refuse(Refusal::no_runner);
  charge_to_job(process);
  Runner runner(kRunnerSocket, kPresenceMap);
  tell(RunnerNews{});
  const std::optional<pid_t> started = runner.await_start();
  if (!started) refuse(Refusal::no_runner);
  tell(RunnerNews{*started});
  Scout scout(STDIN_FILENO, job, runner, maps, sampler, data_bytes);
  // The job can write in the span, so nothing there is read before this.
  enter_sandbox(STDIN_FILENO, runner.listener(), runner.file(),
                {memory_fd, pagemap_fd, maps.get()});
  scout.serve();
  _exit(0);
}

}  // namespace
}  // namespace pagelend::ahead

int main(int argc, char** argv) {
  try {
    if (argc != 5) throw std::runtime_error("only a pagelend node starts this program");
    pagelend::ahead::serve(std::stoi(argv[1]), std::stoi(argv[2]), std::stoul(argv[3]),
                           std::stoul(argv[4]));
  } catch (const std::exception& error) {
    const auto* failure = dynamic_cast<const std::system_error*>(&error);
    const bool thread_has_ended =
        failure != nullptr && (failure->code() == std::errc::no_such_process ||
                               failure->code() == std::errc::no_such_file_or_directory);
    if (thread_has_ended) return 1;
    (void)std::fprintf(stderr, "pagelend-scout: %s\n", error.what());
    pagelend::ahead::refuse(pagelend::ahead::Refusal::cannot_watch);
  }
}
