"""Correct C programs that meet an eviction or a death at a bad moment. Each is an open bug."""

import os

import pytest
from pager_kit import TIMEOUT, copy_job_program, run, run_briefly
from test_corners import ENDED, case
from test_odd_programs import SOURCE as ODD_PROGRAMS

SOURCE = (
    ODD_PROGRAMS.partition("int main(")[0]
    + r"""
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <sys/prctl.h>
enum { kHeld = 16 * kHalf };
static char stack[1 << 16], *heap;
static int is_present(char* half) {
  unsigned char flags;
  return mincore(half, kHalf, &flags) == 0 && flags;
}
static long deadline(int seconds) { return time(0) + (getenv("PAGELEND_JOB") ? seconds : 0); }
/* The C library's clone would give a raw child its agent. The thread needs no stack. */
static void start_discarding(char* half) {
  asm volatile(
      "mov $56, %%eax; mov %1, %%edi; xor %%esi, %%esi; syscall; test %%eax, %%eax; jnz 2f;"
      "1: mov $28, %%eax; mov %0, %%rdi; mov $4096, %%esi; mov $4, %%edx; syscall; jmp 1b; 2:"
      : : "b"(half), "i"(CLONE_VM | CLONE_SIGHAND | CLONE_THREAD)
      : "rax", "rcx", "rdx", "rsi", "rdi", "r11", "memory");
}
static int read_as_orphan(void* unused) {
  close(cue[1]);
  assert(read(cue[0], &unused, 1) == 0);
  check(heap, kMiB);
  return write(1, "passed\n", 7) != 7;
}
static int map_until_orphan(void* unused) {
  close(cue[1]);
  while (read(cue[0], &unused, 1) != 0) munmap(map(2 * kMiB, kOpen), 2 * kMiB);
  return 0;
}
static void* map_for_ever(void* unused) {
  for (;;) munmap(map(2 * kMiB, kOpen), 2 * kMiB);
}
static void leave_an_orphan_under_a_filter(void) {
  struct sock_filter allow = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
  pthread_t thread;
  filled(24 * kMiB);
  assert(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){1, &allow}) == 0);
  assert(setpgid(0, 0) == 0 && pipe2(cue, O_NONBLOCK) == 0);
  assert(clone(map_until_orphan, stack + sizeof stack, CLONE_VM | SIGCHLD, 0) > 0);
  for (int i = 0; i < 3; ++i) pthread_create(&thread, 0, map_for_ever, 0);
  usleep(100000);
  _exit(0);
}
static void* read_as_a_scout(void* half) {
  const int memory = open("/proc/self/mem", O_RDONLY);
  for (char byte; !is_over;) pread(memory, &byte, 1, (long)half);
  return half;
}
int main(int count, char** arguments) {
  pthread_t thread;
  int status, round = 0;
  PROGRAM("protects_pages_in_a_pipe_by_raw_calls") {
    char* table = filled(kHeld);
    assert(pipe(cue) == 0 && vmsplice(cue[1], &(struct iovec){table, kHeld}, 1, 0) == kHeld);
    munmap(filled(32 * kMiB), 32 * kMiB);
    for (const long end = deadline(5); round < 10 || time(0) < end; ++round) {
      madvise(table, kHeld, MADV_PAGEOUT);
      for (int looks = 0; looks < 1000 && is_present(table);) ++looks;
      assert(raw_call(SYS_mprotect, table, kHeld, PROT_NONE, 0, 0) == 0);
      usleep(1000);
      assert(raw_call(SYS_mprotect, table, kHeld, kOpen, 0, 0) == 0);
      check(table, kHeld);
    }
  }
  PROGRAM("dies_in_an_eviction_beside_a_child") {
    heap = filled(32 * kMiB);
    assert(pipe(cue) == 0);
    assert(clone(read_as_orphan, stack + sizeof stack, CLONE_VM | SIGCHLD, 0) > 0);
    memset(heap, 7, kMiB);
    madvise(heap, kMiB, MADV_PAGEOUT);
    for (const long end = deadline(2); is_present(heap + kHeld) && time(0) < end;) {}
    raw_call(SYS_exit_group, 0, 0, 0, 0, 0);
  }
  PROGRAM("has_a_raw_child_that_discards_without_a_pause") {
    heap = filled(32 * kMiB);
    if (raw_call(SYS_fork, 0, 0, 0, 0, 0) == 0) {
      for (int i = 0; i < 48; ++i) start_discarding(heap + i * kHalf);
      for (const long end = deadline(5); time(0) < end;)
        usleep(10000), check(heap + kMiB + round++ % 256 * kHalf, 1);
      _exit(0);
    }
    assert(wait(&status) > 0 && status == 0);
  }
  PROGRAM("leaves_an_orphan_under_its_own_filter") while (++round <= 6) {
    int lives[2];
    assert(pipe(lives) == 0);
    const int parent = fork();
    if (parent == 0) leave_an_orphan_under_a_filter();
    assert(close(lives[1]) == 0 && wait(&status) == parent && status == 0);
    const int has_finished = poll(&(struct pollfd){lives[0], POLLIN}, 1, 5000) == 1;
    if (!has_finished) kill(-parent, SIGKILL);
    assert(has_finished && "the orphan still waits");
  }
  PROGRAM("has_a_new_mapping_read_as_by_a_scout") {
    filled(32 * kMiB);
    char *fresh = map(kHeld, kOpen), *half = fresh + 5 * kHalf;
    pthread_create(&thread, 0, read_as_a_scout, half);
    do mmap(fresh, kHeld, kOpen, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
    while (!is_present(half));
    is_over = 1;
    pthread_join(thread, 0);
    heap = filled(32 * kMiB);
    while (getenv("PAGELEND_JOB") && is_present(half))
      check(heap, 32 * kMiB), assert(++round < 8 && "the page stays");
  }
  return write(1, "passed\n", 7) != 7;
}
"""
)


@pytest.mark.parametrize(
    "name",
    [
        case(
            "protects_pages_in_a_pipe_by_raw_calls",
            "lock-meets-eviction",
            ENDED + "in the middle of its eviction",
            race=True,
        ),
        case(
            "dies_in_an_eviction_beside_a_child",
            "death-in-an-eviction-ends-job",
            "a process was killed while another shared its pages",
            race=True,
        ),
        case(
            "has_a_raw_child_that_discards_without_a_pause",
            "endless-raw-calls-end-job",
            ENDED + "its raw system calls never pause",
            race=True,
        ),
        case(
            "leaves_an_orphan_under_its_own_filter",
            "orphan-of-vfork-waits-for-a-lock",
            "the orphan still waits",
            race=True,
        ),
        case(
            "has_a_new_mapping_read_as_by_a_scout",
            "scout-leaves-a-page",
            "the page stays",
            race=True,
        ),
    ],
)
@pytest.mark.skipif(os.geteuid() != 0, reason="only root's userfaultfd hears of forks")
def test_a_rare_program(cluster, built_program, work, name):
    library = copy_job_program(built_program, work, "raw_library")
    build = ["gcc", "-pthread", "-Wl,-z,now", "-xc", "-", "-xnone", library, "-o", work / "rare"]
    run(build, input=SOURCE, check=True)
    assert run([work / "rare", name]).stdout == "passed\n"
    status, said = run_briefly(cluster.job(0, [work / "rare", name]), TIMEOUT)
    assert (status, said) == (0, "passed\n"), said
