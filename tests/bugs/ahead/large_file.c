// `map FILE` maps the file, and probes a table. `time SCHEDSTAT` probes one until the file `stop`
// appears, and prints its longest wait for a page. Only time in which the daemon's loop ran is
// counted, so a crowded machine adds nothing.
#include "probes.h"

static double cpu_seconds(int schedstat) {
  char text[96] = {0};
  pread(schedstat, text, sizeof text - 1, 0);
  return atof(text) / 1e9;
}

int main(int, char** arguments) {
  int file = open(arguments[2], O_RDONLY);
  if (!strcmp(arguments[1], "map")) {
    if (mmap(0, lseek(file, 0, SEEK_END), PROT_READ, MAP_SHARED, file, 0) == MAP_FAILED) return 3;
    make_table();
    close(creat("mapped", 0600));
    while (access("ready", F_OK) != 0) usleep(10000);
    probe_for(3);
    close(creat("stop", 0600));
    return sleep(1);
  }
  entries = (size_t)4 << 20;
  make_table();
  close(creat("ready", 0600));
  double longest = 0;
  for (uint64_t i = 0; access("stop", F_OK) != 0; ++i) {
    double worked = cpu_seconds(file), start = now();
    load(&table[mix(i) % entries]);
    double waited = now() - start;
    worked = cpu_seconds(file) - worked;
    if (worked < waited) waited = worked;
    if (waited > longest) longest = waited;
  }
  printf("%.0f\n", longest * 1000);
}
