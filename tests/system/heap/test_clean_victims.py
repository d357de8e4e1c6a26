"""A process with shards meets the eviction of its clean pages at many moments, and cannot tell."""

import pytest
from pager_kit import run_job


@pytest.mark.parametrize(
    "name",
    [
        "write_into_combs",
        "map_a_file_in_place_of_combs",
        "fork_beside_combs",
        "split_the_mappings_of_combs",
        "give_combs_to_a_pipe",
        "discard_within_combs",
    ],
)
def test_scenario(start_cluster, scenarios, work, monkeypatch, name):
    monkeypatch.setenv("PAGELEND_LANES", "4")
    cluster = start_cluster(4, memory="16M", disk="none", net_delay=0, always_borrow=True)
    done, report = run_job(cluster, work, [scenarios, f"overflow_and_{name}"])
    assert (done.returncode, done.stderr, done.stdout) == (0, "", "passed\n")
    assert report["by_shards"] > 0 and report["evictions"]["clean"] > 0
