"""Reads through the C library of a damaged index, which the manual says are checked."""

import pytest
import test_unchecked_reads as unchecked
from pager_kit import TIMEOUT
from reads_kit import CONTENT, damage, uncache
from test_unchecked_reads import PLACE, assert_never_succeeds_with, start

cluster, index = unchecked.cluster, unchecked.index

WAYS = """
import ctypes as c
libc, room = c.CDLL(None), mmap.mmap(-1, 4096)
libc.fopen.restype = libc.popen.restype = c.POINTER(c.c_int)
def stream(mode):
    file = libc.fopen(sys.argv[1].encode(), mode)
    libc.fseek(file, c.c_long(at), 0)
    return bytes(libc.fgetc(file) for _ in range(9))
def vector(size, opening, flags):
    try:
        os.preadv(os.open(sys.argv[1], opening), [memoryview(room)[:size]], at, flags)
    except OSError:
        pass  # The file system decides what it allows.
    return room[:9]
def duplicate(closes):
    pipe = libc.popen(b"echo", b"r")
    libc.fgetc(pipe)
    if closes:
        libc.pclose(pipe)
    return os.pread(libc.dup(fd), 9, at)
def after_writing(files):
    for _ in range(files):
        os.ftruncate(other := os.memfd_create("other"), 1 << 20)
        os.close(os.open(f"/proc/self/fd/{other}", os.O_WRONLY))
        os.close(other)
    return os.pread(os.open(sys.argv[1], os.O_RDONLY), 9, at)
"""
PAIRS = [
    ("stream(b'r')", "stream(b'rc')"),
    ("vector(4096, os.O_DIRECT, 0)", "vector(512, os.O_DIRECT, 0)"),
    ("vector(9, 0, 0)", "vector(9, 0, os.RWF_HIPRI)"),
    ("duplicate(False)", "duplicate(True)"),
    ("after_writing(0)", "after_writing(40000)"),
]


@pytest.mark.parametrize("read", [way for pair in PAIRS for way in pair])
def test_a_damaged_page_is_refused(cluster, index, read):
    output = start(cluster, index, WAYS, read).communicate("\n", TIMEOUT)[0]
    if output == bytes(9).hex() + "\n" and read.startswith("vector(512"):
        return  # The disk has larger sectors.
    assert output == CONTENT[PLACE : PLACE + 9].hex() + "\n"
    damage(cluster, index, PLACE)
    uncache(index)
    assert_never_succeeds_with(CONTENT[PLACE : PLACE + 9], start(cluster, index, WAYS, read))
