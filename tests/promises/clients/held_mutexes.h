#pragma once

#include <pthread.h>
#include <sys/mman.h>

#include <cerrno>

#include "job_record.h"

namespace promises {

// A robust mutex for each thread, on a page of its own. Every second one inherits priorities.
class HeldMutexes {
 public:
  explicit HeldMutexes(uint32_t count)
      : pages_(static_cast<Page*>(mmap(nullptr, count * sizeof(Page), PROT_READ | PROT_WRITE,
                                       MAP_PRIVATE | MAP_ANONYMOUS, -1, 0))) {
    require(pages_ != MAP_FAILED, "mmap");
    pthread_mutexattr_t kind;
    pthread_mutexattr_init(&kind);
    pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
    for (uint32_t at = 0; at < count; ++at) {
      pthread_mutexattr_setprotocol(&kind, at % 2 == 0 ? PTHREAD_PRIO_NONE : PTHREAD_PRIO_INHERIT);
      pthread_mutex_init(&pages_[at].mutex, &kind);
    }
  }

  void hold(uint32_t at) const { require(pthread_mutex_lock(&pages_[at].mutex) == 0, "lock"); }

  void evict(uint32_t at) const {
    require(madvise(&pages_[at], sizeof(Page), MADV_PAGEOUT) == 0, "madvise");
  }

  // Gives what a lock says once the holder has exited.
  int inherit(uint32_t at) const {
    pthread_mutex_t* mutex = &pages_[at].mutex;
    const int result = pthread_mutex_trylock(mutex);
    if (result == EOWNERDEAD) pthread_mutex_consistent(mutex);
    if (result == EOWNERDEAD || result == 0) pthread_mutex_unlock(mutex);
    return result;
  }

 private:
  struct Page {
    pthread_mutex_t mutex;
    std::array<char, 8192 - sizeof(pthread_mutex_t)> rest;
  };

  Page* pages_;
};

}  // namespace promises
