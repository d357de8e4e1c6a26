"""A job that holds a random heap, and checks all of it whenever it is asked to."""

import contextlib
import subprocess

PROGRAM = """
import hashlib, os, sys
heap = [os.urandom(1 << 16) for _ in range(16 * int(sys.argv[1]))]
def digest():
    return [hashlib.md5(part).digest() for part in heap]
right = digest()
print("ready", os.getpid(), flush=True)
for _ in sys.stdin:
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
