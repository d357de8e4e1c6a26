"""Limits that leave room for only a part of what the agent maps."""

import pytest
from pager_kit import run, run_job


@pytest.mark.parametrize("is_job", [False, True])
def test_no_limit_of_data_on_a_small_program_ends_its_script(cluster, work, is_job):
    script = "for size in $(seq 8000 250 20000); do (ulimit -d $size; /bin/true); done; echo end"
    command = ["sh", "-c", script]
    done = run_job(cluster, work, command)[0] if is_job else run(command)
    assert (done.returncode, done.stdout) == (0, "end\n"), done.stderr[-300:]
