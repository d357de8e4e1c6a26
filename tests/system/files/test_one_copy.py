"""Processes that map the same index have one resident copy of each page on their node."""

import json
import os
import random
import signal
import subprocess
import sys
import zlib
from pathlib import Path

import pytest
from pager_kit import MIB, open_files, run

from pagelend.cluster import wait_for

SIZE = 48 * MIB
CONTENT = random.Random(1).randbytes(SIZE)
SUM = str(zlib.crc32(CONTENT))
# It maps the file, and then evaluates each line of its input.
READER = """
import ctypes, mmap, os, random, sys, threading, zlib
from ctypes import c_long, c_void_p
libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = libc.mremap.restype = c_void_p
fd, size = os.open(sys.argv[1], os.O_RDONLY), os.path.getsize(sys.argv[1])
kind = (3, mmap.MAP_PRIVATE) if sys.argv[2] == "writable" else (mmap.PROT_READ, mmap.MAP_SHARED)
base = start = libc.mmap(None, size + 4096, *kind, fd, c_long(0))
view = lambda at=start: memoryview((ctypes.c_char * size).from_address(at)).cast("B")
data = view()

def probe(count):
    places = [random.randrange(size - 64) for _ in range(count)]
    return all(data[at : at + 64] == os.pread(fd, 64, at) for at in places)

def in_threads(count):
    right = []
    read = lambda: right.append(zlib.crc32(data))
    threads = [threading.Thread(target=read) for _ in range(count)]
    [thread.start() for thread in threads], [thread.join() for thread in threads]
    return set(right)

def in_child(expression):
    if os.fork() == 0:
        os._exit(0 if eval(expression) else 1)
    return os.wait()[1] == 0

print(os.getpid(), flush=True)
for line in sys.stdin:
    print(eval(line), flush=True)
"""
both_ways = pytest.mark.parametrize("way", ["map", "writable"])


class Reader:
    def __init__(self, cluster, index, way, options=(), **user):
        job = cluster.job(0, [sys.executable, "-c", READER, index, way])
        job[2:2] = options
        pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
        self.job = subprocess.Popen(job, text=True, **pipes, **user)
        self.pid = int(self.answer())

    def tell(self, expression):
        print(expression, file=self.job.stdin, flush=True)

    def answer(self):
        return self.job.stdout.readline().strip()

    def ask(self, expression):
        self.tell(expression)
        return self.answer()

    def shared_bytes(self):
        lines = Path(f"/proc/{self.pid}/maps").read_text().splitlines()
        ranges = [line.split()[0].split("-") for line in lines if "pagelend-image" in line]
        return sum(int(end, 16) - int(start, 16) for start, end in ranges)

    def finish(self):
        assert self.job.communicate("", 60) == ("", "") and self.job.returncode == 0


@pytest.fixture
def index(work):
    (work / "index").write_bytes(CONTENT)
    return work / "index"


@pytest.fixture
def start(start_cluster, index, ordinary_user):
    """start(way, memory) gives a cluster, and readers of two users that share the index."""

    def start_readers(way, memory="48M", count=3, options=()):
        cluster = start_cluster(4, memory=memory, disk="none", net_delay=0, always_borrow=True)
        cluster.call("seal", index)
        readers = [
            Reader(cluster, index, way, options, **(ordinary_user if i % 2 else {}))
            for i in range(count)
        ]
        assert {reader.shared_bytes() for reader in readers} == {SIZE}
        assert ask_all(readers, "zlib.crc32(data)") == {SUM}
        return cluster, readers

    return start_readers


def ask_all(readers, expression):
    for reader in readers:
        reader.tell(expression)
    return {reader.answer() for reader in readers}


def image_files(cluster):
    """Gives the status of each, by a link to it."""
    files = open_files(f"/proc/{cluster.nodes()[0]['pid']}")
    images = {stat.st_ino: (link, stat) for link, name, stat in files if "pagelend-image" in name}
    return dict(images.values())


def image_bytes(cluster):
    return sum(status.st_blocks * 512 for status in image_files(cluster).values())


def fetched(cluster):
    """It counts pages only while no job reads lines."""
    faults = cluster.nodes()[0]["faults"]
    return faults["remote"] + faults["disk"]


def test_a_job_can_turn_images_off(start, index):
    cluster, (sharer,) = start("map", count=1)
    other = Reader(cluster, index, "map", ["--images=off"])
    assert other.ask("zlib.crc32(data)") == SUM and other.shared_bytes() == 0
    for reader in (sharer, other):
        reader.finish()


def test_a_named_index_needs_no_seal(start_cluster, index):
    cluster = start_cluster(4, memory="48M", disk="none", net_delay=0)
    readers = [Reader(cluster, index, "map", ["--index", index]) for _ in range(2)]
    files = image_files(cluster)
    assert {reader.shared_bytes() for reader in readers} == {SIZE}
    assert sum(status.st_size for status in files.values()) == SIZE
    assert ask_all(readers, "zlib.crc32(data)") == {SUM}


def test_copies_that_would_not_fit_are_one_that_does(start):
    cluster, readers = start("map", memory="96M", count=4, options=["--lines=off"])
    assert ask_all(readers, "zlib.crc32(data)") == {SUM}
    assert SIZE - MIB < image_bytes(cluster) < cluster.nodes()[0]["own_bytes"] < 96 * MIB
    before = fetched(cluster)
    while readers:
        assert ask_all(readers, "probe(3000)") == {"True"}
        readers.pop(0).finish()
    assert fetched(cluster) - before < 500
    wait_for(lambda: cluster.nodes()[0]["own_bytes"] < MIB, "its end")


@both_ways
def test_an_index_that_overflows_is_fetched_once_for_all(start, way):
    cluster, readers = start(way, memory="48M", options=["--lines=off"])
    for _ in range(2):
        assert ask_all(readers, "probe(4000)") == {"True"}
        assert ask_all(readers, "in_threads(3)") == {f"{{{SUM}}}"}
        assert 16 * MIB < image_bytes(cluster) < 48 * MIB
    before = fetched(cluster)
    assert ask_all(readers, "random.seed(1) or probe(4000)") == {"True"}
    assert fetched(cluster) - before < 4500
    for reader in readers:
        reader.finish()


AT = 20 * MIB


WRITE = f"data.__setitem__({AT}, 7) or data[{AT}]"


CHANGES = {
    "write": (WRITE, b"\7"),
    "system call": (f"os.preadv(fd, [data[{AT}:{AT}+9]], 0)", CONTENT[:9]),
    "write and discard": (f"{WRITE}, libc.madvise(c_void_p(base + {AT}), 8192, 4)", b""),
    "write and protect": (f"{WRITE}, libc.mprotect(c_void_p(base), size, 1)", b"\7"),
    "write and move": (
        f"{WRITE}, len(data := view(libc.mremap(c_void_p(base), size + 4096, 9 * size, 1)))",
        b"\7",
    ),
    "write much": (f"bool(ctypes.memset(base + {AT}, 0, {20 * MIB}))", bytes(20 * MIB)),
}


@pytest.mark.parametrize("change", CHANGES)
def test_a_write_to_a_private_mapping_is_that_processs_alone(start, change):
    """What is protected or moved is copied whole, and has to fit."""
    memory = "80M" if change in ("write and protect", "write and move") else "48M"
    cluster, (changer, other) = start("writable", memory, count=2)
    expression, new = CHANGES[change]
    expected = str(zlib.crc32(CONTENT[:AT] + new + CONTENT[AT + len(new) :]))
    other.tell("in_threads(2)")
    assert "-1" not in changer.ask(expression) and changer.ask("zlib.crc32(data)") == expected
    assert other.answer() == f"{{{SUM}}}"
    # The larger node overflows only once the copy is made, and the other may have finished by then.
    # Less than two thirds of the index fit beside the copy, so four more passes fetch over SIZE.
    for _ in range(4):
        assert other.ask("zlib.crc32(data)") == SUM
    assert fetched(cluster) * 8192 > SIZE
    assert change != "write" or changer.shared_bytes() >= SIZE - MIB


def test_a_job_takes_over_no_more_than_its_cap_allows(start_cluster, index, work):
    cluster = start_cluster(3, memory="128M", disk="none", net_delay=0)
    cluster.call("seal", index)
    capped = Reader(cluster, index, "map", ["--memory", "24M", "--report", work / "report"])
    other = Reader(cluster, index, "map")
    assert capped.ask("zlib.crc32(data)") == SUM
    wait_for(lambda: other.ask("zlib.crc32(data)") and capped.shared_bytes() == SIZE, "sharing")
    assert ask_all([other, capped], "zlib.crc32(data)") == {SUM}
    other.finish()
    wait_for(lambda: cluster.nodes()[0]["own_bytes"] < 25 * MIB, "the other's pages to go")
    assert capped.ask("zlib.crc32(data)") == SUM
    capped.finish()
    assert json.loads((work / "report").read_text())["peak_resident_bytes"] <= 24 * MIB


@both_ways
def test_a_forked_child_shares_it_too(start, way):
    _, readers = start(way, count=2)
    assert ask_all(readers, f"in_child('probe(3000) and zlib.crc32(data) == {SUM}')") == {"True"}
    if way == "writable":
        write = f"data.__setitem__({AT}, 7) or data[{AT}] == 7 and zlib.crc32(data) != {SUM}"
        assert readers[0].ask(f"in_child('{write}')") == "True"
    assert ask_all(readers, "zlib.crc32(data)") == {SUM}


@both_ways
def test_others_go_on_when_one_is_stopped_and_then_killed(start, way):
    _, (victim, *others) = start(way)
    victim.tell("in_threads(3), in_threads(3)")
    for end in (signal.SIGSTOP, signal.SIGKILL):
        os.kill(victim.pid, end)
        assert ask_all(others, "probe(2000), zlib.crc32(data)") == {f"(True, {SUM})"}
    victim.job.communicate()


def test_a_writer_neither_waits_nor_reaches_an_image(start_cluster, index):
    cluster = start_cluster(1, memory="32M", disk="none")
    cluster.call("seal", index)
    reader = Reader(cluster, index, "map")
    assert reader.ask("bytes(data[:9])") == str(CONTENT[:9])
    with open(os.open(index, os.O_WRONLY | os.O_NONBLOCK), "wb") as file:
        file.write(bytes(9))
        file.seek(AT)
        file.write(bytes(9))
    assert reader.ask("bytes(data[:9])") == str(CONTENT[:9]) and reader.shared_bytes() == SIZE
    assert reader.ask(f"data[{AT}]") == ""
    assert "the file has changed" in reader.job.communicate()[1] and reader.job.returncode == 125


# It lets go of the index while reads of that are in the disk's queue, and loads its own file. That
# gets the numbers by which the node knew the index.
SUCCESSOR = """
def load(name):
    file = os.open(name, os.O_RDONLY)
    return libc.mmap(None, size, mmap.PROT_READ, mmap.MAP_SHARED, file, c_long(0))

for i in range(800):
    libc.madvise(c_void_p(base + (24 + i % 23 << 20) + i // 23 * 3 * 8192), 8192, 3)
libc.munmap(c_void_p(base), size + 4096)
libc.munmap(c_void_p(load(sys.argv[1])), size)
data = view(load("own"))
"""


def test_the_next_file_does_not_get_the_image_of_one_that_has_gone(start_cluster, index, work):
    cluster = start_cluster(1, memory="64M", disk="hdd")
    own = CONTENT[::-1]
    (work / "own").write_bytes(own)
    cluster.call("seal", index, work / "own")
    first = Reader(cluster, index, "map", ["--memory", "20M"], cwd=work)
    assert first.ask("zlib.crc32(data[: 4 << 20])") == str(zlib.crc32(CONTENT[: 4 * MIB]))
    assert first.ask(f"exec({SUCCESSOR!r}, globals())") == "None"
    second = Reader(cluster, index, "map", ["--memory", "20M"])
    assert second.ask("zlib.crc32(data[: 4 << 20])") == str(zlib.crc32(CONTENT[: 4 * MIB]))
    assert first.ask("zlib.crc32(data)") == str(zlib.crc32(own))
    assert second.ask("zlib.crc32(data)") == SUM
    assert first.shared_bytes() == second.shared_bytes() == SIZE


def test_a_damaged_seal_is_made_good_from_the_file(start_cluster, index):
    cluster = start_cluster(1, memory="48M", disk="none")
    cluster.call("seal", index)
    with open(index.with_name(".index.pagelend-seal"), "r+b") as seal:
        seal.seek(-64, os.SEEK_END)
        seal.write(bytes(64))
    readers = [Reader(cluster, index, "map") for _ in range(2)]
    assert ask_all(readers, "zlib.crc32(data)") == {SUM}
    assert readers[0].shared_bytes() == SIZE


# Given an image's files as a job gets them, it tries each way to change them.
MEDDLER = """
import ctypes, mmap, os, sys
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
done = 0
for fd in map(int, sys.argv[1:]):
    size = os.fstat(fd).st_size
    done += libc.open(b"/proc/self/fd/%d" % fd, os.O_RDWR) >= 0
    done += libc.fchmod(fd, 0o666) == 0 or libc.fallocate(fd, 3, ctypes.c_long(0), size) == 0
    huge = (libc.mmap(None, size + (4 << 20), 0, 0x22, -1, ctypes.c_long(0)) >> 21) + 1 << 21
    at = ctypes.c_void_p(libc.mmap(ctypes.c_void_p(huge), size, 1, 0x11, fd, ctypes.c_long(0)))
    sum(ctypes.string_at(at.value + offset, 1)[0] for offset in range(0, size, 4096))
    done += libc.mprotect(at, size, 3) == 0 or libc.madvise(at, size, mmap.MADV_REMOVE) == 0
    for start in range(huge, huge + size, 2 << 20):
        done += libc.madvise(ctypes.c_void_p(start), 2 << 20, 25) == 0  # MADV_COLLAPSE
print(done)
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="needs two users")
@both_ways
def test_another_user_who_fills_its_holes_changes_no_byte(start, ordinary_user, way):
    cluster, readers = start(way)
    files = [os.open(file, os.O_RDONLY) for file in image_files(cluster)]
    for _ in range(3):
        for reader in readers:
            reader.tell("probe(2000), zlib.crc32(data)")
        done = run([sys.executable, "-c", MEDDLER, *files], pass_fds=files, **ordinary_user)
        assert done.stdout == "0\n", done.stderr
        assert {reader.answer() for reader in readers} == {f"(True, {SUM})"}
    for file in files:
        os.close(file)
