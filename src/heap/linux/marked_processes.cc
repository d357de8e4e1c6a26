#include "heap/linux/marked_processes.h"

#include <algorithm>
#include <bit>
#include <thread>

#include "heap/linux/datagrams.h"
#include "os/hung_processes.h"
#include "os/job_mark.h"
#include "os/process_handle.h"
#include "os/stopped_processes.h"

namespace pagelend::pager {
namespace {

constexpr Duration kLongestExec = 2s;
constexpr int kMaxRounds = 16;

// An environment reads as empty if its program is replaced meanwhile, or has yet to be loaded.
bool has_entry(const ProcessHandle& process, const std::string& entry) {
  const Time give_up = Time::clock::now() + kLongestExec;
  for (int empty = 0; empty < kMaxRounds && process.is_alive() && Time::clock::now() < give_up;) {
    const std::vector<std::string> entries = process.look_inside(environment_of);
    if (!entries.empty()) return std::ranges::count(entries, entry) > 0;
    process.look(stat_of).has_program ? void(++empty) : std::this_thread::sleep_for(1ms);
  }
  return false;
}

}  // namespace

uint64_t mark_for(const job::Token& token) {
  return job_mark_for(std::bit_cast<std::array<uint64_t, 2>>(token)[0]);
}

void kill_all_marked(const job::Token& token, uid_t user) {
  const std::string entry = fmt::format("{}={}", job::kTokenVariable, to_text(token));
  const auto is_jobs = [entry, mark = mark_for(token), user](pid_t pid) {
    const ProcessHandle process(open_process(pid), pid, user);
    return process.is_users(pid) && (job_mark_of(pid) == mark || has_entry(process, entry));
  };
  StoppedProcesses job(user);
  job.stop([&] { return select_unless_hung(all_processes(), is_jobs); });
  job.kill();
}

}  // namespace pagelend::pager
