"""A private mapping of a file with PROT_WRITE may be paged, and behaves as the kernel's does."""

import os
import random
import sys

import pytest
from pager_kit import MIB, run_job, start_job

pytestmark = pytest.mark.usefixtures("named_indexes")

PRELUDE = """
import ctypes, mmap, os, random, sys, threading
from ctypes import c_long, c_void_p
libc = ctypes.CDLL(None)
libc.mmap.restype = c_void_p
path = sys.argv[1]
fd, size = os.open(path, os.O_RDONLY), os.path.getsize(path)

def private(flags=0):
    base = libc.mmap(None, c_long(size), 3, mmap.MAP_PRIVATE | flags, fd, c_long(0))
    return base, memoryview((ctypes.c_char * size).from_address(base)).cast("B")

def is_kernels(base):
    lines = open("/proc/self/maps")
    return any(line.startswith(f"{base:x}-") and "pagelend-part" in line for line in lines)
"""


@pytest.fixture
def table(work):
    (work / "table").write_bytes(random.Random(1).randbytes(48 * MIB))
    return work / "table"


def command(script, file):
    return [sys.executable, "-c", PRELUDE + script, file]


@pytest.mark.parametrize("megabytes", [4, 16])
def test_one_that_is_populated_is_a_copy(start_cluster, work, table, megabytes):
    os.truncate(table, megabytes * MIB)
    script = """
_, data = private(mmap.MAP_POPULATE)
before = os.pread(fd, 9, size - 9)
os.pwrite(os.open(path, os.O_WRONLY), bytes(9), size - 9)
assert data[-9:] == before
"""
    done, _ = run_job(start_cluster(1, memory="48M", disk="none"), work, command(script, table))
    assert done.returncode == 0, done.stderr


def test_a_part_of_one_that_is_larger_than_the_machine_can_go_back(start_cluster, work, table):
    with open("/proc/meminfo") as lines:
        sizes = dict(line.split()[:2] for line in lines)
    machine = 1024 * (int(sizes["MemTotal:"]) + int(sizes["SwapTotal:"]))
    os.truncate(table, machine + 64 * MIB)
    script = """
base, data = private()
assert not is_kernels(base)
assert libc.mprotect(c_void_p(base), c_long(1 << 20), mmap.PROT_READ) == 0
assert is_kernels(base) and data[:9] == os.pread(fd, 9, 0)
"""
    cluster = start_cluster(1, memory=f"{machine // 8 // MIB}M", disk="none")
    done, _ = run_job(cluster, work, command(script, table))
    assert done.returncode == 0, done.stderr


def test_the_report_says_that_written_parts_are_not_paged(start_cluster, work, table):
    cluster = start_cluster(1, memory="48M", disk="none")
    done, report = run_job(cluster, work, command("private()[1][5] = 1", table))
    assert done.returncode == 0, done.stderr
    assert f"the parts that it wrote of {table} went back to the kernel" in report["notes"]


SCATTER = """
base, data = private()
assert not is_kernels(base)
places = random.Random(1).sample(range(size // 2), 400)

def flip(places):
    for at in places:
        ctypes.memset(base + at, os.pread(fd, 1, at)[0] ^ 1, 1)

def check(places):
    for start in range(0, size, 2**20):
        model = bytearray(os.pread(fd, 2**20, start))
        for at in places:
            if at >> 20 == start >> 20:
                model[at - start] ^= 1
        assert bytes(data[start : start + 2**20]) == model

flip(places[:10])
print("ready", 0, flush=True)
threads = [threading.Thread(target=flip, args=[places[10 + i :: 4]]) for i in range(4)]
input()
if os.fork() == 0:
    flip(places[10:20])
    check(places[:20])
    os._exit(0)
[thread.start() for thread in threads], [thread.join() for thread in threads]
check(places)
assert os.wait()[1] == 0
"""


@pytest.mark.parametrize("sealed", [True, False])
def test_scattered_writes_outlast_a_restart_and_a_fork(start_cluster, table, sealed):
    cluster = start_cluster(3, memory="48M", disk="none", net_delay=0, restart_wait="5m")
    if sealed:
        cluster.call("seal", table)
    job, _ = start_job(cluster, command(SCATTER, table))
    cluster.kill_daemon(0)
    print(file=job.stdin, flush=True)
    cluster.restart(0)
    assert job.communicate("", 120)[0] == "" and job.returncode == 0
