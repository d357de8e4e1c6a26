// Fills a heap of 120 MB, while a second thread writes to another page of a table each second.
#include <pthread.h>
#include <unistd.h>

enum { kPageBytes = 4096, kStride = 37 };

static volatile char table[1U << 20U];
static volatile char heap[120U << 20U];

static void* tick(void* unused) {
  for (size_t page = 0; sleep(1) == 0; page += kStride) ++table[page * kPageBytes % sizeof table];
  return unused;
}

int main(void) {
  for (size_t at = 0; at < sizeof table; at += kPageBytes) table[at] = 1;
  pthread_t thread = 0;
  pthread_create(&thread, NULL, tick, NULL);
  for (size_t at = 0; at < sizeof heap; at += kPageBytes) heap[at] = 1;
  return 0;
}
