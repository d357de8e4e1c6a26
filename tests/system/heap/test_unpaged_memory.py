"""What a process has outside the pager is judged by /proc: neither too much nor too little."""

import json
import sys
from pathlib import Path
from subprocess import DEVNULL, PIPE, Popen

import pytest
from pager_kit import MIB, TIMEOUT, run, run_job, start_job, was_paged
from test_own_filters import FORBIDS_STATX

from pagelend.cluster import wait_for

DISCARDS = """
import mmap, os, time
os.urandom(96 << 20).count(0)
memory, end = mmap.mmap(-1, 32 << 20, mmap.MAP_PRIVATE), time.monotonic() + 5
while time.monotonic() < end:
    memory[::4096] = b"x" * 8192
    memory.madvise(mmap.MADV_DONTNEED)
"""


def test_pages_that_are_being_discarded_are_not_outside(start_cluster, work):
    """The node hears of a discard before the kernel has emptied the memory."""
    cluster = start_cluster(1, memory="64M", disk="none")
    done, report = run_job(cluster, work, [sys.executable, "-c", DISCARDS])
    assert done.returncode == 0 and was_paged(report), done.stderr
    assert report["peak_unpaged_bytes"] < 14 * MIB and report["peak_excess_bytes"] == 0


def test_a_small_program_hides_none_of_a_file_that_is_no_index(start_cluster, work, scenarios):
    """Its code takes only half of what a process may have uncharged."""
    cluster = start_cluster(1, memory="16M", disk="none")
    (work / "index").write_bytes(b"a" * 32 * MIB)
    job, _ = start_job(cluster, [scenarios, "wait_with_a_mapped_file"], cwd=work)
    print(file=job.stdin, flush=True)
    wait_for(lambda: cluster.nodes()[0]["excess_bytes"] > 15 * MIB, "all of the excess")
    assert job.communicate(timeout=TIMEOUT)[0] == "passed\n" and job.returncode == 0


GROWS_BESIDE_A_FILE = """
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
int main() {
  __asm__ volatile("xor %%esi, %%esi; mov $11, %%eax; syscall" ::: "rax", "rsi", "rcx", "r11");
  memset(malloc(96 << 20), 1, 96 << 20);
  const volatile char* file = mmap(0, 12 << 20, PROT_READ, MAP_SHARED, open("index", O_RDONLY), 0);
  for (int at = 0; at < 12 << 20; at += 4096) file[at];
  dprintf(1, "%d\\n", getpid());
  getchar();
}
"""


def test_a_small_program_hides_none_of_such_a_file_beside_a_full_heap(start_cluster, work):
    def unreported_bytes():
        resident = Path(f"/proc/{pid}/status").read_text().partition("VmRSS:")[2].split()[0]
        return int(resident) * 1024 - 64 * MIB - cluster.nodes()[0]["excess_bytes"]

    cluster = start_cluster(1, memory="64M", disk="none")
    (work / "index").write_bytes(b"a" * 12 * MIB)
    build = ["gcc", "-xc", "-", "-o", work / "grows"]
    assert run(build, input=GROWS_BESIDE_A_FILE).returncode == 0
    command = cluster.job(0, [work / "grows"], work / "report")
    with Popen(command, cwd=work, stdin=PIPE, stdout=PIPE) as job:
        pid = int(job.stdout.readline())
        wait_for(lambda: unreported_bytes() < 4 * MIB, "room for the file, or its excess", 60)
    assert "it is no index" in (work / "report").read_text()


FILLS = """
heap = b"x" * (96 << 20)
resident = int(open("/proc/self/status").read().partition("RssAnon:")[2].split()[0]) << 10
print("paged" if resident < len(heap) else "resident")
"""
EXEC = "\nos.execvp(sys.argv[1], sys.argv[1:])"
FAILS_MADVISE = FORBIDS_STATX.replace("332", "28").replace("0x80000000", "0x50001")
FIXES_CODE = "import ctypes, os, sys; assert ctypes.CDLL(None).prctl(65, 1, 0, 0, 0) == 0"
GDB_STEPS = ["set breakpoint pending on", "break mmap", "ignore 1 9999", "run"]
LAUNCHERS = {
    "env": ["env"],
    "MemoryDenyWriteExecute": [sys.executable, "-c", FIXES_CODE + EXEC],
    "unshare": ["unshare", "-rp"],
    "filter": [sys.executable, "-c", FAILS_MADVISE + EXEC],
    "breakpoint": ["gdb", "-nx", "-batch", *(f"-ex={step}" for step in GDB_STEPS), "--args"],
}


def open_bug(value, name, symptom):
    return pytest.param(value, marks=pytest.mark.open_bug(name, symptom))


@pytest.mark.parametrize(
    "launcher",
    [
        "env",
        open_bug("MemoryDenyWriteExecute", "hardened-programs-end", "may not be changed"),
        open_bug("unshare", "hardened-programs-end", "can start no thread"),
        open_bug("filter", "own-seccomp-filter", "refuses madvise"),
        open_bug("breakpoint", "breakpoint-in-a-redirect", "has a breakpoint in mmap"),
    ],
)
def test_a_heap_is_paged_under(start_cluster, work, launcher):
    cluster = start_cluster(1, memory="64M", disk="none")
    (work / "index").touch()
    command = [*LAUNCHERS[launcher], sys.executable, "-c", FILLS]
    done, _ = run_job(cluster, work, command, stdin=DEVNULL)
    assert "paged" in done.stdout.splitlines(), done


READS_FIRST = """
import ctypes
from ctypes import c_size_t, c_void_p
libc, size = ctypes.CDLL(None), c_size_t(96 << 20)
libc.mmap.restype = c_void_p
start = c_void_p(libc.mmap(None, size, 1, 0x22, -1, c_size_t(0)))
assert libc.memchr(start, 1, size) == 0 and libc.mprotect(start, size, 3) == 0
libc.memset(start, 1, size)
assert libc.memchr(start, 0, size) == 0
print(int(open("/proc/self/status").read().partition("RssAnon:")[2].split()[0]) << 10)
"""


def test_memory_that_was_read_before_it_became_writable_is_paged(start_cluster, work):
    cluster = start_cluster(1, memory="64M", disk="none")
    done, report = run_job(cluster, work, [sys.executable, "-c", READS_FIRST])
    assert (done.returncode, done.stderr) == (0, "")
    assert int(done.stdout) < 72 * MIB and was_paged(report)


TOUCHES = """
import mmap, sys, zlib
index = open("index", "r+b" if sys.argv[1] == "written file" else "rb")
data = mmap.mmap(-1 if sys.argv[1] == "shared memory" else index.fileno(), 64 << 20, prot=1)
zlib.crc32(data)
print("resident" if int(open("/proc/self/statm").read().split()[1]) << 12 > 40 << 20 else "paged")
"""


@pytest.mark.parametrize(
    "what",
    [
        "file",
        open_bug("written file", "file-is-never-paged-again", "0, 'resident"),
        open_bug("shared memory", "shared-memory-is-not-paged", "0, 'resident"),
    ],
)
@pytest.mark.usefixtures("named_indexes")
def test_a_job_stays_within_its_limit_with(start_cluster, work, what):
    cluster = start_cluster(1, memory="16M", disk="none")
    (work / "index").write_bytes(b"a" * 64 * MIB)
    done, _ = run_job(cluster, work, [sys.executable, "-c", TOUCHES, what])
    assert (done.returncode, done.stdout) == (0, "paged\n"), done.stderr


READS_ITS_OWN_FILE = """
import mmap, os, signal, time, zlib
has_read, tell = os.pipe()
child = os.fork()
data = mmap.mmap(os.open("first" if child else "second", os.O_RDWR), 0)
zlib.crc32(data)
if not child:
    os.write(tell, b"x")
    signal.pause()
os.read(has_read, 1)
time.sleep(1)  # The node reviews each process ten times a second.
os.kill(child, signal.SIGKILL)
"""


@pytest.mark.open_bug("file-is-never-paged-again", r"assert \(0 == 0 and \d+ >=")
def test_the_report_has_the_files_of_all_processes(start_cluster, work):
    cluster = start_cluster(1, memory="16M", disk="none")
    for name in ("first", "second"):
        (work / name).write_bytes(b"a" * 48 * MIB)
    done, report = run_job(cluster, work, [sys.executable, "-c", READS_ITS_OWN_FILE])
    assert done.returncode == 0 and report["peak_excess_bytes"] >= (2 * 48 - 16) * MIB


@pytest.mark.open_bug("file-is-never-paged-again", r"assert \(0 == 0 and \d+ >=", race=True)
def test_the_report_has_a_short_peak(start_cluster, work):
    script = """
import mmap, os
heap = os.urandom(24 << 20)
mmap.mmap(os.open("index", os.O_RDWR), 0, mmap.MAP_SHARED | mmap.MAP_POPULATE).close()
"""
    cluster = start_cluster(1, memory="16M", disk="none")
    (work / "index").write_bytes(b"a" * 16 * MIB)
    done, report = run_job(cluster, work, [sys.executable, "-c", script])
    assert done.returncode == 0 and report["peak_unpaged_bytes"] >= 16 * MIB


DEEP_THREADS = """
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static pthread_barrier_t all;
static void* use_stack(void* unused) {
  char frame[32 << 10];
  memset(frame, 1, sizeof frame);
  pthread_barrier_wait(&all);
  for (;;) pause();
}
int main(int count, char** arguments) {
  enum { kThreads = 128 };
  pthread_t thread;
  const int is_heap_first = strcmp(arguments[1], "heap") == 0;
  if (is_heap_first) memset(malloc(32 << 20), 1, 32 << 20);
  pthread_barrier_init(&all, 0, kThreads + 1);
  for (int left = kThreads; left > 0; --left) pthread_create(&thread, 0, use_stack, 0);
  pthread_barrier_wait(&all);
  if (!is_heap_first) memset(malloc(32 << 20), 1, 32 << 20);
  dprintf(1, "ready %d\\n", getpid());
  getchar();
}
"""


LATE_CHARGE = pytest.mark.open_bug("stack-tops-are-charged-late", "it was over at first", race=True)


@pytest.mark.parametrize("first", ["threads", "heap"])
@pytest.mark.parametrize("when", ["in the end", pytest.param("at once", marks=LATE_CHARGE)])
def test_a_process_with_many_threads_stays_within_its_limit(start_cluster, work, first, when):
    """The check of the promises allows each process 2 MB beside its pages."""
    cluster = start_cluster(1, memory="16M", disk="none")
    build = ["gcc", "-pthread", "-xc", "-", "-o", work / "deep"]
    assert run(build, input=DEEP_THREADS).returncode == 0
    job, pid = start_job(cluster, [work / "deep", first], report=work / "report.json")

    def is_within_limit():
        resident = Path(f"/proc/{pid}/status").read_text().partition("RssAnon:")[2].split()[0]
        return int(resident) * 1024 < 16 * MIB + 2_000_000

    was_within_limit = is_within_limit()
    wait_for(is_within_limit, "the node's next look", 20)
    assert job.communicate(timeout=TIMEOUT) == ("", "")
    # Tops and code take about the 8 MiB that a process has on top, so the tops can wait for room.
    assert json.loads((work / "report.json").read_text())["peak_excess_bytes"] < MIB
    assert was_within_limit or when == "in the end", "it was over at first"
