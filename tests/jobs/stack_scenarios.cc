// Threads on stacks that the program gives them. As one ends, the kernel clears its id at the top
// of the stack, and cannot wait for that page.

#include <pthread.h>

#include "kit.h"

using namespace kit;  // NOLINT(google-build-using-namespace)

namespace {

constexpr size_t kStackBytes = 64 * kHalf;

char* page_of(pthread_t thread) { return reinterpret_cast<char*>(thread - thread % kHalf); }

/// Gives the page that had the thread's descriptor.
char* run_on(const pthread_attr_t& attributes) {
  pthread_t thread{};
  EXPECT(pthread_create(&thread, &attributes, [](void* none) { return none; }, nullptr) == 0);
  EXPECT(pthread_join(thread, nullptr) == 0);
  return page_of(thread);
}

void expect_only_the_top_to_stay(char* stack, char* top) {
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
    expect_only_the_top_to_stay(stack, run_on(attributes));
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
  expect_only_the_top_to_stay(stack, run_on(attributes));
}

// So it is with an allocator that never unmaps.
SCENARIO(own_stacks_are_discarded_and_become_data) {
  for (const bool reuses_attributes : {false, true}) {
    char* heap = map(kOverflow + kStackBytes);
    pthread_attr_t attributes;
    pthread_attr_init(&attributes);
    for (char* stack = heap; stack < heap + kOverflow; stack += 2 * kHalf) {
      EXPECT(pthread_attr_setstack(&attributes, stack, kStackBytes) == 0);
      run_on(attributes);
      if (!reuses_attributes) {
        pthread_attr_destroy(&attributes);
        pthread_attr_init(&attributes);
      }
      EXPECT(madvise(stack, kStackBytes - 4 * kHalf, MADV_DONTNEED) == 0);
    }
    fill(heap, kOverflow, 1);
    EXPECT(holds(heap, kOverflow, 1));
  }
}

// The attributes that a thread is told about itself name its stack too.
SCENARIO(own_stack_outlasts_other_attributes_of_it) {
  char* stack = map(kStackBytes);
  pthread_attr_t kept;
  pthread_attr_t other;
  for (pthread_attr_t* attributes : {&kept, &other}) {
    pthread_attr_init(attributes);
    EXPECT(pthread_attr_setstack(attributes, stack, kStackBytes) == 0);
  }
  pthread_attr_destroy(&other);
  const auto ask = [](void* told) -> void* {
    EXPECT(pthread_getattr_np(pthread_self(), static_cast<pthread_attr_t*>(told)) == 0);
    pthread_attr_destroy(static_cast<pthread_attr_t*>(told));
    return nullptr;
  };
  pthread_t thread{};
  EXPECT(pthread_create(&thread, &kept, ask, &other) == 0 && pthread_join(thread, nullptr) == 0);
  EXPECT(madvise(stack, kStackBytes, MADV_DONTNEED) == 0);
  expect_only_the_top_to_stay(stack, run_on(kept));
}

SCENARIO(own_stack_outlasts_a_discard_below_its_thread) {
  char* stack = map(kStackBytes);
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  EXPECT(pthread_attr_setstack(&attributes, stack, kStackBytes) == 0);
  pthread_t thread{};
  EXPECT(pthread_create(&thread, &attributes, [](void* none) { return none; }, nullptr) == 0);
  pthread_attr_destroy(&attributes);
  EXPECT(madvise(stack, kStackBytes / 2, MADV_DONTNEED) == 0);
  expect_only_the_top_to_stay(stack, page_of(thread));
  EXPECT(pthread_join(thread, nullptr) == 0);
}
