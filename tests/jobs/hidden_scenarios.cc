// An ordinary program's memory is changed by calls that neither libc nor a scan of its file sees.

#include <sys/syscall.h>
#include <sys/uio.h>

#include <csignal>
#include <deque>
#include <random>
#include <thread>

#include "kit.h"

using namespace kit;  // NOLINT(google-build-using-namespace)

namespace {

using Discard = std::function<void(char* memory, size_t bytes)>;

// The library's function again, in memory that belongs to no file.
SystemCall generated() {
  char* code = map(kHalf);
  std::memcpy(code, reinterpret_cast<void*>(from_library()), 64);
  EXPECT(mprotect(code, kHalf, PROT_READ | PROT_EXEC) == 0);
  return reinterpret_cast<SystemCall>(code);
}

Discard advising(SystemCall call, int advice) {
  return [=](char* memory, size_t bytes) {
    EXPECT(call(SYS_madvise, memory, bytes, advice, 0, 0) == 0);
  };
}

// A job's raw call is refused once it is attached.
Discard advising_on_forks(SystemCall call, int advice) {
  return [=](char* memory, size_t bytes) {
    const long result = call(SYS_madvise, memory, bytes, advice, 0, 0);
    EXPECT(result == 0 || (result == -EINVAL && madvise(memory, bytes, advice) == 0));
  };
}

void expect_zeros_after(const Discard& discard) {
  char* memory = filled(kOverflow, 1);
  churn();
  discard(memory + kHalf, kOverflow - kHalf);
  EXPECT(holds(memory, kHalf, 1) && holds(memory + kHalf, kOverflow - kHalf, 0));
}

// Pages are discarded while they are being evicted. Read-only ones cannot be moved.
void discard_at_random(int protection, uint64_t seed) {
  const Discard discard = advising(from_library(), MADV_DONTNEED);
  std::vector<uint64_t> tags(64);
  char* memory = map(tags.size() * kHalf);
  std::mt19937_64 random(seed);
  for (int round = 0; round < 300; ++round) {
    EXPECT(mprotect(memory, tags.size() * kHalf, kReadWrite) == 0);
    for (size_t i = 0; i < tags.size(); ++i) {
      EXPECT(holds(memory + i * kHalf, kHalf, tags[i]));
      if (random() % 2 == 0) fill(memory + i * kHalf, kHalf, tags[i] = random());
    }
    EXPECT(mprotect(memory, tags.size() * kHalf, protection) == 0);
    madvise(memory, tags.size() * kHalf, MADV_PAGEOUT);
    for (int step = 0; step < 6; ++step) {
      const size_t count = 1 + random() % 5;
      const size_t first = random() % (tags.size() - count);
      discard(memory + first * kHalf, count * kHalf);
      std::fill_n(&tags[first], count, 0);
    }
    usleep(random() % 300);
  }
}

}  // namespace

SCENARIO(library_discards) { expect_zeros_after(advising(from_library(), MADV_DONTNEED)); }

SCENARIO(generated_code_discards) { expect_zeros_after(advising(generated(), MADV_DONTNEED)); }

// Freed memory may keep its content or lose it, but what is written afterwards stays.
SCENARIO(library_frees) {
  char* memory = filled(kOverflow, 1);
  EXPECT(holds(memory, kOverflow, 1));
  advising(from_library(), MADV_FREE)(memory, kOverflow);
  fill(memory, kOverflow, 2);
  churn();
  EXPECT(holds(memory, kOverflow, 2));
}

// Older kernels refuse the calls in these two.
SCENARIO(process_madvise_discards) {
  expect_zeros_after([](char* memory, size_t bytes) {
    const iovec range{memory, bytes};
    const long self = syscall(SYS_pidfd_open, getpid(), 0);
    if (syscall(SYS_process_madvise, self, &range, 1, MADV_DONTNEED, 0) < 0) {
      std::memset(memory, 0, bytes);
    }
  });
}

SCENARIO(guard_discards) {
  expect_zeros_after([](char* memory, size_t bytes) {
    if (madvise(memory, bytes, kInstallGuard) != 0) std::memset(memory, 0, bytes);
    madvise(memory, bytes, kRemoveGuard);
  });
}

SCENARIO(library_guards) {
  const SystemCall call = from_library();
  const Discard guard = [&](char* memory, size_t bytes) {
    if (call(SYS_madvise, memory, bytes, kInstallGuard, 0, 0) != 0) std::memset(memory, 0, bytes);
    call(SYS_madvise, memory, bytes, kRemoveGuard, 0, 0);
  };
  char* early = filled(kMiB, 1);
  guard(early, kMiB);
  std::jthread(expect_zeros_after, guard).join();
  EXPECT(holds(early, kMiB, 0));
  in_child([&] { expect_zeros_after(guard); });
}

SCENARIO(process_madvise_guards) {
  expect_zeros_after([](char* memory, size_t bytes) {
    const iovec range{memory, bytes};
    const long self = syscall(SYS_pidfd_open, getpid(), 0);
    if (syscall(SYS_process_madvise, self, &range, 1, kInstallGuard, 0) < 0) {
      std::memset(memory, 0, bytes);
    }
    madvise(memory, bytes, kRemoveGuard);
  });
}

SCENARIO(library_discards_during_eviction) {
  std::deque<std::jthread> threads;
  threads.emplace_back(discard_at_random, kReadWrite, 1);
  threads.emplace_back(discard_at_random, PROT_READ, 2);
}

// Without moves this may end the job, as test_pager_semantics.py allows.
SCENARIO(library_replaces_during_eviction) {
  const SystemCall call = from_library();
  replace_during_eviction([call](char* memory, size_t bytes) {
    call(SYS_mmap, memory, bytes, kReadWrite, kAnonymous | MAP_FIXED, -1);
  });
}

SCENARIO(write_to_read_only_file_mapping) {
  const int file = make_file("index", kOverflow, 4);
  char* mapped = map(kOverflow, PROT_READ, MAP_PRIVATE, file);
  EXPECT(holds(mapped, kOverflow, 4));
  const int status = status_of(start_child([&] { *static_cast<volatile char*>(mapped) = 1; }));
  EXPECT(WIFSIGNALED(status) && WTERMSIG(status) == SIGSEGV);
  EXPECT(read(file, mapped + kOverflow - kHalf, 8) == -1 && errno == EFAULT);
  EXPECT(holds(mapped, kOverflow, 4));
}

SCENARIO(library_wipes_on_fork) {
  char* wiped = filled(kMiB, 1);
  char* kept = filled(kMiB, 2);
  advising_on_forks(from_library(), MADV_WIPEONFORK)(wiped, kMiB);
  EXPECT(madvise(kept, kMiB, MADV_WIPEONFORK) == 0);
  advising_on_forks(from_library(), MADV_KEEPONFORK)(kept, kMiB);
  churn();
  in_child([&] { EXPECT(holds(wiped, kMiB, 0) && holds(kept, kMiB, 2)); });
  EXPECT(holds(wiped, kMiB, 1));
}

// Both sides undo the advice at once.
SCENARIO(library_wipes_and_forks) {
  const SystemCall call = from_library();
  const Discard wipe = advising_on_forks(call, MADV_WIPEONFORK);
  const Discard keep = advising_on_forks(call, MADV_KEEPONFORK);
  char* wiped = filled(kMiB, 1);
  char* kept = filled(kMiB, 2);
  EXPECT(madvise(kept, kMiB, MADV_DONTFORK) == 0);
  advising_on_forks(call, MADV_DOFORK)(kept, kMiB);
  churn();
  for (int round = 0; round < 10; ++round) {
    wipe(wiped, kMiB);
    keep(kept, kMiB);
    const long child = call(SYS_fork, nullptr, 0, 0, 0, 0);
    keep(wiped, kMiB);
    wipe(kept, kMiB);
    if (child == 0) _exit(holds(wiped, kMiB / 4, 0) && holds(kept, kMiB / 4, 2) ? 0 : 1);
    EXPECT(status_of(static_cast<pid_t>(child)) == 0);
  }
  EXPECT(holds(wiped, kMiB, 1));
}

// The kernel joins the three again. Where a move loses its watch, all of them then do.
SCENARIO(moves_back_between_hidden_neighbours) {
  char* memory = filled(3 * kMiB, 1);
  char* middle = memory + kMiB;
  char* away = map(kMiB);
  constexpr int kFlags = MREMAP_MAYMOVE | MREMAP_FIXED;
  madvise(memory, 3 * kMiB, MADV_PAGEOUT);
  churn();
  EXPECT(mremap(middle, kMiB, kMiB, kFlags, away) == away);
  for (char* side : {memory, middle + kMiB}) EXPECT(mprotect(side, kMiB, PROT_NONE) == 0);
  EXPECT(mremap(away, kMiB, kMiB, kFlags, middle) == middle);
  for (char* side : {memory, middle + kMiB}) EXPECT(mprotect(side, kMiB, kReadWrite) == 0);
  EXPECT(holds(memory, 3 * kMiB, 1));
  // Its pages have come back clean, and no write to them may go unnoticed.
  EXPECT(mremap(middle, kMiB, kMiB, kFlags, away) == away);
  fill(away, kMiB, 2);
  churn();
  EXPECT(holds(away, kMiB, 2));
}
