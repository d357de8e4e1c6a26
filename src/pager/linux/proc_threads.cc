#include "pager/linux/proc_threads.h"

#include <fmt/format.h>
#include <linux/kcmp.h>
#include <sys/syscall.h>

#include <algorithm>
#include <fstream>

namespace pagelend::pager {

std::vector<pid_t> memory_sharers(pid_t process, pid_t thread) {
  std::vector<pid_t> others = all_processes();
  std::erase_if(others, [&](pid_t other) {
    return other == process || syscall(SYS_kcmp, thread, other, KCMP_VM, 0, 0) != 0;
  });
  return others;
}

pid_t own_id_of(pid_t thread) {
  const std::string ids = "\t" + status_line(thread, "NSpid:\t");
  return static_cast<pid_t>(std::strtol(ids.c_str() + ids.rfind('\t'), nullptr, 10));
}

bool is_thread_stopped(pid_t process, pid_t own_id) {
  if (!is_stopped(process)) return false;
  const std::vector<pid_t> threads = threads_of(process);
  const auto thread = std::ranges::find(threads, own_id, own_id_of);
  return thread == threads.end() || is_stopped(*thread);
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

}  // namespace pagelend::pager
