"""How long a job's fault waits just after it has unmapped a heap that overflows its node."""

import mmap
import os
import sys
import time
from argparse import Namespace
from collections.abc import Iterator

NODE_MIB = 1024
MADV_PAGEOUT = 21
SETTLE_S = 1


def job() -> None:
    """Reads its heap once, so that the node has sent all of it to the disk and to lenders."""
    content = os.urandom(1 << 20)
    heap = mmap.mmap(-1, (NODE_MIB * 7 // 5) << 20, flags=mmap.MAP_PRIVATE)
    while heap.tell() < len(heap):
        heap.write(content)
    kept = mmap.mmap(-1, len(content), flags=mmap.MAP_PRIVATE)
    kept.write(content)
    if any(heap[at] != content[0] for at in range(0, len(heap), len(content))):
        sys.exit("wrong data")
    sum(heap[at] for at in range(0, len(heap), 8192))
    kept.madvise(MADV_PAGEOUT)
    time.sleep(SETTLE_S)
    heap.close()
    began = time.monotonic()
    byte = kept[len(content) // 2]
    print(time.monotonic() - began)
    if byte != content[len(content) // 2]:
        sys.exit("wrong data")


def fault_after(options: Namespace) -> Iterator[tuple[str, float]]:
    from harness.cache import tool  # The job runs this file without the harness.
    from harness.cluster import local_cluster

    with local_cluster(options.pagelend, 5, memory=f"{NODE_MIB}M") as cluster:
        yield "the next fault, ms", 1000 * float(tool(*cluster.job(0, [sys.executable, __file__])))


if __name__ == "__main__":
    job()
