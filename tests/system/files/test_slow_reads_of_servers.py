"""A reader gets on, however long each read of its server takes."""

import fcntl
import sys
import time

import pytest
import test_hung_servers
from pager_kit import MIB, TIMEOUT

from pagelend.cluster import wait_for

pytestmark, server = test_hung_servers.pytestmark, test_hung_servers.server

# The second read begins in the page in which the first has ended.
READ = """
import sys
file = open(sys.argv[1], "rb", 0)
sys.stdout.buffer.write(file.read(1000) + file.read(50_000))
"""
MOST_READS = 6


@pytest.fixture
def cluster(start_cluster):
    """No lender keeps what has been read."""
    return start_cluster(1, memory="128M", disk="none")


def hold_next_read(path):
    held = open(path.with_suffix(".new"), "w+")
    fcntl.flock(held, fcntl.LOCK_EX)
    path.with_suffix(".new").rename(path)
    return held


@pytest.mark.parametrize("seconds", [0, 2.5])
def test_it_ends_after_a_few_reads(cluster, server, monkeypatch, seconds):
    monkeypatch.setenv("DIRECT_IO", "1")
    (name,) = server.serve(1, MIB)
    reads = server.export / f"{name}.reads"
    held = hold_next_read(reads)
    server.start(cluster.job(0, [sys.executable, "-c", READ, server.remote / name]))
    job = server.processes[-1]
    for _ in range(MOST_READS):
        with held:
            wait_for(lambda: reads.read_text() or job.poll() is not None, "a read", TIMEOUT)
            time.sleep(seconds if job.poll() is None else 0)
            held = hold_next_read(reads)
    with held:
        wait_for(lambda: reads.read_text() or job.poll() is not None, "a read", TIMEOUT)
        assert job.poll() is not None, "the node reads the same pages again and again"
    assert (job.returncode, job.stdout.read()) == (0, (server.export / name).read_bytes()[:51_000])
