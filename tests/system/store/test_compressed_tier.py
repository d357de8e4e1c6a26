"""A chain of misses on pages that compress is served from within the node's limit."""

import sys

import pytest
from pager_kit import MIB, run_job

from pagelend.cluster import wait_for

PAGES, STEPS = 5000, 100_000
JOB = f"""
import mmap, os, struct, sys
PAGE, PAGES = 8192, {PAGES}
heap = mmap.mmap(-1, PAGES * PAGE, flags=mmap.MAP_PRIVATE)
writes = [0] * PAGES

def content(page):
    return struct.pack("QQ", page + 1, writes[page]) * (PAGE // 16)

def is_right(page):
    return heap[page * PAGE : (page + 1) * PAGE] == content(page)

for page in range(PAGES):
    heap.write(content(page))
state = 1
for step in range({STEPS}):
    page = (state >> 32) % PAGES
    word = struct.unpack_from("Q", heap, page * PAGE + 800)[0]
    state = (state * 6364136223846793005 + word) % 2**64
    assert is_right(page)
    if step % 3 == 0:
        writes[page] += 1
        heap[page * PAGE : (page + 1) * PAGE] = content(page)
    if step == 90_000 and sys.argv[1] == "1":
        if os.fork() == 0:
            os._exit(not all(map(is_right, range(PAGES))))
        assert os.wait()[1] == 0
"""


@pytest.mark.parametrize("forks", [0, 1])
def test_serves_a_chain_of_misses_and_gives_its_memory_back(start_cluster, work, forks):
    cluster = start_cluster(3, memory="32M", disk="none")
    done, report = run_job(cluster, work, [sys.executable, "-c", JOB, str(forks)])
    assert (done.returncode, done.stderr) == (0, "")
    faults = report["faults"]
    assert faults["local"] > STEPS // 5
    # A fork sends every page away whole, and both processes then fetch it.
    assert faults["remote"] + faults["disk"] < PAGES + forks * 2 * PAGES
    written = cluster.nodes()[0]["disk"]["written_bytes"] // 8192
    assert written < report["evictions"]["dirty"] / 2
    assert report["peak_resident_bytes"] <= 32 * MIB
    wait_for(lambda: cluster.nodes()[0]["own_bytes"] == 0, "the node to be empty")
