"""A job reads and writes its own memory through /proc/self/mem."""

import os
import sys

import pytest
from pager_kit import MIB, TIMEOUT, run_briefly, run_job, was_paged, start_job

VECTORS = """
import ctypes, mmap, os, sys
heap = mmap.mmap(-1, 32 << 20, flags=mmap.MAP_PRIVATE)
for _ in range(32):
    heap.write(b"x" * 2**20)
start = ctypes.addressof(ctypes.c_char.from_buffer(heap))
memory = os.open("/proc/self/mem", os.O_RDWR)
libc = ctypes.CDLL(None)
libc.fdopen.restype = ctypes.c_void_p
stream, call = ctypes.c_void_p(libc.fdopen(memory, b"r+")), sys.argv[1]
for at in range(0, len(heap), 2**20):
    parts = [bytearray(os.urandom(size)) for size in (3, 0, 20000, 9000)]
    if at % 2**21:
        heap[at] = 1
    os.lseek(memory, start + at, os.SEEK_SET)
    if call == "fwrite":
        done = libc.fwrite(b"".join(parts), 1, 29003, stream)
        assert libc.fflush(stream) == 0
    else:
        done = getattr(os, call)(memory, parts, *[start + at] * call.startswith("p"))
    assert done == 29003 and heap[at : at + done + 1] == b"".join(parts) + b"x"
    assert os.lseek(memory, 0, os.SEEK_CUR) == start + at + (0 if call.startswith("p") else done)
"""


# A writer sends the file back to the kernel. Some seconds after it has gone, it is paged again.
@pytest.mark.parametrize("call", ["readv", "preadv", "writev", "pwritev", "fwrite"])
def test_a_call_with_vectors_or_a_stream_reaches_an_evicted_page(cluster, work, call):
    command = [sys.executable, "-c", VECTORS, call]
    assert run_briefly(command) == (0, "")
    done, report = run_job(cluster, work, command)
    assert (done.returncode, done.stderr) == (0, "") and was_paged(report)


def test_a_stream_counts_the_bytes_that_it_has_written(cluster, work):
    """A new glibc's fwrite works its result out from that count, if a flush has failed halfway."""
    script = """
import ctypes
libc = ctypes.CDLL(None)
stream = ctypes.c_void_p.in_dll(libc, "stdout")
count = ctypes.c_uint64.from_address(stream.value + 200)
for line in b"one\\n", b"three\\n":
    before = count.value
    assert libc.fputs(line, stream) >= 0 and libc.fflush(stream) == 0
    assert count.value - before == len(line)
"""
    done, _ = run_job(cluster, work, [sys.executable, "-c", script])
    assert (done.returncode, done.stdout, done.stderr) == (0, "one\nthree\n", "")


WRITES_A_FILES_MAPPING = """
import ctypes, mmap, os, sys
libc = ctypes.CDLL(None)
libc.fopen.restype = ctypes.c_void_p
stream = ctypes.c_void_p(libc.fopen(b"/proc/self/mem", b"r+"))
data = mmap.mmap(os.open("file", os.O_RDONLY), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
start = ctypes.c_long.from_address(id(data) + object.__basicsize__).value
def is_the_kernels():
    return any(name in open("/proc/self/maps").read() for name in ("lend-copy", "lend-part"))
assert data[0] == ord("x") and not is_the_kernels()
if sys.argv[1] == "debugger":
    for protection in [mmap.PROT_WRITE, mmap.PROT_READ]:
        assert libc.mprotect(ctypes.c_long(start), len(data), protection) == 0
    print("ready", os.getpid(), flush=True)
    print(start, flush=True)
    input()
elif sys.argv[1] == "fwrite":
    assert libc.fseek(stream, ctypes.c_long(start), 0) == 0 and libc.fputs(b"word", stream) >= 0
    assert libc.fflush(stream) == 0
else:
    word = [b"word"] if sys.argv[1] == "pwritev" else b"word"
    assert getattr(os, sys.argv[1])(libc.fileno(stream), word, start) == 4
heap = os.urandom(32 << 20)
print(data[:4].decode(), is_the_kernels())
"""


@pytest.mark.parametrize("call", ["pwrite", "pwritev", "fwrite"])
@pytest.mark.usefixtures("named_indexes")
def test_a_write_to_a_paged_files_mapping_stays(cluster, work, call):
    (work / "file").write_bytes(b"x" * 4 * MIB)
    done, _ = run_job(cluster, work, [sys.executable, "-c", WRITES_A_FILES_MAPPING, call])
    assert (done.returncode, done.stdout) == (0, "word True\n"), done.stderr


@pytest.mark.usefixtures("named_indexes")
def test_a_debuggers_write_stays_since_a_file_that_has_gone_back_is_not_paged_again(cluster, work):
    (work / "file").write_bytes(b"x" * 4 * MIB)
    command = [sys.executable, "-c", WRITES_A_FILES_MAPPING, "debugger"]
    job, pid = start_job(cluster, command, cwd=work)
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        assert os.pwrite(memory.fileno(), b"word", int(job.stdout.readline())) == 4
    assert job.communicate("\n", TIMEOUT)[0] == "word True\n"


UNTOUCHED_HALVES = """
import ctypes, mmap, os, sys
heap = mmap.mmap(-1, 2**20, flags=mmap.MAP_PRIVATE)
heap[::8192] = b"x" * 128
start = ctypes.addressof(ctypes.c_char.from_buffer(heap))
other = mmap.mmap(-1, 32 << 20, flags=mmap.MAP_PRIVATE)
other[0] = 1
for line in open("/proc/self/smaps"):
    if line[0] in "0123456789abcdef":
        low, high = (int(part, 16) for part in line.split()[0].split("-"))
    assert not (line.startswith("VmFlags") and low <= start < high) or " um " in line, "not paged"
assert ctypes.CDLL(None).mprotect(ctypes.c_void_p(start), len(heap), int(sys.argv[1])) == 0
memory = os.open("/proc/self/mem", os.O_RDWR)
for at in range(start + 4096, start + len(heap), 16384):
    assert os.pwrite(memory, b"y", at) == 1 and os.pread(memory, 2, at) == b"y\\0"
    assert os.pread(memory, 1, at + 8192) == b"\\0"
"""


@pytest.mark.parametrize("protection", ["1", "0"], ids=["read_only", "no_access"])
def test_a_half_that_was_untouched_when_paging_began(cluster, work, protection):
    done, _ = run_job(cluster, work, [sys.executable, "-c", UNTOUCHED_HALVES, protection])
    assert (done.returncode, done.stderr) == (0, "")
