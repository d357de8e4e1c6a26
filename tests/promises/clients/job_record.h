#pragma once

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <cerrno>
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
constexpr uint64_t kMissing = UINT64_MAX - 1;

// A stamp's highest bits choose its content. Plain content has none of them.
constexpr uint64_t kCompressible = uint64_t{1} << 63;  // It shrinks to between a 16th and a half.
constexpr uint64_t kKindMask = uint64_t{0xffff} << 48;
constexpr uint64_t kLight = uint64_t{0x7fff} << 48;   // All of these differ in a few words only.
constexpr uint64_t kSparse = uint64_t{0x7ffe} << 48;  // It is zeros but for a few words.
constexpr uint64_t kPlainMask = (uint64_t{1} << 62) - 1;

// It is 0 for a cell's first word.
inline uint64_t noise(uint32_t number, uint32_t word) {
  uint64_t state = word == 0 ? 0 : (uint64_t{number} << 8 | word) * 0x9e3779b97f4a7c15;
  state = (state ^ (state >> 32)) * 6364136223846793005;
  return state ^ (state >> 29);
}

// Content that names both its write and its place. Each word of plain content does so alone.
inline Cell stamped(uint64_t stamp, uint32_t number) {
  Cell cell{stamp};
  const uint64_t kind = stamp & kKindMask;
  const size_t period = (stamp & kCompressible) != 0 ? 16 + stamp % 112 : cell.size();
  for (uint32_t word = 1; word < cell.size(); ++word) {
    const bool is_stamped = (kind != kLight && kind != kSparse) || word == 1 + stamp % 255;
    if (word >= period) {
      cell[word] = cell[word - period];
    } else if (is_stamped || kind == kLight) {
      cell[word] = noise(number, word) ^ (is_stamped ? stamp : 0);
    }
  }
  return cell;
}

inline uint64_t stamp_of(const Cell& cell, uint32_t number) {
  if (cell[0] == kZeros) return cell == Cell{} ? kZeros : kGarbled;
  return cell == stamped(cell[0], number) ? cell[0] : kGarbled;
}

// Asks that the cell's page leave memory.
inline void evict(Cell& cell) {
  constexpr size_t kPage = 8192;
  const size_t before = reinterpret_cast<uintptr_t>(&cell) % kPage / sizeof cell;
  Cell* first = &cell - before;
  // Half of the page may lie before the heap's mapping, or after it.
  require(madvise(first, kPage, MADV_PAGEOUT) == 0 || errno == ENOMEM, "madvise");
}

inline uint64_t now_us() {
  const auto time = std::chrono::steady_clock::now().time_since_epoch();
  return std::chrono::duration_cast<std::chrono::microseconds>(time).count();
}

enum class Act : uint8_t {
  read,
  write,
  discard,
  fork,
  done,
  rewrite,
  truncate,
  inherit,
  grow,
  share,
  start,
  move,
  kill,
  call,
  free,
  ask,
  wake,
  code,
  crash,
  map,
  trace
};

// checker/jobs.py reads this layout.
struct alignas(32) Entry {
  uint64_t began_us = 0;
  // For discard and free, the number of cells. For fork and kill, the child's number. For inherit,
  // the lock's result. For grow, whether the heap was paged only afterwards. For share, whether
  // another process has pages of it too. For call, the result of the call that `cell` names. For
  // ask and map, whether the region's file is paged. For wake, how often the sleeping thread has
  // run. For code, how many of its bytes are changed. For crash, whether there is a core file. For
  // trace, how many there are of the kind that `cell` names.
  uint64_t stamp = 0;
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

  // Of the command's own process.
  void mark(Act act) const { append(std::array{Entry{.began_us = now_us(), .act = act}}); }

 private:
  int fd_;
};

}  // namespace promises
