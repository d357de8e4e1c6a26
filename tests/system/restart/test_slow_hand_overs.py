"""A daemon that starts while its dead predecessor is still held up."""

import select
import subprocess
import sys
from pathlib import Path

from pager_kit import TIMEOUT, start_job
from test_backing_disk import frozen, own_disk, real_node_on  # noqa: F401

from pagelend.cluster import wait_for

WRITES = """
import os, random
print("ready", os.getpid(), flush=True)
input()
blocks = [random.Random(i).randbytes(1 << 20) for i in range(128)]
print(all(block == random.Random(i).randbytes(1 << 20) for i, block in enumerate(blocks)))
"""


def is_held_up(daemon):
    threads = Path(f"/proc/{daemon.pid}/task").iterdir()
    return any("State:\tD" in (thread / "status").read_text() for thread in threads)


def test_the_next_daemon_outwaits_a_frozen_store(own_disk, make_site):  # noqa: F811
    site = real_node_on(own_disk, make_site)
    job, _ = start_job(site, [sys.executable, "-c", WRITES])
    first = site.daemons[0]
    try:
        with frozen(own_disk):
            print(file=job.stdin, flush=True)
            wait_for(lambda: is_held_up(first), "a write to the store", TIMEOUT)
            first.kill()
            site.start(0, stderr=subprocess.PIPE, text=True)
            assert select.select([site.daemons[0].stderr], [], [], TIMEOUT)[0]
            assert "waiting for the last daemon" in (
                said := site.daemons[0].stderr.readline()
            ), said
            site.daemons[0].terminate()
            assert site.daemons[0].wait(TIMEOUT) != 0
            site.start(0)
        assert job.communicate(timeout=TIMEOUT)[0] == "True\n"
    finally:
        job.kill()
        job.wait()
        first.wait()
