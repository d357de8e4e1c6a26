"""A thread that waits for a line reads nothing that its program would not."""

import pytest
from pager_kit import copy_job_program, run_job
from test_lines import lending  # noqa: F401


@pytest.mark.parametrize(
    "scenario",
    [
        "searches",
        "checks_its_offsets",
        "serves_its_own_faults",
        "unmaps_what_they_read",
        "protects_what_they_read",
    ],
)
def test_a_program_that(lending, built_program, work, scenario):  # noqa: F811
    job = copy_job_program(built_program, work, "lookers")
    done, report = run_job(lending, work, [job, scenario])
    assert (done.returncode, done.stdout, done.stderr) == (0, "passed\n", "")
    assert report["lines"]["awaited"] > 0
