"""A pinned file whose server gives errors for a while, as a `soft` NFS mount does."""

import contextlib
import errno
import os
import subprocess
import sys
import time
from pathlib import Path

import pytest
import test_file_servers
from pager_kit import MIB

from pagelend.cluster import wait_for

pytestmark = test_file_servers.pytestmark


@pytest.fixture
def served(work):
    for name in ("export", "client"):
        (work / name).mkdir()
    command = [sys.executable, Path(__file__).parents[1] / "mirror_fs.py"]
    command += [work / "export", work / "client"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as server:
        try:
            assert server.stdout.readline() == b"ready\n"
            yield work / "client"
        finally:
            subprocess.run(["umount", "--lazy", work / "client"])
            server.kill()


@pytest.mark.parametrize("failing", ["other", "index"])
def test_an_index_stays_pinned_while_its_server_fails(served, start_cluster, work, failing):
    def is_unpinned():
        status = cluster.status()
        pinned = sum(each["pinned_bytes"] for each in status["shared"])
        return pinned == 0 and all(node["up"] for node in status["nodes"])

    cluster = start_cluster(2, memory="64M", disk="none", net_delay=0)
    (work / "export/index").write_bytes(os.urandom(MIB))
    os.utime(work / "export/index", (1000.5, 1000.5))
    cluster.call("preload", "--pin", *cluster.target(0), served / "index")
    wait_for(lambda: any(s["pinned_bytes"] for s in cluster.status()["shared"]), "the pin", 240)
    time.sleep(3)  # The node first looks at the file 2 s after the pinning.
    (work / "error").write_text(str(errno.EIO))
    (work / "error").rename(work / f"export/{failing}.errno")
    with contextlib.suppress(TimeoutError):
        assert not wait_for(is_unpinned, "the pin's end", 6), "it is no longer pinned"
