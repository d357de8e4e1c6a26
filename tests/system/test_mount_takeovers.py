"""One of a mount's two processes is killed under busy readers of an index that never changes."""

import ctypes
import os
import signal
import subprocess
import sys

from test_mount import both_servers, mount, pytestmark  # noqa: F401

from pagelend.cluster import wait_for

MNT_FORCE = 1
# Each thread has the file open by itself, and some keep opening it anew.
READERS = """
import os, random, sys, threading, time
path, openers = sys.argv[1], int(sys.argv[2])
def read(number):
    file = os.open(path, os.O_RDONLY)
    while True:
        if number < openers:
            os.close(file)
            file = os.open(path, os.O_RDONLY)
        os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
        os.pread(file, 4096, random.randrange(8 << 20))
        have_read.add(number)
have_read = set()
for number in range(12):
    threading.Thread(target=read, args=[number], daemon=True).start()
for _ in sys.stdin:
    for _ in range(3):
        have_read.clear()
        while len(have_read) < 12:
            time.sleep(0.005)
    print(flush=True)
"""


def read_beside(start_cluster, work, kills, openers, patience):
    cluster, source = start_cluster(3, memory="32M"), work / "source"
    source.mkdir()
    (source / "index").write_bytes(os.urandom(8 << 20))
    cluster.call("seal", source)
    target = mount(cluster, source, work / "target")
    command = [sys.executable, "-c", READERS, target / "index", str(openers)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as readers:
        os.set_blocking(readers.stdout.fileno(), False)
        try:
            for kill in range(kills + 1):
                if kill > 0:
                    os.kill(both_servers(source)[0], signal.SIGKILL)
                os.write(readers.stdin.fileno(), b"\n")
                limit = patience if kill > 0 else 120
                wait_for(readers.stdout.read, f"all readers to go on after kill {kill}", limit)
        finally:
            ctypes.CDLL(None).umount2(bytes(target), MNT_FORCE)
            readers.kill()


def test_an_open_during_a_take_over_stops_no_reader(start_cluster, work):
    read_beside(start_cluster, work, kills=10, openers=4, patience=15)


def test_readers_who_open_nothing_outlast_take_overs(start_cluster, work):
    read_beside(start_cluster, work, kills=3, openers=0, patience=120)
