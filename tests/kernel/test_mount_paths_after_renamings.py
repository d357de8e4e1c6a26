"""A program keeps its working folder's path while others first use that folder's new name."""

import os
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import test_mount
import test_mount_working_folders as folders

from pagelend.cluster import wait_for

cluster, source, unsealed = test_mount.cluster, test_mount.source, folders.unsealed

LOOKERS = 20
COUNTS_FAILURES = """
import os, select, sys
print(flush=True)
sys.stdin.readline()
failures = 0
print(flush=True)
while not select.select([0], [], [], 0)[0]:
    try:
        os.getcwd()
    except FileNotFoundError:
        failures += 1
print(failures)
"""
FAILS = pytest.mark.open_bug("old-thread-takes-a-working-folders-path", "getcwd failed", race=True)


@pytest.mark.parametrize("age", ["younger", pytest.param("older", marks=FAILS)])
def test_threads_look_at_a_folder_that_was_renamed(source, unsealed, age):
    (source / "live").mkdir()
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "bufsize": 1}
    command = [sys.executable, "-c", COUNTS_FAILURES]
    with (
        subprocess.Popen(command, cwd=unsealed / "live", **pipes) as program,
        ThreadPoolExecutor(LOOKERS) as pool,
    ):

        def in_each_thread(step):
            together = threading.Barrier(LOOKERS)
            list(pool.map(lambda _: (together.wait(), step()), range(LOOKERS)))

        program.stdout.readline()
        if age == "older":
            in_each_thread(int)
        (source / "live").rename(source / "prev")
        place = f"/proc/{program.pid}/cwd"
        wait_for(lambda: os.readlink(place) == str(unsealed / "prev"), "the new path", 120)
        # The move has surely ended once this thread has come so far. Ages count in ticks.
        os.listdir(unsealed / "prev")
        time.sleep(0.1)
        print(file=program.stdin)
        program.stdout.readline()
        in_each_thread(lambda: os.listdir(unsealed / "prev"))
        failures = int(program.communicate()[0])
    assert failures == 0, f"getcwd failed {failures} times"
