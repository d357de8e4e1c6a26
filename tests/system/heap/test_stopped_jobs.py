"""A process that is stopped gives its memory up like any other, and holds up nobody."""

import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from pager_kit import MIB, TIMEOUT, copy_job_program, run_job, start_job
from tracer import Tracer

from pagelend.cluster import wait_for

MUNMAP, CLONE = 11, 56


def status_line(pid, name):
    return Path(f"/proc/{pid}/status").read_text().partition(f"{name}:")[2].split()[0]


def all_threads_are_stopped(pid):
    return {status_line(thread, "State") for thread in os.listdir(f"/proc/{pid}/task")} == {"T"}


def see_it_give_way(cluster, scenarios, pid):
    def has_given_way():
        others = [start_job(cluster, [scenarios, "wait_for_input"])[0] for _ in range(3)]
        anonymous_bytes = int(status_line(pid, "RssAnon")) * 1024
        for other in others:
            assert other.communicate(timeout=TIMEOUT) == ("passed\n", "")
        return anonymous_bytes < 6 * MIB

    wait_for(has_given_way, "its pages to leave", TIMEOUT / 4)
    wait_for(lambda: all_threads_are_stopped(pid), "its agent to stop again", TIMEOUT)


@pytest.mark.parametrize("restarts", [False, True])
def test_a_stopped_job_is_evicted_for_another(start_cluster, work, scenarios, restarts):
    cluster = start_cluster(1, memory="16M", disk="none", restart_wait="5m")
    job, pid = start_job(cluster, [scenarios, "wait_with_dirty_pages"])
    os.kill(pid, signal.SIGSTOP)
    wait_for(lambda: all_threads_are_stopped(pid), "the job to stop", TIMEOUT)
    if restarts:
        cluster.kill_daemon(0)
        cluster.restart(0)
    try:
        see_it_give_way(cluster, scenarios, pid)
    finally:
        os.kill(pid, signal.SIGCONT)
    assert job.communicate(timeout=TIMEOUT) == ("passed\n", "")


UNMAPS = """
import mmap, os
data = os.urandom(24 << 20)
spare = mmap.mmap(-1, 1 << 16, mmap.MAP_PRIVATE)
print("ready", os.getpid(), flush=True)
input()
spare.close()
os.mkdir("went on")
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="it traces another process")
def test_a_job_that_is_stopped_inside_munmap_is_evicted_too(start_cluster, work, scenarios):
    """Its thread has the lock that evictions take, and must not get back to the program."""
    cluster = start_cluster(1, memory="16M", disk="none")
    job, pid = start_job(cluster, [sys.executable, "-c", UNMAPS], cwd=work)
    tracer = Tracer(pid)
    print(file=job.stdin, flush=True)
    assert tracer.run_to(lambda number, _: number == MUNMAP)
    os.kill(pid, signal.SIGSTOP)
    tracer.let_go()
    try:
        see_it_give_way(cluster, scenarios, pid)
        assert not (work / "went on").exists()
    finally:
        os.kill(pid, signal.SIGCONT)
    assert job.communicate(timeout=TIMEOUT) == ("", "") and job.returncode == 0


@pytest.mark.parametrize("name", ["stopped_worker", "debugged_worker"])
def test_a_stopped_worker_does_not_hang_a_job_with_a_cap(start_cluster, built_program, work, name):
    cluster = start_cluster(1, memory="64M", disk="none")
    holds = copy_job_program(built_program, work, "holds")
    done, report = run_job(cluster, work, [holds, name], prefix=["prlimit", f"--rss={8 * MIB}"])
    assert (done.returncode, done.stdout, done.stderr) == (0, "passed\n", "")
    assert report["peak_resident_bytes"] <= report["limit_bytes"] <= 8 * MIB
    assert report["peak_excess_bytes"] <= 4 * MIB


DEBUGGER = """
import ctypes, sys
seize, interrupt = 0x4206, 0x4207
for thread in map(int, sys.argv[1:]):
    for request in seize, interrupt:
        assert ctypes.CDLL(None).ptrace(request, thread, None, None) == 0
sys.stdin.read()
"""


@pytest.fixture
def frozen_job(start_cluster):
    """Gives the cluster of a job that has filled its node, and is then stopped by a debugger."""
    cluster = start_cluster(1, memory="32M", disk="none")
    fill = "import os; x = os.urandom(48 << 20); print('ready', os.getpid(), flush=True); input()"
    job, pid = start_job(cluster, [sys.executable, "-c", fill])
    threads = os.listdir(f"/proc/{pid}/task")
    debugger = subprocess.Popen([sys.executable, "-c", DEBUGGER, *threads], stdin=subprocess.PIPE)
    wait_for(lambda: {status_line(each, "State") for each in threads} == {"t"}, "a stop", TIMEOUT)
    yield cluster
    debugger.communicate(timeout=TIMEOUT)
    assert job.communicate("\n", timeout=TIMEOUT) == ("", "") and job.returncode == 0


def test_a_restart_keeps_a_debugged_jobs_excess_apart(start_cluster, work):
    script = """
import os, sys, time
if child := os.fork():
    input()
heap = os.urandom(48 << 20)
print("ready", os.getpid(), flush=True)
sys.stdin.read() if child else time.sleep(1000)
os.kill(child, 9)
os.wait()
"""
    cluster = start_cluster(1, memory="32M", disk="none", restart_wait="5m")
    command = cluster.job(0, [sys.executable, "-c", script], work / "report")
    job = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    threads = os.listdir(f"/proc/{job.stdout.readline().split()[1]}/task")
    with subprocess.Popen([sys.executable, "-c", DEBUGGER, *threads], stdin=subprocess.PIPE):
        wait_for(lambda: {status_line(each, "State") for each in threads} == {"t"}, "it", TIMEOUT)
        print(file=job.stdin, flush=True)
        assert job.stdout.readline().startswith("ready")
        cluster.kill_daemon(0, signal.SIGTERM)
        cluster.restart(0)
    job.communicate(timeout=TIMEOUT)
    report = json.loads((work / "report").read_text())
    assert (job.returncode, report["takeovers"]) == (0, 1) and report["peak_excess_bytes"] > 0
    assert report["peak_resident_bytes"] <= report["limit_bytes"]


def test_status_shows_what_a_debugged_job_has_too_much(frozen_job, scenarios):
    other, _ = start_job(frozen_job, [scenarios, "wait_for_input"])
    assert frozen_job.nodes()[0]["excess_bytes"] >= 4 * MIB
    assert other.communicate(timeout=TIMEOUT) == ("passed\n", "")


@pytest.mark.open_bug("stopped-processes", r"assert \d+ == 0")
def test_a_debugged_job_keeps_its_node_within_the_limit(frozen_job, scenarios):
    other, _ = start_job(frozen_job, [scenarios, "wait_for_input"])
    excess = frozen_job.nodes()[0]["excess_bytes"]
    assert other.communicate(timeout=TIMEOUT) == ("passed\n", "")
    assert excess == 0


def test_a_debugged_job_gets_no_other_ended_for_a_small_lock(frozen_job, built_program, work):
    done, _ = run_job(
        frozen_job, work, [copy_job_program(built_program, work, "holds"), "small_lock"]
    )
    assert (done.returncode, done.stdout, done.stderr) == (0, "passed\n", "")


BORN_STOPPED = pytest.mark.open_bug("stop-inside-fork", "TimeoutExpired: .*'run'", race=True)


@pytest.mark.parametrize("threads", [1, pytest.param(2, marks=BORN_STOPPED)])
def test_a_job_is_stopped_and_continued_while_its_fork_waits_for_a_daemon(start_cluster, threads):
    script = f"""
import os, signal, threading, time
heap = b"x" * (8 << 20)
if {threads} > 1: threading.Thread(target=time.sleep, args=[1000], daemon=True).start()
print("ready", os.getpid(), flush=True)
input()
child = os.fork()
blocked = signal.SIGCONT in signal.pthread_sigmask(signal.SIG_BLOCK, [])
print(os.wait()[1] + blocked) if child else os._exit(blocked)
"""
    cluster = start_cluster(1, memory="64M", disk="none", restart_wait="5m")
    job, pid = start_job(cluster, [sys.executable, "-c", script], process_group=0)
    try:
        tracer = Tracer(pid)
        print(file=job.stdin, flush=True)
        assert tracer.run_to(lambda number, _: number == CLONE)
        cluster.kill_daemon(0)
        tracer.let_go()
        wait_for(lambda: status_line(pid, "State") == "D", "the fork to wait", TIMEOUT)
        for number in (signal.SIGSTOP, signal.SIGCONT):
            os.killpg(job.pid, number)
            time.sleep(0.3)
        cluster.restart(0)
        assert job.communicate(timeout=TIMEOUT if threads == 1 else 5)[0] == "0\n"
    finally:
        job.kill()
        job.wait()


FORKS_TWICE = """
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static volatile int forks;
static void fork_once(int unused) {
  if (fork() == 0) _exit(0);
  ++forks;
}
int main() {
  sigset_t blocked;
  signal(SIGUSR1, fork_once);
  memset(malloc(8 << 20), 1, 8 << 20);
  dprintf(1, "ready %d\\n", getpid());
  getchar();
  fork_once(0);
  sigprocmask(SIG_BLOCK, NULL, &blocked);
  printf("%d %d\\n", forks, sigismember(&blocked, SIGCONT));
}
"""


def test_a_handler_forks_inside_a_fork(start_cluster, work):
    """Each fork blocks SIGCONT, and the handler's return brings the outer one's mask back."""
    cluster = start_cluster(1, memory="64M", disk="none")
    subprocess.run(
        ["gcc", "-xc", "-", "-o", work / "forks"], input=FORKS_TWICE.encode(), check=True
    )
    job, pid = start_job(cluster, [work / "forks"])
    tracer = Tracer(pid)
    print(file=job.stdin, flush=True)
    assert tracer.run_to(lambda number, _: number == CLONE)
    os.kill(pid, signal.SIGUSR1)
    tracer.let_go()
    assert job.communicate(timeout=TIMEOUT) == ("2 0\n", "")
