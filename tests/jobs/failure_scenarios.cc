// Calls that the kernel gives up after it has begun on them, and evictions that have to be undone.

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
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
constexpr size_t kBeyondLimit = size_t{2} << 30U;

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

void await_eviction(char* memory, size_t bytes) {
  for (size_t at = 0; is_job() && at < bytes; at += kHalf) {
    while (is_present(memory + at)) {
      EXPECT(madvise(memory, bytes, MADV_PAGEOUT) == 0);
      usleep(1000);
    }
  }
}

/// Has `fail` make a call on the upper half of a mapping, which has `resident_bytes` and lies below
/// nothing. The call's length is more than the limit of addresses.
void fail_on_upper_half(size_t resident_bytes, const std::function<void(char*, size_t)>& fail) {
  const rlimit limit{size_t{1} << 30U, RLIM_INFINITY};
  churn();
  char* low = reinterpret_cast<char*>(size_t{1} << 44U);
  char* half = low + kHeld;
  for (uint64_t round = 1; round <= 20; ++round) {
    EXPECT(mmap(low, 2 * kHeld, kReadWrite, kAnonymous | MAP_FIXED, -1, 0) == low);
    fill(half, kHeld, round);
    await_eviction(half, kHeld);
    EXPECT(holds(half, resident_bytes, round));
    EXPECT(setrlimit(RLIMIT_AS, &limit) == 0);
    fail(half, 2 * limit.rlim_cur);
    EXPECT(holds(half, kHeld, round));
  }
}

void fail_by_raw_call(char* at, size_t bytes) {
  static const SystemCall call = from_library();
  EXPECT(call(SYS_mmap, at, bytes, kReadWrite, kAnonymous | MAP_FIXED, -1) == -ENOMEM);
}

// The kernel then has one mapping again, as it would after a success and growth.
void fail_and_join(char* at, size_t bytes) {
  static const SystemCall call = from_library();
  fail_by_raw_call(at, bytes);
  for (const int protection : {PROT_READ, kReadWrite})
    EXPECT(call(SYS_mprotect, at - kHeld, 2 * kHeld, protection, 0, 0) == 0);
}

void limit_by_raw_call(rlim_t bytes) {
  static const SystemCall call = from_library();
  const rlimit limit{bytes, RLIM_INFINITY};
  EXPECT(call(SYS_prlimit64, nullptr, RLIMIT_AS, reinterpret_cast<long>(&limit), 0, 0) == 0);
}

/// Gives `change` a mapping whose evicted halves hold tags 1 and 2, again and again.
void fail_between_changes(const std::function<void(char*)>& change) {
  churn();
  limit_by_raw_call(kBeyondLimit / 2);
  char* table = reinterpret_cast<char*>(size_t{1} << 44U);
  for (int round = 0; round < 200; ++round) {
    EXPECT(mmap(table, 2 * kHeld, kReadWrite, kAnonymous | MAP_FIXED, -1, 0) == table);
    fill(table, kHeld, 1);
    fill(table + kHeld, kHeld, 2);
    // A raw move must not meet an eviction. The hook for mprotect waits for the end of one.
    for (bool has_left = false; !has_left;) {
      await_eviction(table, 2 * kHeld);
      has_left = mprotect(table, 2 * kHeld, kReadWrite) == 0;
      for (size_t at = 0; is_job() && at < 2 * kHeld; at += kHalf)
        has_left &= !is_present(table + at);
    }
    change(table);
  }
}

void fork_while_calls_fail(const std::function<long(char*, size_t, int)>& replace) {
  fail_to_replace([&](char* at, size_t bytes, int flags) {
    const std::jthread failer([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) EXPECT(replace(at, bytes, flags) < 0);
    });
    for (int round = 0; round < 100; ++round) in_child([=] { EXPECT(holds(at, kHeld, 1)); });
    return false;
  });
}

void hand_to_pipe(void* table) {
  std::array<int, 2> ends{};
  const iovec held{table, kHeld};
  EXPECT(pipe(ends.data()) == 0 && vmsplice(ends[1], &held, 1, 0) == kHeld);
}

void lock_during_eviction(const std::function<long(char*)>& lock) {
  char* table = filled(kHeld, 1);
  hand_to_pipe(table);
  churn();
  for (int round = 0; round < 1000; ++round) {
    EXPECT(madvise(table, kHeld, MADV_PAGEOUT) == 0);
    usleep(round % 100 * 4);
    EXPECT(lock(table) == 0 && munlock(table, kHeld) == 0);
  }
  EXPECT(holds(table, kHeld, 1));
}

/// Each sendmsg of any thread then waits for an answer through the descriptor.
int intercept_messages() {
  static std::array<sock_filter, 4> rules{{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
                                           BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_sendmsg, 0, 1),
                                           BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF),
                                           BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog program{rules.size(), rules.data()};
  EXPECT(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0);
  const long listener = syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER,
                                SECCOMP_FILTER_FLAG_NEW_LISTENER | SECCOMP_FILTER_FLAG_TSYNC |
                                    SECCOMP_FILTER_FLAG_TSYNC_ESRCH,
                                &program);
  EXPECT(listener >= 0);
  return static_cast<int>(listener);
}

// The agent has taken a page that was never stored, and is kept from saying so until the call has
// failed. The thread that keeps it has used its stack before, since no fault is served meanwhile.
void fail_during_eviction() {
  static std::atomic<char*> victim = nullptr;
  static std::atomic<bool> is_kept = false;
  static std::atomic<int> listener = -1;
  static std::atomic<bool> is_ready = false;
  char* low = reinterpret_cast<char*>(size_t{1} << 44U);
  char* half = low + kHeld;
  churn();
  std::thread([] {
    for (is_present(nullptr); listener < 0; is_ready = true) usleep(1000);
    for (;;) {
      seccomp_notif message{};
      if (ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &message) != 0) continue;
      if (victim != nullptr && !is_present(victim)) {
        for (is_kept = true; victim != nullptr;) usleep(1000);
        usleep(200'000);
      }
      seccomp_notif_resp answer{.id = message.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
      ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &answer);
    }
  }).detach();
  while (!is_ready) usleep(1000);
  limit_by_raw_call(size_t{1} << 30U);
  EXPECT(mmap(low, 2 * kHeld, kReadWrite, kAnonymous | MAP_FIXED, -1, 0) == low);
  fail_and_join(half, size_t{2} << 30U);
  EXPECT(mmap(low, 2 * kHeld, kReadWrite, kAnonymous | MAP_FIXED, -1, 0) == low);
  listener = intercept_messages();
  fill(half, 2 * kHalf, 1);
  victim = half;
  while (is_job() && !is_kept) {
    if (is_present(half)) EXPECT(madvise(half, 2 * kHalf, MADV_PAGEOUT) == 0);
    usleep(1000);
  }
  fail_and_join(half, size_t{2} << 30U);
  victim = nullptr;
  EXPECT(holds(half, 2 * kHalf, 1));
}

/// Has `unmap_and_grow` take away the evicted tail of a mapping, and make the rest as long again.
void grow_over_evicted_tail(const std::function<void(char*, char*)>& unmap_and_grow) {
  churn();
  char* low = reinterpret_cast<char*>(size_t{1} << 44U);
  char* tail = low + kHeld;
  EXPECT(mmap(low, 2 * kHeld, kReadWrite, kAnonymous | MAP_FIXED, -1, 0) == low);
  for (int round = 0; round < 200; ++round) {
    fill(tail, kHeld, 2);
    await_eviction(tail, kHeld);
    unmap_and_grow(low, tail);
    EXPECT(holds(tail, kHeld, 0));
  }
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

SCENARIO(overflow_and_fail_on_an_evicted_half) { fail_on_upper_half(0, fail_by_raw_call); }

SCENARIO(overflow_and_fail_again_and_again) {
  fail_on_upper_half(0, [](char* at, size_t bytes) {
    for (int tries = 0; tries < 5; ++tries) fail_by_raw_call(at, bytes);
  });
}

// The node mostly hears of all three calls before it can judge the first.
SCENARIO(overflow_and_fail_around_an_unmap_of_a_part) {
  const SystemCall call = from_library();
  fail_between_changes([call](char* table) {
    fail_by_raw_call(table, kBeyondLimit);
    EXPECT(call(SYS_munmap, table, kHeld, 0, 0, 0) == 0);
    fail_by_raw_call(table, kBeyondLimit);
    EXPECT(holds(table + kHeld, kHeld, 2));
  });
}

SCENARIO(overflow_fail_move_away_and_grow_over_the_place) {
  const SystemCall call = from_library();
  fail_between_changes([call](char* table) {
    char* tail = table + kHeld;
    char* aside = table - 4 * kHeld;
    fail_by_raw_call(tail, kBeyondLimit);
    EXPECT(call(SYS_mremap, tail, kHeld, kHeld, MREMAP_MAYMOVE | MREMAP_FIXED,
                reinterpret_cast<long>(aside)) == reinterpret_cast<long>(aside));
    EXPECT(mremap(table, kHeld, 2 * kHeld, 0) == table);
    EXPECT(holds(aside, kHeld, 2) && holds(tail, kHeld, 0) && munmap(aside, kHeld) == 0);
  });
}

// To the node, the failure may be an earlier unmap that is late.
SCENARIO(overflow_move_and_fail_on_the_target) {
  const SystemCall call = from_library();
  fail_between_changes([call](char* table) {
    char* target = table + 2 * kHeld;
    EXPECT(call(SYS_mremap, table, kHeld, kHeld, MREMAP_MAYMOVE | MREMAP_FIXED,
                reinterpret_cast<long>(target)) == reinterpret_cast<long>(target));
    fail_by_raw_call(target, kBeyondLimit);
    EXPECT(call(SYS_munmap, target, kHalf, 0, 0, 0) == 0);
    EXPECT(reinterpret_cast<uint64_t*>(target)[kHeld / 8 - 1] == word_of(1, kHeld / 8 - 1));
    EXPECT(munmap(target, kHeld) == 0);
  });
}

SCENARIO(overflow_and_fail_beside_raw_discards) {
  const SystemCall call = from_library();
  char* other = map(kHalf);
  fail_on_upper_half(0, [=](char* at, size_t bytes) {
    const std::jthread discarder([=](const std::stop_token& stop) {
      while (!stop.stop_requested()) call(SYS_madvise, other, kHalf, MADV_DONTNEED, 0, 0);
    });
    usleep(1000);
    fail_by_raw_call(at, bytes);
  });
}

SCENARIO(overflow_fail_and_join_a_half_with_a_resident_page) {
  fail_on_upper_half(kHalf, fail_and_join);
}

SCENARIO(overflow_fail_and_join_an_evicted_half) { fail_on_upper_half(0, fail_and_join); }

SCENARIO(overflow_fail_join_and_lift_the_limit) {
  fail_on_upper_half(0, [](char* at, size_t bytes) {
    fail_and_join(at, bytes);
    limit_by_raw_call(RLIM_INFINITY);
  });
}

// The call adds no addresses. The first one loads the library, while there is room for that.
SCENARIO(overflow_fail_beyond_a_limit_join_and_lift_it) {
  limit_by_raw_call(size_t{1} << 30U);
  char* low = reinterpret_cast<char*>(size_t{1} << 44U);
  EXPECT(mmap(low, 2 * kHeld, kReadWrite, kAnonymous | MAP_FIXED, -1, 0) == low);
  fail_and_join(low + kHeld, size_t{2} << 30U);
  fail_on_upper_half(0, [](char* at, size_t /*bytes*/) {
    limit_by_raw_call(kHalf);
    fail_and_join(at, kHeld);
    limit_by_raw_call(RLIM_INFINITY);
  });
}

SCENARIO(overflow_fail_and_join_in_a_raw_child) {
  uint64_t round = 0;
  fail_on_upper_half(0, [&round, call = from_library()](char* at, size_t bytes) {
    const auto child = static_cast<pid_t>(call(SYS_fork, nullptr, 0, 0, 0, 0));
    if (child == 0) {
      fail_and_join(at, bytes);
      _exit(holds(at, kHeld, round + 1) ? 0 : 1);
    }
    const int status = status_of(child);
    EXPECT(!WIFEXITED(status) || WEXITSTATUS(status) == 0);
    ++round;
  });
}

SCENARIO(overflow_and_fail_during_an_eviction) { fail_during_eviction(); }

SCENARIO(overflow_and_fail_during_an_eviction_without_the_filter) {
  keep_raw_growth();
  fail_during_eviction();
}

SCENARIO(overflow_fail_join_and_lift_the_limit_without_the_filter) {
  keep_raw_growth();
  overflow_fail_join_and_lift_the_limit();
}

// As when the loader unmaps a library for dlclose, beside another thread's realloc.
SCENARIO(overflow_and_grow_over_what_another_thread_unmaps) {
  keep_raw_growth();
  grow_over_evicted_tail([call = from_library()](char* low, char* tail) {
    const std::jthread grower([=] {
      while (mremap(low, kHeld, 2 * kHeld, 0) != low) std::this_thread::yield();
    });
    EXPECT(call(SYS_munmap, tail, kHeld, 0, 0, 0) == 0);
  });
}

SCENARIO(overflow_and_grow_over_what_a_raw_call_has_unmapped) {
  keep_raw_growth();
  grow_over_evicted_tail([call = from_library()](char* low, char* tail) {
    EXPECT(call(SYS_munmap, tail, kHeld, 0, 0, 0) == 0 && mremap(low, kHeld, 2 * kHeld, 0) == low);
  });
}

// The range's first half is missing, and its page is resident all the same: a pipe has kept the
// other half from being freed.
SCENARIO(overflow_and_fail_from_an_untouched_half) {
  const rlimit limit{size_t{1} << 30U, RLIM_INFINITY};
  char* low = reinterpret_cast<char*>(size_t{1} << 44U);
  char* rest = low + 2 * kHalf;
  EXPECT(mmap(low, 2 * kHalf + kHeld, kReadWrite, kAnonymous | MAP_FIXED, -1, 0) == low);
  fill(rest, kHeld, 2);
  await_eviction(rest, kHeld);
  fill(low, kHalf, 1);
  std::array<int, 2> ends{};
  const iovec held{low, kHalf};
  EXPECT(pipe(ends.data()) == 0 && vmsplice(ends[1], &held, 1, 0) == kHalf);
  // The kernel frees no page that it has only just filled.
  do {
    churn();
    EXPECT(madvise(low, 2 * kHalf, MADV_FREE) == 0);
  } while (is_present(low + kHalf));
  usleep(200'000);
  EXPECT(is_present(low) && !is_present(low + kHalf) && setrlimit(RLIMIT_AS, &limit) == 0);
  fail_by_raw_call(low + kHalf, 2 * limit.rlim_cur);
  EXPECT(holds(rest, kHeld, 2));
}

SCENARIO(overflow_and_meet_a_seal_by_a_raw_call) {
  constexpr long kSeal = 462;
  char* table = evicted_table();
  await_eviction(table, kBytes);
  if (syscall(kSeal, table + kBytes, kHalf, 0) != 0) return;
  EXPECT(from_library()(SYS_munmap, table + kMiB, kBytes - kMiB + kHalf, 0, 0, 0) == -EPERM);
  EXPECT(holds(table, kBytes, 1));
}

// No call fails. In every other round no resident page shows that.
SCENARIO(overflow_and_shrink_grow_and_protect_by_raw_calls) {
  const SystemCall call = from_library();
  char* table = evicted_table();
  char* tail = table + kMiB;
  for (int round = 0; round < 200; ++round) {
    fill(tail, kHeld, 2);
    if (round % 2 == 0) await_eviction(tail, kHeld);
    EXPECT(call(SYS_munmap, tail, kHeld, 0, 0, 0) == 0);
    EXPECT(grow_raw_if_allowed(call, table, kMiB, kMiB + kHeld) == table);
    EXPECT(call(SYS_mprotect, tail, kHeld, PROT_READ, 0, 0) == 0 && holds(tail, kHeld, 0));
    EXPECT(mprotect(tail, kHeld, kReadWrite) == 0);
    // The node would take some milliseconds to page what has been added.
    EXPECT(mmap(tail, kHeld, kReadWrite, kAnonymous | MAP_FIXED, -1, 0) == tail);
  }
  EXPECT(holds(table, kMiB, 1));
}

SCENARIO(overflow_and_grow_back_in_part_by_raw_calls) {
  const SystemCall call = from_library();
  churn();
  char* low = reinterpret_cast<char*>(size_t{1} << 44U);
  char* tail = low + kHeld;
  for (int round = 0; round < 20; ++round) {
    EXPECT(mmap(low, 2 * kHeld, kReadWrite, kAnonymous | MAP_FIXED, -1, 0) == low);
    fill(tail, kHeld, 2);
    await_eviction(tail, kHeld);
    EXPECT(call(SYS_munmap, tail, 2 * kHeld, 0, 0, 0) == 0);
    EXPECT(grow_raw_if_allowed(call, low, kHeld, 2 * kHeld) == low);
    EXPECT(call(SYS_mprotect, tail, kHeld, PROT_READ, 0, 0) == 0 && holds(tail, kHeld, 0));
  }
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
  lock_during_eviction([](char* table) { return mlock(table, kHeld); });
}

SCENARIO(library_locks_pages_in_a_pipe_during_their_eviction) {
  lock_during_eviction(
      [call = from_library()](char* table) { return call(SYS_mlock, table, kHeld, 0, 0, 0); });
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
  keep_raw_growth();
  const SystemCall call = from_library();
  char* table = evicted_table();
  for (int round = 0; round < 200; ++round) {
    EXPECT(munmap(table + kMiB, kHeld) == 0);
    EXPECT(grow_raw_if_allowed(call, table, kMiB, kMiB + kHeld) == table);
    EXPECT(mprotect(table + kMiB, kHeld, PROT_READ) == 0 && holds(table + kMiB, kHeld, 0));
    EXPECT(mprotect(table + kMiB, kHeld, kReadWrite) == 0);
    fill(table + kMiB, kHeld, 2);
    EXPECT(madvise(table + kMiB, kHeld, MADV_WILLNEED) == 0);
  }
  EXPECT(holds(table, kMiB, 1));
}

SCENARIO(overflow_and_fork_while_calls_fail) {
  fork_while_calls_fail([](char* at, size_t bytes, int flags) {
    return reinterpret_cast<long>(mmap(at, bytes, kReadWrite, flags, -1, 0));
  });
}

SCENARIO(overflow_and_fork_while_raw_calls_fail) {
  fork_while_calls_fail([call = from_library()](char* at, size_t bytes, int flags) {
    usleep(200);
    return call(SYS_mmap, at, bytes, kReadWrite, flags, -1);
  });
}

// The unmap's event may still be waiting when a later call fails.
SCENARIO(unmapped_tail_grows_back_before_a_call_fails) {
  keep_raw_growth();
  const SystemCall call = from_library();
  char* table = evicted_table();
  char* tail = table + kMiB;
  for (int round = 0; round < 200; ++round) {
    fill(tail, kHeld, 2);
    EXPECT(madvise(tail, kHeld, MADV_PAGEOUT) == 0);
    usleep(2000);
    EXPECT(munmap(tail, kHeld) == 0);
    EXPECT(grow_raw_if_allowed(call, table, kMiB, kMiB + kHeld) == table);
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
