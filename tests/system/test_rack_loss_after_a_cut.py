"""A rack is lost ten seconds after all racks were cut apart."""

import time

from heap_job import heap_command, heap_job

RACKS = [range(first, first + 4) for first in range(0, 24, 4)]


def test_second_copies_are_made_again_after_a_cut(start_cluster):
    cluster = start_cluster(24, memory="16M", disk="nvme", always_borrow=True, racks=len(RACKS))

    def disk_reads():
        return sum(cluster.nodes()[owner]["owner"]["fetched_disk"] for owner in (0, 4))

    with (
        heap_job(cluster.job(0, heap_command(88))) as first,
        heap_job(cluster.job(4, heap_command(88))) as second,
    ):
        first.check()
        second.check()
        time.sleep(4)
        cluster.partition(*RACKS)
        time.sleep(3)
        cluster.heal()
        time.sleep(10)
        hosted = [node.get("hosted_bytes", 0) // 8192 for node in cluster.nodes()]
        rack = max(RACKS[2:], key=lambda rack: sum(hosted[node] for node in rack))
        lost, before = sum(hosted[node] for node in rack), disk_reads()
        cluster.kill(*rack)
        first.check()
        second.check()
        read = disk_reads() - before
    assert read <= lost / 10, f"{read} of the rack's {lost} pages came from disk"
