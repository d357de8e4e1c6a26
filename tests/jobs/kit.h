#pragma once

#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstddef>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <functional>
#include <map>
#include <string>
#include <tuple>
#include <vector>

#define EXPECT(condition) ((condition) ? (void)0 : kit::fail(#condition, __FILE__, __LINE__))

/// Defines a scenario, which the program runs when its name is the first argument.
#define SCENARIO(name)                                                    \
  void name();                                                            \
  const bool name##_known = kit::scenarios().emplace(#name, name).second; \
  void name()

namespace kit {

inline constexpr size_t kHalf = 4096;
inline constexpr size_t kMiB = size_t{1} << 20U;
/// Twice the memory of the nodes that these programs run on.
inline constexpr size_t kOverflow = 32 * kMiB;
inline constexpr int kReadWrite = PROT_READ | PROT_WRITE;
inline constexpr int kAnonymous = MAP_PRIVATE | MAP_ANONYMOUS;
inline constexpr int kInstallGuard = 102;
inline constexpr int kRemoveGuard = 103;

[[noreturn]] inline void fail(const char* condition, const char* file, int line) {
  dprintf(STDERR_FILENO, "%s:%d: %s does not hold (errno %d)\n", file, line, condition, errno);
  _exit(1);
}

/// Word `index` of the content that `tag` stands for. Tag 0 is zeros.
inline uint64_t word_of(uint64_t tag, size_t index) {
  const uint64_t value = tag * (2 * index + 0x9e3779b97f4a7c15ULL);
  return value ^ (value >> 29U);
}

inline void fill(void* memory, size_t bytes, uint64_t tag) {
  for (size_t i = 0; i < bytes / 8; ++i) static_cast<uint64_t*>(memory)[i] = word_of(tag, i);
}

inline bool holds(const void* memory, size_t bytes, uint64_t tag) {
  uint64_t difference = 0;
  for (size_t i = 0; i < bytes / 8; ++i) {
    difference |= static_cast<const uint64_t*>(memory)[i] ^ word_of(tag, i);
  }
  return difference == 0;
}

inline char* map(size_t bytes, int protection = kReadWrite, int flags = kAnonymous, int fd = -1,
                 off_t offset = 0) {
  void* memory = mmap(nullptr, bytes, protection, flags, fd, offset);
  EXPECT(memory != MAP_FAILED);
  return static_cast<char*>(memory);
}

inline char* filled(size_t bytes, uint64_t tag) {
  char* memory = map(bytes);
  fill(memory, bytes, tag);
  return memory;
}

/// Pushes everything else out of the node's memory.
inline void churn() {
  char* memory = filled(kOverflow, 99);
  EXPECT(holds(memory, kOverflow, 99));
  EXPECT(munmap(memory, kOverflow) == 0);
}

/// Gives a read-only descriptor of a new file in the working directory, which nobody has open for
/// writing.
inline int make_file(const std::string& name, size_t bytes, uint64_t tag) {
  const int writer = open(name.c_str(), O_WRONLY | O_CREAT | O_TRUNC, 0644);
  char* content = filled(bytes + 8, tag);
  EXPECT(write(writer, content, bytes) == static_cast<ssize_t>(bytes));
  EXPECT(munmap(content, bytes + 8) == 0 && close(writer) == 0);
  return open(name.c_str(), O_RDONLY);
}

inline int status_of(pid_t child) {
  int status = 0;
  while (waitpid(child, &status, __WALL) < 0) EXPECT(errno == EINTR);
  return status;
}

inline pid_t start_child(const std::function<void()>& body) {
  const pid_t child = fork();
  EXPECT(child >= 0);
  if (child != 0) return child;
  body();
  _exit(0);
}

inline void in_child(const std::function<void()>& body) {
  EXPECT(status_of(start_child(body)) == 0);
}

inline bool is_present(char* half) {
  unsigned char present = 0;
  return mincore(half, kHalf, &present) == 0 && present != 0;
}

inline size_t resident_bytes() {
  char text[128] = {};
  const int file = open("/proc/self/statm", O_RDONLY);
  EXPECT(read(file, text, sizeof text - 1) > 0 && close(file) == 0);
  return std::strtoull(std::strchr(text, ' '), nullptr, 10) * kHalf;
}

using SystemCall = long (*)(long number, void* address, size_t bytes, long c, long d, long e);

/// Makes system calls that the agent's hooks do not see.
inline SystemCall from_library() {
  void* library = dlopen("./job_raw_library", RTLD_NOW);
  EXPECT(library != nullptr);
  return reinterpret_cast<SystemCall>(dlsym(library, "raw_call"));
}

/// A process that has had a child before its first eviction gets no filter against raw growth.
inline void keep_raw_growth() {
  in_child([] {});
}

/// Makes a raw mremap, and the C library's if the agent's filter refuses that.
inline char* grow_raw_if_allowed(SystemCall call, char* memory, size_t bytes, size_t new_bytes,
                                 int flags = 0) {
  const long grown = call(SYS_mremap, memory, bytes, static_cast<long>(new_bytes), flags, 0);
  return grown == -ENOMEM ? static_cast<char*>(mremap(memory, bytes, new_bytes, flags))
                          : reinterpret_cast<char*>(grown);
}

/// Has `replace` map fresh memory over pages that are being evicted, at many different moments.
inline void replace_during_eviction(const std::function<void(char*, size_t)>& replace) {
  constexpr size_t kBytes = 64 * kHalf;
  char* memory = map(kBytes);
  for (uint64_t round = 1; round <= 600; ++round) {
    EXPECT(mmap(memory, kBytes, kReadWrite, kAnonymous | MAP_FIXED, -1, 0) == memory);
    fill(memory, kBytes, round);
    madvise(memory, kBytes, MADV_PAGEOUT);
    for (uint64_t spin = 0; spin < round % 20; ++spin) std::ignore = resident_bytes();
    replace(memory, kBytes);
    fill(memory, kBytes, ~round);
    usleep(300);
    EXPECT(holds(memory, kBytes, ~round));
  }
}

/// Has `protect` make pages writable just as the first of them leaves, if one does. Many others can
/// leave, so the node need not insist on these.
inline void protect_during_eviction(const std::function<long(char*, size_t, int)>& protect) {
  constexpr size_t kBytes = 256 * kHalf;
  char* memory = map(kBytes);
  const int zeros = open("/dev/zero", O_RDONLY);
  madvise(memory, kHalf, MADV_PAGEOUT);
  const char* others = filled(kOverflow, 1);
  for (uint64_t round = 1; round <= 60; ++round) {
    fill(memory, kBytes, round);
    EXPECT(protect(memory, kBytes, PROT_READ) == 0);
    madvise(memory, kBytes, MADV_PAGEOUT);
    for (int tries = 0; tries < 20'000 && is_present(memory);) ++tries;
    EXPECT(protect(memory, kBytes, kReadWrite) == 0);
    usleep(3000);
    EXPECT(holds(memory, kBytes, round));
    EXPECT(read(zeros, memory, kBytes) == kBytes);
  }
  EXPECT(holds(others, kOverflow, 1));
}

inline bool is_job() { return std::getenv("PAGELEND_JOB") != nullptr; }

inline std::map<std::string, void (*)()>& scenarios() {
  static std::map<std::string, void (*)()> all;
  return all;
}

inline int run_scenario(int count, char** arguments) {
  EXPECT(count == 2);
  // Memory and files that fit are left to the kernel. After this, none do.
  if (std::getenv("FILL_THE_NODE") != nullptr) filled(kOverflow, 98);
  scenarios().at(arguments[1])();
  std::puts("passed");
  return 0;
}

}  // namespace kit
