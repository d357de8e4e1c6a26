"""Borrowers to which Slurm gives more CPUs or nodes than the submit filter has counted."""

import pytest
import test_slurm_shapes as shapes

from pagelend.cluster import wait_for

pytestmark = shapes.pytestmark
shared_slurm, slurm = shapes.shared_slurm, shapes.slurm


@pytest.mark.parametrize(
    "options",
    [
        "--mem-per-cpu=700M",
        "--mem-per-cpu=1G",
        "--mem-per-cpu=2G",
        "--mem-per-cpu=500M --exclusive",
    ],
)
def test_a_job_of_one_task_is_taken_whatever_its_memory(slurm, options):
    slurm.submit(*options.split(), "--wrap", "true")


@pytest.mark.parametrize(
    "command",
    [
        "srun -p paged --mem-per-cpu=1G",
        "salloc -p paged --mem-per-cpu=1G srun",
        "srun -p paged -N1 -n3 --mem-per-cpu=450M",
        "salloc -p paged -N1 -n3 --mem-per-cpu=450M srun",
    ],
)
def test_a_job_without_a_script_runs_on_an_odd_number_of_threads(slurm, command):
    done = slurm.call(*command.split(), "echo", "ran")
    assert "ran" in done.stdout, done.stderr


@pytest.mark.open_bug("whole-cores-are-refused", "configuration is not available")
def test_a_component_runs_on_an_odd_number_of_threads(slurm):
    options = "-p paged -N1 -n3 --mem-per-cpu=450M : -p paged --mem-per-cpu=100M"
    done = slurm.call("salloc", *options.split(), "echo", "ran")
    assert "ran" in done.stdout, done.stderr


@pytest.mark.parametrize("layout", ["-N2", "--hint=nomultithread"])
def test_a_borrower_has_licences_for_each_of_its_nodes(slurm, layout):
    job = slurm.submit("-n4", layout, "--mem=2000M", "--wrap", "true")
    wait_for(lambda: slurm.show(job, "State") == "COMPLETED", "the job's end", 240)
    assert slurm.show(job, "NumNodes") == "2"
    assert int(slurm.show(job, "Licenses").partition(":")[2]) >= 4000, "too few licences"
