"""Looks at a daemon's threads from outside, and takes the core of one away."""

import contextlib
import ctypes
import os
import time
from collections import Counter
from pathlib import Path

from harness import proc

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
ALL_CHILDREN = 0x40000000  # __WALL
NICE_FIELD = 16  # Of a thread's stat, after its name.


def usage(daemon):
    """The nanoseconds that each thread has run, and how often it got a core."""
    nanoseconds, runs = Counter(), Counter()
    for thread in proc.threads(daemon):
        if times := proc.read(Path(f"/proc/{daemon}/task/{thread}/schedstat")).split():
            nanoseconds[thread], _, runs[thread] = map(int, times)
    return nanoseconds, runs


def shards_of(daemon):
    """Of the threads that serve one process, only shards have a raised priority."""
    shards = []
    for thread in proc.threads(daemon):
        name, _, rest = proc.read(Path(f"/proc/{daemon}/task/{thread}/stat")).rpartition(")")
        if "(page-c-" in name and int(rest.split()[NICE_FIELD]) < os.nice(0):
            shards.append(thread)
    return shards


def named(name, daemon):
    comms = {tid: Path(f"/proc/{daemon}/task/{tid}/comm") for tid in proc.threads(daemon)}
    return [thread for thread, comm in comms.items() if proc.read(comm) == f"{name}\n"]


def ptrace(request, thread):
    return ctypes.CDLL(None).ptrace(request, thread, None, None) == 0


def stop_busiest(daemon, for_s, among=shards_of):
    """It stands still wherever it is, while the other threads run. Tells whether there was one."""
    before, _ = usage(daemon)
    time.sleep(0.03)
    candidates = among(daemon)
    for thread, _ in (usage(daemon)[0] - before).most_common():
        if thread in candidates and ptrace(PTRACE_SEIZE, thread):
            ptrace(PTRACE_INTERRUPT, thread)
            with contextlib.suppress(ChildProcessError):
                if os.WIFSTOPPED(os.waitpid(thread, ALL_CHILDREN)[1]):
                    time.sleep(for_s)
                    return ptrace(PTRACE_DETACH, thread) or not os.waitpid(thread, ALL_CHILDREN)
    return False
