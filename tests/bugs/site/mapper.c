// mapper make FILE MEGABYTES, or mapper map|heap|read FILE SECONDS: writes a file of known words,
// or checks it again and again. It prints "loaded" after its first pass, and ends early once there
// is a file `stop`.
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static uint64_t word(uint64_t at) {
  uint64_t x = (at + 1) * 0x9e3779b97f4a7c15u;
  x = (x ^ x >> 31) * 0xd6e8feb86659fd93u;
  return x ^ x >> 29;
}

int main(int, char** words) {
  if (!strcmp(words[1], "make")) {
    FILE* file = fopen(words[2], "w");
    for (size_t at = 0, end = (size_t)atoi(words[3]) << 17; at < end; ++at)
      fwrite(&(uint64_t){word(at)}, 8, 1, file);
    return fclose(file);
  }
  const int file = open(words[2], O_RDONLY), reads = !strcmp(words[1], "read");
  const size_t bytes = lseek(file, 0, SEEK_END), piece = 1 << 17;
  uint64_t* data = words[1][0] == 'm' ? mmap(0, bytes, PROT_READ, MAP_SHARED, file, 0)
                                      : calloc(1, reads ? piece * 8 : bytes);
  if (words[1][0] == 'h' && pread(file, data, bytes, 0) != bytes) return perror("read"), 4;
  const time_t end = time(0) + atoi(words[3]);
  int pass = 0;
  do {
    for (size_t at = 0; at < bytes / 8; ++at) {
      if (reads && at % piece == 0 && pread(file, data, piece * 8, at * 8) != piece * 8)
        return perror("read"), 4;
      if (data[reads ? at % piece : at] != word(at))
        return printf("wrong word %zu in pass %d\n", at, pass), 3;
    }
    if (pass++ == 0) puts("loaded"), fflush(stdout);
    usleep(200000);
  } while (time(0) < end && access("stop", F_OK) != 0);
  printf("right after %d passes\n", pass);
}
