// timed_reader FILE BYTES: reads FILE in order, in reads of BYTES, again and again until the file
// `stop` appears. It prints when each read of over 20 ms ended, and its milliseconds. It creates
// `ready` after the first pass.
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static double now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec + t.tv_nsec / 1e9;
}

int main(int, char** words) {
  int file = open(words[1], O_RDONLY);
  long bytes = atol(words[2]);
  char* buffer = malloc(bytes);
  while (access("stop", F_OK) != 0) {
    double began = now();
    long got = read(file, buffer, bytes);
    if (got < 0) return perror("read"), 1;
    if (now() - began > 0.02) printf("%.4f %.0f\n", now(), (now() - began) * 1e3);
    if (got == 0) lseek(file, 0, SEEK_SET), close(creat("ready", 0644));
  }
}
