"""What the agent's hooks do in a process with several threads."""

import pytest
from pager_kit import MIB, run, run_job

pytestmark = pytest.mark.usefixtures("named_indexes")

PRELUDE = """
#define _GNU_SOURCE
#include <alloca.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>
static pthread_t thread;
static _Atomic int is_done;
"""


def build(work, source):
    done = run(["gcc", "-O1", "-pthread", "-xc", "-", "-o", work / "job"], input=PRELUDE + source)
    assert done.returncode == 0, done.stderr
    return work / "job"


GROWS_AN_ARENA = """
static void* grow(void* unused) {
  struct rusage usage;
  for (int i = 0; i < 200000; ++i) *(volatile char*)malloc(100) = 1;
  getrusage(RUSAGE_THREAD, &usage);
  printf("%ld", usage.ru_nvcsw);
  return 0;
}
int main() { return pthread_create(&thread, 0, grow, 0) || pthread_join(thread, 0); }
"""


def test_a_thread_that_fits_seldom_waits_in_malloc(start_cluster, work):
    """Its arena grows in about 5,500 steps."""
    cluster = start_cluster(1, memory="512M", disk="none")
    done, report = run_job(cluster, work, [build(work, GROWS_AN_ARENA)])
    assert done.returncode == 0 and sum(report["evictions"].values()) == 0, done.stderr
    assert int(done.stdout) < 1000, "it waited for the node at each step"


CLOSES = """
static void* manage(void* call) {
  const int file = open("table", O_RDONLY);
  char* heap = mmap(0, 1 << 18, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  for (int i = 0; i < 300; ++i) {
    if (call) munmap(mmap(0, 32 << 20, PROT_READ, MAP_PRIVATE, file, 0), 32 << 20);
    else mprotect(heap, 1 << 18, i % 2 ? PROT_READ | PROT_WRITE : PROT_NONE);
  }
  is_done = 1;
  return 0;
}
int main(int count, char** words) {
  int refusals = 0, events = 0, poller = epoll_create1(0);
  pthread_create(&thread, 0, manage, words[1]);
  while (!is_done) {
    struct epoll_event event = {EPOLLIN};
    const int lock = open("lock", O_CREAT | O_RDWR, 0600), bell = eventfd(1, 0);
    refusals += flock(lock, LOCK_EX | LOCK_NB) != 0;
    epoll_ctl(poller, EPOLL_CTL_ADD, bell, &event);
    close(lock), close(bell);
    events += epoll_wait(poller, &event, 1, 0);
  }
  printf("%d %d", refusals, events);
}
"""


@pytest.mark.parametrize("words", [["mmap"], []], ids=["mmap", "mprotect"])
def test_a_close_takes_effect_beside_anothers_hooks(start_cluster, work, words):
    (work / "table").write_bytes(b"\7" * 32 * MIB)
    cluster = start_cluster(1, memory="512M", disk="none")
    done, _ = run_job(cluster, work, [build(work, CLOSES), *words])
    assert (done.returncode, done.stderr) == (0, "")
    assert done.stdout == "0 0", "a closed file stayed open"


DEEP_IN_ITS_STACK = """
static char* _Atomic frames[4];
static _Atomic int left = 4;
static void* protect(void* number) {
  char* heap = mmap(0, 1 << 18, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  frames[(long)number] = alloca(100000);
  while (!is_done) mprotect(heap, 1 << 18, PROT_NONE);
  --left;
  return 0;
}
int main() {
  volatile char* table = malloc(32 << 20);
  for (int i = 0; i < 32 << 20; i += 4096) table[i] = 1;
  for (long i = 0; i < 4; ++i) pthread_create(&thread, 0, protect, (void*)i);
  for (long i = 0, end = time(0) + 4; time(0) < end; ++i)
    madvise((char*)((long)frames[i % 4] & -8192) - 8192, 16384, MADV_PAGEOUT);
  is_done = 1;
  for (int i = 0; i < 1000 && left; ++i) usleep(10000);
  dprintf(1, left ? "stuck" : "returned");
  _exit(0);
}
"""


def test_a_hook_returns_though_its_stack_is_evicted(cluster, work):
    done, report = run_job(cluster, work, [build(work, DEEP_IN_ITS_STACK)])
    assert done.returncode == 0 and sum(report["evictions"].values()) > 0, done.stderr
    assert done.stdout == "returned", "mprotect never returned"


INHERITS_A_FILTER = """
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
static void* map(void* unused) {
  printf("%d", *(char*)mmap(0, 32 << 20, PROT_READ, MAP_PRIVATE, open("table", O_RDONLY), 0));
  return 0;
}
int main(int count, char** words) {
  if (count > 1) return pthread_create(&thread, 0, map, 0) || pthread_join(thread, 0);
  struct sock_filter rules[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_pidfd_getfd, 0, 1),
      BPF_STMT(BPF_RET, SECCOMP_RET_KILL_PROCESS), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
  return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) ||
         prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, rules}) ||
         execl(*words, *words, "filtered", NULL);
}
"""


def test_a_thread_maps_a_file_under_a_filter_against_debuggers(cluster, work):
    (work / "table").write_bytes(b"\7" * 32 * MIB)
    done, _ = run_job(cluster, work, [build(work, INHERITS_A_FILTER)])
    assert (done.returncode, done.stdout) == (0, "7")
