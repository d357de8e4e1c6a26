"""A signal that a program ignores interrupts none of its calls."""

import sys

import pytest
from pager_kit import run_briefly

# Python's own epoll would try again.
WAITER = """
import ctypes, errno, mmap, os, select, threading
libc, poll, errors = ctypes.CDLL(None, use_errno=True), select.epoll(), []

def wait():
    while libc.epoll_wait(poll.fileno(), ctypes.create_string_buffer(12), 1, -1) < 0:
        errors.append(errno.errorcode[ctypes.get_errno()])

threading.Thread(target=wait, daemon=True).start()
for _ in range(40):
    child = os.spawnlp(os.P_NOWAIT, "sleep", "sleep", "0.03")
    while os.waitpid(child, os.WNOHANG)[0] == 0:
        mmap.mmap(-1, 2**20, flags=mmap.MAP_PRIVATE).close()
print(errors)
"""


@pytest.mark.xfail(strict=False, reason="a hook blocks SIGCHLD, so it is queued for another thread")
def test_a_child_that_exits_during_a_memory_call_ends_no_other_threads_wait(start_cluster):
    cluster = start_cluster(1, memory="256M", disk="none")
    command = [sys.executable, "-W", "ignore", "-c", WAITER]
    assert run_briefly(command, 8) == (0, "[]\n")
    assert run_briefly(cluster.job(0, command)) == (0, "[]\n")
