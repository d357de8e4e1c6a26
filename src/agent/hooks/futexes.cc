#include "agent/hooks/futexes.h"

#include <pthread.h>

#include <utility>

#include "agent/attaching/link.h"
#include "agent/evicting/held_pages.h"
#include "agent/hooks/libc.h"
#include "agent/hooks/own_stacks.h"
#include "agent/process.h"

namespace pagelend::agent {
namespace {

// Unlike a write of our own, it does no harm at a bad address.
void make_writable(uintptr_t word) {
  advise(pages_at(round_down(word, kOsPageBytes), kOsPageBytes), MADV_POPULATE_WRITE);
}

uint32_t* word_to_write(int operation, uint32_t* first, uint32_t* second) {
  switch (operation & FUTEX_CMD_MASK) {
    case FUTEX_LOCK_PI:
    case FUTEX_LOCK_PI2:
    case FUTEX_TRYLOCK_PI:
    case FUTEX_UNLOCK_PI:
      return first;
    case FUTEX_WAKE_OP:
    case FUTEX_WAIT_REQUEUE_PI:
    case FUTEX_CMP_REQUEUE_PI:
      return second;
    default:
      return nullptr;
  }
}

// These bits are fixed, since programs with different versions of glibc share mutexes.
bool involves_kernel(const pthread_mutex_t* mutex) {
  constexpr unsigned kRobust = 16;
  constexpr unsigned kInheritsPriority = 32;
  const auto kind = static_cast<unsigned>(__atomic_load_n(&mutex->__data.__kind, __ATOMIC_RELAXED));
  return (kind & (kRobust | kInheritsPriority)) != 0;
}

// Each hold of a locked mutex has a note, near the place that its address gives. If there is no
// room, only the death of that owner is the worse for it: the page stays held.
bool change_note(const pthread_mutex_t* from, const pthread_mutex_t* to) {
  constexpr size_t kPlaces = 65521;
  constexpr size_t kNear = 64;
  static constinit std::atomic<const pthread_mutex_t*> notes[kPlaces + kNear]{};
  const size_t place = reinterpret_cast<uintptr_t>(from != nullptr ? from : to) % kPlaces;
  for (auto& note : std::span(notes).subspan(place, kNear)) {
    const pthread_mutex_t* seen = note;
    if (seen == from && note.compare_exchange_strong(seen, to)) return true;
  }
  return false;
}

// libc writes to the mutex before it asks the kernel for anything. The hold lasts through a wait
// for a condition, inside which libc unlocks and locks unseen.
template <class Function, class... Args>
int lock(Found<Function>& next, pthread_mutex_t* mutex, Args... args) {
  if (!involves_kernel(mutex)) return next.get()(mutex, args...);
  hold_pages(mutex, sizeof *mutex);
  const int error = next.get()(mutex, args...);
  const bool is_taken = error == 0 || error == EOWNERDEAD;
  // A dead owner has left a hold, which serves the next, only if it was of this process.
  if (!is_taken || (error == EOWNERDEAD && change_note(mutex, nullptr)))
    release_pages(mutex, sizeof *mutex);
  if (is_taken) change_note(nullptr, mutex);
  return error;
}

int unlock(pthread_mutex_t* mutex) {
  static constinit Found<int(pthread_mutex_t*)> next("pthread_mutex_unlock");
  if (!involves_kernel(mutex)) return next.get()(mutex);
  change_note(mutex, nullptr);
  const int error = next.get()(mutex);
  if (error == 0) release_pages(mutex, sizeof *mutex);
  return error;
}

}  // namespace

long on_futex(uint32_t* word, int operation, long value, long timeout, uint32_t* second,
              long third) {
  const auto call = [&] { return sys(SYS_futex, word, operation, value, timeout, second, third); };
  const uint32_t* written = word_to_write(operation, word, second);
  if (written == nullptr) return call();
  hold_pages(written, sizeof *written);
  make_writable(reinterpret_cast<uintptr_t>(written));
  const long result = call();
  release_pages(written, sizeof *written);
  return result;
}

void keep_thread_id(uintptr_t address) {
  if (process == nullptr || address == 0) return;
  pin_for_good(Session(), pages_at(round_down(address, kOsPageBytes), kOsPageBytes));
  make_writable(address);
}

// The kernel would do the same, but cannot wait for a page. It still hands a mutex that inherits
// priority to a waiter, whose call holds the page. An entry's lowest bit marks those.
void abandon_robust_mutexes() {
  robust_list_head* head = nullptr;
  size_t bytes = 0;
  sys(SYS_get_robust_list, 0, &head, &bytes);
  const auto can_read = [](uintptr_t at) { return is_readable(reinterpret_cast<uint64_t*>(at)); };
  const auto end = reinterpret_cast<uintptr_t>(head);
  if (!can_read(end)) return;
  const long self = sys(SYS_gettid);
  auto next = reinterpret_cast<uintptr_t>(std::exchange(head->list.next, &head->list));
  for (int left = ROBUST_LIST_LIMIT; left > 0; --left) {
    const uintptr_t entry = next & ~uintptr_t{1};
    if (entry == end || !can_read(entry) || !can_read(entry + head->futex_offset)) return;
    // The next owner may change the entry.
    const bool inherits = std::exchange(next, *reinterpret_cast<uintptr_t*>(entry)) != entry;
    auto& word = *reinterpret_cast<std::atomic<uint32_t>*>(entry + head->futex_offset);
    uint32_t seen = word;
    while ((seen & FUTEX_TID_MASK) == self &&
           !word.compare_exchange_weak(seen, (seen & FUTEX_WAITERS) | FUTEX_OWNER_DIED)) {
    }
    if (!inherits && (seen & FUTEX_WAITERS) != 0) sys(SYS_futex, &word, FUTEX_WAKE, 1);
  }
}

long on_set_tid_address(uintptr_t address) {
  keep_thread_id(address);
  return sys(SYS_set_tid_address, address);
}

// The agent cannot see what a program links into a list of its own, so it could not hold those
// pages.
long on_set_robust_list(uintptr_t head, size_t bytes) {
  uintptr_t present = 0;
  size_t present_bytes = 0;
  sys(SYS_get_robust_list, 0, &present, &present_bytes);
  if (head == present) return sys(SYS_set_robust_list, head, bytes);
  note("set_robust_list was refused: only the C library's robust mutexes work in paged memory");
  return -ENOSYS;
}

}  // namespace pagelend::agent

using pagelend::agent::Found;
using pagelend::agent::lock;
using pagelend::agent::unlock;

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
#pragma GCC visibility push(default)

extern "C" int pthread_mutex_lock(pthread_mutex_t* mutex) {
  static constinit Found<int(pthread_mutex_t*)> next("pthread_mutex_lock");
  return lock(next, mutex);
}

extern "C" int pthread_mutex_trylock(pthread_mutex_t* mutex) {
  static constinit Found<int(pthread_mutex_t*)> next("pthread_mutex_trylock");
  return lock(next, mutex);
}

extern "C" int pthread_mutex_timedlock(pthread_mutex_t* mutex, const timespec* end) {
  static constinit Found<int(pthread_mutex_t*, const timespec*)> next("pthread_mutex_timedlock");
  return lock(next, mutex, end);
}

extern "C" int pthread_mutex_clocklock(pthread_mutex_t* mutex, clockid_t clock,
                                       const timespec* end) {
  static constinit Found<int(pthread_mutex_t*, clockid_t, const timespec*)> next(
      "pthread_mutex_clocklock");
  return next.get() != nullptr ? lock(next, mutex, clock, end) : ENOSYS;
}

extern "C" int pthread_mutex_unlock(pthread_mutex_t* mutex) { return unlock(mutex); }

#pragma GCC visibility pop
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
