"""Runs a thread from one system call to the next."""

import ctypes
import os
import signal
import threading
import time
from contextlib import contextmanager
from pathlib import Path

from pager_kit import TIMEOUT

SEIZE, INTERRUPT, SYSCALL, DETACH = 0x4206, 0x4207, 24, 17
MARK_CALLS, ANY_CHILD = 1, 0x40000000
# In a program that starts like this, the agent's thread passes no work to one that is hidden.
WITH_TRACEABLE_AGENT = ["strace", "-o/dev/null", "-etrace=none"]


class Tracer:
    """The thread stands still from now on, but for `run_to`."""

    def __init__(self, thread):
        self.thread = thread
        self.request(SEIZE, MARK_CALLS)
        self.request(INTERRUPT)
        with self.deadline():
            os.waitpid(thread, ANY_CHILD)

    @contextmanager
    def deadline(self):
        """Kills the process in the end, since a wait for a traced thread has no timeout."""
        end = time.monotonic() + TIMEOUT
        killer = threading.Timer(TIMEOUT, os.kill, [self.thread, signal.SIGKILL])
        killer.start()
        try:
            yield
        finally:
            killer.cancel()
            killer.join()
        if time.monotonic() >= end:
            raise TimeoutError(f"waited {TIMEOUT} s for thread {self.thread}")

    def request(self, number, data=0):
        if ctypes.CDLL(None, use_errno=True).ptrace(number, self.thread, None, ctypes.c_long(data)):
            raise OSError(ctypes.get_errno(), "ptrace")

    def run_to(self, wanted):
        """Stops where a call starts or ends of whose number and first argument `wanted` holds.

        False if the thread has ended first.
        """
        pending = 0
        with self.deadline():
            while True:
                self.request(SYSCALL, pending)
                status = os.waitpid(self.thread, ANY_CHILD)[1]
                if not os.WIFSTOPPED(status):
                    return False
                is_call = os.WSTOPSIG(status) == signal.SIGTRAP | 0x80
                pending = 0 if is_call or status >> 16 else os.WSTOPSIG(status)
                if is_call:
                    number, argument = Path(f"/proc/{self.thread}/syscall").read_text().split()[:2]
                    if wanted(int(number), int(argument, 16)):
                        return True

    def let_go(self):
        self.request(DETACH)

    def kill(self):
        """For a process's first thread."""
        os.kill(self.thread, signal.SIGKILL)
        os.waitpid(self.thread, ANY_CHILD)


def trace_agent(pid):
    tasks = Path(f"/proc/{pid}/task").iterdir()
    return Tracer(next(int(t.name) for t in tasks if (t / "comm").read_text() == "pagelend\n"))
