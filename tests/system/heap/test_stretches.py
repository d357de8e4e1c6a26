"""Clean pages are dropped in place with the holes between them, and their program cannot tell."""

import pytest
from pager_kit import run_job


@pytest.fixture
def run(start_cluster, scenarios, work, monkeypatch):
    monkeypatch.setenv("PAGELEND_LANES", "4")
    cluster = start_cluster(4, memory="16M", disk="none", net_delay=0, always_borrow=True)
    return lambda name: run_job(cluster, work, [scenarios, f"overflow_{name}"])


@pytest.mark.parametrize(
    "name",
    [
        "and_write_into_stretches",
        "and_map_a_file_in_place_of_stretches",
        "and_fork_beside_stretches",
        "and_split_the_mappings_of_stretches",
        "and_give_stretches_to_a_pipe",
    ],
)
def test_scenario(run, name):
    done, report = run(name)
    assert (done.returncode, done.stderr, done.stdout) == (0, "", "passed\n")
    assert report["evicted_in_stretches"] > 0


def test_a_process_that_talks_to_a_driver_goes_without(run):
    done, report = run("after_a_request_to_a_driver")
    assert (done.returncode, done.stderr, done.stdout) == (0, "", "passed\n")
    assert report["by_shards"] > 0 and report["evicted_in_stretches"] == 0


def test_a_raw_discard_is_never_taken_for_the_agents(run):
    done, report = run("and_discard_within_stretches")
    assert "does not hold" not in done.stderr
    assert done.stdout == "passed\n" or "in the middle of its eviction" in done.stderr
    assert report["evicted_in_stretches"] > 0
