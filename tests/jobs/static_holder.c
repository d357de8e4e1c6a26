/* static_holder MEGABYTES [COMMAND...], for any C library and as C++ too. Four threads fill a heap,
   and check it for each line of input. At the end a forked child does, and the command runs. */

#include <pthread.h>
#include <spawn.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

enum { kThreads = 4 };
static uint64_t* parts[kThreads];
static size_t words;
static uint64_t turn;

static uint64_t word_of(size_t part, size_t at) {
  const uint64_t mixed = (at * kThreads + part + turn) * 0x9e3779b97f4a7c15U;
  return (mixed ^ mixed >> 29U) * 0xbf58476d1ce4e5b9U;
}

static void* fill(void* number) {
  const size_t part = (size_t)number;
  for (size_t at = 0; at < words; ++at) {
    /* It starts at the break, and is then mapped and moved. */
    if (turn == 0 && (at & (at - 1)) == 0) {
      uint64_t* grown = (uint64_t*)realloc(parts[part], (2 * at + 1) * sizeof *grown);
      if (grown == NULL) abort();
      parts[part] = grown;
    }
    parts[part][at] = word_of(part, at);
  }
  return NULL;
}

static void* check(void* number) {
  for (size_t at = 0; at < words; ++at) {
    if (parts[(size_t)number][at] != word_of((size_t)number, at)) abort();
  }
  return NULL;
}

static void in_threads(void* (*work)(void*)) {
  pthread_t threads[kThreads];
  for (size_t i = 0; i < kThreads; ++i) {
    if (pthread_create(&threads[i], NULL, work, (void*)i) != 0) abort();
  }
  for (size_t i = 0; i < kThreads; ++i) pthread_join(threads[i], NULL);
}

static void check_all(void) {
  in_threads(check);
  dprintf(1, "right\n");
}

int main(int count, char** arguments, char** environment) {
  words = (strtoul(arguments[1], NULL, 10) << 17U) / kThreads;
  in_threads(fill);
  dprintf(1, "ready %d\n", getpid());
  for (char letter = 0; read(0, &letter, 1) == 1; in_threads(fill)) {
    check_all();
    ++turn;
  }
  pid_t child = fork();
  if (child == 0) check_all(), _exit(0);
  int status = 1;
  if (wait(&status) != child || status != 0 || count == 2) return status != 0;
  if (posix_spawn(&child, arguments[2], NULL, NULL, arguments + 2, environment) != 0) return 1;
  return wait(&status) != child || status != 0;
}
