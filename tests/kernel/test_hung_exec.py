"""This kernel closes files during exec under a lock that kcmp and much of /proc wait for."""

import subprocess
import sys
from pathlib import Path

import pytest
from guest import SECONDS_A_COMMAND, needs_the_agent
from test_file_servers import mirror  # noqa: F401
from test_paging import run_as_job
from test_stalls import stopped

from pagelend.cluster import wait_for

EXECS = """
import os, sys
print(os.open(sys.argv[1], os.O_RDWR), flush=True)
input()
os.execv("/bin/true", ["true"])
"""


@pytest.fixture
def cluster(start_cluster, work):
    (work / "index").touch()
    return start_cluster(1, "16M")


@needs_the_agent
def test_a_node_goes_on_beside_a_stranger_that_hangs_in_exec(cluster, mirror, work):  # noqa: F811
    server, index = mirror()
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen([sys.executable, "-c", EXECS, index], **pipes) as stranger:
        stranger.stdout.readline()
        place = Path(f"/proc/{stranger.pid}/wchan")
        with stopped(server):
            print(file=stranger.stdin, flush=True)
            wait_for(lambda: "request" in place.read_text(), "the hang", SECONDS_A_COMMAND)
            done = run_as_job(cluster, work, "scenarios", "overflow")
            assert (done.returncode, done.stdout) == (0, "passed\n") and stranger.poll() is None
