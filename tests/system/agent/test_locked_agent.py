"""A program locks all that it has mapped, the agent's own memory included."""

import os
import zlib

import pytest
from pager_kit import MIB, copy_job_program, run_job, was_paged

pytestmark = pytest.mark.usefixtures("named_indexes")

SCRIPT = """
import ctypes, mmap, os, sys, zlib
raw = ctypes.CDLL("./job_raw_library").raw_call
heap = mmap.mmap(-1, 4 << 20, mmap.MAP_PRIVATE)
heap.madvise(21)  # MADV_PAGEOUT
if sys.argv[1] == "each":
    lines = open("/proc/self/maps").read().splitlines()
    for line in (line.split() for line in lines if line.split()[1] == "rw-p"):
        start, end = (int(part, 16) for part in line[0].split("-"))
        assert raw(325, ctypes.c_long(start), ctypes.c_long(end - start), 1) == 0  # mlock2
else:
    assert raw(151, int(sys.argv[1])) == 0  # mlockall
index = mmap.mmap(os.open("index", os.O_RDONLY), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
print(zlib.crc32(index), zlib.crc32(index))
"""
CURRENT, FUTURE, ON_FAULT = 1, 2, 4


@pytest.mark.skipif(os.geteuid() != 0, reason="an ordinary user may not lock that much")
@pytest.mark.parametrize(
    "how", [CURRENT, FUTURE, CURRENT | FUTURE, CURRENT | FUTURE | ON_FAULT, "each"]
)
def test_a_file_is_paged_after_raw_locks(start_cluster, built_program, work, how):
    cluster = start_cluster(2, memory="96M", disk="none", net_delay=0)
    copy_job_program(built_program, work, "raw_library")
    content = os.urandom(MIB) * 128
    (work / "index").write_bytes(content)
    cluster.call("seal", work / "index")
    done, report = run_job(cluster, work, ["/usr/bin/python3", "-c", SCRIPT, how])
    assert (done.returncode, done.stdout.split()) == (0, [str(zlib.crc32(content))] * 2), done
    assert was_paged(report)


# The filter refuses madvise, by which the agent empties its doorbell.
FILTERS = """
import ctypes, mmap, struct
index = open("index", "rb")
heap = mmap.mmap(-1, 4096, mmap.MAP_PRIVATE)
heap.madvise(21)  # MADV_PAGEOUT
steps = [(0x20, 0, 0, 0), (0x15, 0, 1, 28), (6, 0, 0, 0x50001), (6, 0, 0, 0x7FFF0000)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
libc = ctypes.CDLL(None)
assert libc.prctl(38, 1, 0, 0, 0) == 0  # no new privileges
assert libc.prctl(22, 2, struct.pack("HP", len(steps), ctypes.addressof(code))) == 0
print(mmap.mmap(index.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ).find(b"\\0"))
"""


def test_a_program_whose_filter_fails_madvise_goes_on(cluster, work):
    (work / "index").write_bytes(b"x" * 32 * MIB)
    done, _ = run_job(cluster, work, ["/usr/bin/python3", "-c", FILTERS])
    assert (done.returncode, done.stdout) == (0, "-1\n"), done
