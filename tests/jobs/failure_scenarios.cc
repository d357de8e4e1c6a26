// Calls that the kernel gives up after it has begun on them, and evictions that have to be undone.

#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <array>
#include <atomic>
#include <csetjmp>
#include <csignal>
#include <thread>

#include "kit.h"

using namespace kit;  // NOLINT(google-build-using-namespace)

namespace {

constexpr size_t kBytes = 4 * kMiB;
constexpr size_t kHeld = 16 * kHalf;

char* evicted_table() {
  char* table = filled(kBytes + kHalf, 1);
  churn();
  churn();
  size_t absent = 0;
  for (size_t at = 0; at < kBytes; at += kHalf) absent += is_present(table + at) ? 0 : 1;
  EXPECT(!is_job() || absent > 0);
  return table;
}

void fail_to_replace(const std::function<bool(char*, size_t, int)>& replace) {
  char* table = evicted_table();
  const rlimit limit{size_t{64} << 30U, RLIM_INFINITY};
  EXPECT(setrlimit(RLIMIT_AS, &limit) == 0);
  // The length would reach other mappings, so it starts below them all.
  char* low = reinterpret_cast<char*>(size_t{1} << 44U);
  EXPECT(mremap(table, kBytes, kBytes, MREMAP_MAYMOVE | MREMAP_FIXED, low) == low);
  EXPECT(!replace(low, 2 * limit.rlim_cur, kAnonymous | MAP_FIXED));
  EXPECT(holds(low, kBytes, 1));
  churn();
  EXPECT(holds(low, kBytes, 1));
}

void hand_to_pipe(void* table) {
  std::array<int, 2> ends{};
  const iovec held{table, kHeld};
  EXPECT(pipe(ends.data()) == 0 && vmsplice(ends[1], &held, 1, 0) == kHeld);
}

thread_local sigjmp_buf after_store;

}  // namespace

SCENARIO(mapping_that_a_limit_refuses_leaves_what_was_there) {
  fail_to_replace([](char* at, size_t bytes, int flags) {
    return mmap(at, bytes, kReadWrite, flags, -1, 0) != MAP_FAILED;
  });
}

SCENARIO(overflow_and_fail_to_replace_by_a_raw_call) {
  fail_to_replace([call = from_library()](char* at, size_t bytes, int flags) {
    return call(SYS_mmap, at, bytes, kReadWrite, flags, -1) > 0;
  });
}

SCENARIO(overflow_unmap_and_fail_to_replace_by_a_raw_call) {
  fail_to_replace([call = from_library()](char* at, size_t bytes, int flags) {
    EXPECT(munmap(map(kHalf), kHalf) == 0);
    return call(SYS_mmap, at, bytes, kReadWrite, flags, -1) > 0;
  });
}

SCENARIO(calls_that_a_seal_stops_leave_what_was_before_it) {
  constexpr long kSeal = 462;
  char* table = evicted_table();
  if (syscall(kSeal, table + kBytes, kHalf, 0) != 0) return;
  const size_t all = kBytes + kHalf;
  EXPECT(munmap(table, all) != 0);
  EXPECT(mmap(table, all, kReadWrite, kAnonymous | MAP_FIXED, -1, 0) == MAP_FAILED);
  EXPECT(mremap(map(all), all, all, MREMAP_MAYMOVE | MREMAP_FIXED, table) == MAP_FAILED);
  EXPECT(holds(table, kBytes, 1));
}

// The kernel would refuse to move a page back into a mapping that has been locked meanwhile.
SCENARIO(pages_in_a_pipe_are_locked_during_their_eviction) {
  char* table = filled(kHeld, 1);
  hand_to_pipe(table);
  churn();
  for (int round = 0; round < 1000; ++round) {
    EXPECT(madvise(table, kHeld, MADV_PAGEOUT) == 0);
    usleep(round % 100 * 4);
    EXPECT(mlock(table, kHeld) == 0 && munlock(table, kHeld) == 0);
  }
  EXPECT(holds(table, kHeld, 1));
}

// Eviction takes such pages, finds that the pipe has them, and puts them back.
SCENARIO(overflow_and_store_to_read_only_pages_in_a_pipe) {
  char* table = filled(kHeld, 1);
  EXPECT(mprotect(table, kHeld, PROT_READ) == 0);
  hand_to_pipe(table);
  EXPECT(signal(SIGSEGV, [](int) { siglongjmp(after_store, 1); }) != SIG_ERR);
  const auto store = [table](const std::stop_token& stop) {
    for (volatile size_t at = 0; !stop.stop_requested();) {
      at = (at + kHalf) % kHeld;
      // NOLINTNEXTLINE(*-err52-cpp, *-avoid-setjmp-longjmp)
      if (sigsetjmp(after_store, 1) == 0) *static_cast<volatile char*>(table + at) = 0;
      usleep(50);
    }
  };
  {
    const std::array threads{std::jthread(store), std::jthread(store)};
    churn();
    for (int round = 0; round < 300; ++round) {
      EXPECT(madvise(table, kHeld, MADV_PAGEOUT) == 0);
      usleep(2000);
    }
  }
  EXPECT(holds(table, kHeld, 1));
}

// Eviction makes read-only memory writable for a moment, and a seal would keep it so.
SCENARIO(read_only_pages_are_sealed_during_their_eviction) {
  constexpr long kSeal = 462;
  churn();
  for (int round = 0; round < 400; ++round) {
    char* table = filled(2 * kHalf, 1);
    EXPECT(mprotect(table, 2 * kHalf, PROT_READ) == 0);
    EXPECT(madvise(table, 2 * kHalf, MADV_PAGEOUT) == 0);
    usleep(round % 100 * 4);
    EXPECT(syscall(kSeal, table, 2 * kHalf, 0) == 0 || errno == ENOSYS);
    EXPECT(holds(table, 2 * kHalf, 1));
  }
}

// To the node, the mapping then looks as it does after an unmap that has failed.
SCENARIO(unmapped_tail_grows_back_and_is_protected) {
  const SystemCall call = from_library();
  char* table = evicted_table();
  for (int round = 0; round < 200; ++round) {
    EXPECT(munmap(table + kMiB, kHeld) == 0);
    EXPECT(call(SYS_mremap, table, kMiB, kMiB + kHeld, 0, 0) == reinterpret_cast<long>(table));
    EXPECT(mprotect(table + kMiB, kHeld, PROT_READ) == 0 && holds(table + kMiB, kHeld, 0));
    EXPECT(mprotect(table + kMiB, kHeld, kReadWrite) == 0);
    fill(table + kMiB, kHeld, 2);
    EXPECT(madvise(table + kMiB, kHeld, MADV_WILLNEED) == 0);
  }
  EXPECT(holds(table, kMiB, 1));
}

SCENARIO(overflow_and_fork_while_calls_fail) {
  fail_to_replace([](char* at, size_t bytes, int flags) {
    const std::jthread failer([=](const std::stop_token& stop) {
      while (!stop.stop_requested()) EXPECT(mmap(at, bytes, kReadWrite, flags, -1, 0) != at);
    });
    for (int round = 0; round < 100; ++round) in_child([=] { EXPECT(holds(at, kHeld, 1)); });
    return false;
  });
}

// The unmap's event may still be waiting when a later call fails.
SCENARIO(unmapped_tail_grows_back_before_a_call_fails) {
  const SystemCall call = from_library();
  char* table = evicted_table();
  char* tail = table + kMiB;
  for (int round = 0; round < 200; ++round) {
    fill(tail, kHeld, 2);
    EXPECT(madvise(tail, kHeld, MADV_PAGEOUT) == 0);
    usleep(2000);
    EXPECT(munmap(tail, kHeld) == 0);
    EXPECT(call(SYS_mremap, table, kMiB, kMiB + kHeld, 0, 0) == reinterpret_cast<long>(table));
    if (round % 2 == 0) EXPECT(mremap(table, kMiB + kHeld, 2 * kMiB, 0) == MAP_FAILED);
    EXPECT(mmap(tail, kHeld, kReadWrite, MAP_SHARED | MAP_FIXED, -1, 0) == MAP_FAILED);
    EXPECT(holds(tail, kHeld, 0));
    EXPECT(madvise(tail, kHeld, MADV_WILLNEED) == 0);
  }
}

// The kernel cannot split a huge page, and finds that out last.
SCENARIO(unmap_that_ends_inside_a_huge_page_leaves_what_was_before_it) {
  constexpr size_t kHuge = 2 * kMiB;
  char* room = map(kBytes + 2 * kHuge);
  char* table = room + (kHuge - reinterpret_cast<uintptr_t>(room) % kHuge);
  fill(table, kBytes, 1);
  churn();
  churn();
  const int flags = kAnonymous | MAP_HUGETLB | MAP_NORESERVE | MAP_FIXED;
  if (mmap(table + kBytes, kHuge, kReadWrite, flags, -1, 0) == MAP_FAILED) return;
  EXPECT(munmap(table, kBytes + kHalf) != 0 && holds(table, kBytes, 1));
}
