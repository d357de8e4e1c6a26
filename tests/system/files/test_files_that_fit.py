"""A mapped file that is no index stays the kernel's, and other memory makes room for it."""

import json
import os
import random
import resource
import signal
import subprocess
import sys
import tempfile
import zlib
from pathlib import Path

import pytest
from pager_kit import MIB, TIMEOUT, start_job, without_peak_warning

from pagelend.cluster import wait_for

SIZE = 24 * MIB
CONTENT = random.Random(1).randbytes(SIZE)
SUM = str(zlib.crc32(CONTENT))
# It maps the file, and then runs each line of its input.
MAPPER = """
import ctypes, mmap, os, sys, threading, zlib
libc = ctypes.CDLL(None)
libc.mmap.restype = libc.syscall.restype = ctypes.c_void_p
fd, size = os.open(sys.argv[1], os.O_RDONLY), os.path.getsize(sys.argv[1])
start = libc.mmap(None, size, mmap.PROT_READ, mmap.MAP_PRIVATE, fd, ctypes.c_long(0))
data, at = (ctypes.c_char * size).from_address(start), ctypes.c_void_p(start)
zlib.crc32(data)
print("ready", os.getpid(), flush=True)
for line in sys.stdin:
    print(eval(line), flush=True)
"""
OVERFLOW = "len(heap := os.urandom(80 << 20))"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3, memory="64M", disk="none", net_delay=0)


@pytest.fixture
def index(work):
    (work / "index").write_bytes(CONTENT)
    return work / "index"


class Mapper:
    def __init__(self, cluster, index, script=MAPPER, **options):
        self.index = index
        self.job, self.pid = start_job(cluster, [sys.executable, "-c", script, index], **options)

    def ask(self, expression):
        print(expression, file=self.job.stdin, flush=True)
        return self.job.stdout.readline().strip()

    def is_the_kernels(self):
        with open(f"/proc/{self.pid}/maps") as maps:
            return any(str(self.index) in line and " r--p " in line for line in maps)

    def finish(self):
        assert self.job.communicate("", 60) == ("", "") and self.job.returncode == 0


def own_mib(cluster):
    return cluster.nodes()[0]["own_bytes"] / MIB


def test_many_jobs_pay_for_it_once_until_the_last_has_unmapped_it(cluster, index, ordinary_user):
    mappers = [Mapper(cluster, index, **user) for user in ({}, ordinary_user, {})]
    with_file = own_mib(cluster)
    assert all(mapper.is_the_kernels() for mapper in mappers)
    for mapper in mappers:
        assert mapper.ask("zlib.crc32(data)") == SUM
        assert own_mib(cluster) > with_file - 8
        assert mapper.ask("libc.munmap(at, size)") == "0"
    assert 20 < with_file - own_mib(cluster) < 32
    assert cluster.nodes()[0]["disk"]["read_bytes"] == 0
    for mapper in mappers:
        mapper.finish()


def resident_mib(pid):
    return int(Path(f"/proc/{pid}/status").read_text().partition("VmRSS:")[2].split()[0]) / 1024


def assert_heap_has_made_room(mapper, cluster, limit_mib=64):
    """Python's own code takes under 10 MB."""
    assert mapper.ask(OVERFLOW) == str(80 * MIB)
    assert mapper.ask("zlib.crc32(data)") == SUM and mapper.is_the_kernels()
    assert resident_mib(mapper.pid) < limit_mib + 10
    assert cluster.nodes()[0]["excess_bytes"] == 0


def test_it_stays_and_is_charged_when_the_heap_overflows(cluster, index):
    mapper = Mapper(cluster, index)
    assert_heap_has_made_room(mapper, cluster)
    with open(index, "r+b") as file:
        os.pwrite(file.fileno(), b"new", 0)
        assert mapper.ask("data[:3]") == "b'new'"
    assert mapper.ask("libc.munmap(at, size), heap.count(0) > 0") == "(0, True)"
    assert resident_mib(mapper.pid) > 56, "the heap has not got the file's room"
    mapper.finish()


def test_it_takes_room_from_a_heap_only_once_it_is_read(start_cluster, index):
    cluster = start_cluster(3, memory="128M", disk="none", net_delay=0)
    index.write_bytes(CONTENT * 3)
    mapper = Mapper(cluster, index, MAPPER.replace("zlib.crc32(data)\n", ""))
    assert mapper.ask("len(heap := os.urandom(160 << 20))") == str(160 * MIB)

    def has_room():
        return mapper.ask("heap.count(0)") and resident_mib(mapper.pid) > 100

    wait_for(has_room, "the heap to get the file's room", TIMEOUT)
    assert mapper.is_the_kernels()
    assert mapper.ask("zlib.crc32(data)") == str(zlib.crc32(CONTENT * 3))
    wait_for(lambda: resident_mib(mapper.pid) < 128 + 10, "the heap to make room", TIMEOUT)
    mapper.finish()


def test_a_jobs_cap_counts_it(cluster, index):
    class Capped:
        def job(self, node, command):
            words = cluster.job(node, command)
            return [*words[:2], "--memory", "40M", *words[2:]]

    mapper = Mapper(Capped(), index)
    assert_heap_has_made_room(mapper, cluster, 40)
    mapper.finish()


def test_the_next_job_pays_for_it_on_a_full_node(cluster, index):
    first, second = Mapper(cluster, index), Mapper(cluster, index)
    second.ask(OVERFLOW)
    first.finish()
    assert_heap_has_made_room(second, cluster)
    second.finish()


def test_of_two_that_fit_only_alone_the_second_is_paged(cluster, index, work):
    (work / "other").write_bytes(CONTENT * 2)
    cluster.indexes = [work / "other"]
    mapper = Mapper(cluster, index)
    other = f"mmap.mmap(os.open('{work}/other', os.O_RDONLY), 0, prot=mmap.PROT_READ)"
    assert mapper.ask(f"zlib.crc32(other := {other})") == str(zlib.crc32(CONTENT * 2))
    assert cluster.nodes()[0]["disk"]["read_bytes"] >= 2 * SIZE
    assert_heap_has_made_room(mapper, cluster)
    mapper.finish()


@pytest.mark.parametrize("limit", ["node", "job"])
def test_files_stay_only_as_far_as_all_can_be_charged(start_cluster, index, work, limit):
    """The first is charged in full. Beside it the second would leave too little to page in."""
    cluster = start_cluster(1, memory="128M" if limit == "node" else "256M", disk="none")
    index.write_bytes(CONTENT * 3 + CONTENT[: 20 * MIB])
    (work / "other").write_bytes(CONTENT[: 12 * MIB])
    script = """
import mmap, os, sys, zlib
files = [mmap.mmap(os.open(name, os.O_RDONLY), 0, prot=mmap.PROT_READ) for name in sys.argv[1:]]
sums = list(map(zlib.crc32, files))
heap = os.urandom(100 << 20)
assert sums == list(map(zlib.crc32, files))
maps = list(open("/proc/self/maps"))
print(*(sum(" r--s " in line and name in line for line in maps) for name in sys.argv[1:]))
print(open("/proc/self/status").read().partition("VmRSS:")[2].split()[0])
"""
    cluster.indexes = [work / "other"]
    job = cluster.job(0, [sys.executable, "-c", script, index, work / "other"], work / "report")
    job[2:2] = ["--memory", "128M"] if limit == "job" else []
    *mappings, resident = map(int, subprocess.check_output(job, timeout=TIMEOUT).split())
    assert mappings == [1, 0] and resident < (128 + 10) * 1024
    assert json.loads((work / "report").read_text())["peak_excess_bytes"] < 2 * MIB


def test_it_is_charged_as_long_as_a_forked_child_has_it(cluster, index):
    mapper = Mapper(cluster, index)
    child = int(mapper.ask("os.fork() or (zlib.crc32(data), libc.pause())"))
    try:
        wait_for(lambda: resident_mib(child) > 24, "the child to read it", TIMEOUT)
        assert mapper.ask(f"libc.munmap(at, size), {OVERFLOW}") == f"(0, {80 * MIB})"
        assert resident_mib(mapper.pid) < 64 - 24 + 10
    finally:
        os.kill(child, signal.SIGKILL)
    mapper.finish()


@pytest.mark.parametrize(
    "change",
    [
        "raw(9, at, 8192, 3, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | 0x10, -1, 0)",
        "raw(10, at, 8192, 3)",
    ],
)
def test_what_a_raw_call_has_changed_is_left_alone(cluster, index, built_program, change):
    mapper = Mapper(cluster, index)
    mapper.ask(f"(call := ctypes.CDLL('{built_program.parent}/job_raw_library').raw_call)")
    mapper.ask(
        "(raw := lambda *a: call(*(x if x is at else ctypes.c_long(x) for x in (*a, 0, 0)[:6])))"
    )
    mapper.ask(f"{change}, ctypes.memset(at, 65, 3), raw(10, at, 8192, 1)")
    mapper.ask(OVERFLOW)
    assert mapper.ask("data[:3]") == "b'AAA'"
    assert mapper.ask("zlib.crc32(data[8192:])") == str(zlib.crc32(CONTENT[8192:]))
    mapper.finish()


def test_a_stopped_job_holds_up_no_other(start_cluster, index):
    cluster = start_cluster(2, memory="40M", disk="none", net_delay=0)
    mapper = Mapper(cluster, index)
    assert mapper.is_the_kernels()
    os.kill(mapper.pid, signal.SIGSTOP)
    other = cluster.job(0, [sys.executable, "-c", f"import os; print({OVERFLOW})"])
    assert subprocess.check_output(other, timeout=60) == b"83886080\n"
    os.kill(mapper.pid, signal.SIGCONT)
    assert mapper.ask("zlib.crc32(data)") == SUM and mapper.is_the_kernels()
    mapper.finish()


def test_the_next_daemon_charges_for_it_on_a_full_node(start_cluster, index):
    cluster = start_cluster(3, memory="64M", disk="none", net_delay=0, restart_wait="5m")
    mapper = Mapper(cluster, index)
    mapper.ask(OVERFLOW)
    cluster.kill_daemon(0)
    cluster.restart(0)
    assert_heap_has_made_room(mapper, cluster)
    mapper.finish()


def test_many_mappings_of_one_open_file_take_few_more_of_the_kernels(cluster, index):
    mapper = Mapper(cluster, index)
    more = "libc.mmap(None, 2 << 20, mmap.PROT_READ, mmap.MAP_SHARED, fd, ctypes.c_long(0))"
    assert mapper.ask(f"len({{{more} for _ in range(200)}})") == "200"
    lines = Path(f"/proc/{mapper.pid}/maps").read_text().splitlines()
    assert sum(str(index) in line and " ---p " in line for line in lines) == 1
    mapper.finish()


@pytest.mark.parametrize("overflows", [False, True])
def test_a_mapping_past_its_end_fits_too_and_shows_its_growth(cluster, index, overflows):
    script = MAPPER.replace("mmap(None, size,", "mmap(None, 1 << 30,")
    mappers = [Mapper(cluster, index, script) for _ in range(4)]
    assert cluster.nodes()[0]["disk"]["read_bytes"] == 0
    mapper = mappers.pop()
    for other in mappers:
        other.finish()
    if overflows:
        mapper.ask(OVERFLOW)
        assert mapper.ask("zlib.crc32(data)") == SUM and mapper.is_the_kernels()
    with open(index, "ab") as file:
        file.write(b"more")
    assert mapper.ask("ctypes.string_at(start + size, 4)") == "b'more'"
    mapper.ask("setattr(libc.mremap, 'restype', ctypes.c_void_p)")
    assert mapper.ask("(to := libc.mremap(at, 1 << 30, 3 << 29, 1)) < 2**47") == "True"
    assert mapper.ask("zlib.crc32(ctypes.string_at(to, size))") == SUM
    assert mapper.ask("ctypes.string_at(to + size, 4)") == "b'more'"
    mapper.finish()


@pytest.fixture
def in_memory():
    with tempfile.TemporaryDirectory(dir="/dev/shm", prefix="pagelend-") as folder:
        Path(folder, "index").write_bytes(CONTENT)
        yield Path(folder, "index")


@pytest.mark.parametrize("memory", ["16M", "64M"])
def test_a_file_on_tmpfs_gets_no_second_copy(start_cluster, in_memory, memory):
    cluster = start_cluster(1, memory=memory, disk="none", restart_wait="5m")
    mapper = Mapper(cluster, in_memory)
    assert mapper.is_the_kernels()
    cluster.kill_daemon(0)
    cluster.restart(0)
    assert mapper.ask(OVERFLOW) == str(80 * MIB)
    assert mapper.ask("zlib.crc32(data)") == SUM and mapper.is_the_kernels()
    mapper.finish()


def test_a_file_on_tmpfs_is_charged_where_slurm_adds_up_mappings(cluster, in_memory):
    in_step = {
        "env": {**os.environ, "SLURM_JOB_ID": "7", "SLURM_STEP_ID": "0"},
        "preexec_fn": lambda: resource.setrlimit(resource.RLIMIT_RSS, (44 * MIB, 44 * MIB)),
    }
    mapper = Mapper(cluster, in_memory, **in_step)
    assert mapper.is_the_kernels() and "does not fit" in mapper.job.stderr.readline()
    output, errors = mapper.job.communicate("", 60)
    assert (mapper.job.returncode, output, without_peak_warning(errors)) == (0, "", "")
