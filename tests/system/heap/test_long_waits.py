"""No fault waits for work that grows with a job. These tests count that work, and time nothing."""

import re
import select
import sys

import pytest
from pager_kit import MIB, TIMEOUT, copy_job_program, run, run_job, start_job

from pagelend.cluster import wait_for

LEAVES_PATCHES = """
import mmap, os
heap = mmap.mmap(-1, 700 << 20, mmap.MAP_PRIVATE)
for at in range(0, len(heap), 8192):
    heap[at : at + 800] = b"x" * 800
os._exit(0)
"""


@pytest.fixture
def cluster(start_cluster, built_program, work, monkeypatch):
    with monkeypatch.context() as daemon:
        daemon.setenv("LD_PRELOAD", str(copy_job_program(built_program, work, "turn_meter")))
        daemon.setenv("HELD_SEARCHES", str(work / "held"))
        return start_cluster(1, memory="400M", disk="none")


def most(cluster, what):
    return max(map(int, re.findall(rf"{what} (\d+) bytes", cluster.log(0))))


def test_an_ended_jobs_patches_are_freed_in_many_turns(cluster, work):
    done, report = run_job(cluster, work, [sys.executable, "-c", LEAVES_PATCHES])
    assert done.returncode == 0 and report["evictions"]["dirty"] > 25_000, done.stderr
    wait_for(lambda: cluster.nodes()[0]["own_bytes"] < MIB, "the job to go", TIMEOUT)
    cluster.nodes()
    assert most(cluster, "a turn freed") < 8 * MIB


OUTGROWS = """
import mmap, os
heap = mmap.mmap(-1, 2000 << 20, mmap.MAP_PRIVATE)
print("ready", os.getpid(), flush=True)
for at in range(0, 440 << 20, 4096):
    heap[at] = 1
assert heap[: 440 << 20 : 4096] == bytes([1]) * (440 << 8)
heap.madvise(mmap.MADV_DONTNEED)
assert not any(heap[: 440 << 20 : 1 << 20])
"""


def test_faults_are_served_while_the_pager_takes_a_process_over(cluster, work):
    (work / "held").touch()
    job, _ = start_job(cluster, [sys.executable, "-c", OUTGROWS])
    try:
        wait_for(lambda: cluster.nodes()[0]["faults"]["local"] > 100, "faults to be served")
    finally:
        (work / "held").unlink()
        errors = job.communicate(timeout=TIMEOUT)[1]
    assert job.returncode == 0, errors


MAPS_AS_IT_OUTGROWS = r"""
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
static void* map(size_t bytes) { return mmap(0, bytes, 3, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); }
static void* fill(void* heap) { return memset(heap, 1, 440 << 20); }
int main() {
  pthread_t thread;
  char cue;
  dprintf(1, "ready %d\n", getpid());
  return pthread_create(&thread, 0, fill, map(2000 << 20)) || read(0, &cue, 1) != 1 ||
         munmap(map(4 << 20), 4 << 20) || write(1, "mapped", 6) != 6 || pthread_join(thread, 0);
}
"""


@pytest.mark.open_bug("job-stalls-as-it-outgrows", "it waits for the search")
def test_a_thread_maps_memory_while_the_pager_takes_its_process_over(cluster, work):
    run(["gcc", "-pthread", "-xc", "-", "-o", work / "job"], input=MAPS_AS_IT_OUTGROWS, check=True)
    (work / "held").touch()
    job, _ = start_job(cluster, [work / "job"])
    try:
        wait_for(lambda: cluster.nodes()[0]["faults"]["local"] > 100, "the search", TIMEOUT)
        print(file=job.stdin, flush=True)
        has_mapped = select.select([job.stdout], [], [], 2)[0]
    finally:
        (work / "held").unlink()
        said = job.communicate(timeout=TIMEOUT)
    assert (job.returncode, said) == (0, ("mapped", ""))
    assert has_mapped, "it waits for the search"


@pytest.fixture
def no_lanes(monkeypatch):
    """With them the kernel would report each stripe by itself, whatever the call's size."""
    monkeypatch.setenv("PAGELEND_LANES", "0")


def test_a_paged_heap_is_discarded_in_slices(no_lanes, cluster, work):
    """The process gets no page until the node has followed each call."""
    done, report = run_job(cluster, work, [sys.executable, "-c", OUTGROWS])
    assert done.returncode == 0 and report["evictions"]["dirty"] > 0, done.stderr
    assert most(cluster, "a call discarded") == 32 * MIB
