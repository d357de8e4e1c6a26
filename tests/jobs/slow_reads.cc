// Preloaded into a daemon. While the file SLOW_READS names exists, the daemon seems to lose its
// core just before and just after each read of a userfaultfd.

#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <thread>

namespace {

constexpr std::chrono::milliseconds kPause{600};

bool is_slowed(int fd) {
  const char* flag = std::getenv("SLOW_READS");
  std::error_code unknown;
  return flag != nullptr && access(flag, F_OK) == 0 &&
         std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(fd), unknown) ==
             "anon_inode:[userfaultfd]";
}

}  // namespace

extern "C" ssize_t read(int fd, void* bytes, size_t count) {  // NOLINT(*-parameter-name)
  const bool slowed = is_slowed(fd);
  if (slowed) std::this_thread::sleep_for(kPause);
  const ssize_t result = syscall(SYS_read, fd, bytes, count);
  const int error = errno;
  if (slowed) std::this_thread::sleep_for(kPause);
  errno = error;
  return result;
}
