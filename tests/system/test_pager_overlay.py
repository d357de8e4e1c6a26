"""On overlayfs, a lease does not know of a writer that has only a mapping, or uses a layer."""

import os
import random
import sys

import pytest
from pager_kit import MIB, run, run_job, was_paged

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
LAYER_SCRIPT = """
import mmap, os
ours = mmap.mmap(os.open("overlay/index", os.O_RDONLY), 0, prot=mmap.PROT_READ)
print(ours[-1])
os.pwrite(os.open("lower/index", os.O_WRONLY), bytes([ours[-1] ^ 1]), len(ours) - 1)
print(ours[-1])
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


@pytest.fixture
def compare(start_cluster, work, on_overlay):
    """Runs a script plainly and as a job, and gives the job's report."""

    def run_both(script, *arguments, trust):
        command = [sys.executable, "-c", script, *arguments]
        plain = run([*on_overlay("plain"), *command], cwd=work)
        assert (plain.returncode, plain.stderr) == (0, "")
        cluster = start_cluster(4, memory="16M", disk="none", net_delay=0)
        environment = {**os.environ, "PAGELEND_TRUST_OVERLAYS": trust}
        done, report = run_job(cluster, work, command, prefix=on_overlay("job"), env=environment)
        assert (done.returncode, done.stdout) == (0, plain.stdout), done.stderr
        return report

    return run_both


def test_by_default_a_write_to_a_layer_shows(compare):
    assert any("overlayfs" in note for note in compare(LAYER_SCRIPT, trust="")["notes"])


@pytest.mark.parametrize("access", ["O_RDWR", "O_RDONLY"])
def test_another_process_has_only_a_mapping(compare, access):
    report = compare(SCRIPT, "overlay/index", access, trust="1")
    declined = any("index could not be paged: it is on overlayfs" in n for n in report["notes"])
    assert declined if access == "O_RDWR" else was_paged(report) and not declined
