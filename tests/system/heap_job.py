"""A job that holds a random heap, and checks all of it whenever it is asked to."""

import contextlib
import subprocess

PROGRAM = """
import hashlib, os, sys
heap = [os.urandom(1 << 16) for _ in range(16 * int(sys.argv[1]))]
def digest():
    return [hashlib.md5(part).digest() for part in heap]
def grow(megabytes):
    for _ in range(16 * megabytes):
        heap.append(os.urandom(1 << 16))
        right.append(hashlib.md5(heap[-1]).digest())
right = digest()
print("ready", os.getpid(), flush=True)
for line in sys.stdin:
    if line.startswith("grow"):
        grow(int(line.split()[1]))
        print("grown", flush=True)
    else:
        print("right" if digest() == right else "wrong", flush=True)
"""


def heap_command(megabytes):
    return ["/usr/bin/python3", "-c", PROGRAM, str(megabytes)]


class HeapJob:
    def __init__(self, process):
        self.process = process
        word, pid = process.stdout.readline().split()
        assert word == "ready"
        self.pid = int(pid)

    def grow(self, megabytes):
        print("grow", megabytes, file=self.process.stdin, flush=True)
        assert self.process.stdout.readline() == "grown\n"

    def check(self):
        print(file=self.process.stdin, flush=True)
        assert self.process.stdout.readline() == "right\n"


@contextlib.contextmanager
def heap_job(command, **how):
    """`command` runs heap_command somewhere. The job ends with its input."""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(command, text=True, **pipes, **how) as process:
        try:
            yield HeapJob(process)
        except BaseException:
            process.kill()
            raise
