#include "heap/linux/marked_processes.h"

#include <algorithm>
#include <thread>

#include "heap/linux/datagrams.h"
#include "os/hung_processes.h"
#include "os/process_handle.h"
#include "os/stopped_processes.h"

namespace pagelend::pager {
namespace {

constexpr Duration kLongestExec = 2s;
constexpr int kMaxRounds = 16;

// An environment reads as empty if its program is replaced meanwhile, or has yet to be loaded.
bool is_marked(const ProcessHandle& process, const std::string& mark) {
  const Time give_up = Time::clock::now() + kLongestExec;
  for (int empty = 0; empty < kMaxRounds && process.is_alive() && Time::clock::now() < give_up;) {
    const std::vector<std::string> entries = process.look_inside(environment_of);
    if (!entries.empty()) return std::ranges::count(entries, mark) > 0;
    process.look(stat_of).has_program ? void(++empty) : std::this_thread::sleep_for(1ms);
  }
  return false;
}

}  // namespace

void kill_all_marked(const job::Token& token, uid_t user) {
  const std::string mark = fmt::format("{}={}", job::kTokenVariable, to_text(token));
  const auto is_jobs = [mark, user](pid_t pid) {
    const ProcessHandle process(open_process(pid), pid, user);
    return process.is_users(pid) && is_marked(process, mark);
  };
  StoppedProcesses job(user);
  job.stop([&] { return select_unless_hung(all_processes(), is_jobs); });
  job.kill();
}

}  // namespace pagelend::pager
