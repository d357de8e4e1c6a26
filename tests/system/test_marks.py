"""A mapped file's locks and advice stay as the program left them, whoever serves its pages."""

import sys

from pager_kit import MIB, run_job

UNLOCKER = """
import ctypes, mmap, os, time
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
size = ctypes.c_size_t(os.path.getsize("file"))
data = ctypes.c_void_p(
    libc.mmap(None, size, mmap.PROT_READ, mmap.MAP_PRIVATE, os.open("file", os.O_RDONLY), 0)
)
def is_the_kernels():
    return any(" r--p " in line and line.endswith("/file\\n") for line in open("/proc/self/maps"))
def locked():
    return int(open("/proc/self/status").read().split("VmLck:")[1].split()[0])
def await_paging():
    end = time.monotonic() + 60
    while is_the_kernels():
        libc.memchr(data, ord("y"), size)
        time.sleep(0.1)
        assert time.monotonic() < end
assert libc.madvise(data, size, mmap.MADV_DONTDUMP) == 0
await_paging()
assert libc.mlock(data, 32768) == 0
open("file", "r+b").close()
print(is_the_kernels(), locked())
assert libc.munlock(data, 32768) == 0
await_paging()
print(locked(), libc.madvise(data, size, mmap.MADV_DONTNEED))
"""


def test_an_unlocked_file_stays_unlocked_when_it_is_paged_again(start_cluster, work):
    cluster = start_cluster(3, memory="32M", disk="none")
    (work / "file").write_bytes(b"x" * 64 * MIB)
    done, _ = run_job(cluster, work, [sys.executable, "-c", UNLOCKER])
    assert (done.returncode, done.stdout) == (0, "True 32\n0 0\n"), done.stderr
