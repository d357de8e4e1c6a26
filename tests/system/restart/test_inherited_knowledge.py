"""The next daemon knows what the last one knew of a job's memory."""

import sys
import time

from pager_kit import MIB, TIMEOUT, start_job

from pagelend.cluster import wait_for

FETCHES_ALL_BACK = """
import mmap, os, zlib
heap = mmap.mmap(-1, 64 << 20, mmap.MAP_PRIVATE)
for _ in range(64):
    heap.write(os.urandom(1 << 20))
right = zlib.crc32(heap)
heap.madvise(21)  # MADV_PAGEOUT
print("ready", os.getpid(), flush=True)
input()
print(zlib.crc32(memoryview(heap)[: 48 << 20]), flush=True)
input()
assert zlib.crc32(heap) == right
"""


def restart(cluster):
    cluster.kill_daemon(0)
    cluster.restart(0)


def finish(job):
    errors = job.communicate("\n", TIMEOUT)[1]
    assert job.returncode == 0, errors


def test_resident_pages_are_not_refilled(start_cluster):
    cluster = start_cluster(2, memory="256M", disk="hdd", restart_wait="5m")
    job, _ = start_job(cluster, [sys.executable, "-c", FETCHES_ALL_BACK])
    wait_for(lambda: cluster.nodes()[1]["hosted_bytes"] > 60 * MIB, "its heap to be lent")
    print(file=job.stdin, flush=True)
    job.stdout.readline()
    restart(cluster)
    cluster.kill(1)
    cluster.restart(1)
    wait_for(lambda: cluster.nodes()[1]["hosted_bytes"] > 4 * MIB, "the rest to be lent again")
    time.sleep(2)  # The disk would have read all of the heap by then.
    assert cluster.nodes()[1]["hosted_bytes"] < 24 * MIB
    finish(job)
