#include "os/process_handle.h"

#include <elf.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/nsfs.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <fstream>
#include <iterator>
#include <sstream>

#include "os/kernel_features.h"

namespace pagelend {
namespace {

/// The first version of `struct pidfd_info`, with what PIDFD_INFO_EXIT of Linux 6.15 asks for.
struct PidfdInfo {
  static constexpr uint64_t kExit = 8;

  uint64_t mask = kExit;
  std::array<uint32_t, 13> ids{};
  int32_t exit_status = 0;
};

Fd open_file(pid_t thread, const char* name, int flags = O_RDONLY) {
  return Fd(open(fmt::format("/proc/{}/{}", thread, name).c_str(), flags | O_CLOEXEC));
}

// Whoever makes a user namespace has all rights over its processes, whatever their ids.
bool is_in_namespace_of(pid_t thread, uid_t user) {
  bool is_users = false;
  Fd space = open_file(thread, "ns/user");
  while (Fd parent{ioctl(space.get(), NS_GET_PARENT)}) {
    uid_t owner = 0;
    is_users = ioctl(space.get(), NS_GET_OWNER_UID, &owner) == 0 && owner == user;
    space = std::move(parent);
  }
  return is_users;
}

// The kernel says so of a program that is setuid or setgid, or has capabilities.
bool has_started_with_more_rights(pid_t thread) {
  const Fd vector = open_file(thread, "auxv");
  for (Elf64_auxv_t entry{}; read(vector.get(), &entry, sizeof entry) == sizeof entry;) {
    if (entry.a_type == AT_SECURE) return entry.a_un.a_val != 0;
  }
  return true;
}

// The number is another's only once the peer has died, and its end of the socket has then closed.
// A peer that has passed that end on gains nothing, since only its user's processes are touched.
Fd pidfd_by_number(int socket, pid_t peer) {
  Fd pidfd(static_cast<int>(syscall(SYS_pidfd_open, peer, 0)));
  if (!pidfd && (errno == EMFILE || errno == ENFILE || errno == ENOMEM)) must(-1, "pidfd_open");
  pollfd closed{.fd = socket};
  return poll(&closed, 1, 0) == 0 ? std::move(pidfd) : Fd();
}

}  // namespace

ProcessHandle ProcessHandle::peer_of(int socket) {
  ucred peer{};
  socklen_t bytes = sizeof peer;
  must(getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &bytes), "SO_PEERCRED");
  if (!kernel::has_peer_pidfd()) return {pidfd_by_number(socket, peer.pid), peer.pid, peer.uid};
  int pidfd = -1;
  bytes = sizeof pidfd;
  // Kernels differ in how they say that the process has gone.
  const int result = getsockopt(socket, SOL_SOCKET, kernel::kPeerPidfd, &pidfd, &bytes);
  if (errno == EMFILE || errno == ENFILE || errno == ENOMEM) must(result, "SO_PEERPIDFD");
  return {Fd(pidfd), peer.pid, peer.uid};
}

void ProcessHandle::pass_to(uid_t user) {
  const auto is_theirs = [user](pid_t thread) {
    std::istringstream ids(status_line(thread, "Uid:\t"));
    const bool has_id = std::count(std::istream_iterator<uid_t>(ids), {}, user) > 0;
    return (has_id || is_in_namespace_of(thread, user)) && !has_started_with_more_rights(thread);
  };
  if (user != user_ && look(is_theirs)) user_ = user;
}

void ProcessHandle::set_agent_thread(pid_t own_id) const {
  const std::vector<pid_t> threads = threads_of(pid_);
  // It is usually among the newest.
  const auto found = std::ranges::find(threads.rbegin(), threads.rend(), own_id, own_id_of);
  if (found != threads.rend() && !has_gone()) shared_->agent_thread = *found;
}

// Nothing is known of a process that /proc does not show, as from another PID namespace.
ProcessHandle::Life ProcessHandle::life() const {
  const pid_t thread = live_thread();
  const bool is_alive = thread != 0 ? has_memory(thread) : threads_of(pid_).empty();
  if (has_gone()) return Life::gone;
  return is_alive ? Life::alive : Life::dying;
}

void ProcessHandle::kill() const {
  if (is_users(pid_)) syscall(SYS_pidfd_send_signal, fd(), SIGKILL, nullptr, 0);
}

// The pid is the process's own until that has been reaped, and from then on the pidfd knows.
std::optional<int> ProcessHandle::exit_status() const {
  std::optional<int> shown;
  if (std::ranges::none_of(threads_of(pid_), [this](pid_t each) { return has_memory(each); }))
    shown = stat_of(pid_).exit_status;
  if (syscall(SYS_pidfd_send_signal, fd(), 0, nullptr, 0) == 0) return shown;
  PidfdInfo info;
  const bool is_known =
      ioctl(fd(), _IOWR(0xff, 11, PidfdInfo), &info) == 0 && (info.mask & PidfdInfo::kExit) != 0;
  return is_known ? std::optional(info.exit_status) : std::nullopt;
}

Fd ProcessHandle::open(const char* name, int flags) const {
  return look_inside([&](pid_t thread) { return open_file(thread, name, flags); });
}

// A process that has only made itself undumpable is still its user's.
bool ProcessHandle::may_enter(pid_t thread) const {
  return belongs_to(thread, user_) || (is_users(thread) && !has_started_with_more_rights(thread));
}

bool ProcessHandle::has_gone() const {
  pollfd ended{.fd = fd(), .events = POLLIN};
  return ended.fd < 0 || poll(&ended, 1, 0) > 0;
}

bool ProcessHandle::has_memory(pid_t thread) const {
  size_t pages = 0;
  std::ifstream(fmt::format("/proc/{}/task/{}/statm", pid_, thread)) >> pages;
  return pages > 0;
}

// The first thread may have exited, and then shows no memory.
pid_t ProcessHandle::live_thread() const {
  if (agent_thread() != 0) return agent_thread();
  const std::vector<pid_t> threads = threads_of(pid_);
  const auto found = std::ranges::find_if(threads, [this](pid_t each) { return has_memory(each); });
  return found != threads.end() ? *found : 0;
}

bool ProcessHandle::is_users(pid_t thread) const {
  return user_ == 0 || status_line(thread, "Uid:\t") == fmt::format("{0}\t{0}\t{0}\t{0}", user_) ||
         is_in_namespace_of(thread, user_);
}

Fd ProcessHandle::descriptor(int number) const {
  return Fd(static_cast<int>(syscall(SYS_pidfd_getfd, fd(), number, 0)));
}

}  // namespace pagelend
