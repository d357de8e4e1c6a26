"""Unusual programs for test_corners.py. `corner_job.py NAME` runs that function."""

import ctypes
import mmap
import os
import struct
import sys
import time
import zlib
from ctypes import c_long
from pathlib import Path

MIB = 1 << 20
READ_WRITE = mmap.PROT_READ | mmap.PROT_WRITE
MMAP, MPROTECT, IOCTL, MADVISE, FORK, USERFAULTFD = 9, 10, 16, 28, 57, 323
libc = ctypes.CDLL(None, use_errno=True)


def raw(*words):
    """A system call that no hook sees."""
    call = ctypes.PyDLL("./job_raw_library").raw_call
    call.restype = c_long
    if (result := call(*map(c_long, [*words, 0, 0, 0, 0, 0][:6]))) < 0:
        raise OSError(-result, os.strerror(-result))
    return result


def hooked(*words):
    if (result := libc.syscall(*map(c_long, words))) < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


def address(memory):
    return ctypes.addressof(ctypes.c_char.from_buffer(memory))


def filled(mebibytes):
    memory = mmap.mmap(-1, mebibytes * MIB, mmap.MAP_PRIVATE)
    ctypes.memset(address(memory), ord("x"), len(memory))
    return memory


def index(flags=0):
    return mmap.mmap(os.open("index", os.O_RDONLY), 0, mmap.MAP_PRIVATE | flags)


def resident():
    return int(Path("/proc/self/statm").read_text().split()[1]) * mmap.PAGESIZE


def assert_within_limit():
    """The node has 16 MiB, and the interpreter's code comes on top."""
    end = time.monotonic() + 2
    while "PAGELEND_JOB" in os.environ and resident() > 40 * MIB:
        assert time.monotonic() < end, "it stays over its limit"
        time.sleep(0.1)


def writes_to_an_index_in_a_raw_child():
    data = index()
    if (child := raw(FORK)) == 0:
        data[0] = 1
        os._exit(data[0] - 1)
    assert os.waitpid(child, 0)[1] == 0 and data[0] == ord("i")


def hides_its_heap_by_raw_calls():
    heap = filled(48)
    for offset in range(0, len(heap), MIB):
        ctypes.memset(address(heap) + offset, 1, MIB)
        raw(MPROTECT, address(heap) + offset, MIB, 0)


def leaves_robust_mutexes_of_dead_owners():
    heap, kind, thread = filled(32), ctypes.create_string_buffer(8), c_long()
    libc.pthread_mutexattr_setrobust(kind, 1)
    for offset in range(0, len(heap), 8192):
        mutex = c_long(address(heap) + offset)
        libc.pthread_mutex_init(mutex, kind)
        assert libc.pthread_create(ctypes.byref(thread), None, libc.pthread_mutex_lock, mutex) == 0
        libc.pthread_join(thread, None)


def gives_fork_advice_by_a_raw_call():
    heap = filled(32)
    raw(MADVISE, address(heap), MIB, mmap.MADV_DONTFORK)


def watches_its_heap_by_a_userfaultfd():
    heap, faults = filled(32), hooked(USERFAULTFD, 1)
    api = bytearray(struct.pack("3Q", 0xAA, 0, 0))
    register = bytearray(struct.pack("4Q", address(heap), MIB, 1, 0))
    hooked(IOCTL, faults, 0xC018AA3F, address(api))
    hooked(IOCTL, faults, 0xC020AA00, address(register))


def opens_a_file_anew_for_each_mapping():
    heap = filled(8)
    count = len(Path("/proc/self/maps").read_text().splitlines())
    kept = [index() for _ in range(200)]
    added = len(Path("/proc/self/maps").read_text().splitlines()) - count
    assert heap and added < len(kept) + 50, "each takes two mappings"


def reads_a_file_beside_raw_calls():
    raw(MADVISE, 0, 0, 0)
    zlib.crc32(data := index())
    assert_within_limit()
    data.close()


def writes_to_a_private_mapping():
    ctypes.memset(address(data := index()), 1, len(data))
    assert_within_limit()


def protects_a_mapped_file():
    hooked(MPROTECT, address(data := index()), len(data), mmap.PROT_READ | mmap.PROT_EXEC)
    zlib.crc32(data)
    assert_within_limit()


def maps_its_heap_by_a_librarys_raw_call():
    heap = raw(MMAP, 0, 64 * MIB, READ_WRITE, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, -1)
    ctypes.memset(heap, 1, 64 * MIB)
    assert_within_limit()


globals()[sys.argv[1]]()
print("passed")
