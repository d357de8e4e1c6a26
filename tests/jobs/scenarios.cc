// Things that programs do to their heap. Each passes in a plain run too.

#include <pthread.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <atomic>
#include <deque>
#include <random>
#include <thread>

#include "kit.h"

using namespace kit;  // NOLINT(google-build-using-namespace)

namespace {

void expect_within_limit() { EXPECT(!is_job() || resident_bytes() < 24 * kMiB); }

uint64_t descend(int depth) {
  volatile uint64_t frame[1024];
  for (size_t i = 0; i < std::size(frame); ++i) frame[i] = word_of(depth, i);
  const uint64_t below = depth > 1 ? descend(depth - 1) : (expect_within_limit(), 0);
  for (size_t i = 0; i < std::size(frame); ++i) EXPECT(frame[i] == word_of(depth, i));
  return below + 1;
}

void run_thread(pthread_attr_t& attributes, void* (*body)(void*)) {
  pthread_t thread{};
  EXPECT(pthread_create(&thread, &attributes, body, nullptr) == 0);
  EXPECT(pthread_join(thread, nullptr) == 0);
}

}  // namespace

SCENARIO(writes_race_evictions) {
  constexpr size_t kThreads = 4;
  constexpr size_t kRounds = 1500;
  constexpr size_t kCounters = 2 * kMiB / 8;
  auto* counters = reinterpret_cast<std::atomic<uint64_t>*>(map(kCounters * 8));
  std::atomic<size_t> running = kThreads;
  std::deque<std::jthread> threads;
  for (size_t i = 0; i < kThreads; ++i) {
    threads.emplace_back([&] {
      for (size_t n = 0; n < kRounds * 512 * 8; ++n) ++counters[n / 8 % 512 * 512];
      --running;
    });
  }
  for (int rounds = 0; running > 0 && rounds < 200; ++rounds, usleep(1000)) {
    madvise(counters, kCounters * 8, MADV_PAGEOUT);
  }
  threads.clear();
  for (size_t i = 0; i < kCounters; i += 512) EXPECT(counters[i] == kThreads * kRounds * 8);
}

SCENARIO(one_read_larger_than_the_node) {
  const int file = make_file("large", kOverflow, 5);
  char* heap = static_cast<char*>(std::malloc(kOverflow));
  EXPECT(read(file, heap, kOverflow) == kOverflow && holds(heap, kOverflow, 5));
  expect_within_limit();
  std::free(heap);
}

SCENARIO(direct_io) {
  constexpr size_t kBytes = 2 * kMiB;
  close(make_file("first", kBytes, 1));
  close(make_file("second", kBytes, 2));
  const int files[] = {open("first", O_RDONLY | O_DIRECT), open("second", O_RDONLY | O_DIRECT)};
  char* buffer = map(kBytes);
  const std::jthread evictor([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); usleep(3000)) madvise(buffer, kBytes, MADV_PAGEOUT);
  });
  for (size_t i = 0; i < 100; ++i) {
    EXPECT(pread(files[i % 2], buffer, kBytes, 0) == kBytes && holds(buffer, kBytes, 1 + i % 2));
  }
}

SCENARIO(small_allocations) {
  std::deque<std::jthread> threads;
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    threads.emplace_back([seed] {
      std::vector<void*> blocks(12000);
      for (size_t i = 0; i < blocks.size(); ++i)
        fill(blocks[i] = std::malloc(1000), 1000, seed + i);
      expect_within_limit();
      for (size_t i = 0; i < blocks.size(); ++i) EXPECT(holds(blocks[i], 1000, seed + i));
      for (void* block : blocks) std::free(block);
      void* again = std::calloc(1, 100'000);
      EXPECT(holds(again, 100'000, 0));
      std::free(again);
    });
  }
}

SCENARIO(growing_by_realloc) {
  void* block = nullptr;
  for (size_t old = 0, bytes = 200'000; bytes < kOverflow; old = bytes, bytes += bytes / 16 * 8) {
    void* grown = std::realloc(block, bytes);
    EXPECT(grown != nullptr && holds(block = grown, old, 3));
    fill(block, bytes, 3);
  }
  expect_within_limit();
  std::free(block);
}

SCENARIO(the_break) {
  char* start = static_cast<char*>(sbrk(0));
  EXPECT(sbrk(kOverflow + 8) == start);
  fill(start, kOverflow + 8, 4);
  EXPECT(brk(start + 5 * kHalf) == 0 && sbrk(0) == start + 5 * kHalf &&
         brk(start + kOverflow) == 0);
  EXPECT(holds(start, 5 * kHalf, 4) && holds(start + 6 * kHalf, kOverflow - 6 * kHalf, 0));
  EXPECT(sbrk(intptr_t{1} << 50U) == reinterpret_cast<void*>(-1) && errno == ENOMEM);
  EXPECT(brk(start) == 0);
}

// UCX takes over sbrk in this way.
SCENARIO(library_moves_the_break) {
  const auto move_by_raw_call = [call = from_library()](char* to) {
    EXPECT(call(SYS_brk, to, 0, 0, 0, 0) == reinterpret_cast<long>(to));
    *static_cast<void**>(dlsym(RTLD_DEFAULT, "__curbrk")) = to;
  };
  churn();
  char* start = static_cast<char*>(sbrk(0));
  start += -reinterpret_cast<uintptr_t>(start) % kMiB + kHalf;
  // The second is where the agent has left the kernel's break.
  for (const size_t bytes : {kHalf, kMiB - kHalf, 2 * kMiB}) {
    EXPECT(brk(start) == 0);
    move_by_raw_call(start + bytes);
    fill(start, bytes, 1);
    EXPECT(syscall(SYS_brk, 0) == reinterpret_cast<long>(start + bytes));
    EXPECT(brk(start) == 0 && brk(start + bytes) == 0 && holds(start, bytes, 0));
    EXPECT(brk(start) == 0);
    move_by_raw_call(start + bytes);
    fill(start, bytes, 1);
    EXPECT(sbrk(2 * kMiB) == start + bytes && holds(start, bytes, 1));
    fill(start + bytes, 2 * kMiB, 2);
    churn();
    move_by_raw_call(start + bytes + kHalf);
    EXPECT(sbrk(kMiB) != MAP_FAILED && holds(start + bytes, kHalf, 2));
    EXPECT(holds(start + bytes + kHalf, kMiB, 0));
  }
}

SCENARIO(overflow_by_a_librarys_raw_break) {
  const SystemCall call = from_library();
  churn();
  char* start = static_cast<char*>(sbrk(0));
  EXPECT(call(SYS_brk, start + kOverflow, 0, 0, 0, 0) == reinterpret_cast<long>(start + kOverflow));
  fill(start, kOverflow, 1);
  expect_within_limit();
}

SCENARIO(overflow_by_the_raw_break_of_ucx) {
  void* function = dlsym(dlopen("./libucm.so.0", RTLD_NOW), "ucm_brk_syscall");
  EXPECT(function != nullptr);
  churn();
  char* start = static_cast<char*>(sbrk(0));
  EXPECT(reinterpret_cast<char* (*)(char*)>(function)(start + kOverflow) == start + kOverflow);
  fill(start, kOverflow, 1);
  EXPECT(holds(start, kOverflow, 1));
  expect_within_limit();
}

SCENARIO(static_data) {
  static uint64_t data[kOverflow / 8];
  fill(data, sizeof data, 6);
  EXPECT(holds(data, sizeof data, 6));
  expect_within_limit();
}

SCENARIO(deep_thread_stack) {
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, kOverflow + 4 * kMiB);
  run_thread(attributes,
             [](void*) { return EXPECT(descend(4096) == 4096), static_cast<void*>(nullptr); });
}

SCENARIO(own_thread_stack) {
  static char* stack = map(kMiB);
  const std::jthread evictor([](const std::stop_token& stop) {
    while (!stop.stop_requested()) madvise(stack, kMiB, MADV_PAGEOUT);
  });
  for (int i = 0; i < 300; ++i) {
    pthread_attr_t attributes;
    pthread_attr_init(&attributes);
    pthread_attr_setstack(&attributes, stack, kMiB);
    run_thread(attributes, [](void*) { return descend(2), static_cast<void*>(nullptr); });
  }
}

SCENARIO(vast_reservation) {
  constexpr size_t kBytes = size_t{8} << 40U;
  char* space = map(kBytes, PROT_NONE, kAnonymous | MAP_NORESERVE);
  for (size_t i = 1; i < 1024; ++i) {
    EXPECT(mprotect(space + i * (kBytes / 1024), 8 * kHalf, kReadWrite) == 0);
    fill(space + i * (kBytes / 1024), 8 * kHalf, i);
  }
  for (size_t i = 1; i < 1024; ++i) EXPECT(holds(space + i * (kBytes / 1024), 8 * kHalf, i));
  EXPECT(munmap(space, kBytes) == 0);
}

SCENARIO(locked_memory) {
  char* key = filled(16 * kHalf, 8);
  churn();
  EXPECT(mlock(key + kHalf, 4 * kHalf) == 0);
  churn();
  unsigned char present[4] = {};
  EXPECT(mincore(key + kHalf, 4 * kHalf, present) == 0);
  EXPECT((present[0] & present[1] & present[2] & present[3] & 1U) == 1 &&
         holds(key, 16 * kHalf, 8));
  EXPECT(madvise(key + kHalf, kHalf, MADV_DONTNEED) != 0 && errno == EINVAL);
  EXPECT(munlock(key, 16 * kHalf) == 0);
  churn();
  EXPECT(holds(key, 16 * kHalf, 8));
}

SCENARIO(through_syscall) {
  char* memory =
      reinterpret_cast<char*>(syscall(SYS_mmap, 0, kOverflow, kReadWrite, kAnonymous, -1, 0));
  fill(memory, kOverflow, 9);
  expect_within_limit();
  EXPECT(syscall(SYS_madvise, memory, kOverflow, MADV_DONTNEED) == 0 &&
         holds(memory, kOverflow, 0));
}

SCENARIO(moved_without_unmapping) {
  char* from = filled(kOverflow, 2);
  void* to = mremap(from, kOverflow, kOverflow, MREMAP_MAYMOVE | MREMAP_DONTUNMAP, nullptr);
  EXPECT(to != MAP_FAILED && holds(from, kOverflow, 0) && holds(to, kOverflow, 2));
}

SCENARIO(limits_and_closed_descriptors) {
  char* memory = filled(kOverflow, 3);
  EXPECT(close_range(3, ~0U, 0) == 0 && dup(0) == 3);
  const rlimit space{256 * kMiB, 256 * kMiB};
  EXPECT(setrlimit(RLIMIT_AS, &space) == 0);
  EXPECT(mmap(nullptr, 300 * kMiB, kReadWrite, kAnonymous, -1, 0) == MAP_FAILED && errno == ENOMEM);
  churn();
  in_child([&] { EXPECT(holds(memory, kOverflow, 3)); });
}

// Says "ready" when its heap overflows, then checks it until its input ends.
SCENARIO(keep_checking) {
  char* memory = filled(kOverflow, 1);
  start_child([memory, parent = getpid()] {
    while (getppid() == parent) EXPECT(holds(memory, kOverflow, 1));
  });
  dprintf(STDOUT_FILENO, "ready %d\n", getpid());
  fcntl(STDIN_FILENO, F_SETFL, O_NONBLOCK);
  for (char byte = 0; read(STDIN_FILENO, &byte, 1) != 0;) EXPECT(holds(memory, kOverflow, 1));
}

SCENARIO(wait_for_input) {
  char* memory = filled(kOverflow, 1);
  dprintf(STDOUT_FILENO, "ready %d\n", getpid());
  char byte = 0;
  EXPECT(read(STDIN_FILENO, &byte, 1) == 0 && holds(memory, kOverflow, 1));
}

SCENARIO(refused_madvise_discards_nothing) {
  char* memory = filled(4 * kMiB, 1);
  EXPECT(mlock(memory + kMiB, 2 * kHalf) == 0);
  churn();
  EXPECT(madvise(memory, 4 * kMiB, MADV_DONTNEED) != 0 && errno == EINVAL);
  EXPECT(holds(memory, kMiB, 0));
  churn();
  for (size_t i = kMiB / 8; i < 4 * kMiB / 8; ++i) {
    EXPECT(reinterpret_cast<const uint64_t*>(memory)[i] == word_of(1, i));
  }
}

SCENARIO(wait_with_dirty_pages) {
  const char* memory = filled(7 * kMiB, 1);
  dprintf(STDOUT_FILENO, "ready %d\n", getpid());
  char byte = 0;
  EXPECT(read(STDIN_FILENO, &byte, 1) == 0 && holds(memory, 7 * kMiB, 1));
}

// It reads the file once it has been told to, and then waits again.
SCENARIO(wait_with_a_mapped_file) {
  const char* file = map(kOverflow, PROT_READ, MAP_SHARED, open("index", O_RDONLY));
  // The node looks at a process ten times a second.
  usleep(300'000);
  dprintf(STDOUT_FILENO, "ready %d\n", getpid());
  char byte = 0;
  EXPECT(read(STDIN_FILENO, &byte, 1) == 1);
  for (size_t at = 0; at < kOverflow; at += kHalf) EXPECT(file[at] == 'a');
  EXPECT(read(STDIN_FILENO, &byte, 1) == 0);
}

SCENARIO(keep_failing_to_fork) {
  const char* memory = filled(kMiB / 4, 1);
  const rlimit none{};
  EXPECT(setrlimit(RLIMIT_NPROC, &none) == 0);
  for (int forks = 0; forks < 40; ++forks) EXPECT(fork() < 0);
  dprintf(STDOUT_FILENO, "ready %d\n", getpid());
  fcntl(STDIN_FILENO, F_SETFL, O_NONBLOCK);
  for (char byte = 0; read(STDIN_FILENO, &byte, 1) != 0; usleep(100'000)) EXPECT(fork() < 0);
  EXPECT(holds(memory, kMiB / 4, 1));
}

SCENARIO(shared_memory) {
  char* shared = map(14 * kMiB, kReadWrite, MAP_SHARED | MAP_ANONYMOUS);
  in_child([&] { fill(shared, 14 * kMiB, 1); });
  EXPECT(holds(shared, 14 * kMiB, 1));
  char* heap = filled(kOverflow, 2);
  while (is_job() && resident_bytes() > 28 * kMiB) usleep(10'000);
  EXPECT(holds(heap, kOverflow, 2));
}

SCENARIO(overflow) { churn(); }

int main(int count, char** arguments) { return run_scenario(count, arguments); }
