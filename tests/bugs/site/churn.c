// churn MEGABYTES SECONDS [PAUSE_MS]: fills a heap, prints "filled", then checks and rewrites it,
// with a pause after each pass.
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static uint64_t word(uint64_t at, uint64_t pass) {
  uint64_t x = (at + 1) * 0x9e3779b97f4a7c15u + pass;
  x = (x ^ x >> 31) * 0xd6e8feb86659fd93u;
  return x ^ x >> 29;
}

int main(int count, char** words) {
  const size_t size = (size_t)atoi(words[1]) << 17;
  uint64_t* heap = malloc(size * 8);
  for (size_t at = 0; at < size; ++at) heap[at] = word(at, 0);
  puts("filled");
  fflush(stdout);
  const time_t end = time(0) + atoi(words[2]);
  uint64_t pass = 0;
  do {
    if (count > 3) usleep(1000 * atoi(words[3]));
    for (size_t at = 0; at < size; ++at) {
      if (heap[at] != word(at, pass)) return printf("wrong word %zu in pass %lu\n", at, pass), 3;
      heap[at] = word(at, pass + 1);
    }
    ++pass;
  } while (time(0) < end && access("stop", F_OK) != 0);
  printf("right after %lu passes\n", pass);
}
