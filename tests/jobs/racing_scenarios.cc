// Threads change their mappings at the moments that suit the pager least.

#include <sched.h>
#include <sys/syscall.h>

#include <atomic>
#include <deque>
#include <thread>

#include "kit.h"

using namespace kit;  // NOLINT(google-build-using-namespace)

// The kernel reports the discard, and then empties the range from its start. The discarding thread
// loses its core meanwhile, to one that writes a word near the end and has the page evicted.
SCENARIO(library_discards_slowly) {
  constexpr size_t kBytes = 8 * kMiB;
  const SystemCall call = from_library();
  cpu_set_t one_core{};
  CPU_SET(sched_getcpu(), &one_core);
  EXPECT(sched_setaffinity(0, sizeof one_core, &one_core) == 0);
  char* memory = map(kBytes);
  char* last = memory + kBytes - kHalf;
  for (int round = 0; round < 30; ++round) {
    fill(memory, kBytes - kHalf, 1);
    fill(last, kHalf, 2);
    madvise(last, kHalf, MADV_PAGEOUT);
    for (int pauses = 0; is_job() && pauses < 200 && is_present(last); ++pauses) usleep(500);
    EXPECT(holds(last, kHalf, 2));
    std::jthread discarder([&] {
      const sched_param none{};
      sched_setscheduler(0, SCHED_IDLE, &none);
      EXPECT(call(SYS_madvise, memory, kBytes, MADV_DONTNEED, 0, 0) == 0);
    });
    while (is_present(memory + kMiB)) usleep(20);
    *static_cast<volatile char*>(last) = 0;
    madvise(last, kHalf, MADV_PAGEOUT);
    for (int spins = 0; spins < 3000 && is_present(last);) ++spins;
    discarder.join();
    EXPECT(holds(last, kHalf, 0));
  }
}

// Without moves the agent drops pages, and the kernel would repeat part of a longer drop's event.
SCENARIO(mappings_split_during_eviction) {
  constexpr size_t kBytes = 64 * kHalf;
  char* memory = map(kBytes);
  const std::jthread splitter([&](const std::stop_token& stop) {
    for (size_t step = 0; !stop.stop_requested(); ++step) {
      char* half = memory + (1 + step % 62) * kHalf;
      EXPECT(mprotect(half, kHalf, kReadWrite | PROT_EXEC) == 0);
      EXPECT(mprotect(half, kHalf, kReadWrite) == 0);
    }
  });
  for (uint64_t round = 1; round <= 200; ++round) {
    fill(memory, kBytes, round);
    madvise(memory, kBytes, MADV_PAGEOUT);
    usleep(1000);
    EXPECT(holds(memory, kBytes, round));
  }
}

namespace {

// One thread is given the addresses that another has just left, before the kernel has told of that.
void take_each_others_addresses(const std::function<char*(char*, size_t, size_t)>& move) {
  const SystemCall call = from_library();
  constexpr size_t kBytes = 8 * kHalf;
  churn();
  std::deque<std::jthread> threads;
  for (uint64_t thread = 1; thread <= 8; ++thread) {
    threads.emplace_back([=] {
      for (uint64_t tag = thread << 16U; tag < (thread << 16U) + 300; ++tag) {
        char* memory = map(kBytes + kHalf);
        fill(memory, kBytes, tag);
        madvise(memory, kBytes, MADV_PAGEOUT);
        usleep(200);
        for (int moves = 0; moves < 4; ++moves) {
          // The last half page stays in the way, so it has to move.
          char* left = memory + kBytes;
          memory = move(memory, kBytes, kBytes + kHalf);
          EXPECT(call(SYS_munmap, left, kHalf, 0, 0, 0) == 0);
        }
        EXPECT(holds(memory, kBytes, tag));
        EXPECT(call(SYS_munmap, memory, kBytes + kHalf, 0, 0, 0) == 0);
      }
    });
  }
}

}  // namespace

// Without moves this may end the job, as test_pager_semantics.py allows.
SCENARIO(library_unmaps_while_others_move) {
  take_each_others_addresses([](char* memory, size_t bytes, size_t new_bytes) {
    return static_cast<char*>(mremap(memory, bytes, new_bytes, MREMAP_MAYMOVE));
  });
}

// This may end the job on any kernel.
SCENARIO(library_moves_while_others_move) {
  keep_raw_growth();
  const SystemCall call = from_library();
  take_each_others_addresses([&](char* memory, size_t bytes, size_t new_bytes) {
    return grow_raw_if_allowed(call, memory, bytes, new_bytes, MREMAP_MAYMOVE);
  });
}

// A thread withdraws a block and unmaps it. A child that still sees the block has its content too.
SCENARIO(threads_unmap_during_a_fork) {
  constexpr size_t kBytes = 8 * kHalf;
  static std::atomic<char*> blocks[6];
  churn();
  std::deque<std::jthread> threads;
  for (std::atomic<char*>& block : blocks) {
    threads.emplace_back([&block](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        char* memory = filled(kBytes, 1);
        madvise(memory, kBytes, MADV_PAGEOUT);
        block = memory;
        usleep(2000);
        block = nullptr;
        EXPECT(munmap(memory, kBytes) == 0);
      }
    });
  }
  for (int round = 0; round < 100; ++round) {
    in_child([&] {
      for (const char* memory : blocks) EXPECT(memory == nullptr || holds(memory, kBytes, 1));
    });
  }
}

SCENARIO(overflow_and_protect_in_a_library) {
  protect_during_eviction([call = from_library()](char* memory, size_t bytes, int protection) {
    return call(SYS_mprotect, memory, static_cast<long>(bytes), protection, 0, 0);
  });
}
