#pragma once

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <sys/wait.h>

#include <csignal>

#include "abi/control.h"
#include "fuzz/surroundings.h"
#include "heap/linux/datagrams.h"

namespace pagelend::fuzz {

/// A child process for a node to page, and to kill. It has no agent: its parent holds its
/// connection and its userfaultfd, and tells it what to do with its own memory.
class Puppet {
 public:
  /// Where nothing else is, with or without a sanitizer.
  static constexpr job::Range kHeap{0x200000000000, 0x200001000000};
  static constexpr uintptr_t kDoorbell = kHeap.end + (1U << 24U);

  // NOLINTNEXTLINE(performance-enum-size): it travels as a job::Kind.
  enum class Act : uint32_t { read, write, drop, unmap, remap, move, ring };

  explicit Puppet(const std::filesystem::path& job_socket) {
    std::array<int, 2> pair{};
    must(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, pair.data()), "socketpair");
    strings_ = Fd(pair[0]);
    const Fd other_end(pair[1]);
    sockaddr_un address{.sun_family = AF_UNIX};
    job_socket.native().copy(address.sun_path, sizeof address.sun_path - 1);
    pid_ = must(static_cast<pid_t>(syscall(SYS_fork)), "fork");
    if (pid_ == 0) live(other_end.get(), address);
    job::Message message;
    job::Datagram datagram(message, nullptr, 0);
    while (recvmsg(strings_.get(), datagram.to_receive(), MSG_CMSG_CLOEXEC) < 0) continue;
    userfault = Fd(datagram.received_fd());
    PL_CHECK(userfault);
  }
  Puppet(const Puppet&) = delete;
  Puppet& operator=(const Puppet&) = delete;
  ~Puppet() {
    kill(pid_, SIGKILL);
    while (waitpid(pid_, nullptr, 0) < 0 && errno == EINTR) continue;
  }

  /// `range` lies in kHeap. The act may never end, since it may wait for the node.
  void start(Act act, job::Range range) {
    pager::send_parcel(
        strings_.get(),
        {.kind = static_cast<job::Kind>(act), .process = range.start, .number = range.end});
    ++unfinished_;
  }
  bool is_idle() {
    while (pager::receive_parcel(strings_.get())) --unfinished_;
    return unfinished_ == 0 || errno != EAGAIN;
  }

  Fd link{socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0)};
  Fd userfault;

 private:
  // The parent has threads, so this makes system calls and nothing else.
  [[noreturn]] void live(int strings, const sockaddr_un& address) const {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    prctl(PR_SET_DUMPABLE, 1);
    const std::array<uint64_t, 4> default_action{};
    syscall(SYS_rt_sigaction, SIGSEGV, default_action.data(), nullptr, sizeof(uint64_t));
    syscall(SYS_connect, link.get(), &address, sizeof address);
    syscall(SYS_close_range, 3, strings - 1, 0);
    syscall(SYS_close_range, strings + 1, ~0U, 0);
    act(Act::remap, kHeap);
    act(Act::remap, {kDoorbell, kDoorbell + job::kOsPageBytes});
    job::Message message;
    const long fd = syscall(SYS_userfaultfd, O_CLOEXEC | O_NONBLOCK | UFFD_USER_MODE_ONLY);
    syscall(SYS_sendmsg, strings, job::Datagram(message, nullptr, 0).to_send(static_cast<int>(fd)),
            0);
    while (syscall(SYS_read, strings, &message, sizeof message) > 0) {
      act(static_cast<Act>(message.kind), {message.process, message.number});
      syscall(SYS_write, strings, &message, sizeof message);
    }
    _exit(0);
  }

  __attribute__((no_sanitize("address"))) static void act(Act what, job::Range range) {
    const auto byte_at = [](uintptr_t at) { return reinterpret_cast<volatile char*>(at); };
    if (what == Act::ring) range = {kDoorbell, kDoorbell + job::kOsPageBytes};
    const size_t bytes = range.bytes();
    if (what == Act::drop || what == Act::ring) {
      syscall(SYS_madvise, range.start, bytes, MADV_DONTNEED);
    } else if (what == Act::move) {
      syscall(SYS_mremap, range.start, bytes, bytes, MREMAP_MAYMOVE | MREMAP_FIXED,
              kHeap.end - bytes);
    } else if (what == Act::unmap) {
      syscall(SYS_munmap, range.start, bytes);
    }
    if (what == Act::remap || what == Act::move || what == Act::unmap) {
      syscall(SYS_mmap, range.start, bytes, PROT_READ | PROT_WRITE,
              MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
    }
    for (uintptr_t at = range.start; at < range.end; at += job::kOsPageBytes) {
      if (what == Act::write) *byte_at(at) = 1;
      if (what == Act::read || what == Act::ring) (void)*byte_at(at);
    }
  }

  Fd strings_;
  pid_t pid_ = 0;
  size_t unfinished_ = 0;
};

}  // namespace pagelend::fuzz
