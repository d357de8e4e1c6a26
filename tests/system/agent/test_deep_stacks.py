"""A hook may run on a stack that is paged: a coroutine's, or a thread's below its top."""

import sys

import pytest
from pager_kit import MIB, run_job, was_paged

pytestmark = pytest.mark.usefixtures("named_indexes")

# Each call begins just above another page's start, so that its frames lie in two pages.
SCRIPT = """
import ctypes, os, struct, sys, threading, time
from ctypes import c_long
libc = ctypes.CDLL(None)
libc.mmap.restype = c_long
def reserve(size):
    return libc.mmap(None, c_long(size), 3, 0x22, -1, c_long(0))
heap, place, stacks = reserve(40 << 20), reserve(8 << 20), (reserve(64 << 20) | 0xFFFF) + 1
fd = os.open("table", os.O_RDONLY)

def map_on_stack(top):
    back, there = (ctypes.create_string_buffer(4096) for _ in range(2))
    libc.getcontext(there)
    struct.pack_into("4q", there, 8, ctypes.addressof(back), top - 65536, 0, 65536)
    libc.makecontext(there, libc.mmap, 6, *map(c_long, (place, 8 << 20, 1, 0x12, fd, 0)))
    libc.swapcontext(back, there)

def map_often():
    end = time.monotonic() + 10
    for call in range(1, 1000):
        if time.monotonic() < end:
            map_on_stack(stacks + (call << 16) + 768 + call % 4 * 256)

def fill():
    while True:
        libc.memset(c_long(heap), 1, c_long(40 << 20))

def waits_for_nobody(thread):
    call = open(f"/proc/self/task/{thread}/syscall").read().split()
    if call[0] != "202" or not 0 < int(call[1], 16) - stacks < 64 << 20:
        return None
    return len(os.listdir("/proc/self/task")) == 4 and call  # Ours, and the agent's.

threading.Thread(target=fill, daemon=True).start()
(mapper := threading.Thread(target=map_often)).start()
seen = None
while mapper.join(1) or mapper.is_alive():
    try:
        before, seen = seen, waits_for_nobody(mapper.native_id)
    except OSError:
        continue
    if seen and seen == before:
        break
print("hung" if mapper.is_alive() else "done", flush=True)
os.kill(os.getpid(), 9)
"""


def test_a_thread_maps_files_while_its_stack_is_evicted(start_cluster, work):
    (work / "table").write_bytes(b"x" * 16 * MIB)
    cluster = start_cluster(4, memory="8M", disk="none")
    done, report = run_job(cluster, work, [sys.executable, "-c", SCRIPT])
    assert done.stdout != "hung\n", "mmap waits for ever"
    assert done.stdout == "done\n" and was_paged(report), done.stderr
