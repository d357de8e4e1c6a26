"""Ends, excesses, reads and waits that the manual rules out. Each is an open bug."""

import hashlib
import os
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from heap_job import heap_command, heap_job
from pager_kit import MIB, TIMEOUT, copy_job_program, run, run_job, start_job
from promises.checker.cluster import DAEMONS_OWN_BYTES, OWN_BYTES, TABLES_SHARE
from promises.memory import measure
from reads_kit import uncache
from test_corners import case
from test_forecast import explain
from test_runners import runners_below
from tracer import Tracer

from pagelend.cluster import wait_for
from pagelend.lan import Lan

bug = pytest.mark.open_bug
pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")


READS_LATE = """
import mmap, os, time
index = mmap.mmap(os.open("index", os.O_RDONLY), 0, prot=mmap.PROT_READ)
heap = bytearray(os.urandom(1 << 20)) * 150
end = time.monotonic() + 13
while time.monotonic() < end:
    heap[::8192]
heap[::8192]
assert set(index[::4096]) == {7}
time.sleep(2)
"""
EXCESS = "it has had an excess"


@bug("kernels-mappings-pass-the-limit", EXCESS, race=True)
def test_a_file_that_fitted_is_first_read_on_a_full_node(start_cluster, work):
    (work / "index").write_bytes(b"\7" * 64 * MIB)
    cluster = start_cluster(3, memory="128M", disk="none", net_delay=0)
    done, report = run_job(cluster, work, [sys.executable, "-c", READS_LATE])
    assert done.returncode == 0, done.stderr
    assert report["peak_excess_bytes"] == 0, EXCESS


def compiled(work, source, *libraries):
    run(["gcc", "-xc", "-", "-xnone", *libraries, "-o", work / "job"], input=source, check=True)
    return work / "job"


UNSHARES = r"""
#include <assert.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>
long raw_call(long number, void* a, long b, long c, long d, long e);
int main(void) {
  enum { kBytes = 48 << 20, kWorkers = 20 };
  char* heap = mmap(0, kBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  int cue[2], status;
  assert(memset(heap, 1, kBytes) && pipe(cue) == 0);
  for (int worker = 0; worker < kWorkers; ++worker) {
    if (fork() != 0) continue;
    assert(close(cue[1]) == 0 && read(cue[0], &status, 1) == 0);
    assert(raw_call(SYS_madvise, heap, kBytes, MADV_DONTNEED, 0, 0) == 0);
    memset(heap, 2, kBytes);
    sleep(1);
    _exit(heap[0] != 2 || memcmp(heap, heap + 1, kBytes - 1) != 0);
  }
  close(cue[1]);
  while (wait(&status) > 0) assert(status == 0);
}
"""


@bug("pool-passes-limit", EXCESS, race=True)
def test_a_pool_that_discards_its_heap_by_raw_calls(start_cluster, built_program, work):
    pool = compiled(work, UNSHARES, copy_job_program(built_program, work, "raw_library"))
    done, report = run_job(start_cluster(4, memory="256M", disk="none", net_delay=0), work, [pool])
    assert done.returncode == 0, done.stderr
    assert report["peak_excess_bytes"] == 0, EXCESS


# With an argument, a guard lies just beyond what it has written so far.
APPENDS = r"""
#include <assert.h>
#include <string.h>
#include <sys/mman.h>
int main(int count, char** arguments) {
  enum { kHalf = 4096, kBytes = 32 << 20, kOpen = PROT_READ | PROT_WRITE };
  char* heap = mmap(0, kBytes + kHalf, kOpen, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  for (char* at = heap; at < heap + kBytes; at += kHalf) {
    assert(count == 1 || mprotect(at + kHalf, kHalf, PROT_NONE) == 0);
    memset(at, 7, kHalf);
    assert(count == 1 || mprotect(at + kHalf, kHalf, kOpen) == 0);
  }
}
"""


@bug("hidden-scraps-end-job", "its memory counts twice")
def test_a_guard_that_moves_with_the_data_takes_no_memory(cluster, work):
    program, touched = compiled(work, APPENDS), []
    for words in ([], ["guarded"]):
        done, report = run_job(cluster, work, [program, *words])
        assert done.returncode == 0, done.stderr
        touched.append(report["peak_touched_bytes"])
    assert touched[1] < 1.3 * touched[0], "its memory counts twice"


@bug("blocked-icmp-stops-pages", "no page came from a lender")
def test_pages_pass_a_router_that_keeps_its_smaller_mtu_to_itself(program, work):
    with Lan(program, work / "lan", 3, mtu=9000) as lan:
        lan.route_through(1500, tells=False)
        with heap_job(lan.job(0, heap_command(48))) as job:
            for _ in range(5):
                job.check()
            faults = lan.nodes()[0]["faults"]
    assert faults["remote"] > faults["disk"] / 10, f"no page came from a lender: {faults}"


ASKS_FOR_ITS_CHILDRENS_USE = r"""
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
int main(void) {
  enum { kWords = 6 << 20 };
  volatile unsigned long *table = malloc(8 * kWords), key = 1;
  struct rusage children;
  for (long i = 0; i < kWords; ++i) table[i] = i * i * 0x9e3779b97f4a7c15;
  while (poll(&(struct pollfd){0, POLLIN}, 1, 0) == 0)
    for (int i = 0; i < 1000; ++i) table[((key = key * 6364136223846793005 + 1) >> 32) % kWords];
  return getrusage(RUSAGE_CHILDREN, &children) != 0 || printf("%ld", children.ru_maxrss) < 0;
}
"""


@bug("runners-are-noticed", "it seems to have had a child", race=True)
def test_a_runner_is_not_in_the_use_of_a_programs_children(start_cluster, work, monkeypatch):
    monkeypatch.setenv("PAGELEND_SCOUTS", "always")
    asks = compiled(work, ASKS_FOR_ITS_CHILDRENS_USE)
    command = start_cluster(4, memory="32M", disk="none").job(0, [asks])
    assert run(command, input="", env={"PAGELEND_SCOUTS": "off"}).stdout == "0"
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as job:
        wait_for(lambda: runners_below(job.pid), "a runner", TIMEOUT)
        kibibytes = int(job.communicate(timeout=TIMEOUT)[0])
    assert kibibytes == 0, "it seems to have had a child"


# The wall clock reads an hour ahead, as if it were set back just after each reading.
WAITS = r"""
#include <pthread.h>
extern "C" int __real_clock_gettime(clockid_t, timespec*);
extern "C" int __wrap_clock_gettime(clockid_t clock, timespec* now) {
  const int result = __real_clock_gettime(clock, now);
  if (clock == CLOCK_REALTIME) now->tv_sec += STEP;
  return result;
}
int main() {
  pthread_cond_t never = PTHREAD_COND_INITIALIZER;
  pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
  timespec end;
  clock_gettime(CLOCK_MONOTONIC, &end);
  end.tv_nsec = 999'999'999;
  pthread_mutex_lock(&mutex);
  while (pthread_cond_clockwait(&never, &mutex, CLOCK_MONOTONIC, &end) == 0) {}
}
"""


@pytest.mark.parametrize(
    "step", [0, pytest.param(3600, marks=bug("clock-lengthens-waits", "it still waits"))]
)
def test_a_timed_wait_of_the_rpms_ends_although_the_clock_is_set_back(work, step):
    shim = Path(__file__).parents[3] / "packaging/rpm/newer_libc.cc"
    build = ["g++", "-std=c++20", f"-DSTEP={step}", "-Wl,--wrap=clock_gettime", shim, "-xc++", "-"]
    built = run([*build, "-o", work / "waits"], input=WAITS)
    assert built.returncode == 0, built.stderr
    status = run(["timeout", 4 if step else TIMEOUT, work / "waits"]).returncode
    assert status != 124, "it still waits"
    assert status == 0


PROBES = """
import os
heap = bytearray(os.urandom(1 << 20)) * 64
for step in range(100_000):
    heap[hash((step, 1)) % len(heap)]
"""


@bug("forecast-is-off", "the forecast is off", race=True)
def test_a_job_that_almost_fits_foretells_its_time_in_half_the_memory(start_cluster, work):
    cluster = start_cluster(4, memory="96M", disk="none")
    job = [sys.executable, "-c", PROBES]
    foretold = explain(cluster, work, "--memory=64M", *job)[0]["forecast"][0]
    taken = explain(cluster, work, f"--memory={foretold['memory_bytes']}", *job)[0]["wall_s"]
    assert foretold["wall_s"] == pytest.approx(taken, rel=0.3), "the forecast is off"


HASHES = """
import hashlib, mmap, os
print(hashlib.md5(mmap.mmap(os.open("index", os.O_RDONLY), 0, prot=mmap.PROT_READ)).hexdigest())
"""


def seal_an_index(cluster, work):
    content = os.urandom(64 * MIB)
    (work / "index").write_bytes(content)
    cluster.call("seal", work / "index")
    uncache(work / "index")
    return content


@bug("local-index-is-read-often", "it was read again", race=True)
def test_readers_that_start_together_read_a_local_index_once(start_cluster, work):
    cluster = start_cluster(28, memory="24M", disk="hdd")
    content = seal_an_index(cluster, work)

    def read_on(node):
        return run(cluster.job(node, [sys.executable, "-c", HASHES]), cwd=work).stdout.strip()

    with ThreadPoolExecutor(24) as pool:
        assert set(pool.map(read_on, range(24))) == {hashlib.md5(content).hexdigest()}
    reads = sum(node["disk"]["read_bytes"] for node in cluster.nodes() if node["up"]) / len(content)
    assert reads < 1.3, "it was read again"


READS_IN_THREADS = """
import os, random
from concurrent.futures import ThreadPoolExecutor
heap = bytearray(os.urandom(1 << 20)) * 32
def read(_):
    with open("index", "rb") as file:
        for _ in range(40):
            assert len(os.pread(file.fileno(), 1 << 18, random.randrange(256) << 18)) == 1 << 18
list(ThreadPoolExecutor(32).map(read, range(32)))
for _ in range(20):
    heap[::8192]
"""


@bug("index-reads-pass-the-limit", "the node is over its limit", race=True)
def test_a_node_that_serves_reads_keeps_to_its_limit(start_cluster, work):
    cluster = start_cluster(6, memory="24M", disk="none", always_borrow=True)
    seal_an_index(cluster, work)
    daemon, most = cluster.daemon(0), 0

    def pages():
        parts = measure([daemon, job.pid])
        own = {who: OWN_BYTES for who in parts if isinstance(who, int)} | {
            daemon: DAEMONS_OWN_BYTES
        }
        return (parts - Counter(own)).total()

    command = cluster.job(0, [sys.executable, "-c", READS_IN_THREADS])
    with subprocess.Popen(command, cwd=work) as job:
        while job.poll() is None:
            most = max(most, min(pages(), pages()))
    assert job.returncode == 0
    assert most <= 24 * MIB * (1 + TABLES_SHARE), "the node is over its limit"


@bug("lines-pass-the-congestion-bound", "it has served more", race=True)
def test_a_lender_serves_no_more_than_its_max_gbps(make_site):
    site = make_site(2, started=False)
    site.configure(1, memory="128M", max_gbps=0.1)
    for node in range(2):
        site.start(node)
    site.wait_until_joined()
    with heap_job(site.job(0, heap_command(64))) as job:
        began, before = time.monotonic(), site.nodes()[0]["owner"]["fetched_remote"]
        for _ in range(3):
            job.check()
        pages = site.nodes()[0]["owner"]["fetched_remote"] - before
        gbps = pages * 8192 * 8e-9 / (time.monotonic() - began)
    assert gbps < 0.15, "it has served more"


HOLDS = """
import mmap, os, sys
heap = mmap.mmap(-1, int(sys.argv[1]) << 20, mmap.MAP_PRIVATE)
heap[:: 1 << 18] = b"x" * (len(heap) >> 18)
ballast = b"y" * (80 << 20)
print("ready", os.getpid(), flush=True)
for _ in sys.stdin:
    print("right" if heap[:2] == b"x\\0" else "wrong", flush=True)
"""


@bug("take-over-grows-with-the-job", "it grows with the job", race=True)
def test_a_large_job_is_taken_over_with_as_little_work_as_a_small_one(start_cluster):
    cluster = start_cluster(1, memory="64M", disk="none")

    def nanoseconds_of_the_loop(megabytes):
        with heap_job(cluster.job(0, [sys.executable, "-c", HOLDS, megabytes])) as job:
            cluster.kill_daemon(0)
            cluster.restart(0)
            job.check()
            return int(Path(f"/proc/{cluster.daemon(0)}/schedstat").read_text().split()[0])

    small, large = map(nanoseconds_of_the_loop, (64, 16 << 10))
    assert large < 2 * small, "it grows with the job"


# With MAP_FIXED, it would replace whatever lies there.
MAPS_WHAT_IT_HAS_FREED = r"""
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
int main(void) {
  enum { kBytes = 32 << 20, kFlags = MAP_PRIVATE | MAP_ANONYMOUS };
  for (int hole = 0; hole < 2000; ++hole) mmap(0, 4096, PROT_NONE, kFlags, -1, 0);
  char* freed = mmap(0, 2 * kBytes, PROT_NONE, kFlags, -1, 0);
  munmap(freed, 2 * kBytes);
  dprintf(1, "ready %d\n", getpid());
  getchar();
  for (char* at = freed; at <= freed + kBytes; at += kBytes)
    if (mmap(at, kBytes, PROT_READ | PROT_WRITE, kFlags | MAP_FIXED_NOREPLACE, -1, 0) != at)
      return printf("%m") < 0;
  printf("mapped");
}
"""
SYS_SENDMSG = 46


@pytest.mark.parametrize(
    "daemon", ["lives", case("dies", "agent-takes-freed-addresses", "File exists", race=True)]
)
def test_attaching_leaves_freed_addresses_free(start_cluster, work, daemon):
    """The daemon stops just after the answer that has the agent's block."""
    cluster = start_cluster(1, memory="16M", disk="none", restart_wait="5m")
    job, pid = start_job(cluster, [compiled(work, MAPS_WHAT_IT_HAS_FREED)])
    loop = Tracer(cluster.daemon(0))
    maps = Path(f"/proc/{loop.thread}/maps")
    print(file=job.stdin, flush=True)
    for _ in ("start", "end"):
        assert loop.run_to(
            lambda call, _: call == SYS_SENDMSG and "memfd:pagelend " in maps.read_text()
        )
    if daemon == "dies":
        loop.kill()
        cluster.restart(0)
    else:
        loop.let_go()
    said, errors = job.communicate(timeout=TIMEOUT)
    assert (job.returncode, errors) == (0, "")
    assert said == "mapped"


# Its child computes for a second, and ends at a line of input.
HAS_A_BUSY_CHILD = """
import os, time
heap = b"x" * (8 << 20)
if os.fork() == 0:
    more = b"y" * (8 << 20)
    while time.process_time() < 1:
        pass
    print("ready", os.getpid(), flush=True)
    os._exit(os.read(0, 1) != b"\\n")
print(os.wait()[1], flush=True)
os.read(0, 1)
"""


@pytest.mark.parametrize("daemon", ["lives", case("dies", "report-forgets", "it was forgotten")])
def test_a_job_keeps_the_cpu_time_of_a_child_that_has_ended(start_cluster, daemon):
    def seconds():
        return sum(job["cpu_us"] for job in cluster.nodes()[0].get("job_list", [])) / 1e6

    cluster = start_cluster(1, memory="128M", disk="none", restart_wait="5m")
    job, _ = start_job(cluster, [sys.executable, "-c", HAS_A_BUSY_CHILD])
    wait_for(lambda: seconds() > 0.9, "the child's time", TIMEOUT)
    print(file=job.stdin, flush=True)
    assert job.stdout.readline() == "0\n"
    time.sleep(1.2)  # The node keeps its last sum for a second.
    if daemon == "dies":
        cluster.kill_daemon(0)
        cluster.restart(0)
    left = wait_for(seconds, "the job to be listed", TIMEOUT)
    assert (job.communicate(timeout=TIMEOUT), job.returncode) == (("", ""), 0)
    assert left > 0.9, "it was forgotten"
