#include "ahead/scout/runner.h"

#include <linux/seccomp.h>
#include <sys/ioctl.h>

#include "abi/protocol.h"
#include "os/processes.h"

namespace pagelend::ahead {
namespace {

/// SECCOMP_IOCTL_NOTIF_SET_FLAGS and SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP, of Linux 6.6.
constexpr unsigned long kSetFlags = SECCOMP_IOW(4, uint64_t);
constexpr uint64_t kWakeOnSameCore = 1;

}  // namespace

Runner::Runner(int socket, int presence)
    : socket_(socket), presence_(presence, sizeof(PresenceMap), PROT_READ) {
  for (const int file : {file_.get(), presence}) {
    job::Datagram datagram(hello_, nullptr, 0);
    must(sendmsg(socket, datagram.to_send(file), MSG_NOSIGNAL), "cannot pass a runner's file");
  }
}

std::optional<pid_t> Runner::await_start() {
  job::Datagram datagram(hello_, nullptr, 0);
  if (recvmsg(socket_, datagram.to_receive(), 0) != sizeof hello_) return std::nullopt;
  listener_ = Fd(datagram.received_fd());
  // The job may have sent any file, to which these requests could mean something else.
  std::array<char, 32> kind{};
  std::ignore = readlink(fmt::format("/proc/self/fd/{}", listener()).c_str(), kind.data(), 31);
  if (std::string_view(kind.data()) != "anon_inode:seccomp notify") return std::nullopt;
  ioctl(listener(), kSetFlags, kWakeOnSameCore);
  await_call();
  const auto process = std::strtol(status_line(thread_, "Tgid:").c_str(), nullptr, 10);
  if (process == 0 || clock_getcpuclockid(static_cast<pid_t>(process), &clock_) != 0) {
    return std::nullopt;
  }
  return hello_.thread;
}

int Runner::await_call() {
  seccomp_notif call{};
  // A signal may take a call back. Many in a row show that nobody is left to make one.
  for (int tries = 1000; ioctl(listener(), SECCOMP_IOCTL_NOTIF_RECV, &call) != 0; --tries) {
    if (tries == 0) throw std::system_error(ESRCH, std::generic_category(), "the runner has ended");
  }
  call_ = call.id;
  thread_ = static_cast<pid_t>(call.pid);
  return call.data.nr;
}

// A signal that comes while the runner waits only makes it call again.
bool Runner::run(uint16_t slot) {
  while (true) {
    seccomp_notif_resp answer{.id = call_, .val = slot};
    const bool has_run = ioctl(listener(), SECCOMP_IOCTL_NOTIF_SEND, &answer) == 0;
    if (const int call = await_call(); has_run) return call == kExitCall;
  }
}

Duration Runner::work() const {
  timespec time{};
  clock_gettime(clock_, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

}  // namespace pagelend::ahead
