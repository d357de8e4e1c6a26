#include "os/kernel_features.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <iterator>

#include "abi/userfaultfd.h"
#include "os/fd.h"

namespace pagelend::kernel {
namespace {

// The requests below are all invalid. A kernel that knows one fails it in another way.
bool fails_with(int error, long result) { return result < 0 && errno == error; }

bool lacks_call(long number) { return fails_with(ENOSYS, syscall(number, -1, -1, -1)); }

bool lacks_fault_device() {
  std::ifstream drivers("/proc/misc");
  const std::istream_iterator<std::string> first(drivers);
  const std::istream_iterator<std::string> end;
  return first != end && std::find(first, end, "userfaultfd") == end;
}

bool lacks_moves() {
  const Fd faults(static_cast<int>(syscall(SYS_userfaultfd, O_CLOEXEC | UFFD_USER_MODE_ONLY)));
  uffdio_api api{.api = UFFD_API};
  return ioctl(faults.get(), UFFDIO_API, &api) == 0 &&
         fails_with(EINVAL, ioctl(faults.get(), agent::kMoveIoctl, nullptr));
}

bool lacks_peer_pidfd() {
  constexpr int kPeerPidfd = 77;
  const Fd alone(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  socklen_t bytes = 0;
  return fails_with(ENOPROTOOPT, getsockopt(alone.get(), SOL_SOCKET, kPeerPidfd, nullptr, &bytes));
}

bool lacks_file(const char* path) { return fails_with(ENOENT, access(path, F_OK)); }

const char* lacks_for_any_job() {
  if (lacks_call(SYS_pidfd_open)) return "pidfd_open";
  if (lacks_call(SYS_pidfd_getfd)) return "pidfd_getfd";
  return lacks_call(SYS_close_range) ? "close_range" : nullptr;
}

}  // namespace

const char* lacks_for_agent() {
  if (const char* feature = lacks_for_any_job()) return feature;
  if (lacks_fault_device()) return "/dev/userfaultfd";
  if (lacks_moves()) return "UFFDIO_MOVE";
  return lacks_peer_pidfd() ? "SO_PEERPIDFD" : nullptr;
}

const char* lacks_for_swap() {
  if (const char* feature = lacks_for_any_job()) return feature;
  if (lacks_call(SYS_fsopen)) return "fsopen";
  return lacks_file("/proc/swaps") ? "CONFIG_SWAP" : lacks_for_mount();
}

const char* lacks_for_mount() { return lacks_file("/dev/fuse") ? "/dev/fuse" : nullptr; }

const char* advice_without_agent() {
  return lacks_for_swap() == nullptr
             ? "upgrade to Linux 6.8 or later, or turn kernel swap on (pagelend swap on, or "
               "pagelend-swap.service)"
             : "upgrade to Linux 6.8 or later. Until then, the node can only lend and serve mounts";
}

}  // namespace pagelend::kernel
