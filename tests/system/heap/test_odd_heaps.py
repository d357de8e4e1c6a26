"""Heaps of unusual shapes, for which no job may be ended."""

import sys
from pathlib import Path

import pytest
from pager_kit import run, run_job

SPARSE = """
import mmap
table = mmap.mmap(-1, 256 << 30, mmap.MAP_PRIVATE | 0x4000)  # MAP_NORESERVE
table.madvise(21, 0, 4096)  # MADV_PAGEOUT has the node page it.
places = range(0, 60_000 << 20, 1 << 20)
for at in places[::10]:
    table[at] = 7
print(sum(table[at] for at in places))
"""


def test_a_table_may_be_touched_in_many_places(start_cluster, work):
    """A whole chunk's entries for each would take more than a user may have."""
    cluster = start_cluster(1, memory="512M", disk="none")
    done, report = run_job(cluster, work, [sys.executable, "-c", SPARSE])
    assert (done.returncode, done.stdout) == (0, "42000\n"), done.stderr
    assert report["faults"]["local"] >= 60_000


SEVERAL_SPARSE = """
import mmap
tables = [mmap.mmap(-1, 40 << 30, mmap.MAP_PRIVATE | 0x4000) for _ in range(8)]
for table in tables[1::2]:
    table.close()  # The others would be joined.
tables[0].madvise(21, 0, 4096)
for table in tables[::2]:
    for at in range(0, len(table), 1 << 20):
        assert table[at] == 0
"""


@pytest.mark.open_bug("sparse-table-ends-job", "than a node of this size can track")
def test_several_smaller_tables_may_be_touched_in_many_places(start_cluster, work):
    """Their pages come to under 2 GiB, where a user may touch 50."""
    cluster = start_cluster(1, memory="512M", disk="none")
    done, _ = run_job(cluster, work, [sys.executable, "-c", SEVERAL_SPARSE])
    assert done.returncode == 0, done.stderr


PINS = """
import ctypes, mmap, os, struct, subprocess, sys, zlib
call, huge = ctypes.CDLL(None).syscall, 2 << 20
heap = mmap.mmap(-1, 21 * huge, mmap.MAP_PRIVATE)
heap.madvise(mmap.MADV_HUGEPAGE)
for _ in range(42):
    heap.write(os.urandom(1 << 20))
right, start = zlib.crc32(heap), ctypes.addressof(ctypes.c_char.from_buffer(heap))
huge_kb = lambda: open("/proc/self/smaps_rollup").read().split("AnonHugePages:")[1].split()[0]
print(huge_kb(), flush=True)
buffers = b"".join(struct.pack("QQ", start + each * huge, 4096) for each in range(21))
ring = call(425, 4, ctypes.create_string_buffer(120))  # io_uring_setup
call = ctypes.CDLL(sys.argv[1]).raw_call if sys.argv[1:] else call
assert call(427, ring, 0, ctypes.c_long(8), 21) == -1 and call(427, ring, 0, buffers, 21) == 0
print(huge_kb(), flush=True)
more = subprocess.check_call(sys.argv[2:]) if sys.argv[2:] else os.urandom(80 << 20)
assert zlib.crc32(heap) == right
"""


def test_a_registered_buffer_keeps_no_huge_page_whole(start_cluster, work):
    if "[never]" in Path("/sys/kernel/mm/transparent_hugepage/enabled").read_text():
        pytest.skip("this machine has no huge pages")
    cluster = start_cluster(1, memory="96M", disk="none")
    done, report = run_job(cluster, work, [sys.executable, "-c", PINS])
    assert done.returncode == 0 and report["evictions"]["dirty"] > 0, done.stderr
    before, after = map(int, done.stdout.split())
    assert after <= max(before // 2, 4096), "the huge pages were pinned whole"


RAW_CALL = """
long raw_call(long number, long first, long second, long third, long fourth) {
  register long in_r10 asm("r10") = fourth;
  asm volatile("syscall" : "+a"(number) : "D"(first), "S"(second), "d"(third), "r"(in_r10)
               : "rcx", "r11", "memory");
  return number < 0 ? -1 : number;
}
"""
TOOL = """
import os, time, zlib
heap, end = os.urandom(80 << 20), time.monotonic() + 20
while time.monotonic() < end:
    zlib.crc32(heap)
"""


@pytest.mark.open_bug("pinned-buffer-keeps-huge-page", "locked or pinned", race=True)
def test_a_buffer_that_no_hook_sees_ends_no_job(start_cluster, work):
    run(["gcc", "-shared", "-xc", "-", "-o", work / "raw.so"], input=RAW_CALL, check=True)
    cluster = start_cluster(1, memory="64M", disk="none")
    command = [sys.executable, "-c", PINS, work / "raw.so", sys.executable, "-c", TOOL]
    done, _ = run_job(cluster, work, command)
    assert done.returncode == 0, done.stderr
