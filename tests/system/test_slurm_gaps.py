"""Requests to Slurm that pagelend still refuses or counts wrongly. Each is an open bug."""

import json

import pytest
from test_slurm_site import await_state, output, pytestmark, shared_slurm, slurm  # noqa: F401

bug = pytest.mark.open_bug


@bug("steps-cannot-borrow", "Memory required by task is not available")
def test_a_step_asks_for_all_the_memory_of_its_job(slurm):  # noqa: F811
    job = slurm.submit("--mem=200M", "--wrap", "srun --mem=200M echo ran || true")
    await_state(slurm, job, "COMPLETED")
    assert output(slurm, job) == "ran\n", output(slurm, job)


@bug("steps-cannot-borrow", "the step has its job's limit")
def test_a_step_borrows_less_than_its_job(slurm):  # noqa: F811
    step = "srun --borrow=7M printenv PAGELEND_SLURM_BORROW"
    job = slurm.submit("--mem=100M", "--borrow=30M", "--wrap", step)
    await_state(slurm, job, "COMPLETED")
    assert output(slurm, job) != "30M\n", "the step has its job's limit"
    assert output(slurm, job) == "7M\n"


@bug("environment-escapes-borrow", "it escapes the job's limit")
def test_an_empty_environment_keeps_the_jobs_limit(slurm):  # noqa: F811
    inner = [
        "env",
        "-i",
        *slurm.site.command(0, "run", "--report", "limit.json", "--", "/bin/true"),
    ]
    step = ["srun", "-p", "paged", "-w", "n0", "--mem=100M", "--borrow=1M"]
    done = slurm.call("env", "PAGELEND_SLURM=off", *step, *inner)
    assert done.returncode == 0, done.stderr
    limit = json.loads((slurm.work / "limit.json").read_text())["borrow_limit_bytes"]
    assert limit <= 1 << 20, "it escapes the job's limit"
