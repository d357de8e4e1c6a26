"""Faults that a job should outlast."""

import sys
from select import select

import pytest
from heap_job import heap_command
from mapper_kit import start_peeker
from pager_kit import MIB, TIMEOUT, start_job
from test_restarts import kill_daemon_and_holder

bug = pytest.mark.open_bug


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1, memory="16M", disk="none", restart_wait="5m")


@pytest.fixture
def index(work):
    (work / "index").write_bytes(b"a" * 32 * MIB)
    return work / "index"


def assert_goes_on(job, line, answer):
    output, errors = job.communicate(line, TIMEOUT)
    assert (job.returncode, output) == (0, answer), errors


@bug("jobs-end-with-their-holder", "the job was ended: .*daemon has stopped")
def test_a_job_outlives_its_daemon_and_the_holder(cluster):
    job, _ = start_job(cluster, heap_command(32))
    kill_daemon_and_holder(cluster)
    cluster.restart(0)
    assert_goes_on(job, "\n", "right\n")


@bug("full-disk-holds-up-other-jobs", "the reader was held up", race=True)
def test_a_job_that_waits_for_a_full_disk_holds_up_no_reader(start_cluster, index):
    cluster = start_cluster(1, memory="32M", disk="none", full_disk_wait="5m")
    reader, _ = start_peeker(cluster, index)
    cluster.fault(0, disk_full=True)
    script = "import os; print('ready 0', flush=True); os.urandom(64 << 20)"
    writer, _ = start_job(cluster, [sys.executable, "-c", script])
    assert "room" in writer.stderr.readline()
    print("data.find(b'b')", file=reader.stdin, flush=True)
    has_read = select([reader.stdout], [], [], TIMEOUT / 4)[0]
    cluster.fault(0)
    assert_goes_on(reader, "", "97\n")
    assert_goes_on(writer, "", "")
    assert has_read, "the reader was held up"
