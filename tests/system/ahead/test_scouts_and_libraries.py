"""A job has loaded a library from a file server, and does not use it."""

import json
import shutil
from pathlib import Path

import test_file_servers as servers
from test_long_reads import beside, next_line, started

pytestmark, cluster, mirror = servers.pytestmark, servers.cluster, servers.mirror


def test_a_library_on_a_hung_server_holds_up_no_job(
    cluster, mirror, built_program, work, monkeypatch
):
    """It cannot be searched for raw calls, so the job may get no scout. The search must hang
    in `open`, since a read that hangs would keep this test from dropping the cached pages."""
    monkeypatch.setenv("PAGELEND_SCOUTS", "always")
    shutil.copy(built_program.parent / "job_plain_calls_library", work / "library")
    server, index = mirror("open-library", "read-library")
    prober = built_program.parent / "job_library_prober"
    command = beside(server, prober, work / "mount/library")
    with started(cluster.job(0, command, work / "report"), server) as job:
        assert next_line(job) == "ready\n"
        Path(index).with_name("library").open().close()  # On FUSE this drops its cached pages.
        assert job.communicate("\n", 12)[0] == "0 wrong\n"
    assert json.loads((work / "report").read_text())["faults"]["remote"] > 1000
