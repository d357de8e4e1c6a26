"""A file server that is slow for all nodes."""

import fcntl
import sys
import time
import zlib
from concurrent.futures import ThreadPoolExecutor

import pytest
import test_hung_servers
from pager_kit import MIB, TIMEOUT

from pagelend.cluster import wait_for

pytestmark, server = test_hung_servers.pytestmark, test_hung_servers.server

READERS = 6
READ = """
import sys, zlib
file = open(sys.argv[1], "rb", 0)
print(flush=True)
print(zlib.crc32(file.read()))
"""


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(READERS, memory="128M", disk="none", epoch="1s")


def bytes_read_in_a_stall(cluster, server, name):
    reads = server.export / f"{name}.reads"
    with open(reads, "w") as stall:
        fcntl.flock(stall, fcntl.LOCK_EX)
        for node in range(READERS):
            server.start(cluster.job(node, [sys.executable, "-c", READ, server.remote / name]))
        jobs = server.processes[-READERS:]
        assert [job.stdout.readline() for job in jobs] == READERS * [b"\n"]
        wait_for(reads.read_text, "a load")
        time.sleep(4)  # A reader doubts another node's load after 2 s.
    right = zlib.crc32((server.export / name).read_bytes())
    assert [(job.wait(TIMEOUT), int(job.stdout.read())) for job in jobs] == READERS * [(0, right)]
    return sum(map(int, reads.read_text().split()))


def test_readers_do_not_join_a_queue_that_stands_still(cluster, server, monkeypatch):
    """They rightly do if a busy machine holds up the loader or a home, so it has three tries."""
    monkeypatch.setenv("DIRECT_IO", "1")
    amounts = (bytes_read_in_a_stall(cluster, server, name) for name in server.serve(3, MIB))
    assert any(amount < 4 * MIB for amount in amounts), "each has read it"


def test_a_preload_outlasts_a_death_between_two_files(cluster, server):
    paths = [server.remote / name for name in server.serve(2, 4 * MIB)]
    reads = server.export / "index1.reads"
    with ThreadPoolExecutor() as threads, open(reads, "w") as stall:
        fcntl.flock(stall, fcntl.LOCK_EX)
        preload = threads.submit(cluster.call, "preload", *cluster.target(0), *paths)
        wait_for(reads.read_text, "the second file's load")
        cluster.kill(max(cluster.nodes()[1:], key=lambda node: node.get("hosted_bytes") or 0)["id"])
    preload.result()
