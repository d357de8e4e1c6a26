"""Every node needs all of its memory. The same work with and without lending, alternately."""

import itertools
import threading
from argparse import Namespace
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from statistics import geometric_mean, median

from harness.cache import BUILD
from harness.cluster import local_cluster
from harness.running import RunningJob
from micro.patterns import walk
from night import mix, prepare
from pagelend.cluster import Cluster

from .spread import spread

REPEATS = 3
NODES = 5


def walks(pattern: str, sizes: list[int], cluster: Cluster, options: Namespace) -> list[float]:
    """Seconds an access, on each node."""

    def one(node: int) -> float:
        mib = sizes[node % len(sizes)]
        threads = 4 if pattern == "random" and mib > 64 else 1
        program = [BUILD / "pagelend-access", pattern, mib, threads, options.seconds]
        return 1 / walk(cluster.job(node, program), mib).pages_a_second

    with ThreadPoolExecutor(NODES) as threads:
        return list(threads.map(one, range(NODES)))


def programs(cluster: Cluster, _: Namespace) -> list[float]:
    """Seconds for the night's five programs, on each node. Each starts with another, and goes on
    until all have been through them, so that no node falls idle."""
    jobs = mix.SHORT.queue(1)[:NODES]
    prepare(jobs)
    through: list[int] = []
    over = threading.Event()

    def one(node: int) -> float:
        queue = itertools.islice(itertools.cycle(jobs), node, None)
        try:
            wall_s = sum(RunningJob(cluster, node, next(queue)).finish().wall_s for _ in jobs)
        finally:
            through.append(node)
            if len(through) == NODES:
                over.set()
        while not over.is_set():
            RunningJob(cluster, node, next(queue)).finish()
        return wall_s

    with ThreadPoolExecutor(NODES) as threads:
        return list(threads.map(one, range(NODES)))


ROWS: dict[str, Callable[[Cluster, Namespace], list[float]]] = {
    "random": partial(walks, "random", [90]),
    "sequential": partial(walks, "sequential", [128]),
    "rewrite": partial(walks, "rewrite", [128]),
    "scraps": partial(walks, "random", [90, 60]),  # Two nodes' jobs only just fit.
    "programs": programs,
}


def main(options: Namespace, rows: list[str], repeats: int) -> None:
    def run(row: str, lend: str) -> float:
        with local_cluster(options.pagelend, NODES, lend=lend) as cluster:
            return geometric_mean(ROWS[row](cluster, options))

    for row in rows:
        on, off = zip(*((run(row, "on"), run(row, "off")) for _ in range(repeats)))
        print(f"{row}: time against the median without lending")
        for name, times in {"lending:   ": on, "--lend off:": off}.items():
            print(f"  {name} {spread(times, [median(off)] * repeats)}", flush=True)
