"""A mapped file's locks and advice stay as the program left them, whoever serves its pages."""

import sys

import pytest
from pager_kit import MIB, run_job

pytestmark = pytest.mark.usefixtures("named_indexes")

UNLOCKER = """
import ctypes, mmap, os
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
size = ctypes.c_size_t(os.path.getsize("file"))
data = ctypes.c_void_p(
    libc.mmap(None, size, mmap.PROT_READ, mmap.MAP_PRIVATE, os.open("file", os.O_RDONLY), 0)
)
def is_the_kernels():
    return any(" r--p " in line and "pagelend-copy" in line for line in open("/proc/self/maps"))
def locked():
    return int(open("/proc/self/status").read().split("VmLck:")[1].split()[0])
assert libc.madvise(data, size, mmap.MADV_DONTDUMP) == 0
assert not is_the_kernels()
assert libc.mlock(data, 32768) == 0
assert libc.mprotect(data, size, mmap.PROT_READ | mmap.PROT_WRITE) == 0
assert libc.mprotect(data, size, mmap.PROT_READ) == 0
print(is_the_kernels(), locked())
assert libc.munlock(data, 32768) == 0
print(locked(), libc.madvise(data, size, mmap.MADV_DONTNEED))
"""


def test_a_file_goes_back_with_its_lock_which_can_then_be_undone(start_cluster, work):
    cluster = start_cluster(3, memory="128M", disk="none")
    (work / "file").write_bytes(b"x" * 64 * MIB)
    done, _ = run_job(cluster, work, [sys.executable, "-c", UNLOCKER])
    assert (done.returncode, done.stdout) == (0, "True 32\n0 0\n"), done.stderr
