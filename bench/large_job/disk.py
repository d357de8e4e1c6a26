"""Follows the owner's disk during a run, to tell how long a cold start or a refill takes."""

import time
from concurrent.futures import Future, wait
from dataclasses import dataclass
from typing import Any

from pagelend.cluster import Cluster

SAMPLE_S = 0.2


@dataclass(frozen=True)
class DiskUse:
    """98% of the bytes were read between `from_s` and `until_s`."""

    reads: int
    read_mb: float
    written_mb: float
    from_s: float
    until_s: float


def watch_disk(cluster: Cluster, end: Future[Any]) -> DiskUse:
    """Returns when `end` is done."""
    began = time.monotonic()
    samples = [(0.0, cluster.nodes()[0]["disk"])]
    while not end.done():
        wait([end], SAMPLE_S)
        if disk := cluster.nodes()[0].get("disk"):
            samples.append((time.monotonic() - began, disk))
    first, last = samples[0][1], samples[-1][1]
    reads, read, written = (last[n] - first[n] for n in ("reads", "read_bytes", "written_bytes"))

    def time_of(share: float) -> float:
        return next(
            at for at, disk in samples if disk["read_bytes"] - first["read_bytes"] >= share * read
        )

    return DiskUse(reads, read / 1e6, written / 1e6, time_of(0.01), time_of(0.99))
