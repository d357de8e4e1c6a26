"""Any program that reads a job's memory may ring its agent's doorbell, and that is no call."""

import os
import signal
import sys
from pathlib import Path

import pytest
from pager_kit import MIB, TIMEOUT, run_briefly, start_job

from pagelend.cluster import wait_for

SYS_MADVISE = "28 "
# Counts the sevens in all of a process's private, writable memory.
DUMPER = """
import ctypes, sys
pid, libc, Span = int(sys.argv[1]), ctypes.CDLL(None), ctypes.c_size_t * 2
room, found = ctypes.create_string_buffer(1 << 20), 0
for line in open(f"/proc/{pid}/maps").readlines():
    start, end = (int(part, 16) for part in line.split()[0].split("-"))
    for at in range(start, end, len(room)) if " rw-p " in line else ():
        size = min(len(room), end - at)
        to = Span(ctypes.addressof(room), size)
        got = libc.process_vm_readv(pid, to, 1, Span(at, size), 1, 0)
        found += room.raw[: max(got, 0)].count(7)
print(found)
"""


@pytest.mark.parametrize("is_replaced", [True, False], ids=["next_daemon", "same_daemon"])
def test_a_job_that_was_stopped_as_it_began_a_call_is_dumped_whole(
    start_cluster, scenarios, is_replaced
):
    cluster = start_cluster(4, memory="16M", disk="none", restart_wait="5m")
    job, pid = start_job(cluster, [scenarios, "wait_and_map_more"])
    cluster.kill_daemon(0) if is_replaced else os.kill(cluster.daemon(0), signal.SIGSTOP)
    print(file=job.stdin, flush=True)
    call = Path(f"/proc/{pid}/syscall")
    wait_for(lambda: call.read_text().startswith(SYS_MADVISE), "the doorbell's discard", TIMEOUT)
    os.kill(pid, signal.SIGSTOP)
    cluster.restart(0) if is_replaced else os.kill(cluster.daemon(0), signal.SIGCONT)
    status = Path(f"/proc/{pid}/status")
    wait_for(lambda: "(stopped)" in status.read_text(), "the stop", TIMEOUT)
    for _ in range(2):
        code, sevens = run_briefly([sys.executable, "-c", DUMPER, str(pid)], TIMEOUT / 4)
        assert code == 0 and int(sevens) >= 32 * MIB
    os.kill(pid, signal.SIGCONT)
    assert job.communicate(timeout=TIMEOUT) == ("passed\n", "")
