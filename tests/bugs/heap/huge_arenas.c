// Fills 20 arenas of one huge page each, while it fits its node. It then waits for a tool that does
// not fit. `fork`: after every fourth arena it forks a short-lived child, and updates those arenas'
// first words meanwhile. `pin`: it registers the first 4 KB of each arena as an io_uring buffer.
#include "common.h"

#include <linux/io_uring.h>
#include <sys/syscall.h>
#include <sys/uio.h>

enum { ARENAS = 20 };

int main(int count, char** arguments) {
  if (count == 1) {
    entries = 80 * MB / 8;
    make_table();
    probe_for(12);
    return 0;
  }
  struct iovec arenas[ARENAS];
  for (int i = 0; i < ARENAS; ++i) {
    arenas[i] = (struct iovec){map_memory(2 * MB), 4096};
    madvise(arenas[i].iov_base, 2 * MB, is_control() ? MADV_NOHUGEPAGE : MADV_HUGEPAGE);
    fill(arenas[i].iov_base, 2 * MB, i);
    if (i % 4 != 3 || strcmp(arguments[1], "fork") != 0) continue;
    if (fork() == 0) _exit(usleep(200000));
    for (int each = i - 3; each <= i; ++each)
      *(volatile uint64_t*)arenas[each].iov_base = mix(each);
    wait(0);
    usleep(200000);
  }
  if (!strcmp(arguments[1], "pin")) {
    int ring = syscall(SYS_io_uring_setup, 4, &(struct io_uring_params){0});
    if (syscall(SYS_io_uring_register, ring, IORING_REGISTER_BUFFERS, arenas, ARENAS) != 0)
      return 3;
  }
  size_t wrong = system(arguments[0]) != 0;
  for (int i = 0; i < ARENAS; ++i) wrong += count_wrong(arenas[i].iov_base, 2 * MB, i);
  printf("%zu wrong\n", wrong);
}
