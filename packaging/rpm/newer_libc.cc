// What the programs and Debian's archives call, and glibc 2.28 lacks.

#include <dirent.h>
#include <fcntl.h>
#include <malloc.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/mount.h>
#include <sys/random.h>
#include <sys/single_threaded.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <cstdlib>

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the library's are reserved.

namespace {

template <class... Arguments>
int call(long number, Arguments... arguments) {
  return static_cast<int>(syscall(number, arguments...));
}

/// It allocates nothing, since it may follow a fork.
void close_listed(int folder, int first) {
  alignas(dirent64) std::array<char, 4096> entries{};
  for (int bytes = 0; (bytes = call(SYS_getdents64, folder, entries.data(), entries.size())) > 0;) {
    for (int at = 0; at < bytes;) {
      const auto* entry = reinterpret_cast<const dirent64*>(entries.data() + at);
      at += entry->d_reclen;
      const auto fd = static_cast<int>(std::strtol(entry->d_name, nullptr, 10));
      if (entry->d_name[0] != '.' && fd >= first && fd != folder) close(fd);
    }
  }
}

}  // namespace

// Nothing says that there is only one thread, so reference counts are always atomic.
char __libc_single_threaded = 0;  // NOLINT(*-reserved-identifier,cert-dcl*,*-naming)

int stat(const char* path, struct stat* file) noexcept { return call(SYS_stat, path, file); }
int lstat(const char* path, struct stat* file) noexcept { return call(SYS_lstat, path, file); }
int fstat(int fd, struct stat* file) noexcept { return call(SYS_fstat, fd, file); }
int fstat64(int fd, struct stat64* file) noexcept { return call(SYS_fstat, fd, file); }
int fstatat(int folder, const char* path, struct stat* file, int flags) noexcept {
  return call(SYS_newfstatat, folder, path, file, flags);
}

pid_t gettid() noexcept { return call(SYS_gettid); }
int tgkill(pid_t process, pid_t thread, int signal) {
  return call(SYS_tgkill, process, thread, signal);
}

int fsopen(const char* type, unsigned flags) noexcept { return call(SYS_fsopen, type, flags); }
int fsconfig(int fd, unsigned command, const char* key, const void* value, int more) noexcept {
  return call(SYS_fsconfig, fd, command, key, value, more);
}
int fsmount(int fd, unsigned flags, unsigned attributes) noexcept {
  return call(SYS_fsmount, fd, flags, attributes);
}

int epoll_pwait2(int epoll, epoll_event* events, int room, const timespec* timeout,
                 const sigset_t* blocked) {
  return call(SYS_epoll_pwait2, epoll, events, room, timeout, blocked, sizeof(uint64_t));
}

int close_range(unsigned first, unsigned last, int flags) noexcept {
  return call(SYS_close_range, first, last, flags);
}

void closefrom(int first) noexcept {
  if (close_range(first, ~0U, 0) == 0) return;
  close(first);  // The table may be full.
  const int folder = open("/proc/self/fd", O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (folder < 0) std::abort();
  close_listed(folder, first);
  close(folder);
}

void arc4random_buf(void* start, size_t bytes) noexcept {
  for (size_t done = 0; done < bytes;) {
    const ssize_t got = getrandom(static_cast<char*>(start) + done, bytes - done, 0);
    if (got < 0 && errno != EINTR) std::abort();
    if (got > 0) done += got;
  }
}

uint32_t arc4random() noexcept {
  uint32_t number = 0;
  arc4random_buf(&number, sizeof number);
  return number;
}

// Its only caller wants the allocator's locks taken, and no figure.
struct mallinfo2 mallinfo2() noexcept {
#pragma GCC diagnostic ignored "-Wdeprecated-declarations"
  mallinfo();
  return {};
}

// As in the C++ library of that time, a step of the wall clock meanwhile changes the wait.
int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock,
                           const timespec* end) {
  constexpr long kSecond = 1'000'000'000;
  timespec now{};
  timespec wall{};
  clock_gettime(clock, &now);
  clock_gettime(CLOCK_REALTIME, &wall);
  const long nanoseconds = wall.tv_nsec + end->tv_nsec - now.tv_nsec + kSecond;
  const timespec wall_end{wall.tv_sec + end->tv_sec - now.tv_sec - 1 + nanoseconds / kSecond,
                          nanoseconds % kSecond};
  return pthread_cond_timedwait(condition, mutex, &wall_end);
}

// NOLINTEND(readability-inconsistent-declaration-parameter-name)
