"""A child that shares its parent's memory goes on when the parent's threads die inside hooks."""

import pytest
from pager_kit import run, run_briefly

# The child makes its calls before and after its parent's end, or only afterwards.
ORPHAN = """
#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>
enum { kBytes = 2 << 20, kFlags = MAP_PRIVATE | MAP_ANONYMOUS };
static int is_early, file, ends[2];
static char stack[1 << 16];
static char* map(long bytes) { return mmap(0, bytes, PROT_READ | PROT_WRITE, kFlags, -1, 0); }
static void make_calls(void) {
  char* memory = map(kBytes);
  memory[1] = 1;
  memory = mremap(memory, kBytes, 2 * kBytes, MREMAP_MAYMOVE);
  assert(mprotect(memory, kBytes, PROT_READ) == 0 && madvise(memory, kBytes, MADV_DONTFORK) == 0);
  assert(memory[1] == 1 && madvise(memory, kBytes, MADV_DONTNEED) == 0 && memory[1] == 0);
  assert(munmap(memory, 2 * kBytes) == 0);
  memory = mmap(0, kBytes, PROT_READ, MAP_PRIVATE, file, 0);
  assert(memory[kBytes - 1] == 'a' && munmap(memory, kBytes) == 0);
  assert(setrlimit(RLIMIT_AS, &(struct rlimit){1L << 40, 1L << 40}) == 0);
}
static int outlive(void* unused) {
  char byte;
  alarm(20);
  close(ends[1]);
  while (read(ends[0], &byte, 1) != 0) is_early ? make_calls() : (void)usleep(1000);
  make_calls();
  return write(1, "done\\n", 5) != 5;
}
static void* work(void* unused) {
  for (;;) munmap(map(kBytes), kBytes);
}
int main(int count, char** arguments) {
  pthread_t thread;
  is_early = strcmp(arguments[1], "early") == 0;
  file = open("file", O_RDONLY);
  memset(map(24 << 20), 1, 24 << 20);
  assert(pipe2(ends, O_CLOEXEC | O_NONBLOCK) == 0);
  assert(clone(outlive, stack + sizeof stack, CLONE_VM | SIGCHLD, 0) > 0);
  pthread_create(&thread, 0, work, 0);
  usleep(100000);
  if (strcmp(arguments[2], "exec") == 0) execlp("sleep", "sleep", "0.1", NULL);
  _exit(0);
}
"""


@pytest.mark.parametrize("when", ["late exit", "late exec", "early exit"])
def test_an_orphan_makes_memory_calls(cluster, work, when):
    assert run(["gcc", "-pthread", "-xc", "-", "-o", work / "orphan"], input=ORPHAN).returncode == 0
    (work / "file").write_bytes(b"a" * (2 << 20))
    command = ["sh", "-c", f"for _ in 1 2 3; do ./orphan {when} | cat; done"]
    assert run_briefly(command, 90, cwd=work) == (0, "done\n" * 3)
    assert run_briefly(cluster.job(0, command), 90, cwd=work) == (0, "done\n" * 3)
