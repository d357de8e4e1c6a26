"""Collectors learn from /proc which pages have been written since they cleared its bits."""

import subprocess
import sys

import pytest
from pager_kit import run_job

OPEN = """
import ctypes, mmap, os, sys
libc = ctypes.CDLL(None)
libc.fopen.restype = ctypes.c_void_p
if sys.argv[1] == "open":
    fd = os.open("/proc/self/clear_refs", os.O_WRONLY)
elif sys.argv[1] == "syscall":
    fd = libc.syscall(257, -100, b"/proc/self/clear_refs", os.O_WRONLY)  # openat
elif sys.argv[1] == "unseen":
    fd = libc.creat(b"/proc/self/clear_refs", 0)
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
hooked_ways = pytest.mark.parametrize("way", ["open", "fopen", "syscall"])


def count_written(cluster, work, way):
    command = [sys.executable, "-c", OPEN + COUNT_WRITTEN, way]
    if subprocess.check_output(command, text=True) == "0\n":
        pytest.skip("this kernel has no soft-dirty bits")
    return run_job(cluster, work, command)


@hooked_ways
def test_a_written_page_counts_as_written_after_its_eviction(cluster, work, way):
    done, report = count_written(cluster, work, way)
    assert done.stdout == "6144\n" and report["evictions"]["dirty"] > 0


@hooked_ways
def test_nothing_that_a_job_writes_can_clear_those_bits(cluster, work, way):
    script = OPEN + 'print(os.write(fd, b"4"), os.readlink(f"/proc/self/fd/{fd}"))'
    done, _ = run_job(cluster, work, [sys.executable, "-c", script, way])
    assert (done.stdout, done.stderr) == ("1 /dev/null\n", "")


def test_a_process_whose_bits_are_cleared_unseen_is_ended_before_it_misses_a_page(cluster, work):
    done, _ = count_written(cluster, work, "unseen")
    assert done.stdout == "" and done.returncode != 0 and "soft-dirty bits" in done.stderr
