"""On overlayfs, a writer that has only a mapping left is hidden. The job sees its work."""

import os
import random
import sys

import pytest
from pager_kit import MIB, run, run_job

# Python's own mappings keep a descriptor.
SCRIPT = """
import ctypes, mmap, os, sys, zlib
SIZE = 32 << 20
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
def mapped(access, protection):
    file = os.open(sys.argv[1], access)
    start = libc.mmap(None, SIZE, protection, mmap.MAP_SHARED, file, ctypes.c_long(0))
    os.close(file)
    return (ctypes.c_char * SIZE).from_address(start)
orders, answers = os.pipe(), os.pipe()
if os.fork() == 0:
    theirs = mapped(getattr(os, sys.argv[2]), mmap.PROT_READ)
    os.write(answers[1], b".")
    os.read(orders[0], 1)
    if libc.mprotect(theirs, SIZE, mmap.PROT_READ | mmap.PROT_WRITE) == 0:
        ctypes.memset(theirs, 7, SIZE)
    os._exit(0)
os.read(answers[0], 1)
ours = mapped(os.O_RDONLY, mmap.PROT_READ)
print(zlib.crc32(ours))
os.write(orders[1], b".")
os.wait()
print(ours[-1], zlib.crc32(ours))
"""
MOUNT = 'mount -t overlay -o lowerdir=lower,upperdir=$0,workdir=$0.work none overlay && exec "$@"'
# The writer is the first process. The node and the job are in a PID namespace below it.
OUTSIDER = """
import ctypes, mmap, os, subprocess, sys
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
file = os.open("overlay/index", os.O_RDWR)
start = libc.mmap(None, 4096, mmap.PROT_WRITE, mmap.MAP_SHARED, file, ctypes.c_long(0))
os.close(file)
ctypes.memset(start, 1, 1)
job = subprocess.Popen(sys.argv[1:], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
first = job.stdout.readline()
ctypes.memset(start, 2, 1)
print(first + job.communicate("")[0], end="")
"""
INSIDER = """
import mmap, os, sys
ours = mmap.mmap(os.open("overlay/index", os.O_RDONLY), 0, prot=mmap.PROT_READ)
print(ours[0], flush=True)
sys.stdin.read()
print(ours[0])
"""
CONTAINED = """
"$0" cluster up --dir cluster --nodes 1 --memory 16M --disk none >&2
"$0" run --dir cluster --node 0 --report report.json -- "$@"
"""


@pytest.fixture
def on_overlay(work):
    """Gives a prefix for a command line, with a new upper layer of this name."""

    def prefix(upper):
        (work / "lower" / "index").write_bytes(random.Random(1).randbytes(MIB) * 32)
        for name in (upper, f"{upper}.work"):
            (work / name).mkdir()
        return ["unshare", "--mount", "sh", "-c", MOUNT, upper]

    for name in ("lower", "overlay"):
        (work / name).mkdir()
    if run([*prefix("trial"), "true"], cwd=work).returncode != 0:
        pytest.skip("needs to mount an overlay")
    return prefix


def test_a_node_in_a_container_leaves_an_overlay_to_the_kernel(program, work, on_overlay):
    container = ["unshare", "--pid", "--fork", "--mount-proc", "sh", "-ec", CONTAINED, program]
    command = [sys.executable, "-c", OUTSIDER, *container, sys.executable, "-c", INSIDER]
    environment = {**os.environ, "PAGELEND_TRUST_OVERLAYS": "1"}  # It once lifted the check.
    done = run([*on_overlay("job"), *command], cwd=work, env=environment)
    assert done.stdout == "1\n2\n", done.stderr
    assert "it is no index" in (work / "report.json").read_text()


@pytest.mark.parametrize("access", ["O_RDWR", "O_RDONLY"])
def test_another_process_has_only_a_mapping(start_cluster, work, on_overlay, access):
    command = [sys.executable, "-c", SCRIPT, "overlay/index", access]
    plain = run([*on_overlay("plain"), *command], cwd=work)
    assert (plain.returncode, plain.stderr) == (0, "")
    cluster = start_cluster(4, memory="16M", disk="none", net_delay=0)
    done, report = run_job(cluster, work, command, prefix=on_overlay("job"))
    assert (done.returncode, done.stdout) == (0, plain.stdout), done.stderr
    assert any("index could not be paged: it is no index" in n for n in report["notes"])


def test_nothing_on_an_overlay_is_sealed(program, work, on_overlay):
    done = run([*on_overlay("job"), program, "seal", "overlay/index"], cwd=work)
    assert done.returncode == 1 and "it is on an overlay" in done.stderr
    assert not list((work / "job").glob(".*"))


def test_a_seal_that_shows_through_an_overlay_is_ignored(cluster, program, work, on_overlay):
    command = [sys.executable, "-c", SCRIPT, "overlay/index", "O_RDONLY"]
    plain = run([*on_overlay("plain"), *command], cwd=work)
    prefix = on_overlay("job")
    assert run([program, "seal", "lower/index"], cwd=work).returncode == 0
    done, report = run_job(cluster, work, command, prefix=prefix)
    assert (done.returncode, done.stdout) == (0, plain.stdout), done.stderr
    assert any("on an overlay, where no seal counts" in note for note in report["notes"])
    assert cluster.nodes()[0]["directory"]["from_disk"] == 0
