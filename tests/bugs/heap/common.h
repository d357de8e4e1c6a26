// What these programs share.
#include "probes.h"

#define MB ((size_t)1 << 20)

static uint64_t* fill(uint64_t* words, size_t bytes, uint64_t seed) {
  for (size_t i = 0; i < bytes / 8; ++i) words[i] = mix(seed + i);
  return words;
}

static size_t count_wrong(const uint64_t* words, size_t bytes, uint64_t seed) {
  size_t wrong = 0;
  for (size_t i = 0; i < bytes / 8; ++i) wrong += words[i] != mix(seed + i);
  return wrong;
}
