// A directly addressed table of 256 GiB, in which 200,000 keys are looked up and every tenth is
// counted.
#include "common.h"

int main(void) {
  size_t keys = 200000, slots = (is_control() ? keys * 8192 : (size_t)256 << 30) / 8;
  uint64_t *counts = map_memory(slots * 8), found = 0;
  for (size_t key = 0; key < keys; ++key) {
    found += load(&counts[mix(key) % slots]);
    if (key % 10 == 0) ++counts[mix(key) % slots];
    if (key % 10000 == 0) fprintf(stderr, "%zu ", key);
  }
  printf("%lu found\n", found);
}
