"""A job's long system calls hold its mapping lock, which must not hold up the daemon."""

import contextlib
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from pager_kit import MIB, TIMEOUT, copy_job_program, run_job, start_job
from test_backing_disk import frozen, own_disk  # noqa: F401

pytestmark = pytest.mark.usefixtures("named_indexes")

WAITS_FOR_LOCK = re.compile("rwsem|lock_vma|mmap_lock|mfill|mwriteprotect")

LARGE_CALLS = """
import ctypes, mmap
size = 160 << 20
resident = lambda: int(open("/proc/self/statm").read().split()[1]) * 4096
memory = mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE | mmap.MAP_POPULATE)
assert resident() > size
memory[0] = memory[-1] = 1
start = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(memory)))
libc = ctypes.CDLL(None)
assert libc.mprotect(start, ctypes.c_size_t(size), mmap.PROT_READ) == 0
assert f"{start.value:x}-{start.value + size:x} r--p" in open("/proc/self/maps").read()
assert libc.munmap(start, ctypes.c_size_t(1 << 50)) == -1 and memory[0] == 1
memory.madvise(mmap.MADV_DONTNEED)
assert memory[0] == memory[-1] == 0 and resident() < size / 4
memory.close()
assert f"{start.value:x}-" not in open("/proc/self/maps").read()
"""


def test_large_calls_are_made_in_slices(start_cluster, work):
    cluster = start_cluster(1, memory="1G", disk="none")
    trace = ["strace", "-z", "-o", work / "calls", "-e", "trace=mmap,mprotect,madvise,munmap"]
    done, _ = run_job(cluster, work, [*trace, sys.executable, "-c", LARGE_CALLS])
    assert (done.returncode, done.stderr) == (0, "")
    calls = (work / "calls").read_text().splitlines()
    for word in ("POPULATE", "PROT_READ)", "MADV_DONTNEED", "munmap"):
        sizes = [int(re.findall(r", (\d+)", call)[0]) for call in calls if word in call]
        assert sum(sizes) >= 160 * MIB and max(sizes) <= 32 * MIB, word


PAGED_UNMAP = """
import ctypes, mmap
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_size_t
libc.mmap.argtypes = [ctypes.c_size_t] * 6
libc.mprotect.argtypes = [ctypes.c_size_t] * 3
libc.munmap.argtypes = [ctypes.c_size_t] * 2
reserve = libc.mmap(0, 64 << 30, 0, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, -1, 0)
table = reserve + (32 << 30)
assert libc.mprotect(table, 160 << 20, mmap.PROT_READ | mmap.PROT_WRITE) == 0
ctypes.memset(table, 1, 160 << 20)
assert libc.munmap(reserve, 64 << 30) == 0
print(reserve, table)
"""


def test_a_paged_process_unmaps_in_slices_only_what_it_has_touched(start_cluster, work):
    cluster = start_cluster(1, memory="32M", disk="none")
    trace = ["strace", "-z", "-o", work / "calls", "-e", "trace=munmap"]
    done, report = run_job(cluster, work, [*trace, sys.executable, "-c", PAGED_UNMAP])
    assert done.returncode == 0 and report["evictions"]["dirty"] > 0, done.stderr
    reserve, table = map(int, done.stdout.split())
    calls = re.findall(r"(0x\w+), (\d+)\)", (work / "calls").read_text())
    ends = {int(start, 16): int(start, 16) + int(size) for start, size in calls}
    at, slices = reserve, 0
    while at != reserve + (64 << 30):
        assert min(ends[at], table + 160 * MIB) - max(at, table) <= 32 * MIB
        at, slices = ends[at], slices + 1
    assert slices <= 8


def test_the_daemon_never_sleeps_on_a_jobs_mapping_lock(start_cluster, built_program, work):
    cluster = start_cluster(1, memory="24M", disk="none")
    copy_job_program(built_program, work, "raw_library")
    holds = copy_job_program(built_program, work, "holds")
    job, _ = start_job(cluster, [holds, "raw_protections_beside_faults"], cwd=work)
    place = Path(f"/proc/{cluster.nodes()[0]['pid']}/wchan")
    places = {place.read_text() for _ in range(30_000)}
    assert job.communicate(timeout=TIMEOUT) == ("passed\n", "")
    assert not [each for each in places if WAITS_FOR_LOCK.search(each)]


# While the journal writes the file's inode, mmap waits under the mapping lock to set its atime.
# The first write to a page that has been fetched has the daemon lift its protection.
MAPS_BESIDE_FAULTS = """
import ctypes, mmap, os, sys, threading, time, zlib
heap = mmap.mmap(-1, 16 << 20, flags=mmap.MAP_PRIVATE)
heap.write(os.urandom(len(heap)))
heap.madvise(21)  # MADV_PAGEOUT
time.sleep(0.5)
zlib.crc32(heap)
file = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
os.fsync(file)
def map_during_commit():
    os.fchmod(file, 0o600)
    threading.Thread(target=os.fsync, args=[file]).start()
    while True:
        time.sleep(0.02)
        ctypes.CDLL(None).mmap(None, 4096, mmap.PROT_WRITE, mmap.MAP_SHARED, file, None)
print("ready", os.getpid(), flush=True)
input()
threading.Thread(target=map_during_commit).start()
for at in range(0, len(heap), 1 << 16):
    time.sleep(0.05)
    heap[at] = 1
"""


def test_a_disk_that_hangs_under_mmap_stops_no_daemon(own_disk, start_cluster, work):  # noqa: F811
    """Were that disk a volume of the same node, neither would ever go on."""
    cluster = start_cluster(1, memory="64M", disk="none")
    place = Path(f"/proc/{cluster.daemon(0)}/wchan")
    image, inner = own_disk / "image", work / "inner"
    inner.mkdir()
    subprocess.run(["mkfs.ext4", "-q", image, "16M"], check=True)
    subprocess.run(["mount", "-o", "loop,strictatime", image, inner], check=True)
    with contextlib.ExitStack() as stack:
        stack.callback(subprocess.run, ["umount", "--lazy", inner], check=True)
        job, pid = start_job(cluster, [sys.executable, "-c", MAPS_BESIDE_FAULTS, inner / "file"])
        stack.callback(job.communicate, timeout=TIMEOUT)
        stack.callback(os.kill, pid, signal.SIGKILL)
        # Whoever reads the job's files in /proc waits too, so this is short.
        with frozen(own_disk):
            print(file=job.stdin, flush=True)
            in_a_row = 0
            for _ in range(100):
                in_a_row = in_a_row + 1 if WAITS_FOR_LOCK.search(place.read_text()) else 0
                assert in_a_row < 10
                time.sleep(0.01)
