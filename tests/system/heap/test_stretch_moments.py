"""Things happen while the agent's discard of a stretch waits for the node to read its event."""

import os
import signal
import struct
import subprocess
from pathlib import Path

import pytest
from pager_kit import TIMEOUT, start_job
from tracer import WITH_TRACEABLE_AGENT, Tracer, trace_agent

from pagelend.cluster import wait_for

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="it traces other processes")

MUNMAP, MADVISE, PREADV2, DONTNEED = 11, 28, 327, 4
ARENA = range(0x4100_0000_0000, 0x4900_0000_0000)
HALF = 4096


@pytest.fixture
def cluster(start_cluster, monkeypatch):
    monkeypatch.setenv("PAGELEND_LANES", "4")
    options = {"disk": "none", "net_delay": 0, "always_borrow": True, "restart_wait": "5m"}
    return start_cluster(4, memory="16M", **options)


@pytest.fixture
def job(cluster, scenarios):
    started, pid = start_job(
        cluster, [*WITH_TRACEABLE_AGENT, scenarios, "overflow_and_unmap_where_told"]
    )
    started.program = pid
    return started


def is_present(pid, address):
    with open(f"/proc/{pid}/pagemap", "rb", buffering=0) as entries:
        entries.seek(address // HALF * 8)
        return struct.unpack("Q", entries.read(8))[0] >> 63 == 1


def stop_before_stretch(pid):
    """Gives the agent and the end of a stretch whose last page is still there."""
    agent = trace_agent(pid)
    while True:
        assert agent.run_to(lambda number, start: number == MADVISE and start in ARENA)
        call = Path(f"/proc/{agent.thread}/syscall").read_text().split()
        start, size, advice = (int(word, 16) for word in call[1:4])
        if advice == DONTNEED and is_present(pid, start + size - HALF):
            return agent, start + size


def has_state(thread, state):
    return f"State:\t{state}" in Path(f"/proc/{thread}/status").read_text()


def waits_in(thread, call):
    return has_state(thread, "D") and Path(f"/proc/{thread}/syscall").read_text().startswith(
        f"{call} "
    )


def tell(job, address):
    os.write(job.stdin.fileno(), struct.pack("Q", address))


def passes(job):
    output, errors = job.communicate(timeout=TIMEOUT)
    assert (job.returncode, output) == (0, "passed\n"), errors


@pytest.mark.parametrize("heir_dies", [False, True])
def test_a_daemon_dies_as_it_reads_the_event(cluster, job, heir_dies):
    agent, _ = stop_before_stretch(job.program)
    # The next daemon has no shards until the batch is over, so its first thread reads the event.
    cluster.kill_daemon(0)
    cluster.restart(0)
    reader = Tracer(cluster.daemon(0))
    agent.let_go()
    wait_for(lambda: waits_in(agent.thread, MADVISE), "the event", TIMEOUT)
    reader.run_to(lambda number, _: number == PREADV2 and not waits_in(agent.thread, MADVISE))
    reader.kill()
    if heir_dies:
        # By then it has let the agent go on, and it leaves the same records to the next.
        socket = cluster.dir / "node0" / "run" / "holder.sock.new"
        dying = ["strace", "-fo/dev/null", "-erename", "-einject=rename:signal=KILL", f"-P{socket}"]
        restart = [cluster.program, "cluster", "restart", "--dir", cluster.dir, "0"]
        assert subprocess.run([*dying, *restart], timeout=TIMEOUT).returncode != 0
    cluster.restart(0)
    tell(job, 0)
    passes(job)


def test_a_raw_call_unmaps_its_end(cluster, job):
    """The discard then empties the rest, and newer kernels say that it has failed."""
    agent, end = stop_before_stretch(job.program)
    daemon = cluster.daemon(0)
    os.kill(daemon, signal.SIGSTOP)
    try:
        threads = os.listdir(f"/proc/{daemon}/task")
        wait_for(lambda: all(has_state(each, "T") for each in threads), "the stop", TIMEOUT)
        agent.let_go()
        wait_for(lambda: waits_in(agent.thread, MADVISE), "the event", TIMEOUT)
        tell(job, end)
        wait_for(lambda: waits_in(job.program, MUNMAP), "the unmap", TIMEOUT)
    finally:
        os.kill(daemon, signal.SIGCONT)
    passes(job)
