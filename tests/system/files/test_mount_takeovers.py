"""One of a mount's two processes is killed under its readers."""

import ctypes
import os
import signal
import subprocess
import sys

import pytest
import test_mount
import test_mount_changes as changes
from pager_kit import run
from reads_kit import CONTENT, overwrite_behind_old_mtime
from test_mount import both_servers, error_of, mount

from pagelend.cluster import wait_for

pytestmark = test_mount.pytestmark
cluster, source = test_mount.cluster, test_mount.source
unsealed, on_server = changes.unsealed, changes.on_server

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


def test_a_bound_files_readers_outlast_a_take_over_and_a_new_mode(
    cluster, source, on_server, unsealed, work
):
    (on_server / "index").write_bytes(4 * CONTENT)
    cluster.call("seal", on_server / "index")
    changes.shell(f"touch bound; mount --bind {unsealed}/served/index bound", work)
    try:
        with open(work / "bound", "rb", 0) as earlier:
            start = earlier.read(1)
            changes.kill_server(source)
            with open(work / "bound", "rb", 0) as later:
                (source / "served/index").chmod(0o664)
                assert later.read() == start + earlier.read() == 4 * CONTENT
    finally:
        run(["umount", "--lazy", work / "bound"])


@pytest.mark.parametrize("is_rewritten", [False, True])
def test_the_next_server_knows_what_a_reader_was_given(source, on_server, unsealed, is_rewritten):
    index, far = on_server / "index", 3 * len(CONTENT)
    index.write_bytes(4 * CONTENT)
    with open(unsealed / "served/index", "rb", 0) as file:
        assert file.read(9) == CONTENT[:9]
        for _ in range(2):
            changes.kill_server(source)
        for place in [0, far] if is_rewritten else []:
            overwrite_behind_old_mtime(index, place)
        (source / "served/index").chmod(0o664)
        if is_rewritten:
            assert error_of(lambda: os.pread(file.fileno(), 9, far)) == "EIO"
        else:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            assert os.pread(file.fileno(), 9, 0) == CONTENT[:9]
