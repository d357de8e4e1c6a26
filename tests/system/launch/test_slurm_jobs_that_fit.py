"""Jobs that borrow nothing run in a paged partition as they do in a plain one."""

import os
import tempfile
from pathlib import Path

import pytest
import test_slurm_shapes as shapes

from pagelend.cluster import wait_for
from pagelend.site import Site
from pagelend.slurm import Slurm

pytestmark = shapes.pytestmark
slurm = shapes.slurm


@pytest.fixture(scope="module")
def shared_slurm(program):
    """Each node has four cores of one thread."""
    with tempfile.TemporaryDirectory(prefix="pagelend-") as folder:
        os.chmod(folder, 0o1777)
        site = Site(program, Path(folder, "site"), 2, memory="800M")
        with Slurm(site, Path(folder), 2, 1000, shapes.SETTINGS) as started:
            started.callback(site.kill)
            file = started.dir / "slurm.conf"
            file.write_text(file.read_text().replace("CPUs=2", "CPUs=4"))
            for node in range(2):
                site.start(node)
            started.set_filter('{ nodes = { paged = "1000M" } }')
            started.start()
            site.wait_until_joined()
            yield started


partitions = pytest.mark.parametrize("partition", ["all", "paged"])


@partitions
def test_a_step_leaves_memory_for_the_others(slurm, partition):
    options = f"-p {partition} -N1 -n3 --mem-per-cpu=300M srun -n1 --exact"
    done = slurm.call("salloc", *options.split(), "sh", "-c", "scontrol show step $SLURM_JOB_ID.0")
    assert "mem=900M" not in done.stdout, "it has taken the whole job's memory"
    assert "mem=300M" in done.stdout, done


@partitions
def test_a_heterogeneous_allocation_starts_a_step(slurm, partition):
    options = f"-p {partition} --mem-per-cpu=600M : -p {partition} --mem-per-cpu=450M"
    done = slurm.call("salloc", *options.split(), "sh", "-c", "srun echo a : echo b")
    assert sorted(done.stdout.split()) == ["a", "b"], done.stderr


@partitions
def test_tasks_may_share_a_cpu(slurm, partition):
    options = f"-p {partition} -n3 --overcommit --mem-per-cpu=600M"
    slurm.submit(*options.split(), "--wrap", "true")


@partitions
def test_tasks_that_share_a_cpu_borrow_nothing(slurm, partition):
    options = f"-p {partition} -N1 -n8 --overcommit --mem-per-cpu=600M"
    job = slurm.submit(*options.split(), "--wrap", "srun true")
    assert "pagelend" not in slurm.show(job, "Licenses")
    wait_for(lambda: slurm.show(job, "State") == "COMPLETED", "the job's end", 120)


@pytest.mark.parametrize(("nodes", "licences"), [("", 1500), ("-N2", 3000)])
def test_tasks_that_share_a_cpu_borrow_for_one(slurm, nodes, licences):
    options = f"{nodes} -n8 --overcommit --mem-per-cpu=1500M"
    job = slurm.submit(*options.split(), "--wrap", "srun true")
    wait_for(lambda: slurm.show(job, "State") == "COMPLETED", "the job's end", 120)
    assert slurm.show(job, "Licenses") == f"pagelend:{licences}"
    assert slurm.show(job, "NumNodes") == str(licences // 1500)


@pytest.mark.parametrize(
    ("memory", "part"), [("--mem-per-cpu=400M", "mem=250M"), ("--mem=1600M", "mem=1000M")]
)
def test_a_borrowers_step_under_salloc_takes_what_it_would_in_a_plain_job(slurm, memory, part):
    options = f"-p paged -N1 -n4 {memory} srun -n1 --exact"
    done = slurm.call("salloc", *options.split(), "sh", "-c", "scontrol show step $SLURM_JOB_ID.0")
    assert part in done.stdout, done


def test_a_heterogeneous_allocation_that_borrows_starts_a_step(slurm):
    options = "-p paged --mem-per-cpu=1500M : -p paged --mem-per-cpu=450M"
    done = slurm.call("salloc", *options.split(), "sh", "-c", "srun echo a : echo b")
    assert sorted(done.stdout.split()) == ["a", "b"], done.stderr


@pytest.mark.open_bug("filter-breaks-jobs-that-fit", "pagelend:2400")
def test_a_hint_about_threads_costs_no_licences_where_cores_have_one(slurm):
    job = slurm.submit("-n4", "--hint=nomultithread", "--mem=1200M", "--wrap", "true")
    wait_for(lambda: slurm.show(job, "State") == "COMPLETED", "the job's end", 120)
    assert slurm.show(job, "NumNodes") == "1"
    assert slurm.show(job, "Licenses") == "pagelend:1200"


@pytest.mark.parametrize("outer", ["salloc -n3", "srun -c3"])
@partitions
def test_a_job_that_is_submitted_from_an_allocation_starts_a_step(slurm, partition, outer):
    inner = f"sbatch --parsable -p {partition} -n1 --mem-per-cpu=100M --wrap".split()
    options = f"{outer} -p {partition} -N1 --mem-per-cpu=300M".split()
    job = slurm.call(*options, *inner, "srun -n1 echo ran").stdout.strip()
    wait_for(lambda: slurm.show(job, "State") in ("COMPLETED", "FAILED"), "the job's end", 120)
    assert (slurm.work / f"slurm-{job}.out").read_text() == "ran\n"
