#include "files/mount/failed_jobs.h"

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <charconv>
#include <csignal>
#include <thread>

#include "files/mount/errors.h"
#include "heap/linux/datagrams.h"
#include "os/notice.h"
#include "os/processes.h"
#include "seal/file_system.h"

namespace pagelend::mount {
namespace {

/// Any program can pass for a keeper. A true one that is this late still fails its job.
constexpr Duration kPatience = 30s;
constexpr Duration kRecent = 1s;

struct JobsKeeper {
  pid_t process = 0;
  Fd notice;
  /// Its own number for it.
  int socket = -1;
};

// The process may replace a descriptor at any time, so each is examined through one of ours.
JobsKeeper as_keeper(pid_t process) {
  const std::string wanted = fmt::format("/memfd:{}", kNoticeName);
  std::error_code has_gone;
  std::filesystem::directory_iterator each(fmt::format("/proc/{}/fd", process), has_gone);
  for (; each != end(each); each.increment(has_gone)) {
    const std::string name = std::filesystem::read_symlink(*each, has_gone);
    if (!name.starts_with(wanted)) continue;
    const Fd named(open(each->path().c_str(), O_PATH | O_CLOEXEC));
    const std::string own = name_in_proc(named.get());
    if (std::filesystem::read_symlink(own, has_gone) != name) continue;
    JobsKeeper keeper{process, Fd(open(own.c_str(), O_WRONLY | O_CLOEXEC | O_NONBLOCK))};
    std::from_chars(name.data() + wanted.size(), name.data() + name.size(), keeper.socket);
    return keeper;
  }
  return {};
}

/// That thread, or else the nearest above it. It has no notice if there is none.
JobsKeeper keeper_from(pid_t thread) {
  for (pid_t above = thread; above > 1; above = parent_of(above)) {
    if (status_line(above, "Name:\t") != kKeeperName) continue;
    if (JobsKeeper keeper = as_keeper(above); keeper.notice) return keeper;
  }
  return {};
}

/// False if the thread has no keeper above it.
bool tell_keeper(pid_t thread, std::string_view reason) {
  const JobsKeeper keeper = keeper_from(parent_of(thread));
  return pwrite(keeper.notice.get(), reason.data(), reason.size(), 0) > 0 &&
         kill(keeper.process, SIGCHLD) == 0;
}

// Root's message must reach nobody but that process, which has made both ends of its socket.
bool send_pipe(const JobsKeeper& keeper, int pipe, int connection) {
  // Each has its own, since a keeper could add to it.
  const Fd cut(epoll_create1(EPOLL_CLOEXEC));
  epoll_event only_errors{};
  const Fd process = open_process(keeper.process);
  const Fd socket(static_cast<int>(syscall(SYS_pidfd_getfd, process.get(), keeper.socket, 0)));
  ucred peer{};
  socklen_t size = sizeof peer;
  return getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 &&
         peer.pid == keeper.process && pager::send_parcel(socket.get(), {}, {}, pipe) &&
         epoll_ctl(cut.get(), EPOLL_CTL_ADD, connection, &only_errors) == 0 &&
         pager::send_parcel(socket.get(), {.number = fresh_status(pipe).st_ino}, {}, cut.get());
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

void UsingJobs::add(pid_t thread) {
  {
    const std::scoped_lock lock(mutex_);
    if (const Time now = Time::clock::now(); now > forget_at_) {
      recent_.clear();
      forget_at_ = now + kRecent;
    }
    if (thread == 0 || recent_.contains(thread)) return;
  }
  if (const JobsKeeper keeper = keeper_from(thread);
      keeper.notice && !send_pipe(keeper, pipe_, connection_))
    return;
  const std::scoped_lock lock(mutex_);
  recent_.insert(thread);
}

}  // namespace pagelend::mount
