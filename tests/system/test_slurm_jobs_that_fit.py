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


COUNTED = pytest.mark.open_bug("filter-breaks-jobs-that-fit", "pagelend:4800")


@pytest.mark.parametrize("partition", ["all", pytest.param("paged", marks=COUNTED)])
def test_tasks_that_share_a_cpu_borrow_nothing(slurm, partition):
    options = f"-p {partition} -N1 -n8 --overcommit --mem-per-cpu=600M"
    job = slurm.submit(*options.split(), "--wrap", "srun true")
    assert "pagelend" not in slurm.show(job, "Licenses")
    wait_for(lambda: slurm.show(job, "State") == "COMPLETED", "the job's end", 120)
