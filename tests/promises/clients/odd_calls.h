#pragma once

// Calls of the C library that the agent hooks or the pager can disturb. Each gives its result, for
// the record.

#include <spawn.h>
#include <sys/auxv.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <sys/wait.h>

#include <thread>

#include "job_record.h"

namespace promises {

// checker/jobs.py has the result that each must give.
enum class Call : uint8_t { lock, unlock, store_to_read_only, map_over_limit, spawn, long_write };

inline int error_of(int result) { return result < 0 ? errno : 0; }

// The calls of such a program on /proc/self/mem are raw ones, which fail at an evicted page.
inline bool is_static() { return getauxval(AT_BASE) == 0; }

inline void write_as_debugger(Cell& to, const Cell& content) {
  const int fd = open("/proc/self/mem", O_RDWR);
  const auto address = reinterpret_cast<off_t>(&to);
  require(pwrite(fd, &content, sizeof to, address) == sizeof to, "/proc/self/mem");
  close(fd);
}

inline int store_by_kernel(Cell& to) {
  const int fd = open("/dev/urandom", O_RDONLY);
  const int error = error_of(static_cast<int>(read(fd, &to, sizeof to)));
  close(fd);
  return error;
}

// The kernel tells the node of an unmap, and then keeps the cells.
inline int map_over_limit(std::span<Cell> cells) {
  rlimit usual{};
  require(getrlimit(RLIMIT_AS, &usual) == 0, "getrlimit");
  const rlimit low{.rlim_cur = 1 << 20, .rlim_max = usual.rlim_max};
  require(setrlimit(RLIMIT_AS, &low) == 0, "setrlimit");
  const void* start = mmap(cells.data(), cells.size_bytes(), PROT_READ | PROT_WRITE,
                           MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
  const int error = start == MAP_FAILED ? errno : 0;
  require(setrlimit(RLIMIT_AS, &usual) == 0, "setrlimit");
  return error;
}

inline int status_of_true() {
  std::string name = "true";
  const std::array<char*, 2> words{name.data(), nullptr};
  pid_t child = 0;
  int status = posix_spawnp(&child, words[0], nullptr, nullptr, words.data(), environ);
  if (status == 0) require(waitpid(child, &status, 0) == child, "waitpid");
  return status;
}

// A program outside the job listens there. It gives the job's file that stamp, or empties it for
// kZeros, and hangs up.
inline void ask_outsider(const std::string& path, uint64_t stamp) {
  sockaddr_un address{.sun_family = AF_UNIX};
  path.copy(address.sun_path, sizeof address.sun_path - 1);
  const int fd = socket(AF_UNIX, SOCK_STREAM, 0);
  char none = 0;
  require(connect(fd, reinterpret_cast<sockaddr*>(&address), sizeof address) == 0, path.c_str());
  require(write(fd, &stamp, sizeof stamp) == sizeof stamp, path.c_str());
  require(read(fd, &none, 1) == 0, path.c_str());
  close(fd);
}

// One call writes more cells than a pipe holds, and sleeps until they are taken.
class LongWrite {
 public:
  explicit LongWrite(std::span<const Cell> cells) {
    require(pipe(ends_.data()) == 0, "pipe");
    writer_ = std::jthread([this, cells] {
      require(write(ends_[1], cells.data(), cells.size_bytes()) > 0, "a long write");
      close(ends_[1]);
    });
  }
  LongWrite(const LongWrite&) = delete;
  LongWrite& operator=(const LongWrite&) = delete;
  ~LongWrite() { close(ends_[0]); }

  // False once the call has returned, and all that it wrote has been taken.
  bool take(Cell& cell) { return read(ends_[0], &cell, sizeof cell) == sizeof cell; }

 private:
  std::array<int, 2> ends_{};
  std::jthread writer_;
};

}  // namespace promises
