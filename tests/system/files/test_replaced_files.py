"""A server that works by name gives a job's file's name to another file."""

import ctypes
import json
import os
import select
import subprocess
import sys
import time

import pytest
import test_changes_under_readers as readers
import test_file_servers as servers
from pager_kit import TIMEOUT, run, start_job
from reads_kit import served
from test_file_servers import CONTENT, OPEN, SUM
from test_unchecked_reads import name_on_a_server

pytestmark, cluster, mirror = servers.pytestmark, servers.cluster, servers.mirror
node = readers.node

READY = "import os; print('ready', os.getpid(), flush=True); input(); "
MAP = "data = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ); "
OVERFLOW = "heap = b'x' * (64 << 20); "
AFTER_A_WAIT = {
    "read": OPEN + READY + "heap = b'x' * (64 << 20); print(zlib.crc32(file.read()))",
    "map": OPEN + READY + MAP + OVERFLOW + "print(zlib.crc32(data))",
    "mapped": OPEN + MAP + READY + OVERFLOW + "print(zlib.crc32(data))",
}


def read_plainly(pid, fd, offset):
    """By that process's own descriptor. A job that did so past the hooks would be checked whole."""
    process, pidfd_getfd = os.pidfd_open(pid), 438
    with open(ctypes.CDLL(None).syscall(pidfd_getfd, process, fd, 0), "rb", 0) as file:
        os.close(process)
        return os.pread(file.fileno(), 9, offset)


@pytest.mark.parametrize("way", AFTER_A_WAIT)
def test_a_job_keeps_its_file_when_the_server_gives_the_name_to_another(cluster, mirror, work, way):
    server, _ = mirror()
    enter, index = ["nsenter", "--mount", f"--target={server.pid}"], work / "mount" / "index"
    command = cluster.job(
        0, [*enter, sys.executable, "-c", AFTER_A_WAIT[way], index], work / "report"
    )
    job = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert job.stdout.readline().startswith("ready")
    (work / "index").rename(work / "old")
    (work / "index").write_bytes(CONTENT[::-1])
    cluster.call("seal", work / "index")
    time.sleep(1.1)  # The kernel forgets what it has heard of the seal.
    assert job.communicate("\n", TIMEOUT)[0] == SUM
    notes = json.loads((work / "report").read_text())["notes"]
    assert not any("replaced" in note for note in notes)


@pytest.mark.parametrize("lock", ["none", "record"])
def test_or_does_so_just_as_the_job_opens_it(cluster, mirror, work, monkeypatch, lock):
    monkeypatch.setenv("DIRECT_IO", "1")
    seen = name_on_a_server(cluster, mirror, work)
    (work / "index.next").write_bytes((work / "index").read_bytes()[::-1])
    script = f"""
import fcntl, os, sys
if sys.argv[2] == "record":
    fcntl.lockf(os.open(sys.executable, os.O_RDONLY), fcntl.LOCK_SH)
fd = os.open(sys.argv[1], os.O_RDONLY)
{READY}print(fd, flush=True), input(), print(os.pread(fd, 9, 0))
"""
    job, pid = start_job(cluster, [sys.executable, "-c", script, seen, lock])
    print(file=job.stdin, flush=True)
    own = read_plainly(pid, int(job.stdout.readline()), 0)
    out, errors = job.communicate("\n", TIMEOUT)
    assert job.returncode == 0 and served(cluster) == (9 if lock == "none" else 0), errors
    assert out == f"{own}\n", "it has read two files through one descriptor"


def test_or_just_as_it_opens_a_small_one_to_map_it(cluster, mirror, work, monkeypatch):
    monkeypatch.setenv("DIRECT_IO", "1")
    seen = name_on_a_server(cluster, mirror, work)
    for name, byte in (("index", b"o"), ("index.next", b"n")):
        (work / name).write_bytes(byte * (128 << 10))
    os.utime(work / "index", (10**9, 10**9))
    script = f"""
import mmap, os, sys
{OVERFLOW}fd = os.open(sys.argv[1], os.O_RDONLY)
# The first few small mappings stay the kernel's.
maps = [mmap.mmap(fd, 0, mmap.MAP_PRIVATE, mmap.PROT_READ) for _ in range(64)]
print(os.pread(fd, 9, 0) == maps[-1][:9])
"""
    done = run(cluster.job(0, [sys.executable, "-c", script, seen]))
    assert done.returncode == 0, done.stderr
    assert done.stdout == "True\n", "it has read two files through one descriptor"


def test_a_stale_status_does_not_make_an_index_a_plain_file(cluster, mirror, work):
    seen = name_on_a_server(cluster, mirror, work)
    script = """
import os, sys, time
seen, real = sys.argv[1:]
os.stat(seen), time.sleep(0.05), os.utime(real, (9, 9))
os.read(os.open(seen, os.O_RDONLY), 9)
"""
    done = run(cluster.job(0, [sys.executable, "-c", script, seen, work / "index"]))
    assert (done.returncode, served(cluster)) == (0, 9), done.stderr


def test_nor_does_an_old_descriptor_feed_a_new_one(cluster, mirror, work):
    seen = name_on_a_server(cluster, mirror, work)
    script = f"""
import ctypes, os, sys
seen, real = sys.argv[1:]
libc = ctypes.CDLL("libc.so.6")
libc.dup2(libc.open(seen.encode(), os.O_RDONLY), 77)
with open(real + ".new", "wb") as new:
    new.write(b"n" * os.path.getsize(real))
os.utime(new.name, (9, 9)), os.rename(new.name, real)
fd = os.open(seen, os.O_RDONLY)
{READY}print(os.pread(fd, 9, 4 << 20))
"""
    job, pid = start_job(cluster, [sys.executable, "-c", script, seen, work / "index"])
    cluster.kill_daemon(0)
    assert read_plainly(pid, 77, 4 << 20) != b"n" * 9
    print(file=job.stdin, flush=True)
    select.select([job.stdout], [], [], 3)
    cluster.restart(0)
    out, errors = job.communicate(timeout=TIMEOUT)
    assert (job.returncode, out) == (0, f"{b'n' * 9}\n"), errors


FED = f"""
import os, sys
seen = sys.argv[1]
print("ready", os.getpid(), flush=True), input()
others = [os.open(seen, os.O_RDONLY) for _ in range(OTHERS)]
fd = os.open(seen, os.O_RDONLY)
fd = COPY
os.pread(fd, 9, 0)
{READY}print(os.pread(fd, 9, (4 << 20) + 5))
"""


def feed(cluster, seen, work, copy="fd", others=0):
    """A reader outside the job fills the kernel's cache from the file that had the name before."""
    script = FED.replace("COPY", copy).replace("OTHERS", str(others))
    job = start_job(cluster, [sys.executable, "-c", script, seen])[0]
    old = os.open(f"/proc/{job.pid}/root{seen}", os.O_RDONLY)
    (work / "new").write_bytes(b"n" * len(CONTENT))
    os.utime(work / "new", (9, 9))
    (work / "new").rename(work / "index")
    print(file=job.stdin, flush=True)
    assert job.stdout.readline().startswith("ready")
    assert os.pread(old, 9, (4 << 20) + 5) != b"n" * 9
    out, errors = job.communicate("\n", TIMEOUT)
    os.close(old)
    assert (job.returncode, out) == (0, f"{b'n' * 9}\n"), errors


@pytest.mark.parametrize("copy", ["os.dup(fd)", "os.dup2(fd, 77)", "os.dup(os.dup(fd))"])
def test_nor_a_duplicate_of_a_new_one(cluster, mirror, work, copy):
    feed(cluster, name_on_a_server(cluster, mirror, work), work, copy)


def test_nor_one_that_the_node_has_no_room_for(node, mirror, work):
    feed(node, name_on_a_server(node, mirror, work), work, others=100)
    assert served(node) == 0
