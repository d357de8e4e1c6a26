// ticker MEGABYTES TICKS: fills a heap and prints its progress. If TICKS is 1, a second thread
// writes to one page of a small table each second.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static volatile char table[1 << 20];

static void* tick(void*) {
  for (size_t page = 0;; sleep(1), page += 37) ++table[page * 4096 % sizeof table];
}

int main(int, char** words) {
  memset((char*)table, 1, sizeof table);
  pthread_t thread;
  if (atoi(words[2])) pthread_create(&thread, 0, tick, 0);
  for (int done = 1; done <= atoi(words[1]); ++done) {
    char* volatile piece = malloc(1 << 20);
    memset(piece, 1, 1 << 20);
    dprintf(1, "%d\n", done);
  }
}
