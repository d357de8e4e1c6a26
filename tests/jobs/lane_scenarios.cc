// For a node whose processes have eight lanes, with stripes of 256 KB.

#include <sched.h>
#include <sys/resource.h>

#include <atomic>
#include <csignal>
#include <thread>
#include <utility>

#include "cues.h"
#include "hidden_call.h"
#include "kit.h"
#include "readers.h"
#include "ring.h"

using namespace kit;  // NOLINT(google-build-using-namespace)

namespace {

constexpr size_t kStripe = kMiB / 4;
/// It has a stripe of each lane.
constexpr size_t kPeriod = 8 * kStripe;

void stamp_stripes(char* memory, uint64_t tag) {
  for (size_t at = 0; at < kPeriod; at += kStripe) fill(memory + at, 2 * kHalf, tag);
}

bool stripes_hold(const char* memory, uint64_t tag) {
  bool is_right = true;
  for (size_t at = 0; at < kPeriod; at += kStripe) is_right &= holds(memory + at, 2 * kHalf, tag);
  return is_right;
}

}  // namespace

// A child that got a lane of another's would wait for ever, or see that one's pages.
SCENARIO(overflow_and_fork_from_four_threads) {
  churn();
  std::vector<std::jthread> threads;
  for (uint64_t each = 1; each <= 4; ++each) {
    threads.emplace_back([each, memory = map(kPeriod)] {
      for (uint64_t tag = each; tag <= 60; tag += 4) {
        stamp_stripes(memory, tag);
        madvise(memory, kPeriod, MADV_PAGEOUT);
        const auto is_right = [=] { return stripes_hold(memory, tag); };
        if (each == 1) {
          in_child([=] { in_raw_child(is_right); });
        } else {
          in_raw_child(is_right);
        }
      }
    });
  }
}

SCENARIO(overflow_and_empty_stripes_beside_readers) {
  const Readers readers;
  for (uint64_t tag = 2; tag < 60; ++tag) {
    char* memory = map(kPeriod + 3 * kHalf) + 3 * kHalf;
    stamp_stripes(memory, tag);
    madvise(memory, kPeriod, MADV_PAGEOUT);
    usleep(tag % 4 * 300);
    EXPECT(hidden_call(SYS_madvise, memory, kPeriod, MADV_DONTNEED) == 0);
    EXPECT(stripes_hold(memory, 0));
    stamp_stripes(memory, tag);
    madvise(memory, kPeriod, MADV_PAGEOUT);
    memory = static_cast<char*>(mremap(memory, kPeriod, 2 * kPeriod, MREMAP_MAYMOVE));
    EXPECT(stripes_hold(memory, tag) && stripes_hold(memory + kPeriod, 0));
    stamp_stripes(memory + kPeriod, tag);
    EXPECT(hidden_call(SYS_munmap, memory, kPeriod) == 0);
    EXPECT(mmap(memory, kPeriod, kReadWrite, kAnonymous | MAP_FIXED, -1, 0) == memory);
    EXPECT(stripes_hold(memory, 0) && stripes_hold(memory + kPeriod, tag));
    EXPECT(munmap(memory, 2 * kPeriod) == 0);
  }
}

// The pauses let shards have the lanes again, and the call meets each moment of an eviction.
SCENARIO(overflow_and_write_to_freed_pages_beside_readers) {
  constexpr size_t kBytes = 32 * kHalf;
  const Readers readers;
  char* memory = map(kStripe);
  for (uint64_t tag = 1; tag <= 400; ++tag) {
    EXPECT(madvise(memory, kBytes, MADV_DONTNEED) == 0);
    fill(memory, kBytes, tag);
    usleep(600);
    madvise(memory, kBytes, MADV_PAGEOUT);
    for (uint64_t spin = 0; spin < tag % 40; ++spin) std::ignore = resident_bytes();
    EXPECT(hidden_call(SYS_madvise, memory, kBytes, MADV_FREE) == 0);
    fill(memory, kBytes, ~tag);
    usleep(500);
    EXPECT(holds(memory, kBytes, ~tag));
  }
}

// It spends most of its time between the events of its forks. The others never come.
SCENARIO(overflow_and_kill_a_sharer_that_forks) {
  char* memory = map(kPeriod);
  stamp_stripes(memory, 1);
  churn();
  alignas(16) static char stack[4 * kHalf];
  const auto fork_for_ever = [](void* /*unused*/) -> int {
    for (;;) {
      if (hidden_call(SYS_fork, 0, 0) == 0) hidden_call(SYS_exit_group, 0, 0);
      hidden_call(SYS_wait4, -1, 0);
    }
  };
  hidden_call(SYS_getpid, 0, 0);
  for (uint64_t tag = 1; tag <= 30; ++tag) {
    const pid_t sharer = clone(fork_for_ever, std::end(stack), CLONE_VM | SIGCHLD, nullptr);
    usleep(200 + 60 * tag);
    EXPECT(kill(sharer, SIGKILL) == 0 && status_of(sharer) == SIGKILL);
    EXPECT(stripes_hold(memory, tag));
    stamp_stripes(memory, tag + 1);
    madvise(memory, kPeriod, MADV_PAGEOUT);
  }
  in_child([=] { EXPECT(stripes_hold(memory, 31)); });
}

// Their stripes would be more mappings than the kernel allows.
SCENARIO(overflow_between_vast_reserves) {
  constexpr size_t kVast = 200'000 * kMiB;
  std::vector<char*> reserves;
  for (uint64_t tag = 1; tag <= 3; ++tag) {
    reserves.push_back(map(kVast, PROT_NONE, kAnonymous | MAP_NORESERVE) + kVast / 2);
    EXPECT(mprotect(reserves.back(), kPeriod, kReadWrite) == 0);
    stamp_stripes(reserves.back(), tag);
    churn();
  }
  for (uint64_t tag = 1; const char* memory : reserves) EXPECT(stripes_hold(memory, tag++));
}

// It outgrows the stripes that a process may have, with pages here and pages away.
SCENARIO(overflow_and_grow_a_sparse_vector) {
  constexpr size_t kVast = 131'072 * kMiB;
  char* memory = map(kPeriod, kReadWrite, kAnonymous | MAP_NORESERVE);
  stamp_stripes(memory, 1);
  churn();
  for (size_t bytes = kPeriod; bytes < kVast; bytes *= 16) {
    memory = static_cast<char*>(mremap(memory, bytes, 16 * bytes, MREMAP_MAYMOVE));
    EXPECT(memory != MAP_FAILED);
    fill(memory + 3 * bytes, kHalf, bytes);
    churn();
    fill(memory + 5 * bytes, kHalf, bytes);
  }
  EXPECT(stripes_hold(memory, 1));
  for (size_t bytes = kPeriod; bytes < kVast; bytes *= 16)
    EXPECT(holds(memory + 3 * bytes, kHalf, bytes) && holds(memory + 5 * bytes, kHalf, bytes));
}

SCENARIO(keep_forking_with_fewer_descriptors) {
  char* memory = map(kPeriod);
  stamp_stripes(memory, 1);
  churn();
  for (rlim_t most = 24; most >= 5; --most) {
    const rlimit limit{most, most};
    EXPECT(setrlimit(RLIMIT_NOFILE, &limit) == 0);
    in_child([=] { EXPECT(stripes_hold(memory, 1)); });
  }
}

// Nobody tells the node of its growth, which so keeps the lane of the page before it.
SCENARIO(keep_growing_in_a_lone_child) {
  char* memory = map(kPeriod);
  stamp_stripes(memory, 1);
  churn();
  for (size_t at = 0; at < kPeriod; at += kHalf) {
    for (; is_present(memory + at); usleep(1000)) madvise(memory, kPeriod, MADV_PAGEOUT);
  }
  const rlimit limit{4, 4};
  EXPECT(setrlimit(RLIMIT_NOFILE, &limit) == 0);
  in_child([=] {
    char* target = map(kPeriod + kHalf) + kHalf;
    EXPECT(mremap(memory, kPeriod, kPeriod, MREMAP_MAYMOVE | MREMAP_FIXED, target) == target);
    EXPECT(stripes_hold(target, 1));
  });
  in_child([=]() mutable {
    for (uint64_t count = 1; count < 8; ++count) {
      char* end = memory + count * kPeriod;
      std::ignore = mmap(end, kHalf, PROT_NONE, kAnonymous | MAP_FIXED_NOREPLACE, -1, 0);
      memory = static_cast<char*>(
          mremap(memory, count * kPeriod, (count + 1) * kPeriod, MREMAP_MAYMOVE));
      EXPECT(memory != MAP_FAILED);
      if (count % 2 == 0) stamp_stripes(memory + count * kPeriod, count);
    }
    EXPECT(stripes_hold(memory, 1));
    for (uint64_t count = 1; count < 8; ++count)
      EXPECT(stripes_hold(memory + count * kPeriod, count % 2 == 0 ? count : 0));
  });
}

// Each takes a byte of input first, and touches nothing that is paged on its way to the fork.
SCENARIO(wait_and_fork_from_three_threads) {
  char* memory = map(kPeriod);
  stamp_stripes(memory, 1);
  churn();
  std::atomic<int> started = 0;
  std::vector<std::jthread> threads(3);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&started, memory] {
      char byte = 0;
      hidden_call(SYS_getpid, 0, 0);
      ++started;
      hidden_call(SYS_read, STDIN_FILENO, &byte, 1);
      in_raw_child([=] { return stripes_hold(memory, 1); });
    });
  }
  while (started < 3) usleep(1000);
  say_ready();
}

// Each line of input starts one.
SCENARIO(wait_and_change_all_lanes) {
  char* memory = map(2 * kPeriod);
  stamp_stripes(memory, 1);
  stamp_stripes(memory + kPeriod, 2);
  churn();
  say_ready();
  for (int what = getchar(); what != EOF; what = getchar()) {
    if (what == '\n') continue;
    if (what == 'f') in_raw_child([=] { return stripes_hold(memory, 1); });
    if (what == 'd')
      EXPECT(hidden_call(SYS_madvise, memory + kPeriod, kPeriod, MADV_DONTNEED) == 0);
    if (what == 'm') {
      char* moved = static_cast<char*>(
          mremap(memory, 2 * kPeriod, 2 * kPeriod, MREMAP_MAYMOVE | MREMAP_DONTUNMAP, nullptr));
      EXPECT(munmap(std::exchange(memory, moved), 2 * kPeriod) == 0);
    }
    EXPECT(stripes_hold(memory, 1) && stripes_hold(memory + kPeriod, what == 'd' ? 0 : 2));
    stamp_stripes(memory + kPeriod, 2);
    churn();
    dprintf(STDOUT_FILENO, "done\n");
  }
}

// A copy would leave the ring with the old pages.
SCENARIO(overflow_and_move_a_registered_buffer) {
  char* const memory = filled(kOverflow, 1);
  char* const buffer = filled(kMiB, 2);
  char* const target = map(2 * kMiB) + kHalf;
  Ring ring;
  if (!ring.exists()) return;
  const iovec pinned{buffer, 16 * kHalf};
  const auto move = [=] {
    return mremap(buffer, kMiB, kMiB, MREMAP_MAYMOVE | MREMAP_FIXED, target);
  };
  EXPECT(syscall(SYS_io_uring_register, ring.fd(), IORING_REGISTER_BUFFERS, &pinned, 1) == 0);
  EXPECT(move() == MAP_FAILED && errno == ENOMEM && holds(buffer, kMiB, 2));
  EXPECT(syscall(SYS_io_uring_register, ring.fd(), IORING_UNREGISTER_BUFFERS, nullptr, 0) == 0);
  EXPECT(move() == target && holds(target, kMiB, 2) && holds(memory, kOverflow, 1));
}
