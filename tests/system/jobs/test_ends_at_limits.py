"""Limits and faults that still end a right job, or fail a command. Each is an open bug."""

import ctypes
import os
import signal
import sys
import time

import pytest
from heap_job import heap_command
from mapper_kit import paused, peek, start_peeker
from pager_kit import MIB, TIMEOUT, copy_job_program, is_gone, parent_of, run, run_job, start_job
from test_corners import ENDED
from test_pager_keeper import kill_at_once
from test_restarts import has_said_finish

from pagelend.cluster import wait_for

bug = pytest.mark.open_bug
POOL = """
import mmap, os
heap = mmap.mmap(-1, 4 << 30, mmap.MAP_PRIVATE)
heap[:: 1 << 20] = b"x" * 4096
ballast = b"x" * (24 << 20)
print("forking", flush=True)
reader, writer = os.pipe()
for _ in range(64):
    if os.fork() == 0:
        os.close(writer)
        os._exit(len(os.read(reader, 1)))
os.close(writer)
assert not any(os.wait()[1] for _ in range(64))
"""


def assert_goes_on(job, line, answer):
    output, errors = job.communicate(line, TIMEOUT)
    assert (job.returncode, output) == (0, answer), errors


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1, memory="16M", disk="none", restart_wait="5m")


@pytest.fixture
def index(work):
    (work / "index").write_bytes(b"a" * 32 * MIB)
    return work / "index"


def test_a_signal_after_the_commands_end_leaves_its_status(cluster, index):
    job, pid = start_peeker(cluster, index)
    keeper = parent_of(parent_of(pid))
    assert peek(job, "print(flush=True), os.read(0, 1), os._exit(0)") == "\n"
    with paused(cluster):
        print(file=job.stdin, flush=True)
        wait_for(lambda: has_said_finish(job, keeper), "the command's end to be told", TIMEOUT)
        job.terminate()
        job.wait(TIMEOUT)
    assert_goes_on(job, None, "")


@bug("pool-uses-up-tables", ENDED + "can track")
def test_a_pool_of_idle_workers_shares_a_sparse_heap(cluster, work):
    done, _ = run_job(cluster, work, [sys.executable, "-c", POOL])
    assert done.stdout == "forking\n"
    assert done.returncode == 0, done.stderr


def test_a_full_disk_ends_no_job_that_needs_no_more_of_it(start_cluster):
    node = start_cluster(1, memory="48M", disk="none", full_disk_wait="1s")
    target = node.target
    node.target = lambda number: [*target(number), "--memory", "12M"]
    large, _ = start_job(node, heap_command(64))
    seen = []
    while len(seen) < 10 or len(set(seen[-10:])) > 1 or seen[-1] > 12 * MIB:
        seen.append(node.nodes()[0]["own_bytes"])  # Its last victims are written within a second.
        assert len(seen) < 10 * TIMEOUT
        time.sleep(0.15)
    small, _ = start_job(node, heap_command(1))
    node.fault(0, disk_full=True)
    print("grow 16", file=small.stdin, flush=True)
    wait_for(lambda: large.poll() or small.poll(), "a job to be ended", TIMEOUT)
    node.fault(0)
    small.communicate(timeout=TIMEOUT)
    assert_goes_on(large, "\n", "right\n")


# The manual wants round trips under a sixteenth of an epoch.
SHORT_EPOCHS = bug("preload-fails-on-a-slow-network", "cannot preload", race=True)


@pytest.mark.parametrize("epoch", ["2s", pytest.param("500ms", marks=SHORT_EPOCHS)])
def test_an_index_is_preloaded_at_round_trips_of_100_ms(start_cluster, index, epoch):
    far = start_cluster(3, memory="32M", disk="none", net_delay="100ms", epoch=epoch)
    index.write_bytes(os.urandom(16 * MIB))
    far.call("seal", index)
    far.call("preload", *far.target(0), index)


@pytest.mark.skipif(os.geteuid() != 0, reason="it traces another process")
def test_an_orphan_without_environment_is_killed(cluster, built_program, work):
    ptrace_seize = 0x4206
    holds = copy_job_program(built_program, work, "holds")
    job, child = start_job(cluster, [holds, "orphan_without_environment"])
    command = parent_of(child)
    relay = parent_of(command)
    assert ctypes.CDLL(None).ptrace(ptrace_seize, child, None, None) == 0
    kill_at_once([job.pid, parent_of(relay), relay])
    try:
        wait_for(lambda: is_gone(command), "it to be an orphan", TIMEOUT)
        job.stdin.close()
        status = wait_for(lambda: os.waitpid(child, os.WNOHANG)[1], "its end", TIMEOUT)
    except TimeoutError:
        os.kill(child, signal.SIGKILL)
        raise
    if os.WIFSTOPPED(status):
        os.kill(child, signal.SIGKILL)
        os.waitpid(child, 0)
    assert status >> 8 != signal.SIGBUS, "it got SIGBUS"
    assert status == signal.SIGKILL


@bug("breakpoint-in-a-redirect", "received signal SIG(SEGV|ILL|TRAP)", race=True)
def test_a_late_breakpoint_inside_mmap_harms_nothing(cluster, work):
    source = 'int main() { __builtin_puts(__builtin_malloc(1 << 20) ? "passed" : ""); }'
    run(["gcc", "-xc", "-", "-o", work / "maps"], input=source, check=True)
    gdb = ["gdb", "-nx", "-batch", "-readnever", work / "maps", "-ex=break main", "-ex=run"]
    shown = run([*gdb, "-ex=x/2i mmap", "-ex=print (long)$_ - (long)&mmap"]).stdout
    second = f"-ex=break *((long)&mmap + {int(shown.split()[-1])})"
    command = [*gdb, second, "-ex=ignore 2 100", "-ex=continue"]
    assert "passed\n" in run(command).stdout
    done, _ = run_job(cluster, work, command)
    assert "passed\n" in done.stdout, done.stdout
