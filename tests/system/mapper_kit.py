"""A job that maps a file and reads it on request."""

import contextlib
import os
import signal
import sys

from pager_kit import start_job

# For each line it reads one byte, runs the line, and prints that byte again.
PEEKER = """
import fcntl, mmap, os, sys
fd = os.open(sys.argv[1], os.O_RDONLY)
data = mmap.mmap(fd, 0, prot=mmap.PROT_READ)
print("ready", os.getpid(), flush=True)
for line in sys.stdin:
    print((data[0], eval(line), data[0])[2], flush=True)
"""


def peek(job, line):
    print(line, file=job.stdin, flush=True)
    return job.stdout.readline()


def is_the_kernels(pid, path):
    with open(f"/proc/{pid}/maps") as maps:
        return any(str(path) in line and " r--s " in line for line in maps)


def start_peeker(cluster, index):
    """Seals the file, which starts with "a", so that it is paged."""
    cluster.call("seal", index)
    job, pid = start_job(cluster, [sys.executable, "-c", PEEKER, index])
    assert peek(job, "None") == "97\n" and not is_the_kernels(pid, index)
    return job, pid


@contextlib.contextmanager
def paused(cluster):
    daemon = cluster.daemon(0)
    os.kill(daemon, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(daemon, signal.SIGCONT)
