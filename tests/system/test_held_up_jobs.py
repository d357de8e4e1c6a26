"""Faults and changes of files that a job should outlast, or not act on."""

import os
import sys
from select import select

import pytest
from heap_job import heap_command
from pager_kit import MIB, TIMEOUT, run, start_job
from test_leased_files import peek
from test_restarts import kill_daemon_and_holder
from test_unseen_changes import change_unseen, start_peeker
from tracer import Tracer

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


@bug("job-acts-on-old-bytes", "it printed the old byte")
def test_a_job_prints_nothing_of_a_file_that_has_changed_unseen(cluster, index):
    job, _ = start_peeker(cluster, index)
    change_unseen(cluster.daemon(0), index)
    printed = peek(job, "None")
    job.communicate(timeout=TIMEOUT)
    assert printed == "98\n" or job.returncode == 125
    assert printed != "97\n", "it printed the old byte"


def test_a_new_date_ends_no_job_whose_file_ends_in_zeros(cluster, index):
    index.write_bytes(b"a" * 30 * MIB + bytes(2 * MIB))
    job, _ = start_peeker(cluster, index)
    os.utime(index)
    assert_goes_on(job, "None\n", "97\n")


@bug("frozen-job-holds-up-a-writer", "the writer was held up")
@pytest.mark.skipif(os.geteuid() != 0, reason="it traces another process")
def test_a_debugged_job_holds_up_no_writer_of_its_file(cluster, index):
    job, pid = start_peeker(cluster, index)
    tracers = [Tracer(int(task)) for task in os.listdir(f"/proc/{pid}/task")]
    touch = run(["timeout", "3", "touch", index])
    for tracer in tracers:
        tracer.let_go()
    assert_goes_on(job, "None\n", "97\n")
    assert touch.returncode == 0, "the writer was held up"


@bug("writer-outwaits-the-daemon", "about to be written, and its node has no daemon")
def test_a_job_outlasts_a_writer_while_its_daemon_is_away(cluster, index):
    job, _ = start_peeker(cluster, index)
    cluster.kill_daemon(0)
    os.close(os.open(index, os.O_WRONLY))
    cluster.restart(0)
    assert_goes_on(job, "None\n", "97\n")


@bug("jobs-end-with-their-holder", "the job was ended: .*daemon has stopped")
def test_a_job_outlives_its_daemon_and_the_holder(cluster):
    job, _ = start_job(cluster, heap_command(32))
    kill_daemon_and_holder(cluster)
    cluster.restart(0)
    assert_goes_on(job, "\n", "right\n")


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
