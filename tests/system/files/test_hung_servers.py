"""A file server that hangs holds up only those who use its files."""

import os
import signal
import subprocess
import sys
import zlib
from pathlib import Path

import pytest
import test_mount
from pager_kit import MIB, run
from test_file_servers import WAYS

from pagelend.cluster import wait_for

pytestmark = test_mount.pytestmark

THREADS_ON_A_SERVER = 16
PATIENCE = 30
MANY_READS = """
import os, sys, threading
for path in sys.argv[1:]:
    threading.Thread(target=os.pread, args=(os.open(path, os.O_RDONLY), 1, 0)).start()
"""


class Server:
    """Shows `export` at `remote`."""

    def __init__(self, cluster, work):
        self.cluster, self.export, self.remote = cluster, work / "export", work / "remote"
        self.processes = []

    def serve(self, count, size, hangs_at=None):
        """Gives the names of its sealed indexes. Only the daemon's requests of that kind hang."""
        names = [f"index{number}" for number in range(count)]
        self.export.mkdir()
        self.remote.mkdir()
        for name in names:
            (self.export / name).write_bytes(os.urandom(size))
        self.cluster.call("seal", *(self.export / name for name in names))
        hangs = [f"{hangs_at}-{name}" for name in names if hangs_at]
        script = Path(__file__).parents[1] / "mirror_fs.py"
        self.start([sys.executable, script, self.export, self.remote, *hangs])
        assert self.processes[0].stdout.readline() == b"ready\n"
        return names

    def start(self, command):
        self.processes.append(subprocess.Popen(command, stdout=subprocess.PIPE))

    def end(self):
        for process in reversed(self.processes):
            process.kill()
        for process in self.processes:
            process.communicate()
        run(["umount", "--no-canonicalize", "--lazy", self.remote])


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3, memory="256M", disk="none")


@pytest.fixture
def server(cluster, work):
    yield (server := Server(cluster, work))
    server.end()


@pytest.fixture
def local(cluster, work):
    (work / "local").mkdir()
    (work / "local/index").write_bytes(os.urandom(8 * MIB))
    cluster.call("seal", work / "local")
    return work / "local/index"


def hung_threads(cluster):
    count = 0
    for thread in Path(f"/proc/{cluster.daemon(0)}/task").iterdir():
        try:
            call = (thread / "syscall").read_text().split()[0]
            is_idle = call in ("running", "202")  # futex
            count += (thread / "comm").read_text() == "pagelend-files\n" and not is_idle
        except (OSError, IndexError):
            continue
    return count


def await_hung_threads(cluster, count):
    wait_for(lambda: hung_threads(cluster) >= count, "the node to wait for the server")


def output_of(command):
    done = run(["timeout", "--signal=KILL", PATIENCE, *command])
    assert done.returncode == 0, f"it has waited for another's server: {done.stderr}"
    return done.stdout


def assert_mount_serves(cluster, local, work):
    before = cluster.nodes()[0]["index_read_bytes"]
    output_of(["cmp", local, test_mount.mount(cluster, local.parent, work / "second") / "index"])
    assert cluster.nodes()[0]["index_read_bytes"] > before


def test_its_mounts_readers_stop_no_other_mount(cluster, server, local, work):
    names = server.serve(24, MIB, "getattr")
    first = test_mount.mount(cluster, server.remote, work / "first")
    server.start([sys.executable, "-c", MANY_READS, *(first / name for name in names)])
    await_hung_threads(cluster, THREADS_ON_A_SERVER)
    assert_mount_serves(cluster, local, work)
    wait_for(lambda: hung_threads(cluster) == THREADS_ON_A_SERVER, "it to have no more threads")


def test_its_pins_stop_no_mount_and_no_other_pin(cluster, server, local, work):
    paths = [server.remote / name for name in server.serve(20, MIB)]
    cluster.call("preload", *cluster.target(0), "--pin", *paths)
    server.processes[0].send_signal(signal.SIGSTOP)
    await_hung_threads(cluster, THREADS_ON_A_SERVER)
    assert_mount_serves(cluster, local, work)
    output_of([cluster.program, "preload", *cluster.target(0), "--pin", local])


def test_its_jobs_stop_no_other_job_of_their_user(cluster, server, local):
    for name in server.serve(17, 2 * MIB, "getattr"):
        server.start(cluster.job(0, [sys.executable, "-Sc", WAYS["map"], server.remote / name]))
    await_hung_threads(cluster, THREADS_ON_A_SERVER)
    got = output_of(cluster.job(0, [sys.executable, "-c", WAYS["map"], local]))
    assert int(got) == zlib.crc32(local.read_bytes())


def test_its_reader_stops_no_load_of_another_index(cluster, server, local):
    (name,) = server.serve(1, 16 * MIB, "read")
    server.start(cluster.job(0, [sys.executable, "-c", WAYS["read"], server.remote / name]))
    await_hung_threads(cluster, 3)
    output_of([cluster.program, "preload", *cluster.target(0), local])
