"""A node whose disk is quicker than its lenders reads the disk, unless it is told not to."""

import os

import pytest
from heap_job import heap_command, heap_job
from pager_kit import copy_job_program, run, run_job

from pagelend.cluster import wait_for


def give_way_to(daemon):
    try:
        for thread in os.listdir(f"/proc/{daemon}/task"):
            os.sched_setscheduler(int(thread), os.SCHED_RR, os.sched_param(1))
    except PermissionError:
        pytest.skip("it takes a real-time priority")


@pytest.mark.parametrize("always", [False, True])
def test_far_lenders_are_left_alone(small_disk, start_cluster, always):
    """A quick read takes under 1 ms, so it must wait neither for a real disk nor for a core."""
    options = {"memory": "32M", "disk": "nvme", "net_delay": "2ms", "always_borrow": always}
    cluster = start_cluster(4, folder=small_disk / "cluster", **options)
    wait_for(lambda: all(node["weight_bytes"] for node in cluster.nodes()), "offers")
    give_way_to(cluster.daemon(0))
    with heap_job(cluster.job(0, heap_command(48))) as job:

        def borrows_most():
            job.check()
            owner = cluster.nodes()[0]["owner"]
            return owner["fetched_remote"] > owner["fetched_disk"]

        # A busy machine may make one sample slow, and the next comes 2 s later.
        wait_for(lambda: borrows_most() == always, "the right source")
        job.check()
        job.check()
        assert borrows_most() == always
        assert always or cluster.nodes()[0]["disk_faults_by_choice"] > 0


def test_lines_come_from_lenders_even_so(start_cluster, built_program, work):
    cluster = start_cluster(9, memory="32M", disk="nvme", net_delay="1ms")
    target = cluster.target
    cluster.target = lambda node: [*target(node), "--lines", "always"]
    command = [copy_job_program(built_program, work, "probers"), "writes"]
    done, report = run_job(cluster, work, command)
    assert (done.returncode, done.stdout, done.stderr) == (0, run(command, cwd=work).stdout, "")
    assert report["lines"]["fetched"] > 1000
