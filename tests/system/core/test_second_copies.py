"""While memory is plentiful, a lost lender costs a job no disk read."""

import time

import pytest
from heap_job import heap_command, heap_job

from pagelend.cluster import wait_for

# On busy cores a lender passes its pages on. Whole copies of 64 MiB must fit with three such.
PLENTY = 9


def total(cluster, field):
    return sum(node.get(field, 0) for node in cluster.nodes())


def await_second_copies(cluster):
    """A crowded machine loses a few on their way, and so few are not sent again."""
    first_seen = {}

    def are_made():
        copied, hosted = total(cluster, "replica_bytes"), total(cluster, "hosted_bytes")
        is_still = time.monotonic() - first_seen.setdefault(copied, time.monotonic()) > 5
        return hosted > 32 << 20 and (0.97 * hosted if is_still else hosted) <= copied <= hosted

    wait_for(are_made, "second copies")


# So few lenders can change between whole copies and stripes.
FEW = pytest.mark.open_bug("pages-lack-protection", "for second copies|came from disk", race=True)


@pytest.mark.parametrize("nodes", [PLENTY, pytest.param(6, marks=FEW)])
@pytest.mark.parametrize("failure", ["kill", "pause"])
def test_a_lost_lenders_pages_come_from_its_mirrors(start_cluster, failure, nodes):
    cluster = start_cluster(nodes, memory="32M", disk="hdd")
    with heap_job(cluster.job(0, heap_command(64))) as job:
        job.check()
        await_second_copies(cluster)
        job.check()
        await_second_copies(cluster)  # Of the pages that have been lent or passed on meanwhile.
        before = cluster.nodes()
        fullest = max(before, key=lambda node: node["hosted_bytes"])
        getattr(cluster, failure)(fullest["id"])
        job.check()
        read = cluster.nodes()[0]["owner"]["fetched_disk"] - before[0]["owner"]["fetched_disk"]
        assert read * 8192 < fullest["hosted_bytes"] / 10, f"{read} pages came from disk"
    wait_for(lambda: total(cluster, "hosted_bytes") == 0, "the job's pages to go")


def test_second_copies_take_no_room_from_hosted_pages(start_cluster):
    cluster = start_cluster(4, memory="32M", disk="none", net_delay=0)

    def hosted_within_limits():
        nodes = cluster.nodes()
        for node in nodes:
            held = node["own_bytes"] + node["hosted_bytes"] + node["replica_bytes"]
            assert held <= node["memory_bytes"]
        return sum(node["hosted_bytes"] for node in nodes)

    with heap_job(cluster.job(0, heap_command(48))) as job:
        wait_for(lambda: total(cluster, "replica_bytes") > 8 << 20, "second copies")
        # With another job in its place, this one's pages would be old and rightly give way.
        for _ in range(10):
            job.grow(8)
            hosted_within_limits()
        wait_for(lambda: hosted_within_limits() > 80 << 20, "full lenders")
        job.check()
        hosted_within_limits()


def test_lent_pages_outlast_a_cut_and_are_used_again_when_it_heals(start_cluster):
    cluster = start_cluster(PLENTY, memory="32M", disk="hdd")

    def leased():
        return sum(node["hosted_bytes"] - node["lapsed_bytes"] for node in cluster.nodes())

    with heap_job(cluster.job(0, heap_command(64))) as job:
        await_second_copies(cluster)
        wait_for(lambda: leased() > 24 << 20, "the loans")
        cluster.partition([0])
        wait_for(lambda: leased() == 0, "the leases to lapse")
        assert total(cluster, "lapsed_bytes") > 24 << 20
        cluster.heal()
        wait_for(lambda: leased() > 24 << 20, "the leases to be renewed", timeout=60)
        assert not any(node["lender"]["abandoned"] for node in cluster.nodes())
        job.check()
