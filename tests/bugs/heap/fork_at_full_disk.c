// Fills 44 MB, which fit. Once the file `go` appears it forks four workers, which each rewrite
// them.
#include "common.h"

int main(void) {
  size_t bytes = 44 * MB;
  uint64_t* data = fill(map_memory(bytes), bytes, 1);
  printf("%d\n", getpid());
  fflush(stdout);
  while (access("go", F_OK) != 0) usleep(10000);
  for (int worker = 0; worker < 4; ++worker) {
    if (fork() != 0) continue;
    sleep(1);
    _exit(count_wrong(fill(data, bytes, 3 + worker), bytes, 3 + worker) != 0);
  }
  int failed = 0;
  for (int status; wait(&status) > 0;) failed += status != 0;
  return failed;
}
