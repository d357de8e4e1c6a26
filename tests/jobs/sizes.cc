// Scenarios about how much memory a job has, and who holds it.

#include <sys/syscall.h>

#include <atomic>
#include <fstream>
#include <thread>

#include "kit.h"

namespace {

using namespace kit;  // NOLINT(google-build-using-namespace)

// A fork waits for stdio's locks after room has been made, and the threads go on meanwhile.
SCENARIO(forks_while_threads_grow) {
  constexpr size_t kBytes = 8 * kMiB;
  std::atomic<bool> done = false;
  std::vector<std::jthread> threads;
  for (uint64_t tag = 1; tag <= 4; ++tag) {
    threads.emplace_back([&done, tag] {
      while (!done) {
        char* memory = filled(kBytes, tag);
        EXPECT(holds(memory, kBytes, tag) && munmap(memory, kBytes) == 0);
      }
    });
  }
  threads.emplace_back([&done] {
    while (!done) {
      flockfile(stdin);
      usleep(20000);
      funlockfile(stdin);
      usleep(1000);
    }
  });
  threads.emplace_back([&done] {
    for (; !done; usleep(100)) EXPECT(std::fflush(nullptr) == 0);
  });
  for (int round = 0; round < 40; ++round) in_child([] {});
  done = true;
}

/// Says "ready PID", and waits for a line or the end of the input.
void pause_for_test() {
  std::printf("ready %d\n", getpid());
  EXPECT(std::fflush(stdout) == 0);
  for (int letter = 0; letter != '\n' && letter != EOF;) letter = std::getchar();
}

/// Maps, grows, protects and unmaps memory, and checks it at each step.
void rearrange(uint64_t tag) {
  const size_t bytes = (1 + tag % 61) * kHalf;
  char* memory = filled(bytes, tag);
  memory = static_cast<char*>(mremap(memory, bytes, 3 * bytes, MREMAP_MAYMOVE));
  EXPECT(memory != MAP_FAILED && holds(memory, bytes, tag) && holds(memory + bytes, 2 * bytes, 0));
  fill(memory + bytes, bytes, ~tag);
  EXPECT(madvise(memory, bytes, MADV_DONTNEED) == 0 && holds(memory, bytes, 0));
  EXPECT(holds(memory + bytes, bytes, ~tag) && munmap(memory, 3 * bytes) == 0);
}

SCENARIO(small_mappings) {
  for (uint64_t tag = 1; tag <= 5000; ++tag) rearrange(tag);
  in_child([] { rearrange(7); });
}

#ifdef WITH_STATIC_ARRAY
char static_array[8 * kMiB];

// Every kind of memory is in use, and changing, whenever the test has it taken over.
SCENARIO(busy_with_40_mib) {
  fill(static_array, sizeof static_array, 1);
  void* by_break = sbrk(8 * kMiB);
  fill(by_break, 8 * kMiB, 2);
  char* huge = map(16 * kMiB);
  madvise(huge, 16 * kMiB, MADV_HUGEPAGE);
  fill(huge, 16 * kMiB, 3);
  char* read_only = filled(4 * kMiB, 4);
  EXPECT(mprotect(read_only, 4 * kMiB, PROT_READ) == 0);
  char* only_read = map(4 * kMiB);
  const auto check = [&] {
    EXPECT(holds(static_array, sizeof static_array, 1) && holds(by_break, 8 * kMiB, 2));
    EXPECT(holds(huge, 16 * kMiB, 3) && holds(read_only, 4 * kMiB, 4));
    EXPECT(holds(only_read, 4 * kMiB, 0));
  };
  check();
  std::atomic<bool> done = false;
  std::jthread changer([&] {
    for (uint64_t tag = 1; !done; ++tag) rearrange(tag);
  });
  std::jthread forker([&] {
    while (!done && std::getenv("FORKS") != nullptr) in_child(check);
  });
  pause_for_test();
  check();
  done = true;
}

#endif

SCENARIO(grows_in_an_empty_root) {
  EXPECT(chroot("empty") == 0);
  churn();
}

SCENARIO(fills_and_protects_200_mib) {
  std::vector<char*> parts;
  for (uint64_t tag = 1; tag <= 100; ++tag) {
    parts.push_back(filled(2 * kMiB, tag));
    EXPECT(mprotect(parts.back(), 2 * kMiB, PROT_READ) == 0);
    EXPECT(resident_bytes() < 74 * kMiB);
  }
  for (size_t i = 0; i < parts.size(); ++i) EXPECT(holds(parts[i], 2 * kMiB, i + 1));
}

SCENARIO(frees_40_mib) {
  char* memory = filled(40 * kMiB, 1);
  pause_for_test();
  EXPECT(munmap(memory, 40 * kMiB) == 0);
  pause_for_test();
}

SCENARIO(maps_40_mib_and_uses_one) {
  char* memory = map(40 * kMiB);
  fill(memory, kMiB, 1);
  pause_for_test();
  EXPECT(holds(memory, kMiB, 1));
}

// These are for a node of 512 MiB.
constexpr size_t kSparse = 4096 * kMiB;
constexpr size_t kStride = 8 * kMiB;

char* sparsely_filled() {
  char* memory = map(kSparse);
  for (size_t at = 0; at < kSparse; at += kStride) fill(memory + at, kHalf, at + 1);
  return memory;
}

void check_sparse(const char* memory, size_t bytes) {
  for (size_t at = 0; at < bytes; at += kStride) {
    EXPECT(holds(memory + at, kHalf, at + 1) && holds(memory + at + kHalf, kHalf, 0));
  }
}

SCENARIO(maps_4_gib_and_uses_little) {
  char* memory = sparsely_filled();
  const int zeros = open("/dev/zero", O_RDONLY);
  EXPECT(read(zeros, memory + kSparse - kHalf, kHalf) == kHalf);
  check_sparse(memory, kSparse);
  EXPECT(munmap(memory + 4 * kStride, kSparse - 4 * kStride) == 0);
  in_child([&] { fill(memory, 4 * kStride, 5); });
  memory = static_cast<char*>(mremap(memory, 4 * kStride, 8 * kStride, MREMAP_MAYMOVE));
  check_sparse(memory, 4 * kStride);
  EXPECT(holds(memory + 4 * kStride, 4 * kStride, 0));
  pause_for_test();
}

// The fork has the larger part watched, so that the kernel has several mappings here.
char* split_by_a_fork() {
  char* memory = map(160 * kMiB);
  fill(memory, 2 * kMiB, 1);
  fill(memory + 64 * kMiB, 32 * kMiB, 2);
  in_child([] {});
  return memory;
}

void check_moved(void* moved) {
  const auto* memory = static_cast<const char*>(moved);
  EXPECT(moved != MAP_FAILED && holds(memory, 2 * kMiB, 1));
  EXPECT(holds(memory + 64 * kMiB, 32 * kMiB, 2) && holds(memory + 150 * kMiB, kMiB, 0));
}

SCENARIO(grows_after_a_fork) {
  check_moved(mremap(split_by_a_fork(), 160 * kMiB, 180 * kMiB, MREMAP_MAYMOVE | MREMAP_FIXED,
                     map(180 * kMiB, PROT_NONE)));
}

SCENARIO(moves_after_a_fork) {
  check_moved(mremap(split_by_a_fork(), 160 * kMiB, 160 * kMiB, MREMAP_MAYMOVE | MREMAP_FIXED,
                     map(160 * kMiB, PROT_NONE)));
}

SCENARIO(moves_and_keeps_the_addresses_after_a_fork) {
  check_moved(mremap(split_by_a_fork(), 160 * kMiB, 160 * kMiB, MREMAP_MAYMOVE | MREMAP_DONTUNMAP,
                     nullptr));
}

// Memory without access is not writable, and must not make room for other mappings.
SCENARIO(maps_4_gib_and_outgrows_its_node) {
  char* memory = sparsely_filled();
  EXPECT(mprotect(memory + kSparse / 2, kSparse / 2, PROT_NONE) == 0);
  pause_for_test();
  std::vector<char*> small;
  for (uint64_t tag = 1; tag <= 80; ++tag) small.push_back(filled(8 * kMiB, tag));
  for (uint64_t tag = 1; tag <= 80; ++tag) EXPECT(holds(small[tag - 1], 8 * kMiB, tag));
  check_sparse(memory, kSparse / 2);
}

SCENARIO(threads_fill_700_mib) {
  constexpr size_t kPart = 175 * kMiB;
  char* memory = map(4 * kPart);
  pause_for_test();
  std::vector<std::jthread> threads;
  threads.reserve(4);
  for (uint64_t part = 0; part < 4; ++part)
    threads.emplace_back(fill, memory + part * kPart, kPart, part + 1);
  threads.clear();
  for (uint64_t part = 0; part < 4; ++part) EXPECT(holds(memory + part * kPart, kPart, part + 1));
}

/// Eight children share 48 MiB with their parent, and all go on together after the pause.
void pool(
    const std::function<void(char*, size_t, uint64_t child)>& work,
    const std::function<void()>& meanwhile = [] {}) {
  constexpr size_t kBytes = 48 * kMiB;
  char* heap = filled(kBytes, 1);
  int start[2];
  EXPECT(pipe(start) == 0);
  std::vector<pid_t> children;
  for (uint64_t child = 2; child < 10; ++child) {
    children.push_back(start_child([&] {
      char nothing = 0;
      EXPECT(close(start[1]) == 0 && holds(heap, kBytes, 1) && read(start[0], &nothing, 1) == 0);
      work(heap, kBytes, child);
    }));
  }
  pause_for_test();
  EXPECT(close(start[1]) == 0);
  meanwhile();
  for (const pid_t child : children) EXPECT(status_of(child) == 0);
  EXPECT(holds(heap, kBytes, 1));
}

SCENARIO(pool_writes_a_little) {
  pool([](char* heap, size_t bytes, uint64_t child) {
    EXPECT(holds(heap, bytes, 1));
    fill(heap + child * 4 * kMiB, kHalf, child);
    EXPECT(holds(heap + child * 4 * kMiB, kHalf, child) && munmap(heap, bytes) == 0);
  });
}

// It leaves out code, and the pool's one shared copy, which no single worker can page out.
size_t own_resident_bytes() {
  size_t size = 0;
  size_t resident = 0;
  size_t shared = 0;
  EXPECT(std::ifstream("/proc/self/statm") >> size >> resident >> shared);
  return (resident - shared) * kHalf;
}

SCENARIO(pool_is_paged_out) {
  int paged_out[2];
  int go_on[2];
  EXPECT(pipe(paged_out) == 0 && pipe(go_on) == 0);
  char nothing = 0;
  pool(
      [&](char* heap, size_t bytes, uint64_t /*child*/) {
        EXPECT(close(go_on[1]) == 0 && madvise(heap, bytes, MADV_PAGEOUT) == 0);
        for (const time_t end = time(nullptr) + 120; own_resident_bytes() > 12 * kMiB; usleep(1000))
          EXPECT(time(nullptr) < end);
        EXPECT(write(paged_out[1], &nothing, 1) == 1 && read(go_on[0], &nothing, 1) == 0);
        EXPECT(holds(heap, bytes, 1));
      },
      [&] {
        for (int child = 0; child < 8; ++child) EXPECT(read(paged_out[0], &nothing, 1) == 1);
        pause_for_test();
        EXPECT(close(go_on[1]) == 0);
      });
}

// The kernel cannot wait for a protected page when it marks a dead owner's mutex.
SCENARIO(owner_dies_after_a_fork) {
  auto* mutex = reinterpret_cast<pthread_mutex_t*>(filled(48 * kMiB, 1) + 24 * kMiB);
  pthread_mutexattr_t robust{};
  EXPECT(pthread_mutexattr_setrobust(&robust, PTHREAD_MUTEX_ROBUST) == 0);
  EXPECT(pthread_mutex_init(mutex, &robust) == 0);
  std::jthread([mutex] {
    EXPECT(pthread_mutex_lock(mutex) == 0);
    in_child([] {});
  }).join();
  EXPECT(pthread_mutex_trylock(mutex) == EOWNERDEAD);
}

// The first fork protects the heap. The second child has no agent, and there is no room for it.
SCENARIO(raw_child_writes_all) {
  constexpr size_t kBytes = 160 * kMiB;
  const SystemCall call = from_library();
  char* heap = filled(kBytes, 1);
  in_child([] {});
  pause_for_test();
  const auto child = static_cast<pid_t>(call(SYS_fork, nullptr, 0, 0, 0, 0));
  if (child == 0) {
    alarm(60);
    fill(heap, kBytes, 2);
    _exit(holds(heap, kBytes, 2) ? 0 : 1);
  }
  EXPECT(status_of(child) == 0 && holds(heap, kBytes, 1));
}

// No worker leaves until all have written, or they might never need the memory at the same time.
SCENARIO(pool_writes_all) {
  auto& written = *new (map(kHalf, kReadWrite, MAP_SHARED | MAP_ANONYMOUS)) std::atomic<int>(0);
  pool([&written](char* heap, size_t bytes, uint64_t child) {
    if (child % 4 == 0) EXPECT(madvise(heap, bytes, MADV_DONTNEED) == 0);
    if (child % 4 == 1) {
      heap = static_cast<char*>(
          mremap(heap, bytes, bytes, MREMAP_MAYMOVE | MREMAP_FIXED, map(bytes, PROT_NONE)));
    }
    EXPECT(holds(heap, bytes, child % 4 == 0 ? 0 : 1));
    fill(heap, bytes, child);
    for (++written; written < 8;) usleep(1000);
    usleep(500000);
    EXPECT(holds(heap, bytes, child));
  });
}

// After the fork the node hears of each discard. What is written there again must still be paged.
SCENARIO(refills_what_it_has_emptied) {
  constexpr size_t kBytes = 48 * kMiB;
  constexpr size_t kStep = 64 << 10;
  char* heap = filled(kBytes, 1);
  in_child([] {});
  for (size_t at = 0; at < kBytes; at += kStep)
    EXPECT(madvise(heap + at, kStep, MADV_DONTNEED) == 0);
  fill(heap, kBytes, 2);
  EXPECT(holds(filled(160 * kMiB, 3), 160 * kMiB, 3) && holds(heap, kBytes, 2));
}

}  // namespace

int main(int count, char** arguments) { return run_scenario(count, arguments); }
