"""Fixtures for black-box tests."""

import itertools
import os
import pwd
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

import pytest
from pager_kit import MIB, TIMEOUT, copy_job_program

from pagelend.cluster import Cluster
from pagelend.site import Site

# On a busy machine any job may wait for long, and tests compare what it prints with a plain run.
os.environ["PAGELEND_ADVICE"] = "off"
# The options of whoever runs the tests must not count.
os.environ["XDG_CONFIG_HOME"] = "/nonexistent"


@pytest.fixture
def work():
    """Like tmp_path, but every user can enter it and write to it."""
    folder = Path(tempfile.mkdtemp(prefix="pagelend-"))
    folder.chmod(0o1777)
    yield folder
    shutil.rmtree(folder)


@pytest.fixture
def small_disk(work):
    folder = work / "small"
    folder.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=160M", "none", folder]).returncode != 0:
        pytest.skip("this machine lets nobody mount")
    yield folder
    subprocess.run(["umount", "--lazy", folder], check=True)


@pytest.fixture
def start_cluster(program, work):
    """start_cluster(nodes, memory="16M", disk="none", ...) gives a Cluster for this test."""
    clusters = []
    numbers = itertools.count()

    def start(nodes, folder=None, **options):
        cluster = Cluster(program, folder or work / f"cluster{next(numbers)}", nodes, **options)
        cluster.up()
        clusters.append(cluster)
        return cluster

    yield start
    for cluster in clusters:
        cluster.down()
        for node in range(min(cluster.size, 16)):
            print(f"--- log of node {node}\n{cluster.log(node)}", end="")


@pytest.fixture
def named_indexes(work, monkeypatch):
    """Only an index is paged, so a local cluster's jobs name these files as indexes."""
    monkeypatch.setattr(Cluster, "indexes", [work / name for name in ("index", "table", "file")])


@pytest.fixture
def own_pages(named_indexes, monkeypatch):
    """The same, and each process has its own pages of them, in one anonymous mapping."""
    monkeypatch.setenv("PAGELEND_IMAGES", "off")


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(4, memory="16M", disk="none", net_delay=0)


@pytest.fixture
def scenarios(built_program, work):
    return copy_job_program(built_program, work, "scenarios")


@pytest.fixture
def ordinary_user(work):
    """Keywords that make subprocess run a command as a user without privileges."""
    if os.geteuid() != 0:
        return {"cwd": work}
    nobody = pwd.getpwnam("nobody")
    return {"user": nobody.pw_uid, "group": nobody.pw_gid, "extra_groups": [], "cwd": work}


@pytest.fixture
def make_site(program, work):
    """make_site(nodes, **settings) gives a Site of real nodes, running unless started=False."""
    sites = []

    def make(nodes, started=True, **settings):
        site = Site(program, work / f"site{len(sites)}", nodes, **settings)
        sites.append(site)
        if started:
            for node in range(nodes):
                site.start(node)
            site.wait_until_joined()
        return site

    yield make
    for site in sites:
        site.kill()


@pytest.fixture
def in_cgroup(work):
    """A prefix that runs a command in a new cgroup of 160 MiB, below the test's own."""
    own = dict(line.split(":")[1:] for line in Path("/proc/self/cgroup").read_text().split())
    v1 = "memory" in own
    folder = Path("/sys/fs/cgroup" + ("/memory" + own["memory"] if v1 else own[""])) / work.name
    limit = folder / ("memory.limit_in_bytes" if v1 else "memory.max")
    if not os.access(folder.parent, os.W_OK):
        pytest.skip("no cgroup can be made here")
    folder.mkdir()
    if not limit.exists():
        folder.rmdir()
        pytest.skip("a new cgroup has no memory controller here")
    limit.write_text(str(160 * MIB))
    yield ["sh", "-c", f'echo $$ > {folder}/cgroup.procs && exec "$@"', "sh"]
    deadline = time.monotonic() + TIMEOUT
    while (folder / "cgroup.procs").read_text() and time.monotonic() < deadline:
        time.sleep(0.05)
    folder.rmdir()
