"""Past a limit of docs/reference/jobs.md, a job is ended or a file is the kernel's."""

import sys

import pytest
from heap_job import heap_command, heap_job
from pager_kit import MIB, run_job

GIB = 1 << 30
# The node keeps a table for each half megabyte, so one byte in each counts as all of it.
TOUCH = """
import mmap, sys
data = mmap.mmap(-1, int(sys.argv[1]), mmap.MAP_PRIVATE)
data[-1] = 7
print(sum(data[:: 1 << 19]) + data[-1])
"""
# Maps each file that often, and prints the sum of their last bytes and how many the kernel serves.
MAP = """
import ctypes, mmap, os, sys
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
mappings = []
for name in sys.argv[2:]:
    fd, size = os.open(name, os.O_RDONLY), os.path.getsize(name)
    for _ in range(int(sys.argv[1])):
        at = libc.mmap(None, ctypes.c_size_t(size), mmap.PROT_READ, mmap.MAP_PRIVATE, fd, None)
        mappings.append(at + size - 1)
total = sum(ctypes.string_at(last, 1)[0] for last in mappings)
print(total, sum(" r--p " in line and "/index" in line for line in open("/proc/self/maps")))
"""


def map_files(cluster, work, sizes, times=1):
    """Gives the number of mappings that were left to the kernel, and the report's notes."""
    paths = [work / f"index{number}" for number in range(len(sizes))]
    for path, size in zip(paths, sizes):
        with open(path, "wb") as file:
            file.seek(size - 1)
            file.write(b"\7")
    cluster.indexes = paths
    done, report = run_job(cluster, work, [sys.executable, "-c", MAP, times, *paths])
    assert done.returncode == 0, done.stderr
    total, left = map(int, done.stdout.split())
    assert total == 7 * times * len(sizes)
    return left, "\n".join(report["notes"])


@pytest.fixture
def node(start_cluster):
    return start_cluster(1, memory="32M", disk="none")


def test_a_job_may_touch_50_gib_on_any_node(node, work):
    done, report = run_job(node, work, [sys.executable, "-c", TOUCH, 50 * GIB])
    assert (done.returncode, done.stdout) == (0, "7\n"), done.stderr
    assert report["faults"]["local"] >= 50 * GIB >> 19


def test_a_job_that_touches_too_much_is_ended_alone(node, work):
    with heap_job(node.job(0, heap_command(40))) as neighbour:
        done, report = run_job(node, work, [sys.executable, "-c", TOUCH, 400 * GIB])
        assert (done.returncode, done.stdout) == (125, "")
        assert "can track" in done.stderr and "can track" in report["error"]
        neighbour.check()
    assert neighbour.process.returncode == 0


def test_a_file_of_over_4_tib_is_the_kernels(node, work):
    left, notes = map_files(node, work, [64 * MIB, (4 << 40) + 4096])
    assert left == 1 and "index1" in notes and "over 4 TiB" in notes


@pytest.mark.usefixtures("own_pages")
def test_mappings_beyond_8192_are_copies(node, work):
    assert map_files(node, work, [MIB], times=8200)[0] == 0
