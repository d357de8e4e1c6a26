"""Several of the agent's threads share a long backlog of evictions."""

import os
import signal

import pytest
from pager_kit import MIB, TIMEOUT, run_job, start_job
from test_stopped_jobs import all_threads_are_stopped, status_line

from pagelend.cluster import wait_for


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(2, memory="384M", disk="none")


@pytest.mark.parametrize(
    "name",
    ["loses_no_write", "keeps_no_rights", "goes_before_a_filter", "leaves_scarce_tasks_alone"],
)
def test_the_crew(cluster, work, scenarios, name):
    done, _ = run_job(cluster, work, [scenarios, f"crew_{name}"])
    assert (done.returncode, done.stdout) == (0, "passed\n"), done.stderr


def test_the_last_thread_of_the_program_gives_its_status(cluster, work, scenarios):
    done, _ = run_job(cluster, work, [scenarios, "crew_outlives_no_thread"])
    assert done.returncode == 7, done.stderr


def test_a_process_that_is_stopped_amid_a_shared_batch_goes_on_evicting(cluster, scenarios):
    job, pid = start_job(cluster, [scenarios, "crew_is_stopped_at_work"])
    try:
        wait_for(lambda: int(status_line(pid, "RssAnon")) << 10 < 8 * MIB, "its pages", TIMEOUT / 4)
        wait_for(lambda: all_threads_are_stopped(pid), "the crew to stop again", TIMEOUT / 4)
    finally:
        os.kill(pid, signal.SIGCONT)
    assert job.communicate(timeout=TIMEOUT) == ("passed\n", "")
