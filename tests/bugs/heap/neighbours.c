// `small` has once been paged, keeps 26 MB, and counts how much of that leaves until the file
// `stop` appears. `sparse` and `dense` are neighbours that look at 20,000 pages, which are 1 MB or
// 8 KB apart.
#include "common.h"

static void small(void) {
  size_t bytes = 26 * MB, most = 0;
  munmap(fill(map_memory(80 * MB), 80 * MB, 1), 80 * MB);
  uint64_t* kept = fill(map_memory(bytes), bytes, 2);
  sleep(1);
  count_wrong(kept, bytes, 2) ? exit(4) : close(creat("ready", 0600));
  static unsigned char present[26 * 256];
  for (; access("stop", F_OK) != 0; usleep(10000)) {
    mincore(kept, bytes, present);
    size_t absent = 0;
    for (size_t i = 0; i < sizeof present; ++i) absent += !(present[i] & 1);
    if (absent > most) most = absent;
  }
  printf("%zu KB of its 26 MB had left\n", most * 4);
}

int main(int, char** arguments) {
  const char* kind = arguments[1];
  if (!strcmp(kind, "small")) return small(), 0;
  size_t step = strcmp(kind, "sparse") ? 8192 : MB;
  char* pages = map_memory(20000 * step);
  for (size_t i = 0; i < 20000; ++i) load((uint64_t*)(pages + i * step));
}
