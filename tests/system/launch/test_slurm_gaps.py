"""Requests to Slurm that pagelend still refuses or counts wrongly. Each is an open bug."""

import os
import re
import signal
import subprocess

import pytest
from test_slurm_site import await_state, output, pytestmark, shared_slurm, slurm  # noqa: F401

bug = pytest.mark.open_bug


@bug("steps-cannot-borrow", "Memory required by task is not available")
def test_a_step_asks_for_all_the_memory_of_its_job(slurm):  # noqa: F811
    job = slurm.submit("--mem=200M", "--wrap", "srun --mem=200M echo ran || true")
    await_state(slurm, job, "COMPLETED")
    assert output(slurm, job) == "ran\n", output(slurm, job)


@bug("licences-are-overcounted", "pagelend:200.*pagelend:200")
def test_jobs_on_one_index_take_licences_for_it_once(slurm):  # noqa: F811
    (slurm.work / "index").write_bytes(bytes(100 << 20))
    script = "pagelend run --index index -- cat index >/dev/null"
    jobs = [slurm.submit("--hold", "--mem=200M", "--wrap", script) for _ in range(2)]
    licences = [slurm.show(job, "Licenses") for job in jobs]
    assert sum(int(each.partition(":")[2]) for each in licences) <= 300, licences


@bug("licences-are-overcounted", "pagelend:70")
def test_borrow_holds_only_for_its_own_component(slurm):  # noqa: F811
    options = "--hold --mem=40M --borrow=30M : -p paged --mem=40M"
    job = slurm.submit(*options.split(), "--wrap", "true")
    second = slurm.call("scontrol", "--oneliner", "show", "job", f"{job}+1").stdout
    assert "HetJobOffset=1" in second, "no such component"
    assert "Licenses=(null)" in second, re.findall(r"Licenses=\S*", second)


@bug("controller-down-delays-job", "it has waited for the controller")
def test_a_step_does_not_wait_for_a_controller_that_is_down(slurm):  # noqa: F811
    """The plugin runs this script before each step's first task."""
    config = slurm.work / "no-controller.conf"
    config.write_text((slurm.dir / "slurm.conf").read_text() + "SlurmctldPort=6999\n")
    command = [*slurm.as_root, f"SLURM_CONF={config}", slurm.shipped / "job", "facts", "1", "0"]
    with subprocess.Popen(command, process_group=0) as script:
        try:
            script.wait(5)
        except subprocess.TimeoutExpired:
            os.killpg(script.pid, signal.SIGKILL)
            pytest.fail("it has waited for the controller")
