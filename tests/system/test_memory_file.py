"""A job reads and writes its own memory through /proc/self/mem."""

import os
import sys
from pathlib import Path

import pytest
from pager_kit import MIB, TIMEOUT, run_briefly, run_job, was_paged, start_job
from tracer import Tracer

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
PATCHER = """
import ctypes, mmap, os, sys, time
word = [b"word"] if sys.argv[1] == "pwritev" else b"word"
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
fd, memory, size = os.open("file", os.O_RDONLY), os.open("/proc/self/mem", os.O_RDWR), 2**21
parts = [
    libc.mmap(None, size, mmap.PROT_READ, mmap.MAP_PRIVATE, fd, ctypes.c_long(at))
    for at in range(0, os.path.getsize("file"), size)
]
ends = [f"/proc/self/map_files/{part:x}-{part + size:x}" for part in (parts[0], parts[-1])]

def wait_until_the_kernel_has_it(wanted):
    while all(map(os.path.lexists, ends)) != wanted:
        time.sleep(0.0001)

for part in parts:
    ctypes.string_at(part, size)
wait_until_the_kernel_has_it(False)
with open("file", "r+b"):
    wait_until_the_kernel_has_it(True)
wait_until_the_kernel_has_it(False)
for pair in zip(parts[1::2], parts[-2::-2]):
    for part in pair:
        assert getattr(os, sys.argv[1])(memory, word, part) == 4
time.sleep(1)
print(sum(ctypes.string_at(part, 4) != b"word" for part in parts), "lost")
"""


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


@pytest.mark.parametrize("call", ["pwrite", "pwritev"])
def test_a_write_stays_in_a_file_that_is_just_being_paged_again(start_cluster, work, call):
    cluster = start_cluster(5, memory="64M", disk="none")
    (work / "file").write_bytes(b"x" * 120 * MIB)
    done, _ = run_job(cluster, work, [sys.executable, "-c", PATCHER, call])
    assert (done.returncode, done.stdout) == (0, "0 lost\n"), done.stderr


MPROTECT, MREMAP, SENDMSG = 10, 25, 46
TOO_LATE = pytest.mark.xfail(
    strict=True, reason="no call replaces a mapping only if it is unchanged"
)


@pytest.mark.parametrize(
    "moment", [MPROTECT, pytest.param(MREMAP, marks=TOO_LATE)], ids=["mprotect", "mremap"]
)
def test_a_debuggers_write_stays_although_the_agent_was_about_to_page_the_file(
    cluster, work, moment
):
    (work / "file").write_bytes(b"x" * 32 * MIB)
    script = """
import mmap, os
data = mmap.mmap(os.open("file", os.O_RDONLY), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
open("file", "r+b").close()
print("ready", os.getpid(), flush=True)
input()
print(data[:4].decode())
"""
    job, pid = start_job(cluster, [sys.executable, "-c", script], cwd=work)
    maps = Path(f"/proc/{pid}/maps")
    with open(work / "file", "r+b"):
        lines = (line for line in maps.read_text().splitlines() if str(work / "file") in line)
        start = int(next(line for line in lines if " r--p " in line).partition("-")[0], 16)
        tasks = Path(f"/proc/{pid}/task").iterdir()
        agent = next(task for task in tasks if (task / "comm").read_text() == "pagelend\n")
        tracer = Tracer(int(agent.name))
    assert tracer.run_to(lambda call, _: call == moment)
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        assert os.pwrite(memory.fileno(), b"word", start) == 4
    assert tracer.run_to(lambda call, _: call == SENDMSG)
    tracer.let_go()
    assert job.communicate("\n", TIMEOUT)[0] == "word\n"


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


def test_no_file_is_paged_beside_a_stream_that_writes_memory(cluster, work):
    (work / "file").write_bytes(b"x" * 32 * MIB)
    script = """
import ctypes, mmap, os
assert ctypes.CDLL(None).fopen(b"/proc/self/mem", b"r+")
data = mmap.mmap(os.open("file", os.O_RDONLY), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
assert data.find(b"y") == -1 and os.path.abspath("file") in open("/proc/self/maps").read()
"""
    done, report = run_job(cluster, work, [sys.executable, "-c", script])
    assert done.returncode == 0 and any("by stdio" in note for note in report["notes"])
