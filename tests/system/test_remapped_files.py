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
