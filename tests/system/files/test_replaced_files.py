"""A server that works by name gives a job's file's name to another file."""

import json
import os
import select
import subprocess
import sys
import time

import pytest
import test_file_servers as servers
from pager_kit import TIMEOUT, run, start_job
from reads_kit import served
from test_file_servers import CONTENT, OPEN, SUM
from test_unchecked_reads import name_on_a_server

pytestmark, cluster, mirror = servers.pytestmark, servers.cluster, servers.mirror

READY = "import os; print('ready', os.getpid(), flush=True); input(); "
MAP = "data = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ); "
OVERFLOW = "heap = b'x' * (64 << 20); "
AFTER_A_WAIT = {
    "read": OPEN + READY + "heap = b'x' * (64 << 20); print(zlib.crc32(file.read()))",
    "map": OPEN + READY + MAP + OVERFLOW + "print(zlib.crc32(data))",
    "mapped": OPEN + MAP + READY + OVERFLOW + "print(zlib.crc32(data))",
}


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
    script = """
import ctypes, fcntl, os, sys
if sys.argv[2] == "record":
    fcntl.lockf(os.open(sys.executable, os.O_RDONLY), fcntl.LOCK_SH)
fd, own = os.open(sys.argv[1], os.O_RDONLY), ctypes.create_string_buffer(9)
ctypes.CDLL("libc.so.6").pread(fd, own, 9, ctypes.c_long(0))
print(own.raw == os.pread(fd, 9, 0))
"""
    done = run(cluster.job(0, [sys.executable, "-c", script, seen, lock]))
    assert done.returncode == 0 and served(cluster) == (9 if lock == "none" else 0), done.stderr
    assert done.stdout == "True\n", "it has read two files through one descriptor"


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
old = ctypes.CDLL("libc.so.6").open(seen.encode(), os.O_RDONLY)
with open(real + ".new", "wb") as new:
    new.write(b"n" * os.path.getsize(real))
os.utime(new.name, (9, 9)), os.rename(new.name, real)
fd = os.open(seen, os.O_RDONLY)
own = ctypes.create_string_buffer(9)
{READY}ctypes.CDLL("libc.so.6").pread(old, own, 9, ctypes.c_long(4 << 20))
print(os.pread(fd, 9, 4 << 20))
"""
    job = start_job(cluster, [sys.executable, "-c", script, seen, work / "index"])[0]
    cluster.kill_daemon(0)
    print(file=job.stdin, flush=True)
    select.select([job.stdout], [], [], 3)
    cluster.restart(0)
    out, errors = job.communicate(timeout=TIMEOUT)
    assert (job.returncode, out) == (0, f"{b'n' * 9}\n"), errors
