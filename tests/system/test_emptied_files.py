"""What `O_RDONLY | O_TRUNC`, which breaks no lease, can do where no gate stops it: no new byte."""

import os
import signal
import subprocess
import sys

import pytest
from pager_kit import MIB, TIMEOUT, is_gone, remove_gate, set_gate, start_job, with_and_without_gate
from reads_kit import served, uncache
from test_leased_files import is_ended_for_a_change

SIZE = 48 * MIB
# It reads a part of the file, and then one byte of each page when it is told to.
READER = """
import mmap, os, sys, zlib
how, path = sys.argv[1:]
with open(path, "rb", buffering=0) as file:
    if how == "map":
        data = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
    else:
        data = mmap.mmap(-1, os.path.getsize(path), flags=mmap.MAP_PRIVATE)
        file.readinto(data)
zlib.crc32(memoryview(data)[: 1 << 20])
print("ready", os.getpid(), flush=True)
print(*set(data[: int(input()) : 4096]))
"""


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(4, memory="32M", disk="none", net_delay=0, restart_wait="5m")


@pytest.fixture
def index(work):
    (work / "index").write_bytes(b"a" * SIZE)
    return work / "index"


def empty(path):
    os.close(os.open(path, os.O_RDONLY | os.O_TRUNC))


@pytest.mark.parametrize("regrown", [False, True])
def test_a_heap_that_was_read_from_it_stays(cluster, index, regrown):
    cluster.call("seal", index)
    uncache(index)
    job, _ = start_job(cluster, [sys.executable, "-c", READER, "read", index])
    assert served(cluster) >= SIZE
    empty(index)
    if regrown:
        os.truncate(index, SIZE)
    output, errors = job.communicate(f"{SIZE}\n", TIMEOUT)
    assert (job.returncode, output, errors) == (0, "97\n", "")
    assert cluster.nodes()[0]["disk"]["written_bytes"] > 0


def test_it_cannot_be_grown_by_name_before_the_job_is_dead(cluster, index):
    remove_gate(cluster)
    job, pid = start_job(cluster, [sys.executable, "-c", READER, "map", index])
    daemon = cluster.daemon(0)
    os.kill(daemon, signal.SIGSTOP)
    try:
        empty(index)
        grow = f"import os; print(flush=True); os.truncate('{index}', {SIZE})"
        grower = subprocess.Popen([sys.executable, "-c", grow], stdout=subprocess.PIPE)
        grower.stdout.readline()
        with pytest.raises(subprocess.TimeoutExpired):
            grower.wait(1)
        assert index.stat().st_size == 0
    finally:
        os.kill(daemon, signal.SIGCONT)
    assert grower.wait(TIMEOUT) == 0
    assert is_gone(pid) and is_ended_for_a_change(job, index)


@with_and_without_gate
def test_a_job_without_a_daemon_is_ended_before_the_kernel_lets_a_writer_in(cluster, index, gate):
    set_gate(cluster, gate)
    job, _ = start_job(cluster, [sys.executable, "-c", READER, "map", index])
    cluster.kill_daemon(0)
    empty(index)
    index.write_bytes(b"b" * SIZE)
    assert job.communicate("4096\n", TIMEOUT)[0] == "" and job.returncode == 125
