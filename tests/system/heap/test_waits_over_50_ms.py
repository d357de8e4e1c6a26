"""Waits for a page that the promise of 50 ms rules out. Each is an open bug."""

import json
import subprocess
import sys

import pytest
from heap_job import heap_command, heap_job
from pager_kit import MIB, TIMEOUT, run, start_job
from test_file_servers import mirror, pytestmark  # noqa: F401

bug = pytest.mark.open_bug
PROMISED_S = 0.05

READS_AT_RANDOM = """
import mmap, os, random, sys
index = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)
print("ready", flush=True)
sys.stdin.read()
for page in random.Random(1).sample(range(len(index) >> 13), 1000):
    assert index[page << 13] == 7
"""


@pytest.fixture
def cluster(start_cluster, work):
    cluster = start_cluster(5, memory="32M", disk="none", epoch="2s")
    (work / "index").write_bytes(b"\7" * 48 * MIB)
    cluster.call("seal", work / "index")
    return cluster


@bug("faults-wait-over-50-ms", "before it turned to the server", race=True)
def test_a_fault_turns_to_a_file_server_in_time(cluster, mirror, work):  # noqa: F811
    """All holders are silent, and other jobs keep the node's loop busy."""
    beside, index = ["nsenter", "--mount", f"--target={mirror()[0].pid}"], work / "mount/index"
    run([*beside, cluster.program, "preload", *cluster.target(1), index], check=True)
    reader = cluster.job(0, [sys.executable, "-c", READS_AT_RANDOM, index], work / "report")
    with subprocess.Popen([*beside, *reader], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as job:
        assert job.stdout.readline() == b"ready\n"
        cluster.pause(1, 2, 3, 4)
        job.stdin.close()
        while job.poll() is None:
            with heap_job(cluster.job(0, heap_command(64))) as neighbour:
                neighbour.check()
    cluster.resume(1, 2, 3, 4)
    assert job.returncode == 0
    waits = json.loads((work / "report").read_text())["wait_before_disk_us"]
    assert waits["count"] > 100
    assert waits["max"] <= PROMISED_S * 1e6, f"{waits['max']} µs before it turned to the server"


# Its tables are large. Its first child has ended, so its second fork keeps half of the node.
FORKS = """
import mmap, os, time
table = mmap.mmap(-1, 16 << 30, mmap.MAP_PRIVATE | 0x4000)  # MAP_NORESERVE
table[:: 1 << 18] = b"x" * (len(table) >> 18)
heap = bytearray(b"y") * (150 << 20)
def fork():
    began = time.monotonic()
    if (child := os.fork()) == 0:
        os._exit(0)
    ended = time.monotonic()
    os.waitpid(child, 0)
    return began, ended
fork()
heap[::8192]
print("ready", os.getpid(), flush=True)
input()
print(*fork())
"""
GROWS = """
import mmap, os, time
heap, waits = mmap.mmap(-1, 96 << 20, mmap.MAP_PRIVATE), []
print("ready", os.getpid(), flush=True)
input()
time.sleep(0.05)
for at in range(0, len(heap), 8192):
    began = time.monotonic()
    heap[at] = 1
    waits.append((began, time.monotonic()))
print(*max(waits, key=lambda wait: wait[1] - wait[0]))
"""


@bug("large-fork-stalls-others", "it waited for the fork", race=True)
def test_a_job_grows_while_its_neighbour_forks(start_cluster):
    cluster = start_cluster(1, memory="128M", disk="none")
    jobs = [start_job(cluster, [sys.executable, "-c", script])[0] for script in (FORKS, GROWS)]
    for job in jobs:
        print(file=job.stdin, flush=True)
    said = [job.communicate(timeout=TIMEOUT) for job in jobs]
    assert [job.returncode for job in jobs] == [0, 0], said
    began, ended = zip(*(map(float, output.split()) for output, _ in said))
    overlap = min(ended) - max(began)
    assert overlap <= PROMISED_S, f"it waited for the fork, {overlap * 1000:.0f} ms"


# It prints for how long one thread's fault and the other's raw munmap went on together.
UNMAPS = r"""
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/param.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
enum { kHeap = 900 << 20, kFresh = 64 << 20 };
static _Atomic double began, ended;
static char* map(size_t bytes) { return mmap(0, bytes, 3, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); }
static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}
static void* unmap(void* heap) {
  long result = SYS_munmap;
  began = now();
  asm volatile("syscall" : "+a"(result) : "D"(heap), "S"((long)kHeap) : "rcx", "r11", "memory");
  ended = now();
  return (void*)result;
}
int main() {
  char *heap = map(kHeap), *fresh = map(kFresh);
  madvise(heap, kHeap, MADV_NOHUGEPAGE);
  memset(heap, 1, kHeap);
  madvise(heap, 8192, MADV_PAGEOUT);  // The node then pages the process.
  pthread_t thread;
  pthread_create(&thread, 0, unmap, heap);
  double longest = 0;
  for (int at = 0; at < kFresh && !ended; at += 1 << 18, usleep(5000)) {
    const double start = now();
    fresh[at] = 1;
    if (began) longest = MAX(longest, (ended ?: now()) - MAX(start, began));
  }
  void* result;
  printf("%f", longest);
  return pthread_join(thread, &result) || result;
}
"""


@bug("raw-unmap-stalls-faults", "it waited for the unmap", race=True)
def test_a_thread_gets_pages_while_another_unmaps_a_large_heap(start_cluster, work):
    run(["gcc", "-pthread", "-xc", "-", "-o", work / "job"], input=UNMAPS, check=True)
    done = run(start_cluster(1, memory="1200M", disk="none").job(0, [work / "job"]))
    assert done.returncode == 0, done.stderr
    assert float(done.stdout) <= PROMISED_S, f"it waited for the unmap, {done.stdout} s"
