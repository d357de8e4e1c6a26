"""A job that has filled the lenders and sleeps gives way to a busy one, and wakes up right."""

import subprocess

from heap_job import heap_command, heap_job

from pagelend.cluster import wait_for

MIB = 1 << 20

# Reads 48 MiB at random until its input ends.
BUSY = """
import mmap, os, random, select, sys
PAGE, PAGES = 8192, 6144
heap = mmap.mmap(-1, PAGES * PAGE, flags=mmap.MAP_PRIVATE)
for page in range(PAGES):
    heap.write(page.to_bytes(4, "little") + os.urandom(PAGE - 4))
while not select.select([sys.stdin], [], [], 0)[0]:
    page = random.randrange(PAGES)
    assert int.from_bytes(heap[page * PAGE : page * PAGE + 4], "little") == page
"""


def test_a_sleepers_pages_give_way_to_a_busy_jobs(start_cluster):
    cluster = start_cluster(5, memory="32M", disk="hdd")

    def has_its_pages():
        busy = cluster.nodes()[1]
        return busy["lent_bytes"] > 18 * MIB and busy["owner"]["fetched_remote"] > 3000

    with heap_job(cluster.job(0, heap_command(144))) as sleeper:
        wait_for(lambda: cluster.nodes()[0]["lent_bytes"] > 86 * MIB, "the lenders to fill")
        command = cluster.job(1, ["/usr/bin/python3", "-c", BUSY])
        with subprocess.Popen(command, stdin=subprocess.PIPE) as busy:
            wait_for(has_its_pages, "the busy job to run on lent pages")
            assert cluster.nodes()[0]["lent_bytes"] > 16 * MIB, "the rest stay"
        assert busy.returncode == 0
        sleeper.check()
