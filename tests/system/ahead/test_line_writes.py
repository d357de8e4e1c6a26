"""A job whose stores are patched to write in lines does just what it does in a plain run."""

import signal

import pytest
from pager_kit import TIMEOUT, copy_job_program, run, run_job, start_job
from pagelend.cluster import wait_for
from test_lines import lending  # noqa: F401


@pytest.fixture
def job(built_program, work):
    copy_job_program(built_program, work, "plain_calls_library")
    return copy_job_program(built_program, work, "writers")


def as_plain_run(cluster, job, scenario):
    plain = run([job, scenario], cwd=job.parent)
    done, report = run_job(cluster, job.parent, [job, scenario])
    assert (done.returncode, done.stdout, done.stderr) == (plain.returncode, plain.stdout, "")
    assert plain.returncode == (-signal.SIGSEGV if scenario.startswith("writes_what") else 0)
    return report


@pytest.mark.parametrize(
    "scenario",
    [
        "counts_in_neighbouring_bytes",
        "counts_in_many_words_of_a_line",
        "reads_back_what_it_stores",
        "reads_by_other_instructions",
        "has_the_kernel_read",
        "writes_across_words",
        "discards",
        "moves",
        "unmaps_the_other_half_of_a_page",
        "writes_what_it_has_protected",
        "forks_beside_writers",
        "forks_and_diverges",
        "has_a_library_that_may_fork",
        "buffers_no_store",
        "takes_signals",
        "stops_counting",
        "has_its_lines_ended_beside_writers",
    ],
)
def test_a_program_that(lending, job, scenario):  # noqa: F811
    as_plain_run(lending, job, scenario)


def test_counting_in_a_table_moves_lines_and_stays_within_the_node(lending, job):  # noqa: F811
    report = as_plain_run(lending, job, "counts")
    assert report["lines"]["written"] > 20_000
    assert report["peak_resident_bytes"] <= 32 << 20


@pytest.mark.parametrize("failure", ["kill", "pause"])
def test_lost_lenders_lose_no_write(lending, job, failure):  # noqa: F811
    running, _ = start_job(lending, [job, "counts_until_told"])
    getattr(lending, failure)(*range(1, 6))
    assert running.communicate("\n", TIMEOUT) == ("passed\n", "")


def test_no_write_is_lost_or_made_twice_when_the_daemon_is_killed(lending, job):  # noqa: F811
    running, _ = start_job(lending, [job, "counts_until_told"])
    for _ in range(5):
        wait_for(lambda: lending.nodes()[0]["owner"]["fetched_lines"] > 5000, "lines", 60)
        lending.kill_daemon(0)
        lending.restart(0)
    assert running.communicate("\n", TIMEOUT) == ("passed\n", "")


def test_caches_get_smaller_before_they_fill_their_node(start_cluster, job, monkeypatch):
    monkeypatch.setenv("PAGELEND_LINES", "always")
    cluster = start_cluster(9, memory="24M", disk="none")
    jobs = [start_job(cluster, [job, "tells_its_caches_size"])]
    while len(jobs) < 8 and jobs[-1][1] >= jobs[0][1]:
        jobs.append(start_job(cluster, [job, "tells_its_caches_size"]))
    for running, _ in jobs:
        assert running.communicate("\n", TIMEOUT) == ("passed\n", "")
    assert jobs[-1][1] < jobs[0][1]
