// loader FILE OFFSET SECONDS: reads FILE into memory, OFFSET bytes after the start of a page, and
// then looks up words at random. `malloc` gives an OFFSET of 16.
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

int main(int, char** words) {
  int file = open(words[1], O_RDONLY);
  long bytes = lseek(file, 0, SEEK_END), sum = 0;
  char* table = atoi(words[2]) ? malloc(bytes) : aligned_alloc(4096, bytes);
  if (pread(file, table, bytes, 0) != bytes) return perror("read"), 1;
  for (time_t end = time(NULL) + atoi(words[3]); time(NULL) < end;) sum += table[random() % bytes];
  printf("%ld\n", sum);
}
