"""A thread that waits for a line finds its next misses, and that has no other effect."""

import pytest
from pager_kit import copy_job_program, run_job


@pytest.mark.parametrize(
    "scenario",
    ["searches", "unmaps_what_they_read", "protects_what_they_read", "guards_what_they_read"],
)
def test_most_lines_are_foreseen_in_a_program_that(start_cluster, built_program, work, scenario):
    job = copy_job_program(built_program, work, "lookers")
    cluster = start_cluster(9, memory="32M", disk="none")
    target = cluster.target
    cluster.target = lambda node: [*target(node), "--lines", "always"]
    done, report = run_job(cluster, work, [job, scenario])
    assert (done.returncode, done.stdout, done.stderr) == (0, "passed\n", "")
    assert report["lines"]["looked_ahead"] > 10_000
    assert report["lines"]["awaited"] < report["lines"]["fetched"] / 2
