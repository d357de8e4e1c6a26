"""These tests change the machine that they run on, so they are collected only in run.sh's guest."""

import os
import shutil
import tempfile
from pathlib import Path

import pytest
from guest import shell, wait_until_joined
from swap_kit import CGROUPS, NODE_MB, areas, settings, swap

from pagelend.cluster import Cluster, wait_for

# Every run of pytest loads this file, and the other tests must get the default options.
if os.environ.get("THROW_AWAY_MACHINE"):
    # Every job here mostly waits, and would say so on standard error.
    os.environ["PAGELEND_ADVICE"] = "off"
    # Only test_nfs.py has sealed files, and it is about their imports too.
else:
    collect_ignore_glob = ["*"]


def pytest_runtest_logreport(report):
    """At once, since a guest that hangs or runs out of time never gets to the summary."""
    if report.failed and os.environ.get("THROW_AWAY_MACHINE"):
        print("", report.longreprtext, report.capstdout, report.capstderr, sep="\n", flush=True)


@pytest.fixture(scope="session", autouse=True)
def throw_away_machine():
    """A test that is named on the command line is collected anywhere."""
    if not os.environ.get("THROW_AWAY_MACHINE"):
        pytest.skip("it would change this machine")


@pytest.fixture
def work():
    """A folder that every user can write to."""
    folder = Path(tempfile.mkdtemp(prefix="pagelend-"))
    folder.chmod(0o1777)
    yield folder
    shutil.rmtree(folder)


@pytest.fixture
def start_cluster(work):
    """start_cluster(nodes, memory) gives a local cluster of the installed program."""
    clusters = []

    def start(nodes, memory):
        options = {"memory": memory, "disk": "none", "net_delay": 0}
        clusters.append(Cluster(shutil.which("pagelend"), work / "cluster", nodes, **options))
        clusters[-1].up()
        return clusters[-1]

    yield start
    for cluster in clusters:
        cluster.down()
        print(f"--- log of node 0\n{cluster.log(0)}", end="")


@pytest.fixture
def swapping(start_cluster):
    """A cluster whose node 0 is the machine's swap device."""
    before = settings()
    cluster = start_cluster(5, f"{NODE_MB}M")
    swap(cluster, "on")
    yield cluster
    cluster.down()
    wait_for(lambda: areas() == [] and settings() == before, "the machine to be as it was")
    assert not list(CGROUPS.rglob("pagelend-job-*"))


@pytest.fixture(scope="module")
def site():
    """Node 0 is set up as the manual says. Node 1, its peer, is small, and behind a real link."""
    shell(
        """
        ip netns add peer
        ip link add here type veth peer name there netns peer
        ip address add 10.0.0.1/24 dev here; ip link set here up
        ip -n peer address add 10.0.0.2/24 dev there; ip -n peer link set there up
        ip -n peer link set lo up

        cd /etc/pagelend
        [ -e key ] || pagelend keygen
        echo 'hosts = "10.0.0.[1-2]"' | tee pagelend.toml >peer.toml
        systemctl enable --now pagelend pagelend-monitor

        printf 'memory = "64M"\nrun_dir = "/run/peer"\nstore_dir = "/var/lib/peer"\n' >>peer.toml
        systemd-run --unit peer --collect -p NetworkNamespacePath=/run/netns/peer \
            pagelend node --config $PWD/peer.toml
        """
    )
    wait_until_joined()
    yield
    shell("systemctl stop pagelend pagelend-monitor peer; ip link del here; ip netns del peer")
