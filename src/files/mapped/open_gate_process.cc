#include "files/mapped/open_gate_process.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/fanotify.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <csignal>
#include <fstream>
#include <future>
#include <iterator>
#include <sstream>
#include <thread>

#include "heap/linux/datagrams.h"
#include "os/descriptor_limit.h"
#include "os/processes.h"
#include "os/thread_names.h"
#include "os/time_slice.h"

namespace pagelend::pager {
namespace {

constexpr Duration kMaxWait = 5s;
/// As long as the kernel lets one wait for a lease.
constexpr Duration kMaxWaitOfWriter = 45s;
/// The kernel kills the process if its loop has stood still for so long.
constexpr itimerspec kMaxStall{.it_value = {.tv_sec = 3}};
constexpr int kPulseMilliseconds = 1000;
/// Further opens pass unseen, since the kernel would refuse one for which no descriptor is left.
constexpr size_t kMaxOpens = 512;
constexpr Duration kLookInterval = 100us;
constexpr Duration kMaxTruncation = 1s;
/// The calls of 32-bit programs. Neither kind of program opens a file under the other's numbers.
constexpr long kOpen32 = 5;
constexpr long kOpenAt32 = 295;

/// An open that waits.
struct Open {
  Fd file;
  pid_t thread;
  /// Its uses count the opens.
  std::shared_ptr<void> counted;
  std::atomic<bool> is_patient = false;
};

/// The event lacks them, but the thread sleeps in its system call. 0 if they cannot be told.
uint64_t flags_of_open(pid_t thread) {
  std::string call = "running";
  std::array<uint64_t, 3> arguments{};
  for (Duration pause{}; call == "running"; pause += kLookInterval) {
    std::this_thread::sleep_for(pause);
    call.clear();
    std::ifstream(fmt::format("/proc/{}/syscall", thread)) >> call >> std::hex >> arguments[0] >>
        arguments[1] >> arguments[2];
  }
  switch (std::strtol(call.c_str(), nullptr, 10)) {
    case SYS_open:
    case kOpen32:
      return arguments[1];
    case SYS_creat:
      return O_WRONLY;
    case SYS_openat:
    case kOpenAt32:
    case SYS_open_by_handle_at:
      return arguments[2];
    case SYS_openat2: {
      uint64_t flags = 0;
      const iovec ours{&flags, sizeof flags};
      const iovec theirs{reinterpret_cast<void*>(arguments[2]), sizeof flags};
      process_vm_readv(thread, &ours, 1, &theirs, 1, 0);
      return flags;
    }
    default:
      return 0;
  }
}

std::vector<uint32_t> ids_of(pid_t thread, std::string_view name) {
  std::istringstream line(status_line(thread, name));
  return {std::istream_iterator<uint32_t>(line), {}};
}

// The flags can mislead, and nobody must break the lease of a file that they may only read. These
// raw calls change this thread alone.
bool take_rights_of(pid_t thread) {
  const auto users = ids_of(thread, "Uid:");
  const auto groups = ids_of(thread, "Gid:");
  const auto others = ids_of(thread, "Groups:");
  if (users.empty() || groups.empty() || syscall(SYS_setgroups, others.size(), others.data()) != 0)
    return false;
  syscall(SYS_setfsgid, groups.back());
  syscall(SYS_setfsuid, users.back());
  return syscall(SYS_setfsuid, -1) == users.back();
}

/// Gives a writer's descriptor if the open is about to empty the file.
Fd await_leases(Open& theirs) {
  const uint64_t flags = flags_of_open(theirs.thread);
  const bool only_reads = (flags & O_ACCMODE) == O_RDONLY;
  if (only_reads && (flags & O_TRUNC) == 0) return {};
  if (status_line(theirs.thread, "Name:\t") == kOpenGateName || !take_rights_of(theirs.thread))
    return {};
  theirs.is_patient = only_reads || (flags & O_NONBLOCK) == 0;
  // O_ACCMODE breaks a lease but gives no access, so no watcher takes its close for a writer's.
  // Unlike a true writer, an open that only empties does not keep new leases out by itself.
  Fd writer(open(fmt::format("/proc/self/fd/{}", theirs.file.get()).c_str(),
                 only_reads ? O_WRONLY : O_ACCMODE));
  return only_reads ? std::move(writer) : Fd();
}

void allow(int file) {
  const fanotify_response response{.fd = file, .response = FAN_ALLOW};
  std::ignore = write(kOpenGateGroup, &response, sizeof response);
}

std::pair<time_t, long> ctime_of(int file) {
  struct stat status{};
  fstat(file, &status);
  return {status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
}

// Whatever can hang has a thread of its own.
void serve(const std::shared_ptr<Open>& open) try {
  const int file = open->file.get();
  std::packaged_task task([open] { return await_leases(*open); });
  std::future<Fd> result = task.get_future();
  std::thread(std::move(task)).detach();
  result.wait_for(kMaxWait);
  const auto status = result.wait_for(open->is_patient ? kMaxWaitOfWriter - kMaxWait : 0s);
  const Fd writer = status == std::future_status::ready ? result.get() : Fd();
  if (!writer) return allow(file);
  // No job can lease the file anew until the open has done its work.
  const auto before = ctime_of(file);
  allow(file);
  const Time deadline = Time::clock::now() + kMaxTruncation;
  while (ctime_of(file) == before && Time::clock::now() < deadline)
    std::this_thread::sleep_for(kLookInterval);
} catch (const std::system_error&) {
  allow(open->file.get());
}

void hear_open(const std::shared_ptr<void>& count, size_t most) {
  fanotify_event_metadata event{};
  if (read(kOpenGateGroup, &event, sizeof event) != sizeof event || event.fd < 0) return;
  const auto open = std::make_shared<Open>(Fd(event.fd), event.pid, count);
  try {
    std::cmp_less(count.use_count(), most) ? std::thread(serve, open).detach() : allow(event.fd);
  } catch (const std::system_error&) {
    allow(event.fd);
  }
}

/// Negative if the daemon has gone without sending one.
int receive_group() {
  const std::optional<Parcel> parcel = receive_parcel(kOpenGateLink);
  if (parcel && dup2(parcel->fd.get(), kOpenGateGroup) < 0) _exit(1);
  return parcel ? kOpenGateGroup : -1;
}

}  // namespace

void run_open_gate() {
  setsid();
  prctl(PR_SET_NAME, kOpenGateName);
  close_range(STDERR_FILENO, ~0U, 0);
  ask_for_short_time_slices();
  const size_t most = std::min(kMaxOpens, raise_descriptor_limit() / 8);

  sigevent death{};
  death.sigev_notify = SIGEV_SIGNAL;
  death.sigev_signo = SIGKILL;
  timer_t stall{};
  if (timer_create(CLOCK_MONOTONIC, &death, &stall) != 0) _exit(1);
  timer_settime(stall, 0, &kMaxStall, nullptr);
  if (dup2(STDOUT_FILENO, kOpenGateLink) < 0) _exit(1);

  const auto count = std::make_shared<bool>();
  std::array<pollfd, 2> ready{{{STDIN_FILENO, POLLIN}, {kOpenGateLink, POLLIN}}};
  // An open that waits would get past the next daemon's gate too.
  while (ready[0].fd >= 0 || count.use_count() > 1) {
    timer_settime(stall, 0, &kMaxStall, nullptr);
    poll(ready.data(), ready.size(), kPulseMilliseconds);
    if (ready[0].revents != 0) ready[0].fd = -1;
    if (ready[1].revents == 0) continue;
    ready[1].fd == kOpenGateGroup ? hear_open(count, most) : void(ready[1].fd = receive_group());
  }
  _exit(0);
}

}  // namespace pagelend::pager
