#include "files/mount/failed_jobs.h"

#include <fcntl.h>

#include <csignal>
#include <thread>

#include "files/mount/errors.h"
#include "os/notice.h"
#include "os/processes.h"
#include "seal/file_system.h"

namespace pagelend::mount {
namespace {

/// Any program can pass for a keeper. A true one that is this late still fails its job.
constexpr Duration kPatience = 30s;

// The process may replace a descriptor at any time, so each is examined through one of ours.
Fd open_notice(pid_t keeper) {
  const std::string wanted = fmt::format("/memfd:{} (deleted)", kNoticeName);
  std::error_code has_gone;
  std::filesystem::directory_iterator each(fmt::format("/proc/{}/fd", keeper), has_gone);
  for (; each != end(each); each.increment(has_gone)) {
    if (std::filesystem::read_symlink(*each, has_gone) != wanted) continue;
    const Fd named(open(each->path().c_str(), O_PATH | O_CLOEXEC));
    const std::string own = name_in_proc(named.get());
    if (std::filesystem::read_symlink(own, has_gone) == wanted)
      return Fd(open(own.c_str(), O_WRONLY | O_CLOEXEC | O_NONBLOCK));
  }
  return {};
}

/// False if the thread has no keeper above it.
bool tell_keeper(pid_t thread, std::string_view reason) {
  for (pid_t above = parent_of(thread); above > 1; above = parent_of(above)) {
    const Fd notice = status_line(above, "Name:\t") == kKeeperName ? open_notice(above) : Fd();
    if (notice && pwrite(notice.get(), reason.data(), reason.size(), 0) > 0)
      return kill(above, SIGCHLD) == 0;
  }
  return false;
}

}  // namespace

void end_job_of(pid_t thread, std::string_view reason) try {
  // The zero ends it, if another's longer reason lies behind.
  if (thread == 0 || !tell_keeper(thread, std::string(reason) + '\0')) return;
  const WaitForOthers waiting(EIO);
  const Time give_up = Time::clock::now() + kPatience;
  while (parent_of(thread) != 0 && !is_killed(thread) && Time::clock::now() < give_up)
    std::this_thread::sleep_for(10ms);
} catch (const std::system_error&) {
  return;  // Too many wait already.
}

// Any fatal signal shows as this one in each of the process's threads.
bool is_killed(pid_t thread) {
  const std::string pending = "0" + status_line(thread, "SigPnd:\t");
  return (std::stoull(pending, nullptr, 16) & 1U << (SIGKILL - 1U)) != 0;
}

}  // namespace pagelend::mount
