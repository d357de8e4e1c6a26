"""Requests to Slurm that pagelend still refuses or counts wrongly. Each is an open bug."""

import pytest
from test_slurm_site import await_state, output, pytestmark, shared_slurm, slurm  # noqa: F401

bug = pytest.mark.open_bug


@bug("steps-cannot-borrow", "Memory required by task is not available")
def test_a_step_asks_for_all_the_memory_of_its_job(slurm):  # noqa: F811
    job = slurm.submit("--mem=200M", "--wrap", "srun --mem=200M echo ran || true")
    await_state(slurm, job, "COMPLETED")
    assert output(slurm, job) == "ran\n", output(slurm, job)
