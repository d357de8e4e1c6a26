"""Correct programs whose jobs must go on, although something about them looks like trouble."""

import ctypes
import os
import signal
import subprocess
import sys
from select import select

import pytest
from pager_kit import MIB, TIMEOUT, copy_job_program, run_job, start_job, was_paged
from test_hooks import passes
from test_runners import runners_below
from tracer import ANY_CHILD

from pagelend.cluster import wait_for

pytestmark = pytest.mark.usefixtures("named_indexes")

LIBC = ctypes.CDLL(None)
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_O_TRACEEXIT = 17, 0x4206, 0x40


def test_many_threads_fork_at_once_without_io_uring(cluster, built_program, work, scenarios):
    container = copy_job_program(built_program, work, "without_io_uring")
    command = [scenarios, "many_threads_fork_at_once"]
    done, report = run_job(cluster, work, command, prefix=[container])
    assert passes(done) and was_paged(report), done


def test_huge_pages_that_a_fork_has_shared_can_be_evicted(start_cluster, work, scenarios):
    cluster = start_cluster(2, memory="96M", disk="none")
    done, _ = run_job(cluster, work, [scenarios, "huge_pages_that_a_fork_has_shared_leave"])
    assert passes(done), done


def test_a_killed_workers_runner_is_no_child_that_shares_it(start_cluster, built_program, work):
    cluster = start_cluster(4, memory="32M", disk="none")
    container, worker = (
        copy_job_program(built_program, work, name)
        for name in ("without_io_uring", "beside_runner")
    )
    script = f"exec 3<&0; {worker} stay <&3 & echo $!; wait; sleep 2; echo done"
    command = cluster.job(0, ["sh", "-c", script])
    command[2:2] = ["--scouts", "always"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    job = subprocess.Popen([container, *command], **pipes)
    pid = int(job.stdout.readline())
    thread = wait_for(lambda: held_at_exit(runners_below(job.pid)), "a runner", TIMEOUT)
    try:
        os.kill(pid, signal.SIGKILL)
        said = select([job.stdout], [], [], TIMEOUT / 4)[0] and job.stdout.readline()
    finally:
        os.waitpid(thread, ANY_CHILD)
        LIBC.ptrace(PTRACE_DETACH, thread, None, None)
    assert (said, job.wait(TIMEOUT)) == ("done\n", 0)


def held_at_exit(runners):
    """Gives one that will keep the worker's memory when it is killed, as if it got no core."""
    for _, thread in runners:
        if LIBC.ptrace(PTRACE_SEIZE, thread, None, ctypes.c_long(PTRACE_O_TRACEEXIT)) == 0:
            return thread
    return None


READS_AHEAD = """
import mmap, os, sys
index = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)
print("ready", 0, flush=True)
input()
index.madvise(mmap.MADV_WILLNEED, 0, 1 << 20)
print(flush=True)
input()
print(index[: 1 << 20].count(7))
"""


def test_a_read_ahead_that_fails_ends_no_job(cluster, work):
    (work / "index").write_bytes(b"\7" * 32 * MIB)
    cluster.call("seal", work / "index")
    job, _ = start_job(cluster, [sys.executable, "-c", READS_AHEAD, work / "index"])
    cluster.fault(0, fail_reads=True)
    print(file=job.stdin, flush=True)
    job.stdout.readline()
    wait_for(lambda: cluster.nodes()[0]["disk"]["errors"], "a read to fail", TIMEOUT)
    cluster.fault(0)
    assert job.communicate("\n", TIMEOUT) == (f"{MIB}\n", "")


SPAWNS = """
import subprocess
def mapped():
    subprocess.run(["/bin/true"], env={f"V{n}": "" for n in range(4000)}, check=True)
    return int(open("/proc/self/statm").read().split()[0]) * 4096
sizes = [mapped() for _ in range(200)]
print(sizes[-1] - sizes[20])
"""


def test_children_with_a_long_environment_of_their_own_leak_nothing(start_cluster, work):
    cluster = start_cluster(1, memory="64M", disk="none")
    done, _ = run_job(cluster, work, [sys.executable, "-c", SPAWNS])
    assert int(done.stdout) < 2 * MIB
