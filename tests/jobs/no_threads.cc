// Preloaded into a daemon. While the file that NO_THREADS names exists, it can start no thread
// but the first, which writes its log.

#include <dlfcn.h>
#include <pthread.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdlib>

// NOLINTNEXTLINE(*-parameter-name)
extern "C" int pthread_create(pthread_t* thread, const pthread_attr_t* attributes,
                              void* (*run)(void*), void* argument) {
  const char* flag = std::getenv("NO_THREADS");
  static std::atomic<bool> has_one;
  if (has_one.exchange(true) && flag != nullptr && access(flag, F_OK) == 0) return EAGAIN;
  const auto create = reinterpret_cast<decltype(&pthread_create)>(dlsym(RTLD_NEXT, __func__));
  return create(thread, attributes, run, argument);
}
