// Calls on so much memory that the node follows them in many slices, while another thread goes on.

#include <atomic>
#include <csignal>
#include <thread>

#include "kit.h"

using namespace kit;  // NOLINT(google-build-using-namespace)

namespace {

/// The node keeps a table for each half megabyte, so one word in each is enough.
constexpr size_t kStride = kMiB / 2;
constexpr size_t kVast = 1024 * kMiB;

void sprinkle(char* memory, size_t bytes, uint64_t tag) {
  for (size_t at = 0; at < bytes; at += kStride) fill(memory + at, 8, tag + at);
}

bool is_sprinkled(const char* memory, size_t bytes, uint64_t tag) {
  for (size_t at = 0; at < bytes; at += kStride) {
    if (!holds(memory + at, 8, tag == 0 ? 0 : tag + at)) return false;
  }
  return true;
}

char* sprinkled(uint64_t tag) {
  char* memory = map(kVast, kReadWrite, kAnonymous | MAP_NORESERVE);
  sprinkle(memory, kVast, tag);
  return memory;
}

/// Keeps the node evicting, and has a page table of its own changed.
std::jthread churning() {
  return std::jthread([](const std::stop_token& stop) {
    while (!stop.stop_requested()) churn();
  });
}

}  // namespace

SCENARIO(vast_memory_is_moved_discarded_and_replaced) {
  const std::jthread other = churning();
  char* from = sprinkled(1);
  char* to = sprinkled(2) + kHalf;
  const size_t bytes = kVast - kHalf;
  EXPECT(mremap(from, bytes, bytes, MREMAP_MAYMOVE | MREMAP_FIXED, to) == to);
  EXPECT(is_sprinkled(to, bytes, 1) && is_sprinkled(to + kStride - kHalf, kVast / 2, 0));
  EXPECT(madvise(to + kVast / 4, kVast / 2, MADV_DONTNEED) == 0);
  EXPECT(is_sprinkled(to + kVast / 4, kVast / 2, 0) && is_sprinkled(to, kVast / 4, 1));
  EXPECT(is_sprinkled(to + kVast / 4 * 3, kVast / 4, 1 + kVast / 4 * 3));
  EXPECT(mmap(to, bytes, kReadWrite, kAnonymous | MAP_FIXED | MAP_NORESERVE, -1, 0) == to);
  EXPECT(is_sprinkled(to, bytes, 0));
}

SCENARIO(vast_memory_is_forked_while_a_thread_overwrites_it) {
  char* memory = sprinkled(1);
  char* wiped = sprinkled(2);
  EXPECT(madvise(wiped, kVast, MADV_WIPEONFORK) == 0);
  std::atomic<bool> forked = false;
  const std::jthread other = churning();
  std::thread writer([&] {
    forked.wait(false);
    sprinkle(memory, kVast, 3);
  });
  const pid_t child =
      start_child([&] { EXPECT(is_sprinkled(memory, kVast, 1) && is_sprinkled(wiped, kVast, 0)); });
  forked = true;
  forked.notify_one();
  EXPECT(is_sprinkled(wiped, kVast, 2) && munmap(wiped, kVast) == 0);
  writer.join();
  EXPECT(status_of(child) == 0 && is_sprinkled(memory, kVast, 3));
}

SCENARIO(vast_memory_outlives_parents_and_children) {
  char* memory = sprinkled(1);
  int ends[2] = {};
  EXPECT(pipe(ends) == 0);
  in_child([&] {
    EXPECT(kill(start_child(pause), SIGKILL) == 0);
    start_child([&] { EXPECT(is_sprinkled(memory, kVast, 1) && write(ends[1], "", 1) == 1); });
  });
  char byte = 0;
  EXPECT(close(ends[1]) == 0 && read(ends[0], &byte, 1) == 1);
}

// A page in each megabyte needs as many tables as the whole megabyte. Each worker has its own part.
SCENARIO(wait_with_a_pool_of_64) {
  constexpr size_t kWorkers = 64;
  constexpr size_t kPart = 16 * kMiB;
  churn();
  char* memory = map(kWorkers * kPart);
  for (size_t at = 0; at < kWorkers * kPart; at += kMiB) fill(memory + at, kHalf, 1 + at);
  churn();
  std::vector<pid_t> workers;
  for (size_t start = 0; workers.size() < kWorkers; start += kPart) {
    workers.push_back(start_child([=] {
      EXPECT(std::getchar() == EOF);
      for (size_t at = start; at < start + kPart; at += kMiB)
        EXPECT(holds(memory + at, kHalf, 1 + at) && holds(memory + at + kHalf, kHalf, 0));
    }));
  }
  dprintf(STDOUT_FILENO, "ready %d\n", getpid());
  for (const pid_t worker : workers) EXPECT(status_of(worker) == 0);
}
