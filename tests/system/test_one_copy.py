"""Processes that load the same file have one resident copy of each page on their node."""

import json
import os
import random
import re
import resource
import signal
import subprocess
import sys
import zlib
from pathlib import Path

import pytest
from pager_kit import BALLAST, MIB, copy_job_program, open_files, run

from pagelend.cluster import wait_for

SIZE = 48 * MIB
CONTENT = random.Random(1).randbytes(SIZE)
SUM = str(zlib.crc32(CONTENT))
# It maps the file or reads it into its heap, and then evaluates each line of its input.
# "page" maps it so that it is paged even if it fits.
READER = """
import ctypes, mmap, os, random, sys, threading, zlib
from ctypes import c_long, c_void_p
libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = libc.mremap.restype = c_void_p
fd, size = os.open(sys.argv[1], os.O_RDONLY), os.path.getsize(sys.argv[1])
if sys.argv[2] != "read":
    with no_room() if sys.argv[2] == "page" else contextlib.nullcontext():
        base = start = libc.mmap(None, size + 4096, mmap.PROT_READ, mmap.MAP_SHARED, fd, c_long(0))
else:
    heap = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS
    base = libc.mmap(None, size + 4096, mmap.PROT_READ | mmap.PROT_WRITE, heap, -1, c_long(0))
    start = base + 16
    libc.madvise(c_void_p(base), 4096, 21)  # MADV_PAGEOUT has the process paged although it fits.
    assert libc.read(fd, c_void_p(start), size) == size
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
both_ways = pytest.mark.parametrize("way", ["map", "read"])


class Reader:
    def __init__(self, cluster, index, way, options=(), **user):
        job = cluster.job(0, [sys.executable, "-c", BALLAST + READER, index, way])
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

    def start_readers(way, memory="48M", count=3, sealed=True, options=()):
        cluster = start_cluster(4, memory=memory, disk="none", net_delay=0, always_borrow=True)
        if sealed:
            cluster.call("seal", index)
        readers = [
            Reader(cluster, index, way, options, **(ordinary_user if i % 2 else {}))
            for i in range(count)
        ]

        def all_share():
            assert ask_all(readers, "zlib.crc32(data)") == {SUM}
            return all(reader.shared_bytes() > SIZE - MIB for reader in readers)

        wait_for(all_share, "all to share the index")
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


@both_ways
def test_a_job_that_does_not_ask_shares_no_image(start, way, index, monkeypatch):
    cluster, sharers = start(way, count=2)
    monkeypatch.delenv("PAGELEND_IMAGES")
    others = [Reader(cluster, index, way), Reader(cluster, index, way)]
    late = Reader(cluster, index, way, ["--images=on"])
    before = fetched(cluster)
    for _ in range(3):
        assert ask_all(others, "zlib.crc32(data)") == {SUM}
    assert fetched(cluster) - before > SIZE / 8192
    wait_for(lambda: late.ask("zlib.crc32(data)") == SUM and late.shared_bytes(), "an image")
    assert [reader.shared_bytes() for reader in others] == [0, 0]
    for reader in (*sharers, *others, late):
        reader.finish()


@pytest.mark.parametrize("way", ["page", "read"])
def test_copies_that_would_not_fit_are_one_that_does(start, way):
    cluster, readers = start(way, memory="96M", count=4, options=["--lines=off"])
    assert ask_all(readers, "zlib.crc32(data)") == {SUM}
    assert SIZE - MIB < image_bytes(cluster) < cluster.nodes()[0]["own_bytes"] < 96 * MIB
    before = fetched(cluster)
    while readers:
        assert ask_all(readers, "probe(3000)") == {"True"}
        readers.pop(0).finish()
    assert fetched(cluster) - before < 500
    wait_for(lambda: not image_files(cluster) and cluster.nodes()[0]["own_bytes"] < MIB, "its end")


@pytest.mark.parametrize("way, sealed", [("map", True), ("map", False), ("read", True)])
def test_an_index_that_overflows_is_fetched_once_for_all(start, way, sealed):
    cluster, readers = start(way, memory="48M", sealed=sealed, options=["--lines=off"])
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
CHANGES = {
    "write": (f"data.__setitem__({AT}, 7)", b"\7"),
    "system call": (f"os.preadv(fd, [data[{AT}:{AT}+9]], 0)", CONTENT[:9]),
    "discard": (f"libc.madvise(c_void_p(base + {AT}), 8192, 4)", None),
    "free": (f"libc.madvise(c_void_p(base + {AT}), 8192, 8)", None),
    "protect, then write": (
        f"libc.mprotect(c_void_p(base), size, 1), libc.mprotect(c_void_p(base + {AT}), 4096, 3),"
        f"data.__setitem__({AT}, 7)",
        b"\7",
    ),
}


@pytest.mark.parametrize("change", CHANGES)
def test_a_change_to_the_heap_is_that_processs_alone(start, change):
    _, (changer, *others) = start("read")
    expression, new = CHANGES[change]
    expected = bytearray(CONTENT)
    first, new = (AT, new) if new else (AT - 16, bytes(8192))
    expected[first : first + len(new)] = new
    others[0].tell("in_threads(2)")
    assert "-1" not in changer.ask(expression)
    for _ in range(3):
        assert changer.ask("zlib.crc32(data)") == str(zlib.crc32(expected))
    assert (others[0].answer(), others[1].ask("zlib.crc32(data)")) == (f"{{{SUM}}}", SUM)
    assert changer.shared_bytes() > SIZE / 2


@pytest.mark.parametrize("limit, size", [("RLIMIT_AS", "VmSize"), ("RLIMIT_DATA", "VmData")])
def test_a_sharer_that_is_close_to_its_limit_can_write(start, limit, size):
    _, (changer, other) = start("read", count=2)
    status = Path(f"/proc/{changer.pid}/status").read_text()
    most = int(status.partition(f"{size}:")[2].split()[0]) * 1024 + 3 * MIB
    set_limit = f"(r := __import__('resource')).setrlimit(r.{limit}, ({most}, {most}))"
    assert changer.ask(set_limit) == "None"
    for _ in range(3):
        assert ask_all([changer, other], "zlib.crc32(data)") == {SUM}
    assert changer.ask(f"data.__setitem__({AT}, 7) or data[{AT}]") == "7"
    assert other.ask("zlib.crc32(data)") == SUM
    changer.finish()


def flags_at(reader, offset):
    address = int(reader.ask("start")) + offset
    smaps = Path(f"/proc/{reader.pid}/smaps").read_text()
    for low, high, flags in re.findall(r"^(\w+)-(\w+) .*?^VmFlags:(.*?)$", smaps, re.M | re.S):
        if int(low, 16) <= address < int(high, 16):
            return set(flags.split())


MARKED = f"c_void_p(base + {AT // 8192 * 8192}), 16384"
WRITE = f"data.__setitem__({AT}, 7) or data[{AT}]"


@pytest.mark.parametrize(
    "call, flag",
    [
        (f"libc.mlock2({MARKED}, 1)", "lo"),
        (f"libc.madvise({MARKED}, mmap.MADV_DONTDUMP)", "dd"),
    ],
    ids=["mlock", "dontdump"],
)
def test_a_sharers_marks_outlast_its_image(start, call, flag):
    _, (changer, _) = start("read", count=2)
    assert changer.ask(call) == "0" and changer.ask(WRITE) == "7"
    assert flag in flags_at(changer, AT) and flag not in flags_at(changer, 0)
    changer.finish()


def test_mlockall_leaves_no_heap_in_an_image(start):
    _, (changer, _) = start("read", count=2)
    assert changer.ask("libc.mlockall(1)") == "0" and changer.shared_bytes() == 0
    changer.finish()


def test_a_sharer_that_seals_its_heap_can_write(start):
    _, (changer, other) = start("read", count=2)
    if changer.ask("libc.syscall(462, c_void_p(base), c_long(size), c_long(0))") != "0":
        pytest.skip("this kernel has no mseal")
    for _ in range(3):
        assert ask_all([changer, other], "zlib.crc32(data)") == {SUM}
    assert changer.ask(WRITE) == "7"
    changer.finish()


def test_a_process_without_room_for_a_descriptor_keeps_private_pages(start, index):
    cluster, readers = start("read", count=2)
    late = Reader(cluster, index, "read", ["--memory", "16M"])
    assert late.ask("(r := __import__('resource')).setrlimit(r.RLIMIT_NOFILE, (0, 0))") == "None"
    for _ in range(3):
        assert ask_all([late, *readers], "zlib.crc32(data)") == {SUM}
    assert late.shared_bytes() == 0
    late.finish()


NO_ROOM = pytest.mark.xfail(strict=True, reason="the kernel makes no mapping for a private copy")


@pytest.mark.parametrize(
    "limit, size, room",
    [
        (resource.RLIMIT_AS, "VmSize:", MIB // 2),
        (resource.RLIMIT_DATA, "VmData:", MIB // 16),
        pytest.param(resource.RLIMIT_AS, "VmSize:", -MIB, marks=NO_ROOM),
    ],
)
def test_a_sharer_can_write_under_a_limit_from_outside(start, limit, size, room):
    _, (changer, _) = start("read", count=2)
    status = Path(f"/proc/{changer.pid}/status").read_text()
    most = int(status.partition(size)[2].split()[0]) * 1024 + room
    resource.prlimit(changer.pid, limit, (most, most))
    assert changer.ask(WRITE) == "7" and changer.shared_bytes() < SIZE - 4 * MIB
    written = zlib.crc32(CONTENT[:AT] + bytes([7]) + CONTENT[AT + 1 :])
    assert changer.ask("zlib.crc32(data)") == str(written)


@pytest.mark.parametrize(
    "call",
    [
        f"raw(28, {MARKED}, 8) == 0",
        f"os.waitpid(child, 0)[1] == 0 if (child := raw(57)) else os._exit(({WRITE}) != 7)",
    ],
    ids=["frees", "forks"],
)
def test_a_sharer_can_load_a_library_that_makes_raw_calls(start, built_program, work, call):
    _, readers = start("read", count=3)
    changer = readers[0]
    library = copy_job_program(built_program, work, "raw_library")
    assert changer.ask(f"bool(raw := ctypes.PyDLL('{library}').raw_call)") == "True"
    for _ in range(3):
        assert ask_all(readers, "zlib.crc32(data)") == {SUM}
    assert changer.ask(call) == "True" and changer.shared_bytes() == 0


def test_a_sharer_can_generate_code_that_makes_a_raw_call(start):
    _, readers = start("read", count=3)
    changer = readers[0]
    madvise = bytes.fromhex("b81c000000 0f05 c3")
    assert (
        changer.ask(f"(code := mmap.mmap(-1, 4096, mmap.MAP_PRIVATE, 7)).write({madvise})") == "8"
    )
    for _ in range(3):
        assert ask_all(readers, "zlib.crc32(data)") == {SUM}
    raw = "ctypes.CFUNCTYPE(c_long)(ctypes.addressof(ctypes.c_char.from_buffer(code)))"
    assert changer.ask(f"{raw}({MARKED}, 8)") == "0"


def test_a_sharer_shares_again_after_it_has_loaded_a_harmless_library(start):
    _, readers = start("read", count=2)
    assert (
        readers[0].ask("__import__('_bz2') and 'libbz2' in open('/proc/self/maps').read()")
        == "True"
    )

    assert readers[0].shared_bytes() == 0

    def shares_again():
        assert ask_all(readers, "zlib.crc32(data)") == {SUM}
        return readers[0].shared_bytes() > SIZE / 2  # Short stretches stay private.

    wait_for(shares_again, "it to share again")


def test_a_job_takes_over_no_more_than_its_cap_allows(start_cluster, index, work):
    cluster = start_cluster(3, memory="128M", disk="none", net_delay=0)
    cluster.call("seal", index)
    capped = Reader(cluster, index, "map", ["--memory", "24M", "--report", work / "report"])
    other = Reader(cluster, index, "page")
    assert capped.ask("zlib.crc32(data)") == SUM
    wait_for(lambda: other.ask("zlib.crc32(data)") and capped.shared_bytes() == SIZE, "sharing")
    assert ask_all([other, capped], "zlib.crc32(data)") == {SUM}
    other.finish()
    wait_for(lambda: image_bytes(cluster) < 24 * MIB, "the other's pages to go")
    assert capped.ask("zlib.crc32(data)") == SUM
    capped.finish()
    assert json.loads((work / "report").read_text())["peak_resident_bytes"] <= 24 * MIB


def test_the_heap_can_be_moved_and_grown(start):
    _, (mover, _) = start("read", count=2)
    assert (
        mover.ask("(to := libc.mremap(c_void_p(base), size + 4096, 3 * size, 1)) < 2**47") == "True"
    )
    assert mover.ask("(to := libc.mremap(c_void_p(to), 3 * size, 9 * size, 1)) < 2**47") == "True"
    for _ in range(3):
        assert (
            mover.ask("zlib.crc32(view(to + 16)), any(view(to + 2 * size)[:99999])")
            == f"({SUM}, False)"
        )


@both_ways
def test_a_forked_child_shares_it_too(start, way):
    _, readers = start(way, count=2)
    assert ask_all(readers, f"in_child('probe(3000) and zlib.crc32(data) == {SUM}')") == {"True"}
    if way == "read":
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


@both_ways
def test_a_writer_changes_mappings_and_no_heap(start, index, way):
    _, readers = start(way)
    with open(index, "r+b") as file:
        file.write(bytes(SIZE // 2))
    right = str(zlib.crc32(index.read_bytes())) if way == "map" else SUM
    assert ask_all(readers, "zlib.crc32(data)") == {right}


# It lets go of the index while reads of that are in the disk's queue, and loads its own file. That
# gets the numbers by which the node knew the index.
SUCCESSOR = """
def load(name):
    file = os.open(name, os.O_RDONLY)
    if sys.argv[2] == "map":
        return libc.mmap(None, size, mmap.PROT_READ, mmap.MAP_SHARED, file, c_long(0))
    at = libc.mmap(None, size + 4096, mmap.PROT_READ | mmap.PROT_WRITE, heap, -1, c_long(0)) + 16
    assert libc.read(file, c_void_p(at), size) == size
    return at

for i in range(800):
    libc.madvise(c_void_p(base + (24 + i % 23 << 20) + i // 23 * 3 * 8192), 8192, 3)
libc.munmap(c_void_p(base), size + 4096)
if sys.argv[2] == "map":
    libc.munmap(c_void_p(load(sys.argv[1])), size)
else:
    threading.Event().wait(1.05)  # An import that nothing refers to lingers for a second.
data = view(load("own"))
"""


@both_ways
def test_the_next_file_does_not_get_the_image_of_one_that_has_gone(start_cluster, index, work, way):
    cluster = start_cluster(1, memory="64M", disk="hdd")
    own = CONTENT[::-1]
    (work / "own").write_bytes(own)
    cluster.call("seal", index, work / "own")
    first = Reader(cluster, index, way, ["--memory", "20M"], cwd=work)
    assert first.ask("zlib.crc32(data[: 4 << 20])") == str(zlib.crc32(CONTENT[: 4 * MIB]))
    assert first.ask(f"exec({SUCCESSOR!r}, globals())") == "None"
    second = Reader(cluster, index, way, ["--memory", "20M"])
    assert second.ask("zlib.crc32(data[: 4 << 20])") == str(zlib.crc32(CONTENT[: 4 * MIB]))
    assert first.ask("zlib.crc32(data)") == str(zlib.crc32(own))
    assert second.ask("zlib.crc32(data)") == SUM
    assert first.shared_bytes() == 0


def test_nothing_that_a_damaged_seal_lets_by_is_shared(start_cluster, index):
    cluster = start_cluster(1, memory="48M", disk="none")
    cluster.call("seal", index)
    with open(index.with_name(".index.pagelend-seal"), "r+b") as seal:
        seal.seek(-64, os.SEEK_END)
        seal.write(bytes(64))
    readers = [Reader(cluster, index, "map") for _ in range(2)]

    def shares():
        return ask_all(readers, "zlib.crc32(data[:40 << 20])") and readers[0].shared_bytes()

    wait_for(shares, "the good part to be shared")
    assert ask_all(readers, "zlib.crc32(data)") == {SUM}
    assert readers[0].shared_bytes() < SIZE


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
