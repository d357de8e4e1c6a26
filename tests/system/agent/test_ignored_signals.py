"""A signal that a program ignores interrupts none of its calls."""

import os
import select
import signal
import sys

import pytest
from pager_kit import TIMEOUT, run, run_briefly, start_job

# Python's own epoll would try again.
WAITER = """
import ctypes, errno, mmap, os, select, signal, sys, threading
libc, poll, errors = ctypes.CDLL(None, use_errno=True), select.epoll(), []

def wait():
    while libc.epoll_wait(poll.fileno(), ctypes.create_string_buffer(12), 1, -1) < 0:
        errors.append(errno.errorcode[ctypes.get_errno()])

threading.Thread(target=wait, daemon=True).start()
signal.signal(signal.SIGHUP, print)
mmap.mmap(-1, 2**20, flags=mmap.MAP_PRIVATE).close()
signal.signal(signal.SIGHUP, signal.SIG_IGN)
for _ in range(40):
    child = os.spawnlp(os.P_NOWAIT, "sh", "sh", "-c", sys.argv[1])
    while os.waitpid(child, os.WNOHANG)[0] == 0:
        mmap.mmap(-1, 2**20, flags=mmap.MAP_PRIVATE).close()
print(errors)
"""
SENDERS = {"child": "sleep 0.03", "hangup": "sleep 0.02; kill -HUP $PPID; sleep 0.01"}


@pytest.mark.parametrize("send", SENDERS)
def test_one_that_comes_during_a_memory_call_ends_no_other_threads_wait(start_cluster, send):
    cluster = start_cluster(1, memory="256M", disk="none")
    command = [sys.executable, "-W", "ignore", "-c", WAITER, SENDERS[send]]
    assert run_briefly(command, 30) == (0, "[]\n")
    assert run_briefly(cluster.job(0, command), 30) == (0, "[]\n")


ALLOWS_EVERY_CALL = """
import ctypes, struct
rule, prctl = ctypes.create_string_buffer(struct.pack("II", 6, 0x7FFF0000)), ctypes.CDLL(None).prctl
assert prctl(38, 1, 0, 0, 0) == 0
assert prctl(22, 2, struct.pack("HP", 1, ctypes.addressof(rule)), 0, 0) == 0
"""


@pytest.mark.open_bug("hook-lets-ignored-signal-through", r"assert \(0, .\['EINTR", race=True)
def test_nor_does_it_under_the_programs_own_filter(start_cluster):
    cluster = start_cluster(1, memory="256M", disk="none")
    command = [sys.executable, "-W", "ignore", "-c", ALLOWS_EVERY_CALL + WAITER, SENDERS["child"]]
    assert run_briefly(cluster.job(0, command), 30) == (0, "[]\n")


# The child resets a signal, as Python's `subprocess` does. The first thread is mostly in a hook.
ORPHAN = """
#include <pthread.h>
#include <signal.h>
#include <sys/mman.h>
#include <unistd.h>
static volatile int has_child;
static void* spawn(void* unused) {
  const pid_t parent = getpid();
  if (vfork() != 0) return unused;
  for (has_child = 1; getppid() == parent;) usleep(1000);
  alarm(10);
  signal(SIGPIPE, SIG_DFL);
  _exit(write(1, "reset\\n", 6) != 6);
}
static void* leave(void* unused) {
  while (!has_child) usleep(1000);
  usleep(50000);
  _exit(0);
}
int main() {
  pthread_t thread;
  signal(SIGPIPE, SIG_IGN);
  pthread_create(&thread, 0, leave, 0);
  pthread_create(&thread, 0, spawn, 0);
  for (;;) munmap(mmap(0, 1 << 20, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 1 << 20);
}
"""


def test_a_child_of_vfork_resets_one_after_its_parent_has_exited(start_cluster, work):
    assert run(["gcc", "-pthread", "-xc", "-", "-o", work / "orphan"], input=ORPHAN).returncode == 0
    cluster = start_cluster(1, memory="256M", disk="none")
    command = ["sh", "-c", f"for _ in 1 2 3; do {work}/orphan | cat; done"]
    assert run_briefly(command, 60) == (0, "reset\n" * 3)
    assert run_briefly(cluster.job(0, command), 60) == (0, "reset\n" * 3)


def test_such_a_child_sets_its_limit_of_addresses(start_cluster, work):
    limit = "setrlimit(RLIMIT_AS, &(struct rlimit){1L << 40, 1L << 40})"
    source = "#include <sys/resource.h>" + ORPHAN.replace("signal(SIGPIPE, SIG_DFL)", limit)
    assert run(["gcc", "-pthread", "-xc", "-", "-o", work / "orphan"], input=source).returncode == 0
    cluster = start_cluster(1, memory="256M", disk="none")
    command = ["sh", "-c", f"for _ in 1 2 3; do {work}/orphan | cat; done"]
    assert run_briefly(command, 60) == (0, "reset\n" * 3)
    assert run_briefly(cluster.job(0, command), 60) == (0, "reset\n" * 3)


SETS_A_HANDLER_BY_A_RAW_CALL = r"""
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
static void* map(void* unused) { return mmap(0, 32 << 20, 3, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); }
static void look(int number) {
  sigset_t blocked;
  sigprocmask(SIG_BLOCK, 0, &blocked);
  if (sigismember(&blocked, SIGTERM)) write(1, "inside a hook", 13);
}
int main(void) {
  long action[4], number = 13;
  pthread_t thread;
  signal(SIGUSR1, look);
  syscall(number, SIGUSR1, 0, action, 8);
  signal(SIGUSR1, SIG_IGN);
  memset(map(0), 1, 32 << 20);
  pthread_create(&thread, 0, map, 0);
  pthread_join(thread, 0);
  dprintf(1, "ready %d\n", getpid());
  read(0, &number, 1);
  pthread_create(&thread, 0, map, 0);
  usleep(300000);
  asm volatile("mov $13, %%eax; mov $8, %%r10d; syscall" : : "D"(SIGUSR1), "S"(action), "d"(0L)
               : "rax", "rcx", "r10", "r11", "memory");
  pthread_kill(thread, SIGUSR1);
  return pthread_join(thread, 0);
}
"""


def test_a_handler_that_a_raw_call_sets_runs_in_no_hook(cluster, work):
    """A hook waits for the stopped daemon, with its locks held and SIGTERM blocked."""
    build = ["cc", "-w", "-pthread", "-xc", "-", "-o", work / "raw"]
    run(build, input=SETS_A_HANDLER_BY_A_RAW_CALL, check=True)
    job, _ = start_job(cluster, [work / "raw"])
    os.kill(daemon := cluster.daemon(0), signal.SIGSTOP)
    try:
        print(file=job.stdin, flush=True)
        select.select([job.stdout], [], [], 2)
    finally:
        os.kill(daemon, signal.SIGCONT)
    output, errors = job.communicate(timeout=TIMEOUT)
    assert (job.returncode, errors) == (0, "")
    assert output == "", output
