"""Slurm on nodes that have gigabytes, and two threads on each core. The tests share it."""

import os
import tempfile
from pathlib import Path

import pytest
from pager_kit import MIB
from test_slurm import needs_slurm
from test_slurm_site import finished

from pagelend.cluster import wait_for
from pagelend.site import Site
from pagelend.slurm import Slurm

pytestmark = needs_slurm

SETTINGS = "JobSubmitPlugins=lua\nLicenses=pagelend:100000"


@pytest.fixture(scope="module")
def shared_slurm(program):
    with tempfile.TemporaryDirectory(prefix="pagelend-") as folder:
        os.chmod(folder, 0o1777)
        site = Site(program, Path(folder, "site"), 2, memory="1500M")
        with Slurm(site, Path(folder), 2, 1500, SETTINGS) as slurm:
            slurm.callback(site.kill)
            file = slurm.dir / "slurm.conf"
            text = file.read_text().replace("CR_CPU_", "CR_Core_")
            file.write_text(text.replace("CPUs=2", "Sockets=1 CoresPerSocket=2 ThreadsPerCore=2"))
            for node in range(2):
                site.start(node)
            slurm.set_filter('{ nodes = { paged = "1500M" } }')
            slurm.start()
            site.wait_until_joined()
            yield slurm


@pytest.fixture
def slurm(shared_slurm):
    yield shared_slurm
    shared_slurm.call("scancel", "--me")
    wait_for(shared_slurm.is_idle, "Slurm's nodes to be idle", 90)


@pytest.mark.parametrize("size", ["1000M", "1G"])
def test_the_prolog_leaves_the_rest_of_the_node_to_lend(slurm, size):
    def lendable(is_wanted):
        node = slurm.site.nodes()[1]
        return node["up"] and is_wanted(node["borrowable_bytes"] / MIB) and node

    wait_for(lambda: lendable(lambda megabytes: megabytes > 1200), "an idle node", 60)
    slurm.submit("-p", "all", f"--mem={size}", "-w", "n1", "--wrap", "exec sleep 600")
    node = wait_for(lambda: lendable(lambda megabytes: megabytes < 600), "the prolog", 60)
    assert node["borrowable_bytes"] > 100 * MIB, "the node lends nothing"


@pytest.mark.parametrize(
    ("first", "second"),
    [
        ("500M", "500M"),
        ("1G", "1G"),
        ("1G", "500M"),
        ("500M", "1G"),
    ],
)
def test_a_heterogeneous_job_with_memory_for_each_cpu_starts_a_step(slurm, first, second):
    options = f"-w n0 -c2 --mem-per-cpu={first} : -p paged -w n1 -c2 --mem-per-cpu={second}"
    said = finished(slurm, options, "srun echo a : echo b")[1]
    assert {"a", "b"} <= set(said.splitlines()), said


@pytest.mark.parametrize("size", ["1G", "2G"])
def test_a_job_with_a_task_on_each_core_gets_enough_nodes_of_its_range(slurm, size):
    slurm.submit("-N1-2", "-n4", "--hint=nomultithread", f"--mem={size}", "--wrap", "true")


def test_a_range_of_nodes_has_licences_for_every_task(slurm):
    job = slurm.submit("--hold", "-N1-2", "-n3", "--mem-per-cpu=1000M", "--wrap", "true")
    assert int(slurm.show(job, "Licenses").partition(":")[2]) >= 3000, "too few licences"
