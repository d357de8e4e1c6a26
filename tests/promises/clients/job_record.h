#pragma once

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <span>
#include <string>

namespace promises {

inline void require(bool condition, const char* what) {
  if (!condition) {
    std::perror(what);
    _exit(3);
  }
}

// A quarter of a page, so that several threads can write to one page.
using Cell = std::array<uint64_t, 256>;

constexpr uint64_t kZeros = 0;
constexpr uint64_t kGarbled = UINT64_MAX;
constexpr uint64_t kCompressible = uint64_t{1} << 63;

// Content that names both its write and its place. It cannot be compressed unless the stamp has
// that bit, and then shrinks to between a 16th and a half.
inline Cell stamped(uint64_t stamp, uint32_t number) {
  Cell cell{stamp};
  uint64_t state = stamp ^ (number * 0x9e3779b97f4a7c15);
  const size_t period = (stamp & kCompressible) != 0 ? 16 + stamp % 112 : cell.size();
  for (size_t word = 1; word < cell.size(); ++word) {
    state = state * 6364136223846793005 + 1442695040888963407;
    cell[word] = word < period ? state ^ (state >> 29) : cell[word - period];
  }
  return cell;
}

inline uint64_t stamp_of(const Cell& cell, uint32_t number) {
  if (cell[0] == kZeros) return cell == Cell{} ? kZeros : kGarbled;
  return cell == stamped(cell[0], number) ? cell[0] : kGarbled;
}

inline uint64_t now_us() {
  const auto time = std::chrono::steady_clock::now().time_since_epoch();
  return std::chrono::duration_cast<std::chrono::microseconds>(time).count();
}

enum class Act : uint8_t { read, write, discard, fork, done, rewrite };

// checker/jobs.py reads this layout.
struct alignas(32) Entry {
  uint64_t began_us = 0;
  uint64_t stamp = 0;  // For discard, the number of cells. For fork, the child's number.
  uint32_t cell = 0;
  uint32_t wait_us = 0;
  uint32_t process = 0;
  uint16_t region = 0;  // 0 is the heap, and the mapped files follow.
  Act act = Act::read;
  uint8_t unused = 0;
};

// Any thread or child may append. It buffers nothing, so a killed job loses no appended entry.
// The file is locked until the last of the job's processes has gone.
class Record {
 public:
  explicit Record(const std::string& path)
      : fd_(open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644)) {
    require(fd_ >= 0 && flock(fd_, LOCK_SH) == 0, path.c_str());
  }

  void append(std::span<const Entry> entries) const {
    const auto bytes = static_cast<ssize_t>(entries.size_bytes());
    require(write(fd_, entries.data(), bytes) == bytes, "record");
  }

 private:
  int fd_;
};

}  // namespace promises
