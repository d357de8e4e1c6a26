"""Racks, and lenders that part with their pages."""

import pytest
from heap_job import heap_command, heap_job

from pagelend.cluster import wait_for


def test_nodes_are_divided_among_racks_and_prefer_their_own(start_cluster):
    cluster = start_cluster(7, memory="32M", disk="none", racks=2, uplink=2.5)
    assert [node["rack"] for node in cluster.nodes()] == [0, 0, 0, 0, 1, 1, 1]
    with heap_job(cluster.job(0, heap_command(56))) as job:
        job.check()
        hosted = [node["hosted_bytes"] for node in cluster.nodes()]
        assert min(hosted[1:4]) > 0 and sum(hosted[:4]) > sum(hosted[4:]), hosted
        wait_for(lambda: all(node["replica_bytes"] for node in cluster.nodes()[4:]), "mirrors")


@pytest.mark.parametrize("options", [{"racks": 3}, {"uplink": 1}, {"racks": 0}])
def test_racks_that_cannot_be_are_refused(start_cluster, options):
    with pytest.raises(RuntimeError, match="--racks"):
        start_cluster(2, **options)


def test_an_announced_job_makes_hosted_pages_leave(start_cluster):
    cluster = start_cluster(5, memory="32M", disk="none")
    with heap_job(cluster.job(0, heap_command(64))) as job:
        job.check()
        fullest = max(cluster.nodes(), key=lambda node: node["hosted_bytes"])["id"]
        cluster.call("expect", *cluster.target(fullest), "next", "--memory", "32M")
        wait_for(lambda: cluster.nodes()[fullest]["hosted_bytes"] == 0, "the pages to leave")
        wait_for(lambda: cluster.nodes()[0]["owner"]["moved"] > 0, "the owner to hear of it")
        job.check()
