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


@pytest.mark.open_bug("slow-server-is-read-by-all", "each has read it", race=True)
def test_readers_do_not_join_a_queue_that_stands_still(cluster, server, monkeypatch):
    def asked():
        return sum(map(int, reads.read_text().split()))

    monkeypatch.setenv("DIRECT_IO", "1")
    (name,) = server.serve(1, MIB)
    reads = server.export / f"{name}.reads"
    with open(reads, "w") as stall:
        fcntl.flock(stall, fcntl.LOCK_EX)
        for node in range(READERS):
            server.start(cluster.job(node, [sys.executable, "-c", READ, server.remote / name]))
        jobs = server.processes[1:]
        assert [job.stdout.readline() for job in jobs] == READERS * [b"\n"]
        wait_for(asked, "a load")
        time.sleep(4)  # A reader doubts another node's load after 2 s.
    right = zlib.crc32((server.export / name).read_bytes())
    assert [(job.wait(TIMEOUT), int(job.stdout.read())) for job in jobs] == READERS * [(0, right)]
    # On a busy machine a claim can lapse, and another node then reads the same run.
    assert asked() < 4 * MIB, "each has read it"


@pytest.mark.open_bug("lost-lender-fails-a-folders-preload", "have room for only", race=True)
def test_a_preload_outlasts_a_death_between_two_files(cluster, server):
    paths = [server.remote / name for name in server.serve(2, 4 * MIB)]
    reads = server.export / "index1.reads"
    with ThreadPoolExecutor() as threads, open(reads, "w") as stall:
        fcntl.flock(stall, fcntl.LOCK_EX)
        preload = threads.submit(cluster.call, "preload", *cluster.target(0), *paths)
        wait_for(reads.read_text, "the second file's load")
        cluster.kill(max(cluster.nodes()[1:], key=lambda node: node.get("hosted_bytes") or 0)["id"])
    preload.result()
