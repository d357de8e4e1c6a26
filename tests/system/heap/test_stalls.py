"""A process whose file server hangs while it has its mapping lock holds up nobody else.

Whoever reads that process's files in /proc waits, so `make test` runs these apart from the others.
"""

import contextlib
import os
import signal
import sys
from pathlib import Path

import pytest
from heap_job import heap_command
from pager_kit import TIMEOUT, is_gone, run, start_job
from test_file_servers import cluster, mirror  # noqa: F401

from pagelend.cluster import wait_for

pytestmark = pytest.mark.skipif(
    os.geteuid() != 0 or [*map(int, os.uname().release.split(".")[:2])] < [6, 16],
    reason="needs root, and a FUSE that waits for the pages that it writes back",
)

# Replacing the mapping writes its page back with the lock held. The first write to a page that has
# been fetched has the daemon lift its protection.
HANGS = """
import ctypes, mmap, os, sys, threading, time, zlib
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
heap = mmap.mmap(-1, 64 << 20, mmap.MAP_PRIVATE)
for _ in range(64):
    heap.write(os.urandom(1 << 20))
right = zlib.crc32(heap)
resident = lambda: int(open("/proc/self/statm").read().split()[1]) << 12
if sys.argv[2] == "paged":
    before = resident()
    while resident() > before - (48 << 20):
        heap.madvise(21)  # MADV_PAGEOUT
        time.sleep(0.05)
    zlib.crc32(heap)
output = ctypes.c_void_p(libc.mmap(None, 4096, 3, 1, os.open(sys.argv[1], os.O_RDWR), None))
ctypes.string_at(output, 1)
def hang():
    begun.wait()
    ctypes.memset(output, 7, 4096)
    libc.syscall(9, output, *map(ctypes.c_long, (4096, 3, 0x31, -1, 0)))
begun, thread = threading.Event(), threading.Thread(target=hang)
thread.start()
print("ready", thread.native_id, flush=True)
os.read(0, 1)
begun.set()
os.read(0, 1)
for at in range(0, len(heap), 4096):
    heap[at] = heap[at]
thread.join()
print(zlib.crc32(heap) == right)
"""


@contextlib.contextmanager
def stopped(server):
    server.send_signal(signal.SIGSTOP)
    try:
        os.waitpid(server.pid, os.WUNTRACED)
        yield
    finally:
        server.send_signal(signal.SIGCONT)


def sleepers(process, name=""):
    """Its threads of such a name that no signal interrupts."""
    found = []
    for thread in Path(f"/proc/{process}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            status = (thread / "status").read_text()
            if status.startswith(f"Name:\t{name}") and "State:\tD" in status:
                found.append(thread.name)
    return found


def assert_pages_another_job(node):
    done = run(node.job(0, heap_command(80)), input="\n")
    assert (done.returncode, done.stdout.split()[-1:]) == (0, ["right"]), done.stderr


@pytest.mark.parametrize("case", ["fitting", "paged", "fitting-SIGTERM", "paged-SIGKILL"])
def test_a_node_goes_on_beside_a_job_that_hangs(start_cluster, mirror, case):  # noqa: F811
    kind, _, end = case.partition("-")
    node = start_cluster(1, memory="96M", disk="none", restart_wait="5m")
    server, index = mirror()
    job, thread = start_job(node, [sys.executable, "-c", HANGS, index, kind])
    daemon, call = node.daemon(0), Path(f"/proc/{thread}/syscall")
    with stopped(server):
        print(file=job.stdin, flush=True)
        wait_for(lambda: call.read_text().split()[:5:4] == ["9", "0x31"], "the hang", TIMEOUT)
        print(file=job.stdin, flush=True)
        assert_pages_another_job(node)
        wait_for(lambda: sleepers(daemon, "page-c-"), "a call to wait for the job", TIMEOUT)
        if end:
            os.kill(daemon, signal.Signals[end])
            wait_for(lambda: is_gone(daemon), "the daemon to stop", TIMEOUT)
            node.restart(0)
            wait_for(lambda: "took over" in node.log(0), "the take-over", TIMEOUT)
            assert_pages_another_job(node)
            assert sleepers(daemon, "page-c-")
    assert job.communicate(timeout=TIMEOUT) == ("True\n", "")
