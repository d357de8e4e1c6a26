"""Collectors learn from /proc which pages have been written since they cleared its bits."""

import subprocess
import sys

import pytest
from pager_kit import copy_job_program, run_job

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


def require_bits():
    if subprocess.check_output([sys.executable, "-c", OPEN + COUNT_WRITTEN, "open"]) == b"0\n":
        pytest.skip("this kernel has no soft-dirty bits")


def count_written(cluster, work, way):
    require_bits()
    return run_job(cluster, work, [sys.executable, "-c", OPEN + COUNT_WRITTEN, way])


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


@pytest.mark.open_bug("soft-dirty-bits", r"assert \(125, ")
def test_such_a_process_goes_on(cluster, work):
    done, _ = count_written(cluster, work, "unseen")
    assert (done.returncode, done.stdout, done.stderr) == (0, "6144\n", "")


def test_no_write_is_hidden_if_the_bits_are_first_cleared_during_an_eviction(
    cluster, built_program, work, scenarios
):
    require_bits()
    copy_job_program(built_program, work, "raw_library")
    done, _ = run_job(cluster, work, [scenarios, "library_clears_soft_dirty_bits_before_a_move"])
    assert (done.returncode, done.stdout) == (0, "passed\n"), done.stderr
