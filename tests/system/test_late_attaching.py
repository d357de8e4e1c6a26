"""A program that starts small is attached when it grows, and that can fail."""

import os

import pytest
from pager_kit import run, run_job

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="it takes root to be another user")

LINES = 1_000_000
# No other process has this user, whose processes the limit counts.
USER = {"user": 61879, "group": 61879, "extra_groups": []}
LOSES_OUTPUT = pytest.mark.open_bug("unattached-stage-ends-alone", symptom="status 0 and no lines")


@pytest.mark.parametrize("tasks", [100, pytest.param(1, marks=LOSES_OUTPUT)])
def test_a_stage_that_grows_under_a_limit_of_tasks_is_right_or_ends_its_job(cluster, work, tasks):
    (work / "lines").write_text("".join(f"{line}\n" for line in range(LINES)))
    command = ["sh", "-c", f"prlimit --nproc={tasks} sort --parallel=1 -S 12M lines | wc -l"]
    assert int(run(command, cwd=work, **USER).stdout) == LINES

    done, _ = run_job(cluster, work, command, **USER)
    assert (done.returncode, done.stdout) != (0, "0\n"), f"status 0 and no lines: {done.stderr}"
    assert done.returncode == 125 or (done.returncode, int(done.stdout)) == (0, LINES), done
