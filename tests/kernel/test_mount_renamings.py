"""A folder of a mount that gets a new name while programs look its old one up."""

import os
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import test_mount
import test_mount_working_folders as folders

from pagelend.cluster import wait_for

cluster, source = test_mount.cluster, test_mount.source
work_in = folders.work_in

READERS = 40


def is_stopped(process):
    """A thread that waits for the mount itself stops only once it has its answer."""
    stats = Path(f"/proc/{process}/task").glob("*/stat")
    try:
        return all(stat.read_text().rpartition(") ")[2][0] in "TD" for stat in stats)
    except OSError:
        return False


def await_requests(count):
    def waiting():
        places = [Path(f"/proc/{thread.native_id}/wchan") for thread in threading.enumerate()]
        return sum(place.read_text() == "request_wait_answer" for place in places)

    wait_for(lambda: waiting() == count, f"{count} requests")


@pytest.fixture(params=["plain", "in a PID namespace"])
def unsealed(request, cluster, source, work):
    if request.param == "plain":
        yield test_mount.mount(cluster, source, work / "target")
        return
    (work / "target").mkdir()
    command = ["unshare", "--pid", "--fork", "sh", "-c", '"$@" >&2 && echo && read _', "sh"]
    command += [cluster.program, "mount", *cluster.target(0), source, work / "target"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as first:
        assert first.stdout.readline() == b"\n"
        yield work / "target"


def test_a_look_up_after_the_replacement_gets_the_new_release(source, unsealed, work_in):
    """The server falls behind, and first gets somebody's look-up of the old release's new name."""
    server = test_mount.both_servers(source)[0]
    for turn in range(4):
        name, backup = f"live{turn}", f"prev{turn}"
        (source / name / "old").mkdir(parents=True)
        work_in(unsealed / name)
        with ThreadPoolExecutor(1 + READERS) as pool:
            os.kill(server, signal.SIGSTOP)
            try:
                wait_for(lambda: is_stopped(server), "the server to stop")
                (source / name).rename(source / backup)
                (source / name / "new").mkdir(parents=True)
                old = pool.submit(os.listdir, unsealed / backup)
                await_requests(1)
                new = [pool.submit(os.listdir, unsealed / name) for _ in range(READERS)]
                await_requests(1 + READERS)
            finally:
                os.kill(server, signal.SIGCONT)
        assert old.result() == ["old"]
        assert ["old"] not in [each.result() for each in new], "it got the old release"
        assert [each.result() for each in new] == READERS * [["new"]]
