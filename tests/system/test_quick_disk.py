"""A node whose disk is quicker than its lenders reads the disk, unless it is told not to."""

import pytest
from heap_job import heap_command, heap_job
from pager_kit import copy_job_program, run, run_job

from pagelend.cluster import wait_for


@pytest.mark.parametrize("always", [False, True])
def test_far_lenders_are_left_alone(start_cluster, always):
    cluster = start_cluster(4, memory="32M", disk="nvme", net_delay="2ms", always_borrow=always)
    wait_for(lambda: all(node["weight_bytes"] for node in cluster.nodes()), "offers")
    with heap_job(cluster.job(0, heap_command(48))) as job:

        def borrows_most():
            job.check()
            owner = cluster.nodes()[0]["owner"]
            return owner["fetched_remote"] > owner["fetched_disk"]

        # The real disk underneath may be slow for one sample, and the next comes 2 s later.
        wait_for(lambda: borrows_most() == always, "the right source")
        job.check()
        job.check()
        assert borrows_most() == always


def test_lines_come_from_lenders_even_so(start_cluster, built_program, work):
    cluster = start_cluster(9, memory="32M", disk="nvme", net_delay="1ms")
    target = cluster.target
    cluster.target = lambda node: [*target(node), "--lines", "always"]
    command = [copy_job_program(built_program, work, "probers"), "writes"]
    done, report = run_job(cluster, work, command)
    assert (done.returncode, done.stdout, done.stderr) == (0, run(command, cwd=work).stdout, "")
    assert report["lines"]["fetched"] > 1000
