// Preloaded into a daemon. It logs each new record of the bytes that go back to the kernel in a
// turn of the loop, and the length of every discard that it hears of. While the file HELD_SEARCHES
// names exists, no search for a process's pages ends.

#include <linux/userfaultfd.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>
#include <iostream>
#include <span>
#include <string>

namespace {

thread_local size_t in_this_turn = 0;
thread_local size_t most = 0;

bool has_name(int fd, const char* end) {
  std::error_code unknown;
  return std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(fd), unknown)
      .native()
      .ends_with(end);
}

}  // namespace

// NOLINTBEGIN(*-parameter-name)
extern "C" int madvise(void* address, size_t bytes, int advice) {
  if (advice == MADV_REMOVE) in_this_turn += bytes;
  return static_cast<int>(syscall(SYS_madvise, address, bytes, advice));
}

extern "C" int epoll_pwait2(int epoll, epoll_event* events, int room, const timespec* timeout,
                            const sigset_t* /*signals*/) {
  if (in_this_turn > most) {
    most = in_this_turn;
    std::cerr << "a turn freed " + std::to_string(most) + " bytes\n";
  }
  in_this_turn = 0;
  return static_cast<int>(syscall(SYS_epoll_pwait2, epoll, events, room, timeout, nullptr, 0));
}

extern "C" ssize_t preadv2(int fd, const iovec* parts, int count, off_t offset, int flags) {
  const ssize_t result = syscall(SYS_preadv2, fd, parts, count, offset, 0, flags);
  void* bytes = parts->iov_base;
  if (result <= 0 || result % sizeof(uffd_msg) != 0) return result;
  for (const uffd_msg& each : std::span(static_cast<uffd_msg*>(bytes), result / sizeof(uffd_msg))) {
    if (each.event != UFFD_EVENT_REMOVE || !has_name(fd, "[userfaultfd]")) continue;
    const size_t length = each.arg.remove.end - each.arg.remove.start;
    std::cerr << "a call discarded " + std::to_string(length) + " bytes\n";
  }
  return result;
}

extern "C" ssize_t pread(int fd, void* bytes, size_t count, off_t offset) {
  const char* flag = std::getenv("HELD_SEARCHES");
  while (count > sizeof(uint64_t) && flag != nullptr && access(flag, F_OK) == 0 &&
         has_name(fd, "/pagemap")) {
    usleep(10'000);
  }
  return syscall(SYS_pread64, fd, bytes, count, offset);
}
// NOLINTEND(*-parameter-name)
