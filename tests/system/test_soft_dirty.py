"""Collectors learn from /proc which pages have been written since they cleared its bits."""

import subprocess
import sys

import pytest
from pager_kit import run_briefly, run_job

OPEN = """
import ctypes, mmap, os, sys
libc = ctypes.CDLL(None)
libc.fopen.restype = ctypes.c_void_p
if sys.argv[1] == "open":
    fd = os.open("/proc/self/clear_refs", os.O_WRONLY)
else:
    fd = libc.fileno(ctypes.c_void_p(libc.fopen(b"/proc/self/clear_refs", b"w")))
"""
COUNT_WRITTEN = """
heap = mmap.mmap(-1, 24 << 20, flags=mmap.MAP_PRIVATE)
heap[:] = bytes(len(heap))
os.write(fd, b"4")
for at in range(0, len(heap), 4096):
    heap[at] = 1
start, pages = ctypes.addressof(ctypes.c_char.from_buffer(heap)), len(heap) // 4096
entries = os.pread(os.open("/proc/self/pagemap", os.O_RDONLY), 8 * pages, start // 512)
print(sum(entry >> 55 & 1 for entry in memoryview(entries).cast("Q")))
"""
both_ways = pytest.mark.parametrize("way", ["open", "fopen"])


@both_ways
def test_a_written_page_counts_as_written_after_its_eviction(cluster, work, way):
    command = [sys.executable, "-c", OPEN + COUNT_WRITTEN, way]
    if subprocess.check_output(command, text=True) == "0\n":
        pytest.skip("this kernel has no soft-dirty bits")
    done, report = run_job(cluster, work, command)
    assert done.stdout == "6144\n" and report["evictions"]["dirty"] > 0


@both_ways
def test_nothing_that_a_job_writes_can_clear_those_bits(cluster, work, way):
    script = OPEN + 'print(os.write(fd, b"4"), os.readlink(f"/proc/self/fd/{fd}"))'
    done, _ = run_job(cluster, work, [sys.executable, "-c", script, way])
    assert (done.stdout, done.stderr) == ("1 /dev/null\n", "")


@pytest.mark.xfail(strict=True, reason="no hook sees a raw open")
def test_nor_can_it_through_a_raw_open(cluster):
    script = """
import ctypes, os
fd = ctypes.CDLL(None).syscall(257, -100, b"/proc/self/clear_refs", os.O_WRONLY)  # openat
print(os.readlink(f"/proc/self/fd/{fd}"))
"""
    assert run_briefly(cluster.job(0, [sys.executable, "-c", script])) == (0, "/dev/null\n")
