// Usage: holder heap|shared|file|stack MEGABYTES [THREADS]
// Fills that kind of memory with bytes that cannot be compressed. For each line of its input it
// checks all of them in a scattered order, rewrites a third of its pages, and says "right".
#include <alloca.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/shm.h>
#include <unistd.h>

enum { kPageWords = 512, kRunPages = 8, kMaxThreads = 64, kStride = 7919 };

static uint64_t* memory;
static size_t pages;
static size_t threads = 1;
static size_t pass;

static uint64_t word_of(size_t page, size_t version, size_t word) {
  const uint64_t value = ((page << 9U | word) + (version << 48U) + 1) * 0x9e3779b97f4a7c15ULL;
  return value ^ (value >> 29U);
}

static void fill(size_t page, size_t version) {
  for (size_t i = 0; i < kPageWords; ++i) memory[page * kPageWords + i] = word_of(page, version, i);
}

static void check(size_t page) {
  const size_t version = (pass + page) / 3;
  for (size_t i = 0; i < kPageWords; ++i) {
    if (memory[page * kPageWords + i] == word_of(page, version, i)) continue;
    printf("wrong: word %zu of page %zu\n", i, page);
    exit(1);
  }
  if ((pass + 1 + page) / 3 != version) fill(page, version + 1);
}

static void* check_part(void* part) {
  const size_t runs = pages / kRunPages;
  for (size_t turn = (size_t)part; turn < runs; turn += threads) {
    for (size_t page = 0; page < kRunPages; ++page) check(turn * kStride % runs * kRunPages + page);
  }
  return NULL;
}

static void* map(const char* kind, size_t bytes) {
  const int access = PROT_READ | PROT_WRITE;
  if (strcmp(kind, "shared") == 0) {
    const int segment = shmget(IPC_PRIVATE, bytes, 0600);
    void* attached = shmat(segment, NULL, 0);
    shmctl(segment, IPC_RMID, NULL);
    return attached;
  }
  if (strcmp(kind, "file") == 0) {
    const int file = open("mapped", O_RDWR | O_CREAT, 0600);
    if (ftruncate(file, (off_t)bytes) != 0) return MAP_FAILED;
    return mmap(NULL, bytes, access, MAP_SHARED, file, 0);
  }
  return mmap(NULL, bytes, access, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
}

int main(int count, char** words) {
  if (count < 3) return 2;
  const size_t bytes = strtoull(words[2], NULL, 10) << 20U;
  if (count > 3) threads = strtoull(words[3], NULL, 10);
  memory = strcmp(words[1], "stack") == 0 ? alloca(bytes) : map(words[1], bytes);
  if (memory == MAP_FAILED || threads > kMaxThreads) exit(2);
  pages = bytes / kPageWords / sizeof *memory;
  for (size_t page = pages; page-- > 0;) fill(page, page / 3);
  printf("ready %d\n", getpid());
  for (char line[80]; fflush(stdout) == 0 && fgets(line, sizeof line, stdin) != NULL; ++pass) {
    pthread_t running[kMaxThreads];
    for (size_t i = 0; i < threads; ++i) pthread_create(&running[i], NULL, check_part, (void*)i);
    for (size_t i = 0; i < threads; ++i) pthread_join(running[i], NULL);
    puts("right");
  }
  exit(0);
}
