"""Looks at a daemon's threads from outside, and takes a shard's core away."""

import contextlib
import ctypes
import os
import time
from collections import Counter
from pathlib import Path

from harness import proc

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
ALL_CHILDREN = 0x40000000  # __WALL
OF_A_PROCESS = "page-c-"  # The daemon's threads that serve one process, its shards among them.


def usage(daemon, prefix=""):
    """The nanoseconds that each thread with such a name has run, and how often it got a core."""
    nanoseconds, runs = Counter(), Counter()
    for thread in proc.threads(daemon):
        folder = Path(f"/proc/{daemon}/task/{thread}")
        times = proc.read(folder / "schedstat").split()
        if times and proc.read(folder / "comm").startswith(prefix):
            nanoseconds[thread], _, runs[thread] = map(int, times)
    return nanoseconds, runs


def ptrace(request, thread):
    return ctypes.CDLL(None).ptrace(request, thread, None, None) == 0


def stop_busiest_shard(daemon, for_s):
    """It stands still wherever it is, while the other threads run. Tells whether there was one."""
    before, _ = usage(daemon, OF_A_PROCESS)
    time.sleep(0.03)
    for thread, _ in (usage(daemon, OF_A_PROCESS)[0] - before).most_common(1):
        if ptrace(PTRACE_SEIZE, thread):
            ptrace(PTRACE_INTERRUPT, thread)
            with contextlib.suppress(ChildProcessError):
                if os.WIFSTOPPED(os.waitpid(thread, ALL_CHILDREN)[1]):
                    time.sleep(for_s)
                    return ptrace(PTRACE_DETACH, thread) or not os.waitpid(thread, ALL_CHILDREN)
    return False
