"""Tracers stop a job's threads, read its memory and change its code."""

import contextlib
import subprocess
import sys
import time
from pathlib import Path

import pytest
from pager_kit import TIMEOUT, run, run_job, start_job, was_paged
from tracer import Tracer

from pagelend.cluster import wait_for

READ, RECVMSG = "0", "47"

WRITER = """
import os, random, zlib
heap = bytearray(random.Random(1).randbytes(1 << 20)) * 40
print("ready", os.getpid(), flush=True)
input()
null, view = os.open(os.devnull, os.O_WRONLY), memoryview(heap)
for at in random.sample(range(0, len(heap), 8192), 4000):
    os.write(null, view[at : at + 32])
print(zlib.crc32(heap))
"""


@pytest.fixture(scope="module")
def plain():
    return subprocess.check_output([sys.executable, "-c", WRITER], input="\n", text=True).split()[
        -1
    ]


def test_a_job_goes_on_under_strace(cluster, work, plain):
    command = ["strace", "-f", "-o", "calls", sys.executable, "-c", WRITER]
    done, report = run_job(cluster, work, command, input="\n")
    assert (done.returncode, done.stdout.split()[-1]) == (0, plain), done.stderr
    assert was_paged(report) and (work / "calls").read_text().count('", 32) = 32') > 3000


@pytest.mark.parametrize("options", [[], ["--seccomp-bpf", "-eioctl"]], ids=["all", "filter"])
def test_a_script_goes_on_under_strace_from_outside_its_job(cluster, work, plain, options):
    """Python inherits the filter of the shell's agent. Under its own, strace stops at few calls."""
    command = ["sh", "-c", '"$@"; exit', "sh", sys.executable, "-c", WRITER]
    prefix = ["strace", "-f", "-o", "calls", *options]
    done, report = run_job(cluster, work, command, prefix=prefix, input="\n")
    assert (done.returncode, done.stdout.split()[-1]) == (0, plain), done.stderr
    assert was_paged(report)
    calls = [line.split(maxsplit=1) for line in (work / "calls").read_text().splitlines()]
    launcher = calls[0][0]  # It makes such a call itself, to ask the kernel for its features.
    callers = {thread for thread, call in calls if "UFFDIO_CONTINUE" in call} - {launcher}
    assert bool(callers) == bool(options)


@pytest.mark.open_bug("strace-deadlocks", "TimeoutExpired: .*strace", race=True)
def test_a_job_goes_on_under_a_strace_that_chooses_calls_by_a_filter(cluster, work, plain):
    strace = ["strace", "-f", "--seccomp-bpf", "-ewrite", "-o", work / "calls"]
    job, _ = start_job(cluster, [*strace, sys.executable, "-c", WRITER])
    try:
        assert job.communicate("\n", 10)[0].strip() == plain
    finally:
        job.kill()
        job.wait()


@contextlib.contextmanager
def traced(pid, work):
    tracer = subprocess.Popen(["strace", "-qf", "-o", work / "calls", "-p", str(pid)])
    try:
        yield tracer
    finally:
        tracer.kill()
        tracer.wait()


def test_a_job_goes_on_when_strace_attaches_to_all_its_threads(cluster, work, plain):
    job, pid = start_job(cluster, [sys.executable, "-c", WRITER])
    tasks = list(Path(f"/proc/{pid}/task").iterdir())

    # A batch that is under way is the next test's case.
    def is_at_rest():
        before = [(task / "schedstat").read_text() for task in tasks]
        time.sleep(0.3)
        calls = {(task / "syscall").read_text().split()[0] for task in tasks}
        return calls == {READ, RECVMSG} and before == [(t / "schedstat").read_text() for t in tasks]

    wait_for(is_at_rest, "the last eviction", TIMEOUT)
    with job, traced(pid, work):
        wait_for(
            lambda: all("TracerPid:\t0" not in (task / "status").read_text() for task in tasks),
            "strace",
            TIMEOUT,
        )
        assert job.communicate("\n", TIMEOUT)[0].strip() == plain
    assert "CLONE_UNTRACED" in (work / "calls").read_text()


WALKER = """
import os, random
heap = bytearray(random.Random(1).randbytes(1 << 20)) * 40
print("ready", os.getpid(), flush=True)
input()
print(sum(heap[at] == heap[at % (1 << 20)] for at in random.sample(range(0, 40 << 20, 8192), 5000)))
"""


def test_a_tracer_that_steps_the_agent_need_not_wait_for_its_batch_to_get_a_page(cluster):
    """strace takes the next step only when it has the page, and other threads may be far ahead."""
    job, pid = start_job(cluster, [sys.executable, "-c", WALKER])
    tasks = Path(f"/proc/{pid}/task").iterdir()
    agent = Tracer(next(int(t.name) for t in tasks if (t / "comm").read_text() == "pagelend\n"))

    def faults():
        return sum(cluster.nodes()[0]["faults"].values())

    def has_all_that_it_may():
        before = faults()
        time.sleep(0.5)
        return cluster.nodes()[0]["excess_bytes"] and faults() == before and before

    try:
        assert agent.run_to(lambda number, _: number == int(RECVMSG))
        print(file=job.stdin, flush=True)
        for _ in range(3):
            served = wait_for(has_all_that_it_may, "the job to wait", TIMEOUT)
            assert agent.run_to(lambda *_: True)
            wait_for(lambda: faults() > served, "another page", TIMEOUT / 4)
    finally:
        agent.let_go()
    assert job.communicate(timeout=TIMEOUT) == ("5000\n", "")


BUSY_WRITER = """
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static char heap[40 << 20];
static void* work(void* unused) {
  for (const int null = open("/dev/null", O_WRONLY);;)
    heap[rand() % sizeof heap] = write(null, heap + rand() % sizeof heap, 1);
}
int main() {
  for (pthread_t thread, count = 0; count < 4; ++count) pthread_create(&thread, 0, work, 0);
  dprintf(1, "ready %d\\n", getpid());
  getchar();
}
"""


@pytest.mark.open_bug("strace-deadlocks", "TimeoutExpired: .*strace", race=True)
def test_strace_attaches_in_the_middle_of_an_eviction(cluster, work):
    build = ["gcc", "-pthread", "-xc", "-", "-o", work / "busy"]
    assert run(build, input=BUSY_WRITER).returncode == 0
    job, pid = start_job(cluster, [work / "busy"])
    try:
        for _ in range(20):
            time.sleep(0.05)
            with traced(pid, work) as tracer:
                time.sleep(0.2)
                tracer.terminate()
                tracer.wait(5)
    finally:
        job.kill()
        job.communicate()


@pytest.mark.open_bug("strace-deadlocks", "TimeoutExpired: .*strace", race=True)
def test_strace_leaves_while_a_call_needs_evictions(cluster, work):
    script = """
import os
heap, zeros = bytearray(b"x") * (40 << 20), os.open("zeros", os.O_RDONLY)
print("ready", os.getpid(), flush=True)
input()
while True: os.preadv(zeros, [heap], 0)
"""
    (work / "zeros").write_bytes(bytes(40 << 20))
    job, pid = start_job(cluster, [sys.executable, "-c", script], cwd=work)
    try:
        time.sleep(0.5)
        with traced(pid, work) as tracer:
            time.sleep(0.5)
            print(file=job.stdin, flush=True)
            time.sleep(0.5)
            tracer.terminate()
            tracer.wait(5)
    finally:
        job.kill()
        job.communicate()


ALLOCATOR = """
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int main() {
  char* memory = memset(malloc(40 << 20), 7, 40 << 20);
  printf("has %d\\n", memory[999]);
  free(memory);
  fflush(stdout);
  execl("/none", "none", NULL);
}
"""


@pytest.mark.parametrize("function", ["mmap", "munmap", "execve", "fflush"])
def test_a_breakpoint_in_libc_stops_the_program_and_lets_it_go_on(cluster, work, function):
    assert run(["gcc", "-xc", "-", "-o", work / "maps"], input=ALLOCATOR).returncode == 0
    steps = ["break main", f"break {function}", "ignore 2 99", "run", "continue", "info break"]
    gdb = ["gdb", "-nx", "-batch", "-ex=set breakpoint pending on", *(f"-ex={s}" for s in steps)]
    done, report = run_job(cluster, work, [*gdb, "./maps"], stdin=subprocess.DEVNULL)
    assert "has 7\n" in done.stdout and "exited normally" in done.stdout, done
    assert done.stdout.count("breakpoint already hit") == 2
    # The agent redirects the other three.
    assert ("its debugger has a breakpoint" in done.stderr) == (function != "fflush")
    assert function != "fflush" or report["evictions"]["dirty"] > 0


FILLER = """
#include <stdlib.h>
int main() {
  volatile char* heap = malloc(140 << 20);
  for (int at = 0; at < 140 << 20; at += 4096) heap[at] = 1;
}
"""


def test_a_breakpoint_by_name_misses_the_agents_untraced_thread(start_cluster, work):
    """That thread has a `memchr` and a `strlen` of its own."""
    assert run(["gcc", "-xc", "-", "-o", work / "filler"], input=FILLER).returncode == 0
    steps = ["start"]
    for function in ("strlen", "memchr", "read"):
        steps += [f"break {function}", "ignore $bpnum 9999999"]
    gdb = ["gdb", "-nx", "-batch", *(f"-ex={step}" for step in [*steps, "continue"]), "./filler"]
    cluster = start_cluster(2, memory="128M", disk="none", net_delay=0)
    done, report = run_job(cluster, work, gdb, stdin=subprocess.DEVNULL)
    assert "exited normally" in done.stdout and report["evictions"]["dirty"] > 0, done
