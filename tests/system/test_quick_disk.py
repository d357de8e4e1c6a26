"""A node whose disk is quicker than its lenders reads the disk, unless it is told not to."""

import pytest
from heap_job import heap_command, heap_job

from pagelend.cluster import wait_for


@pytest.mark.parametrize("always", [False, True])
def test_far_lenders_are_left_alone(start_cluster, always):
    cluster = start_cluster(4, memory="32M", disk="nvme", net_delay="2ms", always_borrow=always)
    wait_for(lambda: all(node["weight_bytes"] for node in cluster.nodes()), "offers")
    with heap_job(cluster.job(0, heap_command(48))) as job:
        for _ in range(3):
            job.check()
        owner = cluster.nodes()[0]["owner"]
    assert (owner["fetched_remote"] > owner["fetched_disk"]) == always
