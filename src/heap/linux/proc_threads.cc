#include "heap/linux/proc_threads.h"

#include <fmt/format.h>
#include <linux/kcmp.h>
#include <sys/syscall.h>

#include <algorithm>
#include <fstream>
#include <iterator>
#include <map>

#include "abi/control.h"
#include "heap/linux/mapping_lock.h"

namespace pagelend::pager {

// The kernel compares nothing with a process that hangs in exec. Such a one is asked only once, and
// counts if it runs a program of the same size.
bool shares_memory(pid_t process, pid_t thread) {
  thread_local std::map<pid_t, MappingLock> hung;
  std::erase_if(hung, [](const auto& each) { return !each.second.is_stalled(); });
  for (std::vector<pid_t> others = all_processes();;) {
    std::erase_if(others, [&](pid_t other) { return other == process || hung.contains(other); });
    const auto asked = std::make_shared<std::atomic<pid_t>>();
    const MappingLock lock(MappingLock::kLongPatience);
    const std::optional<bool> shares =
        lock.attempt([=] {
              return std::ranges::any_of(others, [&](pid_t other) {
                return syscall(SYS_kcmp, thread, *asked = other, KCMP_VM, 0, 0) == 0;
              });
            })
            .now;
    if (shares == true || has_exited(thread)) return true;
    if (shares) break;
    hung.emplace(*asked, lock);
  }
  return std::ranges::any_of(hung, [thread](const auto& each) {
    return status_line(each.first, "VmExe:") == status_line(thread, "VmExe:");
  });
}

pid_t tracer_of(pid_t thread) {
  return static_cast<pid_t>(std::strtol(status_line(thread, "TracerPid:").c_str(), nullptr, 10));
}

bool has_foreign_tracer(pid_t thread) {
  const pid_t tracer = tracer_of(thread);
  const bool is_ours = access(fmt::format("/proc/self/task/{}", tracer).c_str(), F_OK) == 0;
  return tracer != 0 && !is_ours && !has_exited(tracer);
}

bool helps_agent(pid_t thread) { return status_line(thread, "Name:\t") == job::kHelpersName; }

// The agent's thread has the helpers' name while it starts them.
bool has_one_thread_beside(pid_t process, pid_t agent) {
  const std::vector<pid_t> threads = threads_of(process);
  const auto is_programs = [agent](pid_t each) { return each != agent && !helps_agent(each); };
  return threads.size() <= 1 + job::kMostEvictingThreads &&
         std::ranges::count_if(threads, is_programs) == 1;
}

bool has_exited(pid_t thread) {
  const std::string state = status_line(thread, "State:\t");
  return state.empty() || state.starts_with('Z') || state.starts_with('X');
}

std::optional<long> sleeping_call(pid_t thread) {
  long call = 0;
  if (std::ifstream(fmt::format("/proc/{}/syscall", thread)) >> call) return call;
  return std::nullopt;
}

std::string sleeping_place(pid_t thread) {
  std::string place;
  std::ifstream(fmt::format("/proc/{}/wchan", thread)) >> place;
  return place == "0" ? "" : place;
}

// The last two words are the stack pointer and the program counter.
uintptr_t stack_pointer_of(pid_t thread) {
  std::ifstream text(fmt::format("/proc/{}/syscall", thread));
  const std::vector<std::string> words(std::istream_iterator<std::string>(text), {});
  return words.size() < 3 ? 0 : std::strtoull(words.end()[-2].c_str(), nullptr, 16);
}

}  // namespace pagelend::pager
