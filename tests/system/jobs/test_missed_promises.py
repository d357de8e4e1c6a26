"""Limits, copies and reports that still fall short of the manual. Each is an open bug."""

import os
import sys

import pytest
import test_core_files as cores
from heap_job import heap_command, heap_job
from pager_kit import TIMEOUT, copy_job_program, run, run_job
from test_slurm import RUNTIME, as_user, needs_slurm, site, slurm  # noqa: F401

from pagelend.cluster import wait_for

bug = pytest.mark.open_bug
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")


@bug("crash-goes-unreported", "nothing was said")
@cores.pytestmark
def test_a_raw_childs_missing_core_is_reported(built_program, cluster, work, scenarios):
    copy_job_program(built_program, work, "raw_library")
    done = cores.crash_with_pages_out(cluster, work, scenarios, "crash_in_a_child_of_a_raw_fork")
    assert (done.returncode, done.stdout) == (0, "passed\n")
    assert list(work.glob("core*")) or cores.NO_CORE.search(done.stderr), "nothing was said"


@bug("slurm-container-unpaged", "it ran unpaged")
@needs_slurm
def test_slurms_container_is_paged(as_user, work):  # noqa: F811
    (work / "runtime.py").write_text(RUNTIME)
    (work / "slurm/oci.conf").write_text(
        f'RunTimeRun="/usr/bin/python3 {work}/runtime.py %b"\n'
        + "".join(f"RunTime{verb}=/bin/true\n" for verb in ("Query", "Kill", "Delete"))
    )
    (work / "bundle/rootfs").mkdir(parents=True)
    (work / "bundle/config.json").write_text('{"root": {"path": "rootfs"}, "process": {}}')
    srun = ["srun", "--mem=100M", "-p", "paged", f"--container={work}/bundle"]
    done = slurm(as_user, *srun, "/bin/sh", "-c", "echo ran ${PAGELEND_JOB:+paged}")
    assert done.stdout != "ran\n", "it ran unpaged"
    assert done.stdout == "ran paged\n", done.stderr


@needs_root
def test_an_ordinary_user_sees_a_node_that_was_added(make_site, ordinary_user):
    grown = make_site(2, started=False)
    grown.configure(0, hosts=grown.hosts[0])
    grown.start(0)
    wait_for(lambda: run(grown.job(0, ["true"])).returncode == 0, "the first node", TIMEOUT)
    grown.configure(0)
    grown.start(1)
    grown.wait_until_joined()
    assert len(grown.nodes(**ordinary_user)) == 2, "the new node is missing"


@needs_root
def test_a_dead_node_is_not_taken_for_one_that_was_added_at_its_address(make_site, ordinary_user):
    grown = make_site(3, started=False)
    grown.hosts = [f"{grown.hosts[0]}:{grown.settings['port'] + node}" for node in range(3)]
    grown.settings["hosts"] = grown.hosts
    grown.configure(0, hosts=grown.hosts[:2])
    grown.start(0)
    wait_for(lambda: run(grown.job(0, ["true"])).returncode == 0, "the first node", TIMEOUT)
    for node in (0, 2):
        grown.configure(node)
    grown.start(2)

    def shown_as_up():
        names = [node["name"] for node in grown.nodes(**ordinary_user) if node["up"]]
        return len(names) > 1 and names

    assert wait_for(shown_as_up, "the new node") == grown.hosts[::2]


@bug("spawn-closes-passage", "the program ran unpaged")
def test_an_undumpable_parent_in_a_container_spawns_a_paged_program(cluster, work, ordinary_user):
    script = """
import ctypes, os, sys
ctypes.CDLL(None).prctl(4, 0)  # PR_SET_DUMPABLE
words = [sys.executable, "-c", "heap = b'x' * (48 << 20)"]
closes = [(os.POSIX_SPAWN_CLOSE, number) for number in range(3, 1024)]
assert os.waitpid(os.posix_spawn(words[0], words, os.environ, file_actions=closes), 0)[1] == 0
"""
    sandbox = ["bwrap", "--dev-bind", "/", "/", "--tmpfs", cluster.dir]
    done, report = run_job(cluster, work, [*sandbox, sys.executable, "-c", script], **ordinary_user)
    assert done.returncode == 0, done.stderr
    assert report["evictions"]["dirty"] > 0, "the program ran unpaged"


@bug("two-deaths-cost-disk-reads", "they came from the disk", race=True)
def test_two_dead_lenders_cost_no_disk_read(start_cluster):
    cluster = start_cluster(11, memory="16M", disk="none", net_delay=0, always_borrow=True)
    with heap_job(cluster.job(0, heap_command(100))) as job:
        job.check()
        before = cluster.nodes()
        cluster.kill(1, 2)
        job.check()
        read = cluster.nodes()[0]["owner"]["fetched_disk"] - before[0]["owner"]["fetched_disk"]
    lost = before[1]["hosted_bytes"] + before[2]["hosted_bytes"]
    assert read * 8192 < lost / 10, "they came from the disk"
