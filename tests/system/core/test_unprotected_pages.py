"""Deaths that second copies do not hide yet."""

import os

import pytest
from heap_job import heap_command, heap_job
from pager_kit import MIB
from test_second_copies import await_second_copies, total

from pagelend.cluster import wait_for


def kill_fullest(cluster):
    """Gives the pages that it hosted."""
    fullest = max(cluster.nodes()[2:], key=lambda node: node.get("hosted_bytes", 0))
    cluster.kill(fullest["id"])
    return fullest["hosted_bytes"] // 8192


def disk_reads(cluster):
    return cluster.nodes()[0]["owner"]["fetched_disk"]


@pytest.mark.open_bug("new-reader-ignores-second-copies", "came from disk", race=True)
def test_a_node_that_comes_just_after_a_holders_death_reads_no_disk(start_cluster, work):
    cluster = start_cluster(9, memory="32M", disk="hdd")
    (work / "index").write_bytes(os.urandom(40 * MIB))
    cluster.call("seal", work / "index")
    cluster.call("preload", *cluster.target(1), work / "index")
    await_second_copies(cluster)
    lost = kill_fullest(cluster)
    cluster.call("preload", *cluster.target(0), work / "index")
    assert (read := disk_reads(cluster)) < lost / 10, f"{read} of {lost} pages came from disk"


@pytest.mark.open_bug("pages-lack-protection", "came from disk", race=True)
def test_stripes_hide_a_death_with_seven_eighths_in_use(start_cluster):
    cluster = start_cluster(9, memory="16M", disk="nvme", always_borrow=True)
    with heap_job(cluster.job(0, heap_command(124))) as job:
        job.check()
        wait_for(lambda: total(cluster, "hosted_bytes") > 100 * MIB, "the lenders to fill")
        epoch = cluster.status()["epoch"]
        wait_for(lambda: cluster.status()["epoch"] > epoch + 8, "stripes to be made")
        before = disk_reads(cluster)
        lost = kill_fullest(cluster)
        job.check()
        read = disk_reads(cluster) - before
    assert read < lost / 5, f"{read} of {lost} pages came from disk"
