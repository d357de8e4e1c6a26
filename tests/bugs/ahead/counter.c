// Counts random keys in a table of 24 MB for some seconds.
#include "probes.h"

__attribute__((noipa)) static void count_far(uint64_t* base) { ++base[1024]; }

int main(int, char** arguments) {
  entries = (size_t)3 << 20;
  make_table();
  uint64_t keys = 0, total = 0;
  for (double until = now() + atoi(arguments[1]); now() < until;)
    for (int i = 0; i < 100; ++i) count_far(&table[mix(keys++) % entries] - 1024);
  for (size_t i = 0; i < entries; ++i) total += table[i] - mix(i);
  return total != keys;
}
