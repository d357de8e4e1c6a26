"""On overlayfs, a lease does not know of a writer that has only a mapping left."""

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


@pytest.mark.parametrize("access", ["O_RDWR", "O_RDONLY"])
def test_another_process_has_only_a_mapping(start_cluster, work, access):
    def on_overlay(upper):
        for name in (upper, f"{upper}.work"):
            (work / name).mkdir()
        return ["unshare", "--mount", "sh", "-c", MOUNT, upper]

    for name in ("lower", "overlay"):
        (work / name).mkdir()
    (work / "lower" / "index").write_bytes(random.Random(1).randbytes(MIB) * 32)
    if run([*on_overlay("trial"), "true"], cwd=work).returncode != 0:
        pytest.skip("needs to mount an overlay")
    command = [sys.executable, "-c", SCRIPT, "overlay/index", access]
    plain = run([*on_overlay("plain"), *command], cwd=work)
    assert (plain.returncode, plain.stderr) == (0, "")
    cluster = start_cluster(4, memory="16M", disk="none", net_delay=0)
    done, report = run_job(cluster, work, command, prefix=on_overlay("job"))
    assert (done.returncode, done.stdout) == (0, plain.stdout), done.stderr
    declined = any("index could not be paged: it is on overlayfs" in n for n in report["notes"])
    assert declined if access == "O_RDWR" else was_paged(report) and not declined
