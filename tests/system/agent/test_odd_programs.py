"""Correct C programs that hung, were ended or passed their limit. Most still do."""

import os
import time

import pytest
from pager_kit import TIMEOUT, copy_job_program, run, run_job, start_job
from test_corners import ENDED, OVER, case

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root's userfaultfd hears of forks")

# The argument names a program.
SOURCE = r"""
#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>
#define PROGRAM(name) if (strcmp(arguments[1], name) == 0)
enum { kHalf = 4096, kMiB = 1 << 20, kOpen = PROT_READ | PROT_WRITE };
long raw_call(long number, void* a, long b, long c, long d, void* e);
static int cue[2];
static volatile int is_over;
static pthread_attr_t found;
static char* map(long bytes, int protection) {
  return mmap(0, bytes, protection, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
}
static char* filled(long bytes) { return memset(map(bytes, kOpen), 7, bytes); }
static void check(volatile char* memory, long bytes) {
  for (long at = 0; at < bytes; at += kHalf) assert(memory[at] == 7);
}
static void expect_within_limit(void) {
  for (long tries = 0, pages; getenv("PAGELEND_JOB"); ++tries, usleep(100000)) {
    char text[128] = {0};
    const int file = open("/proc/self/statm", O_RDONLY);
    assert(read(file, text, 127) > 0 && close(file) == 0 && sscanf(text, "%*d %ld", &pages) == 1);
    if (pages * kHalf < 48 * kMiB) return;
    assert(tries < 20 && "it stays over its limit");
  }
}
static void* find_attributes(void* unused) {
  return pthread_getattr_np(pthread_self(), &found), unused;
}
/* It touches no stack between its wait and its end, like a thread that loses its core there. */
static void* end_on_cue(void* unused) {
  static char byte;
  asm volatile("syscall; mov $60, %%eax; syscall" : : "a"(0), "D"(cue[0]), "S"(&byte), "d"(1));
  return unused;
}
static void* move_about(void* unused) {
  char *here = filled(kMiB), *there = map(kMiB, PROT_NONE), *next;
  const int flags = MREMAP_MAYMOVE | MREMAP_FIXED | MREMAP_DONTUNMAP;
  for (; !is_over; next = here, here = there, there = next)
    assert(raw_call(SYS_mremap, here, kMiB, kMiB, flags, there) == (long)there);
  return check(here, kMiB), unused;
}
static void move_for_seconds(pthread_t* threads) {
  char* heap = filled(32 * kMiB);
  for (int i = 0; i < 4; ++i) assert(pthread_create(threads + i, 0, move_about, 0) == 0);
  for (long end = time(0) + (getenv("PAGELEND_JOB") ? 10 : 0); time(0) < end;)
    check(heap + rand() % 32 * kMiB, 16 * kHalf);
  is_over = 1;
  for (int i = 0; i < 4; ++i) pthread_join(threads[i], 0);
}
static volatile char* volatile file;
static void* give_files_back(void* unused) {
  for (const int index = open("index", O_RDONLY);; usleep(5000)) {
    char* last = (char*)file;
    file = mmap(0, 32 * kMiB, PROT_READ, MAP_PRIVATE, index, 0);
    if (last) munmap(last, 32 * kMiB);
    usleep(5000);
    assert(mprotect((char*)file + 9 * kMiB, kMiB, PROT_READ | PROT_EXEC) == 0);
  }
}
static int joins(pthread_t thread) {
  return pthread_timedjoin_np(thread, 0, &(struct timespec){time(0) + 5}) == 0;
}
int main(int count, char** arguments) {
  pthread_t threads[8];
  int status;
  PROGRAM("uses_a_discarded_stack_again") {
    pthread_attr_t first;
    char* stack = filled(kMiB);
    char* heap = filled(32 * kMiB);
    assert(pipe(cue) == 0 && pthread_attr_init(&first) == 0);
    assert(pthread_attr_setstack(&first, stack, kMiB) == 0);
    assert(pthread_create(threads, &first, find_attributes, 0) == 0);
    assert(pthread_join(*threads, 0) == 0 && pthread_attr_destroy(&first) == 0);
    assert(madvise(stack, kMiB, MADV_DONTNEED) == 0);
    assert(pthread_create(threads, &found, end_on_cue, 0) == 0);
    for (int round = 0; round < 3; ++round)
      madvise(stack, kMiB, MADV_PAGEOUT), check(heap, 32 * kMiB);
    assert(write(cue[1], "", 1) == 1);
    assert(joins(*threads) && "the join hangs");
  }
  PROGRAM("prefetches_what_it_has_hidden") {
    char* heap = filled(48 * kMiB);
    assert(mprotect(heap, 48 * kMiB, PROT_NONE) == 0);
    for (int at = 0; at < 48; ++at) madvise(heap + at * kMiB, kMiB, MADV_WILLNEED), usleep(20000);
    check(filled(32 * kMiB), 32 * kMiB);
  }
  PROGRAM("moves_memory_by_raw_calls_for_seconds") move_for_seconds(threads);
  PROGRAM("does_so_until_its_input_ends") {
    char* heap = filled(32 * kMiB);
    for (int i = 0; i < 4; ++i) assert(pthread_create(threads + i, 0, move_about, 0) == 0);
    dprintf(1, "ready %d\n", getpid());
    is_over = getchar();
    for (int i = 0; i < 4; ++i) pthread_join(threads[i], 0);
    check(heap, 32 * kMiB);
  }
  PROGRAM("does_so_after_a_child") {
    if (fork() == 0) _exit(0);
    move_for_seconds(threads);
  }
  PROGRAM("forks_by_raw_calls_while_files_go_back") {
    assert(pthread_create(threads, 0, give_files_back, 0) == 0);
    for (long end = time(0) + (getenv("PAGELEND_JOB") ? 5 : 0); time(0) < end;) {
      if (!file) continue;
      if (raw_call(SYS_fork, 0, 0, 0, 0, 0) == 0) _exit(file[9 * kMiB] != 'i');
      assert(wait(&status) > 0 && status == 0);
    }
  }
  PROGRAM("has_raw_children_that_inherit_copies") {
    const int index = open("index", O_RDONLY);
    for (int left = 30; left > 0; --left, usleep(10000)) {
      char* mapping = mmap(0, 32 * kMiB, PROT_READ, MAP_PRIVATE, index, 0);
      assert(mprotect(mapping + 8 * kMiB, 2 * kMiB, PROT_READ | PROT_EXEC) == 0);
      if (raw_call(SYS_fork, 0, 0, 0, 0, 0) == 0) _exit(mapping[9 * kMiB] != 'i');
      assert(wait(&status) > 0 && status == 0 && munmap(mapping, 32 * kMiB) == 0);
    }
  }
  PROGRAM("has_a_raw_child_that_maps_much") {
    filled(32 * kMiB);
    if (raw_call(SYS_fork, 0, 0, 0, 0, 0) == 0) {
      const int flags = MAP_PRIVATE | MAP_ANONYMOUS;
      memset((char*)raw_call(SYS_mmap, 0, 64 * kMiB, kOpen, flags, (void*)-1), 7, 64 * kMiB);
      expect_within_limit();
      _exit(0);
    }
    assert(wait(&status) > 0 && status == 0);
  }
  return write(1, "passed\n", 7) != 7;
}
"""


@pytest.fixture(autouse=True)
def odd_program(built_program, work):
    library = copy_job_program(built_program, work, "raw_library")
    build = ["gcc", "-pthread", "-xc", "-", "-xnone", library, "-o", work / "odd"]
    run(build, input=SOURCE, check=True)


@pytest.mark.parametrize(
    "name",
    [
        "uses_a_discarded_stack_again",
        case(
            "prefetches_what_it_has_hidden",
            "guesses-fill-hidden-memory",
            ENDED + "without access",
            race=True,
        ),
        "moves_memory_by_raw_calls_for_seconds",
        case("does_so_after_a_child", "endless-raw-calls-end-job", ENDED + "raw", race=True),
        case(
            "forks_by_raw_calls_while_files_go_back",
            "raw-call-as-a-file-goes-back",
            ENDED + "raw",
            race=True,
        ),
        "has_raw_children_that_inherit_copies",
        case("has_a_raw_child_that_maps_much", "child-spins-on-protected-heap", OVER),
    ],
)
def test_an_odd_program(cluster, work, monkeypatch, name):
    # The kernel would bring back the page of a thread's rseq area whenever the thread wakes.
    monkeypatch.setenv("GLIBC_TUNABLES", "glibc.pthread.rseq=0")
    (work / "index").write_bytes(b"i" * (32 << 20))
    cluster.call("seal", work / "index")
    assert run([work / "odd", name], cwd=work).stdout == "passed\n"
    done, _ = run_job(cluster, work, [work / "odd", name])
    assert (done.returncode, done.stdout) == (0, "passed\n"), done.stderr


def test_raw_moves_back_and_forth_outlast_restarts(cluster, work):
    job, _ = start_job(cluster, [work / "odd", "does_so_until_its_input_ends"])
    for _ in range(6):
        time.sleep(0.05)
        cluster.kill_daemon(0)
        cluster.restart(0)
    output, errors = job.communicate("", timeout=TIMEOUT)
    assert (job.returncode, output) == (0, "passed\n"), errors
