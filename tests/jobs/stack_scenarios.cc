// Threads on stacks that the program gives them. As one ends, the kernel clears its id at the top
// of the stack, and cannot wait for that page.

#include <pthread.h>

#include "kit.h"

using namespace kit;  // NOLINT(google-build-using-namespace)

namespace {

constexpr size_t kStackBytes = 64 * kHalf;

/// Gives the page that had the thread's descriptor.
char* run_on(const pthread_attr_t& attributes) {
  pthread_t thread{};
  EXPECT(pthread_create(&thread, &attributes, [](void* none) { return none; }, nullptr) == 0);
  EXPECT(pthread_join(thread, nullptr) == 0);
  return reinterpret_cast<char*>(thread - thread % kHalf);
}

void expect_only_the_top_to_stay(char* stack, const pthread_attr_t& attributes) {
  char* top = run_on(attributes);
  EXPECT(top > stack && top < stack + kStackBytes);
  fill(stack, kHalf, 1);
  do {
    madvise(stack, kStackBytes, MADV_PAGEOUT);
    churn();
  } while (is_job() && is_present(stack));
  EXPECT(!is_job() || is_present(top));
}

}  // namespace

SCENARIO(own_stack_is_discarded_between_threads) {
  char* stack = map(kStackBytes);
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  EXPECT(pthread_attr_setstack(&attributes, stack, kStackBytes) == 0);
  for (const size_t kept : {size_t{0}, kStackBytes / 2}) {
    run_on(attributes);
    EXPECT(madvise(stack + kept, kStackBytes - kept, MADV_DONTNEED) == 0);
    expect_only_the_top_to_stay(stack, attributes);
  }
}

// The linker warns of a plain call.
SCENARIO(own_stack_is_given_by_its_top) {
  const auto set_top = reinterpret_cast<int (*)(pthread_attr_t*, void*)>(
      dlsym(RTLD_DEFAULT, "pthread_attr_setstackaddr"));
  char* stack = map(kStackBytes);
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  EXPECT(set_top(&attributes, stack + kStackBytes) == 0);
  EXPECT(pthread_attr_setstacksize(&attributes, kStackBytes) == 0);
  expect_only_the_top_to_stay(stack, attributes);
}
