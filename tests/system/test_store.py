"""What jobs ask of a node's disk."""

import random
import subprocess
import sys
import zlib

import pytest
from pager_kit import BALLAST

MIB = 1 << 20

SUM_FILES = """
import ctypes, mmap, os, sys, zlib
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
def map_file(path):
    size = os.path.getsize(path)
    with open(path, "rb") as file:
        return libc.mmap(None, size + 4096, 1, mmap.MAP_SHARED, file.fileno(), None), size
with no_room():
    mapped = [map_file(path) for path in sys.argv[1:]]
for start, size in mapped:
    print(zlib.crc32((ctypes.c_char * size).from_address(start)))
    libc.munmap(ctypes.c_void_p(start), size + 4096)
"""


def test_a_small_mapped_file_is_read_in_a_request_or_two(start_cluster, work):
    cluster = start_cluster(1, memory="64M")
    contents = [random.Random(seed).randbytes(MIB - 5000) for seed in range(20)]
    paths = [work / f"part{number}" for number in range(len(contents))]
    for path, content in zip(paths, contents):
        path.write_bytes(content)

    def reads_for(files):
        before = cluster.nodes()[0]["disk"]["reads"]
        command = cluster.job(0, [sys.executable, "-c", BALLAST + SUM_FILES, *files])
        output = subprocess.run(command, check=True, stdout=subprocess.PIPE, timeout=60).stdout
        assert list(map(int, output.split())) == list(map(zlib.crc32, contents[: len(files)]))
        return cluster.nodes()[0]["disk"]["reads"] - before

    assert len(paths) <= reads_for(paths) - reads_for([]) <= 2 * len(paths)


def test_a_node_refuses_a_store_without_direct_io(make_site):
    site = make_site(1, started=False)
    store = site.dir / "store0"
    store.mkdir()
    own_mounts = ["unshare", "--map-root-user", "--mount"]
    if subprocess.run([*own_mounts, "true"]).returncode != 0:
        pytest.skip("this machine lets nobody mount")
    on_ramfs = ["sh", "-c", 'mount -t ramfs -o mode=700 none "$0" && exec "$@"', store]
    command = [*own_mounts, *on_ramfs, *site.command(0, "node")]
    done = subprocess.run(command, capture_output=True, text=True, timeout=30)
    assert done.returncode == 1
    assert f"the backing store {store} needs O_TMPFILE and direct I/O" in done.stderr
