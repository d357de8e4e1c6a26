"""A mount whose two processes are killed at once."""

import ctypes
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest
import test_mount
from test_mount import both_servers

from pagelend.cluster import wait_for

cluster, source, target = test_mount.cluster, test_mount.source, test_mount.target

MNT_FORCE = 1
READERS = """
import os, random, sys, threading
def read():
    file = os.open(sys.argv[1], os.O_RDONLY)
    for turn in range(10**9):
        os.pread(file, 4096, random.randrange(6 << 20))
        if turn == 3:
            os.write(1, b".")
for _ in range(8):
    threading.Thread(target=read).start()
"""


def waits_for_a_page(process):
    places = Path(f"/proc/{process}/task").glob("*/wchan")
    try:
        return any("folio" in place.read_text() for place in places)
    except OSError:
        return False


@pytest.mark.parametrize("is_touched", [True, False])
def test_its_readers_get_an_error(cluster, source, target, is_touched):
    servers = both_servers(source)
    daemon = cluster.daemon(0)
    os.kill(daemon, signal.SIGSTOP)
    with subprocess.Popen(["cat", target / "index"], stdout=subprocess.DEVNULL) as reader:
        try:
            wait_for(lambda: waits_for_a_page(reader.pid), "a read to be under way")
            if is_touched:
                os.utime(source / "index")
                try:
                    wait_for(lambda: waits_for_a_page(servers[0]), "the cache to be emptied", 2)
                except TimeoutError:
                    pass
            for each in signal.SIGSTOP, signal.SIGKILL:
                for server in reversed(servers):
                    os.kill(server, each)
            os.kill(daemon, signal.SIGCONT)
            assert reader.wait(12 if is_touched else 120) == 1
        except subprocess.TimeoutExpired:
            pytest.fail(f"the mount hangs; its server waits: {waits_for_a_page(servers[0])}")
        finally:
            os.kill(daemon, signal.SIGCONT)
            ctypes.CDLL(None).umount2(bytes(target), MNT_FORCE)


def kill_both_under_readers(source, target):
    servers = both_servers(source)
    command = [sys.executable, "-c", READERS, target / "index"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as readers:
        try:
            assert readers.stdout.read(8) == 8 * b"."
            os.kill(servers[1], signal.SIGSTOP)
            for server in servers:
                os.kill(server, signal.SIGKILL)
            wait_for(lambda: readers.poll() is not None, "the readers to get an error", 12)
        finally:
            ctypes.CDLL(None).umount2(bytes(target), MNT_FORCE)
            readers.kill()


@pytest.mark.open_bug("killed-mount-hangs", symptom="the readers to get an error", race=True)
def test_so_do_busy_readers_of_a_file_that_has_a_writer(cluster, source, work):
    """Each of their reads empties the cache."""
    for attempt in range(10):
        target = test_mount.mount(cluster, source, work / f"target{attempt}")
        with open(source / "index", "r+b"):
            kill_both_under_readers(source, target)
