"""Workers that write little of what they share are charged little."""

import sys

import pytest
from pager_kit import TIMEOUT, start_job

POOL = """
import mmap, os, sys
heap = [mmap.mmap(-1, 1 << 20, mmap.MAP_PRIVATE) for _ in range(120)]
for part in heap:
    part.write(b"x" * len(part))
unused = mmap.mmap(-1, 1000 << 20, mmap.MAP_PRIVATE)
def count_references(at):
    for part in heap:
        part[at] += 1
done, tell = os.pipe()
for _ in range(6):
    if os.fork() == 0:
        count_references(0)
        os.write(tell, b".")
        sys.stdin.read()
        count_references(1 << 19)
        unused[500 << 20] = 1
        os._exit(any(part[:: 1 << 18] != b"yxyx" for part in heap))
    os.read(done, 1)
print("ready", os.getpid(), flush=True)
sys.exit(any([os.wait()[1] for _ in range(6)]))
"""


@pytest.mark.parametrize("restarts", [0, 2])
def test_a_pool_that_writes_here_and_there_is_not_paged(start_cluster, restarts):
    cluster = start_cluster(1, memory="400M", disk="none", restart_wait="5m")
    job, _ = start_job(cluster, [sys.executable, "-c", POOL])
    for _ in range(restarts):
        cluster.kill_daemon(0)
        cluster.restart(0)
    assert cluster.nodes()[0]["own_bytes"] > 120 << 20
    errors = job.communicate("", TIMEOUT)[1]
    assert job.returncode == 0, errors
    assert not any(cluster.nodes()[0]["faults"].values()), "it was paged"


@pytest.mark.open_bug("forked-readers-are-paged", "charged far more", race=True)
def test_many_small_workers_are_charged_what_they_have(start_cluster):
    script = """
import multiprocessing
data = b"x" * (20 << 20)
with multiprocessing.get_context("fork").Pool(30):
    input("ready 0\\n")
"""
    cluster = start_cluster(1, memory="512M", disk="none")
    job, _ = start_job(cluster, [sys.executable, "-c", script])
    charged = cluster.nodes()[0]["own_bytes"]
    errors = job.communicate("\n", TIMEOUT)[1]
    assert job.returncode == 0, errors
    assert charged < 120 << 20, "they have 80 MB, and are charged far more"
