"""Pages are fetched ahead of many short walks at once, and not around random reads."""

import sys

from pager_kit import run_job

JOB = """
import hashlib, mmap, random
PAGE, PAGES = 8192, 6000
heap = mmap.mmap(-1, (PAGES + 1) * PAGE, flags=mmap.MAP_PRIVATE)
draw = random.Random(1)
for page in range(PAGES):
    heap.write(draw.randbytes(PAGE))
{}
"""

SCATTER = """
for offset in range(0, 12 * PAGE, 32):
    for start in range(0, PAGES * PAGE, 12 * PAGE):
        heap[start + offset] = offset % 251
assert all(heap[at] == at % (12 * PAGE) % 251 for at in range(0, PAGES * PAGE, 32 * 31))
"""

ALIGNED_READS = """
total = 0
for _ in range(40_000):
    total += heap[(total + draw.randrange(PAGES)) % PAGES * PAGE]
"""

RECORDS = """
total = 0
for _ in range(30_000):
    start = (total + draw.randrange(PAGES)) % (PAGES - 1) * PAGE + 1000
    total += heap[start : start + PAGE][-1]
"""


def share_read_ahead(start_cluster, work, pattern):
    cluster = start_cluster(4, memory="40M", disk="none", net_delay=0)
    done, report = run_job(cluster, work, [sys.executable, "-c", JOB.format(pattern)])
    assert (done.returncode, done.stderr) == (0, "")
    fetched = report["faults"]["remote"] + report["faults"]["disk"]
    assert fetched > 2000
    return (report["prefetched"] - report["run_ahead"]["prefetched"]) / fetched


def test_five_hundred_walks_at_once(start_cluster, work):
    assert share_read_ahead(start_cluster, work, SCATTER) > 0.3


def test_random_reads_of_aligned_blocks(start_cluster, work):
    assert share_read_ahead(start_cluster, work, ALIGNED_READS) < 0.1


def test_random_records_that_span_two_pages(start_cluster, work):
    assert share_read_ahead(start_cluster, work, RECORDS) < 0.15
