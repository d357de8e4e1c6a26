// The kernel writes to these words at moments when it cannot wait for a page.

#include <linux/futex.h>
#include <pthread.h>
#include <sched.h>
#include <sys/syscall.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "kit.h"

using namespace kit;  // NOLINT(google-build-using-namespace)

namespace {

pthread_mutex_t* make_mutex(void* place, int robustness, int protocol = PTHREAD_PRIO_NONE,
                            int sharing = PTHREAD_PROCESS_PRIVATE) {
  auto* mutex = static_cast<pthread_mutex_t*>(place);
  pthread_mutexattr_t kind;
  pthread_mutexattr_init(&kind);
  pthread_mutexattr_setrobust(&kind, robustness);
  pthread_mutexattr_setprotocol(&kind, protocol);
  pthread_mutexattr_setpshared(&kind, sharing);
  EXPECT(pthread_mutex_init(mutex, &kind) == 0);
  return mutex;
}

int lock_soon(pthread_mutex_t* mutex) noexcept {
  const timespec end{.tv_sec = time(nullptr) + 20};
  return pthread_mutex_timedlock(mutex, &end);
}

void recover(void* place) {
  auto* mutex = static_cast<pthread_mutex_t*>(place);
  EXPECT(pthread_mutex_lock(mutex) == EOWNERDEAD && pthread_mutex_consistent(mutex) == 0);
  EXPECT(pthread_mutex_unlock(mutex) == 0);
}

void push_out(void* page) {
  madvise(page, 2 * kHalf, MADV_PAGEOUT);
  churn();
}

}  // namespace

SCENARIO(robust_mutex_reports_its_dead_owner) {
  char* memory = map(kMiB);
  // It lies across two pages.
  pthread_mutex_t* mutex = make_mutex(memory + 2 * kHalf - 8, PTHREAD_MUTEX_ROBUST);
  for (const auto lock : {pthread_mutex_lock, pthread_mutex_trylock, lock_soon}) {
    std::thread([&] {
      EXPECT(lock(mutex) == 0);
      push_out(memory);
    }).join();
    EXPECT(pthread_mutex_trylock(mutex) == EOWNERDEAD);
    EXPECT(pthread_mutex_consistent(mutex) == 0 && pthread_mutex_unlock(mutex) == 0);
  }
}

// The kernel reaches the shared mutex through the private one, which was locked later.
SCENARIO(robust_mutex_reports_a_killed_process) {
  pthread_mutex_t* shared =
      make_mutex(map(kHalf, kReadWrite, MAP_SHARED | MAP_ANONYMOUS), PTHREAD_MUTEX_ROBUST,
                 PTHREAD_PRIO_NONE, PTHREAD_PROCESS_SHARED);
  pthread_mutex_t* own = make_mutex(map(kMiB), PTHREAD_MUTEX_ROBUST);
  const pid_t child = start_child([&] {
    EXPECT(pthread_mutex_lock(shared) == 0 && pthread_mutex_lock(own) == 0);
    push_out(own);
    (void)raise(SIGKILL);
  });
  EXPECT(status_of(child) == SIGKILL && pthread_mutex_trylock(shared) == EOWNERDEAD);
}

SCENARIO(robust_mutexes_fill_the_heap) {
  char* memory = map(kOverflow);
  for (size_t at = 0; at < kOverflow; at += kHalf) make_mutex(memory + at, PTHREAD_MUTEX_ROBUST);
  for (size_t at = 0; at < kOverflow; at += kHalf) {
    auto* mutex = reinterpret_cast<pthread_mutex_t*>(memory + at);
    EXPECT(pthread_mutex_lock(mutex) == 0 && pthread_mutex_unlock(mutex) == 0);
  }
  churn();
}

SCENARIO(robust_mutexes_of_dead_owners_fill_the_heap) {
  for (char *part = map(kOverflow), *end = part + kOverflow; part < end; part += kMiB) {
    std::thread([part] {
      for (char* at = part; at < part + kMiB; at += kHalf)
        EXPECT(pthread_mutex_lock(make_mutex(at, PTHREAD_MUTEX_ROBUST)) == 0);
    }).join();
    for (char* at = part; at < part + kMiB; at += kHalf) recover(at);
  }
  churn();
}

// The kernel follows no more than 2,048 mutexes of one thread.
SCENARIO(robust_mutexes_of_dead_owners_are_recovered_in_batches) {
  constexpr size_t kStride = 128;
  constexpr size_t kShare = 1024 * kStride;
  for (char *batch = map(kOverflow), *end = batch + kOverflow; batch < end; batch += 2 * kMiB) {
    for (char* share = batch; share < batch + 2 * kMiB; share += kShare) {
      std::thread([share] {
        for (char* at = share; at < share + kShare; at += kStride)
          EXPECT(pthread_mutex_lock(make_mutex(at, PTHREAD_MUTEX_ROBUST)) == 0);
      }).join();
    }
    for (char* at = batch; at < batch + 2 * kMiB; at += kStride) recover(at);
  }
  churn();
}

// The agent counts the holds of pages that lie this far apart together.
SCENARIO(robust_mutex_of_a_dead_process_takes_no_others_hold) {
  constexpr size_t kStride = 65521 * kHalf;
  pthread_mutex_t* own = make_mutex(map(kMiB), PTHREAD_MUTEX_ROBUST);
  char* table = map(kStride, kReadWrite, MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE);
  const auto rest = [](void* address) { return reinterpret_cast<uintptr_t>(address) % kStride; };
  pthread_mutex_t* shared =
      make_mutex(table + (rest(own) + kStride - rest(table)) % kStride, PTHREAD_MUTEX_ROBUST,
                 PTHREAD_PRIO_NONE, PTHREAD_PROCESS_SHARED);
  EXPECT(status_of(start_child([&] { EXPECT(pthread_mutex_lock(shared) == 0); })) == 0);
  std::thread([&] {
    EXPECT(pthread_mutex_lock(own) == 0 && pthread_mutex_lock(shared) == EOWNERDEAD);
    EXPECT(pthread_mutex_consistent(shared) == 0 && pthread_mutex_unlock(shared) == 0);
    push_out(own);
  }).join();
  EXPECT(pthread_mutex_trylock(own) == EOWNERDEAD);
}

SCENARIO(inheriting_mutex_is_handed_over) {
  for (const int robustness : {PTHREAD_MUTEX_STALLED, PTHREAD_MUTEX_ROBUST}) {
    pthread_mutex_t* mutex = make_mutex(map(kMiB), robustness, PTHREAD_PRIO_INHERIT);
    std::atomic<bool> locked = false;
    std::thread owner([&] {
      EXPECT(pthread_mutex_lock(mutex) == 0);
      locked = true;
      push_out(mutex);
      if (robustness == PTHREAD_MUTEX_STALLED) EXPECT(pthread_mutex_unlock(mutex) == 0);
    });
    while (!locked) sched_yield();
    EXPECT(lock_soon(mutex) == (robustness == PTHREAD_MUTEX_ROBUST ? EOWNERDEAD : 0));
    EXPECT((mutex->__data.__lock & FUTEX_TID_MASK) == gettid());
    owner.join();
  }
}

SCENARIO(inheriting_mutex_is_contended_during_evictions) {
  constexpr long kRounds = 4000;
  pthread_mutex_t* mutex = make_mutex(map(kMiB), PTHREAD_MUTEX_STALLED, PTHREAD_PRIO_INHERIT);
  long count = 0;
  const auto add = [&] {
    for (long round = 0; round < kRounds; ++round) {
      madvise(mutex, 2 * kHalf, MADV_PAGEOUT);
      EXPECT(lock_soon(mutex) == 0);
      const long before = count;
      sched_yield();
      count = before + 1;
      EXPECT(pthread_mutex_unlock(mutex) == 0);
    }
  };
  std::thread others[] = {std::thread(add), std::thread(add), std::thread(add)};
  churn();
  for (std::thread& other : others) other.join();
  EXPECT(count == 3 * kRounds);
}

SCENARIO(futex_calls_write_to_evicted_words) {
  auto* word = reinterpret_cast<uint32_t*>(filled(kMiB, 1));
  *word = 0;
  push_out(word);
  EXPECT(syscall(SYS_futex, word, FUTEX_LOCK_PI_PRIVATE, 0, nullptr) == 0);
  push_out(word);
  EXPECT(*word == static_cast<uint32_t>(gettid()));
  EXPECT(syscall(SYS_futex, word, FUTEX_UNLOCK_PI_PRIVATE) == 0);
  push_out(word);
  const int set_to_seven = FUTEX_OP(FUTEX_OP_SET, 7, FUTEX_OP_CMP_EQ, 0);
  EXPECT(syscall(SYS_futex, word, FUTEX_WAKE_OP_PRIVATE, 1, 1, word, set_to_seven) == 0);
  EXPECT(*word == 7);
  EXPECT(syscall(SYS_futex, kHalf, FUTEX_LOCK_PI_PRIVATE, 0, nullptr) < 0 && errno == EFAULT);
}

SCENARIO(thread_id_is_cleared_in_the_heap) {
  static std::atomic<bool> may_end;
  const auto body = [](void* id) {
    if (id != nullptr) syscall(SYS_set_tid_address, id);
    while (!may_end) sched_yield();
    return 0;
  };
  for (const bool by_flag : {true, false}) {
    auto* id = reinterpret_cast<pid_t*>(filled(kMiB, 1));
    push_out(id);
    may_end = false;
    const pid_t child = clone(body, map(kMiB, kReadWrite, kAnonymous | MAP_STACK) + kMiB,
                              CLONE_VM | SIGCHLD | (by_flag ? CLONE_CHILD_CLEARTID : 0),
                              by_flag ? nullptr : id, nullptr, nullptr, id);
    push_out(id);
    may_end = true;
    EXPECT(status_of(child) == 0 && *id == 0);
  }
}

// A job may be refused a list of its own, but not be left with one that the kernel cannot walk.
SCENARIO(own_robust_list_works_or_is_refused) {
  struct List {
    robust_list_head head;
    robust_list entry;
    uint32_t word;
  };
  auto* list = reinterpret_cast<List*>(map(kMiB));
  bool refused = false;
  std::thread([&] {
    *list = {
        {{&list->entry}, sizeof list->entry}, {&list->head.list}, static_cast<uint32_t>(gettid())};
    refused = syscall(SYS_set_robust_list, &list->head, sizeof list->head) < 0 && errno == ENOSYS;
    push_out(list);
  }).join();
  EXPECT(refused ? is_job() : list->word == FUTEX_OWNER_DIED);
}
