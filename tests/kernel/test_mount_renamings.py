"""A folder of a mount that gets a new name while programs look its old one up."""

import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import test_mount
import test_mount_working_folders as folders

from pagelend.cluster import wait_for

cluster, source = test_mount.cluster, test_mount.source
unsealed, work_in = folders.unsealed, folders.work_in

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


def test_a_look_up_after_the_replacement_gets_the_new_release(source, unsealed, work_in):
    """The server falls behind, and first gets somebody's look-up of the old release's new name."""
    server = test_mount.both_servers(source)[0]
    for turn in range(4):
        name, backup = f"live{turn}", f"prev{turn}"
        (source / name / "old").mkdir(parents=True)
        path = work_in(unsealed / name)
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
        assert [each.result() for each in new] == READERS * [["new"]]
        folders.await_path(path, unsealed / backup)
