"""A rack is lost ten seconds after every daemon was restarted in turn."""

import signal
import time

from heap_job import heap_command, heap_job

RACKS = [range(first, first + 6) for first in range(0, 24, 6)]


def test_second_copies_are_made_again_after_a_rolling_restart(start_cluster):
    cluster = start_cluster(
        24, memory="16M", disk="nvme", always_borrow=True, racks=len(RACKS), restart_wait="2m"
    )

    def disk_reads():
        return sum(cluster.nodes()[owner]["owner"]["fetched_disk"] for owner in (0, 6))

    with (
        heap_job(cluster.job(0, heap_command(66))) as first,
        heap_job(cluster.job(6, heap_command(66))) as second,
    ):
        first.check()
        second.check()
        time.sleep(4)
        for node in range(cluster.size):
            cluster.kill_daemon(node, signal.SIGTERM)
            cluster.restart(node)
            time.sleep(0.3)
        first.check()
        second.check()
        time.sleep(10)
        hosted = [node.get("hosted_bytes", 0) // 8192 for node in cluster.nodes()]
        rack = max(RACKS[2:], key=lambda rack: sum(hosted[node] for node in rack))
        lost, before = sum(hosted[node] for node in rack), disk_reads()
        cluster.kill(*rack)
        first.check()
        second.check()
        read = disk_reads() - before
    assert read <= lost / 10 + 50, f"{read} of the rack's {lost} pages came from disk"
