"""Looks at a daemon's threads from outside, and takes the core of one away."""

import contextlib
import ctypes
import os
import re
import time
from collections import Counter
from pathlib import Path

from harness import proc

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
ALL_CHILDREN = 0x40000000  # __WALL
# As /proc shows the call that a stopped thread has just made.
ON_ITS_LINK = r"(299|307) "  # recvmmsg and sendmmsg: inside a step, with pages under way.
INSTALLING = r"16 \S+ 0xc028aa03 "  # UFFDIO_COPY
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


def stop(thread, for_s, where=""):
    """The other threads run meanwhile. False if it has gone, or was found in another place."""
    if not ptrace(PTRACE_SEIZE, thread):
        return False
    ptrace(PTRACE_INTERRUPT, thread)
    with contextlib.suppress(ChildProcessError):
        if os.WIFSTOPPED(os.waitpid(thread, ALL_CHILDREN)[1]):
            is_there = bool(re.match(where, proc.read(Path(f"/proc/{thread}/syscall"))))
            time.sleep(for_s if is_there else 0)
            if ptrace(PTRACE_DETACH, thread):
                return is_there
            os.waitpid(thread, ALL_CHILDREN)
    return False


def stop_busiest(daemon, for_s, among=shards_of):
    """It stands still wherever it is. Tells whether there was one."""
    before, _ = usage(daemon)
    time.sleep(0.03)
    candidates = among(daemon)
    busy = (thread for thread, _ in (usage(daemon)[0] - before).most_common())
    thread = next((each for each in busy if each in candidates), None)
    return thread is not None and stop(thread, for_s)


def stop_shard(daemon, for_s, where, while_true):
    """Gives when it was stopped, in seconds, or None if none has come to that place."""
    while while_true():
        for thread in shards_of(daemon):
            began = time.monotonic()
            if stop(thread, for_s, where):
                return began
    return None
