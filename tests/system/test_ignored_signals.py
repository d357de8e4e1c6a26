"""A signal that a program ignores interrupts none of its calls."""

import sys

import pytest
from pager_kit import run_briefly

# Python's own epoll would try again.
WAITER = """
import ctypes, errno, mmap, os, select, signal, sys, threading
libc, poll, errors = ctypes.CDLL(None, use_errno=True), select.epoll(), []

def wait():
    while libc.epoll_wait(poll.fileno(), ctypes.create_string_buffer(12), 1, -1) < 0:
        errors.append(errno.errorcode[ctypes.get_errno()])

threading.Thread(target=wait, daemon=True).start()
signal.signal(signal.SIGHUP, print)
mmap.mmap(-1, 2**20, flags=mmap.MAP_PRIVATE).close()
signal.signal(signal.SIGHUP, signal.SIG_IGN)
for _ in range(40):
    child = os.spawnlp(os.P_NOWAIT, "sh", "sh", "-c", sys.argv[1])
    while os.waitpid(child, os.WNOHANG)[0] == 0:
        mmap.mmap(-1, 2**20, flags=mmap.MAP_PRIVATE).close()
print(errors)
"""
SENDERS = {"child": "sleep 0.03", "hangup": "sleep 0.02; kill -HUP $PPID; sleep 0.01"}


@pytest.mark.parametrize("send", SENDERS)
def test_one_that_comes_during_a_memory_call_ends_no_other_threads_wait(start_cluster, send):
    cluster = start_cluster(1, memory="256M", disk="none")
    command = [sys.executable, "-W", "ignore", "-c", WAITER, SENDERS[send]]
    assert run_briefly(command, 30) == (0, "[]\n")
    assert run_briefly(cluster.job(0, command), 30) == (0, "[]\n")
