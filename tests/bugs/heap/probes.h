// What these programs share: a table that is larger than its node, and threads that probe it
// through one load.
#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier)
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static uint64_t* table;
static size_t entries = (size_t)20 << 20;
static atomic_int stop;
static pthread_t probers[64];
static int prober_count;

static int is_control(void) { return getenv("CONTROL") && *getenv("CONTROL") == '1'; }

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

static inline uint64_t mix(uint64_t x) {
  x = (x ^ x >> 31) * 0x9e3779b97f4a7c15ULL + 1;
  x = (x ^ x >> 29) * 0xbf58476d1ce4e5b9ULL;
  return x ^ x >> 32;
}

// The displacement makes the instruction long enough for a jump.
__attribute__((noipa)) static uint64_t load_far(const volatile uint64_t* base) {
  return base[1024];
}
static inline uint64_t load(const uint64_t* word) { return load_far(word - 1024); }

static void* map_memory(size_t bytes) {
  void* memory =
      mmap(0, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) exit(3);
  return memory;
}

static void make_table(void) {
  table = map_memory(entries * 8);
  for (size_t i = 0; i < entries; ++i) table[i] = mix(i);
}

static void* probe(void* number) {
  uint64_t sum = 0;
  for (uint64_t i = (uint64_t)number << 40; !stop; ++i) sum += load(&table[mix(i) % entries]);
  return (void*)sum;
}

static void start_probers(int count) {
  stop = 0;
  for (prober_count = 0; prober_count < count; ++prober_count)
    if (pthread_create(&probers[prober_count], 0, probe, (void*)(long)prober_count)) exit(3);
}

static void stop_probers(void) {
  stop = 1;
  while (prober_count > 0) pthread_join(probers[--prober_count], 0);
}

static void probe_for(double seconds) {
  start_probers(4);
  usleep(seconds * 1e6);
  stop_probers();
}
