"""An unsealed file that is mapped again is not read again, unless it has changed."""

import json
import random
import subprocess
import sys

import pytest
from pager_kit import BALLAST, MIB, run_job

PAGES = 4 * MIB // 8192

JOB = """
import ctypes, hashlib, mmap, os, sys, time

libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p

def digest():
    size = os.path.getsize("file")
    with open("file", "rb") as file, no_room():
        start = libc.mmap(None, size + 4096, 1, mmap.MAP_SHARED, file.fileno(), ctypes.c_long(0))
    try:
        return hashlib.sha256((ctypes.c_char * size).from_address(start)).hexdigest()
    finally:
        libc.munmap(ctypes.c_void_p(start), size + 4096)

def leave(_):
    pass

def write(byte):
    with open("file", "r+b") as file:
        file.seek(1 << 21)
        file.write(byte)

def write_through_a_mapping(byte):
    with open("file", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapped:
        mapped.read(1 << 21)
        mapped.write(byte)

def replace(byte):
    size = os.path.getsize("file")
    os.unlink("file")
    with open("file", "wb") as file:
        file.write(byte * size)

for turn in range(8):
    globals()[sys.argv[1]](bytes([turn]))
    if sys.argv[1] != "leave":
        os.utime("file", (1, 1))
    time.sleep(0.1 * (turn % 2))
    mapped = digest()
    with open("file", "rb") as file:
        print(mapped == hashlib.file_digest(file, "sha256").hexdigest())
"""


@pytest.fixture
def remap(start_cluster, work):
    def run(change):
        cluster = start_cluster(3, memory="32M", disk="hdd")
        (work / "file").write_bytes(random.Random(1).randbytes(4 * MIB))
        done, report = run_job(cluster, work, [sys.executable, "-c", BALLAST + JOB, change])
        assert (done.stdout, done.stderr) == ("True\n" * 8, "")
        return report["faults"]

    return run


def test_lenders_serve_the_next_mapping(remap, work):
    mount = subprocess.check_output(["findmnt", "--json", "--target", work])
    if json.loads(mount)["filesystems"][0]["fstype"] not in ("ext4", "xfs", "btrfs"):
        pytest.skip("this file system's ctime is not trusted")
    faults = remap("leave")
    assert faults["disk"] < 3 * PAGES and faults["remote"] > 5 * PAGES


@pytest.mark.parametrize("change", ["write", "write_through_a_mapping", "replace"])
def test_a_change_between_mappings_is_seen(remap, change):
    assert remap(change)["disk"] > PAGES


def test_a_read_for_the_last_mapping_does_not_end_the_next_when_the_ctime_changes(
    start_cluster, work
):
    """The read-ahead outlasts its mapping's lease, and the next mapping waits for its pages."""
    script = """
import mmap, os, random, threading, time, zlib
from concurrent.futures import ThreadPoolExecutor
file = open("index", "rb")
def walk(data, pages): assert all(data[page * 8192] == page % 251 for page in pages)
other = open("other", "rb")
noise = memoryview(mmap.mmap(other.fileno(), 0, prot=mmap.PROT_READ))
def keep_the_disk_busy():
    while True: zlib.crc32(noise[random.randrange(4096) * 8192 :][:8192])
for _ in range(8): threading.Thread(target=keep_the_disk_busy, daemon=True).start()
for length in [4, 8, 12, 20, 28, 40, 60, 100] * 3:
    with mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as data:
        walk(data, range(length))
    with mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as data:
        os.chmod("index", 0o644)
        with ThreadPoolExecutor(16) as threads:
            pages = range(length, length + 64, 4)
            sums = threads.map(lambda at: zlib.crc32(memoryview(data)[at * 8192 :][:8192]), pages)
            assert list(sums) == [zlib.crc32(bytes([page % 251]) * 8192) for page in pages]
    time.sleep(0.05)
os._exit(0)
"""
    cluster = start_cluster(1, memory="24M", disk="hdd")
    (work / "index").write_bytes(b"".join(bytes([page % 251]) * 8192 for page in range(4096)))
    (work / "other").write_bytes(bytes(32 * MIB))
    done, report = run_job(cluster, work, [sys.executable, "-c", script])
    assert (done.returncode, done.stderr) == (0, "")
    assert report["faults"]["disk"] > 20
