"""Rows that fill the path of a page: one owner's, one lender's and the link's."""

import json
import select
import subprocess
import time
from argparse import Namespace
from collections.abc import Sequence
from contextlib import AbstractContextManager, ExitStack
from dataclasses import dataclass
from typing import Any

from pagelend.cluster import Cluster, Word

from harness import proc
from harness.cache import BUILD
from harness.cluster import local_cluster, resize
from harness.histogram import quantile

from . import patterns
from .figure import Figures
from .patterns import LINK_MB_S, PAGE_BYTES, REMOTE_US

FAST_SITE = {"link_speed": "100", "net_delay": "40us", "disk": "nvme"}
OWNER_MIB = 512


@dataclass(frozen=True)
class Flow:
    """What one node did while all of the walks were measuring, and what each walk reported."""

    pages_a_second: float
    daemon_cores: float
    loop_cores: float
    walks: list[dict[str, Any]]

    def figures(self, label: str) -> Figures:
        yield f"Gb/s{label}", self.pages_a_second * PAGE_BYTES * 8e-9
        yield f"daemon's CPU us a page{label}", 1e6 * self.daemon_cores / self.pages_a_second
        yield f"loop's CPU us a page{label}", 1e6 * self.loop_cores / self.pages_a_second


def flow(cluster: Cluster, jobs: Sequence[int], walk: Sequence[Word], node: int) -> Flow:
    """Runs the walk on each node of `jobs`. All pages must pass `node`, as owner or lender. Owners
    count them, so that one that was asked for twice counts once."""
    daemon = cluster.daemon(node)

    def clocks() -> list[float]:
        pages = sum(each["owner"]["fetched_remote"] for each in cluster.nodes())
        cpu_s = [proc.own_cpu_s([daemon]), proc.main_thread_cpu_s(daemon)]
        return [time.monotonic(), pages, *cpu_s]

    with ExitStack() as stack:
        commands = (cluster.job(each, [BUILD / "pagelend-access", *walk]) for each in jobs)
        runs = [stack.enter_context(subprocess.Popen(c, stdout=subprocess.PIPE)) for c in commands]
        outputs = [run.stdout for run in runs if run.stdout]
        for output in outputs:
            output.readline()
        before = clocks()
        select.select(outputs, [], [])
        seconds, *amounts = (late - early for late, early in zip(clocks(), before, strict=True))
        lines = [output.readline() for output in outputs]
    if any(run.returncode != 0 for run in runs):
        raise RuntimeError(f"the walks exited with {[run.returncode for run in runs]}")
    if seconds < 1:
        raise RuntimeError("the walks ran together for under a second: give more --seconds")
    pages, daemon_cores, loop_cores = (amount / seconds for amount in amounts)
    return Flow(pages, daemon_cores, loop_cores, [json.loads(line) for line in lines])


def fast_site(options: Namespace, nodes: int, mib: int) -> AbstractContextManager[Cluster]:
    """Its nodes borrow even where their disks are quicker."""
    return local_cluster(options.pagelend, nodes, memory=f"{mib}M", always_borrow=True, **FAST_SITE)


def received(options: Namespace, jobs: int, pattern: str, threads: int) -> Flow:
    """At a fast site, on data of 2.5 times the node."""
    walk: list[Word] = [pattern, OWNER_MIB * 5 // 2 // jobs, threads, options.seconds]
    with fast_site(options, 9, OWNER_MIB) as cluster:
        return flow(cluster, [0] * jobs, walk, 0)


def owner(options: Namespace) -> Figures:
    yield from received(options, 1, "sequential", 1).figures(", one scan")
    yield from received(options, 4, "sequential", 1).figures(", four scans")
    yield from received(options, 1, "random", 64).figures(", 64 threads")


def against_disk(options: Namespace) -> Figures:
    """32 threads read 2.5 times their node at a fast site, with lending and without."""
    for pattern in ("random", "probes"):
        mib = OWNER_MIB * 5 // 2
        program: list[Word] = [BUILD / "pagelend-access", pattern, mib, 32, options.seconds]
        rates = {}
        for lend in ("on", "off"):
            site = {**FAST_SITE, "memory": f"{OWNER_MIB}M", "lend": lend}
            with local_cluster(options.pagelend, 9, **site) as cluster:
                rates[lend] = patterns.walk(cluster.job(0, program), mib).pages_a_second
            yield f"{pattern} reads/s, lend {lend}", rates[lend]
        yield f"{pattern}, times as quick", rates["on"] / rates["off"]


def lender(options: Namespace) -> Figures:
    """Eight owners scan four times their memory at a fast site, and only one node lends."""
    owners, mib = range(8), 64
    with fast_site(options, len(owners) + 1, mib) as cluster:
        resize(cluster, len(owners), 4 << 30)
        for node in owners:
            cluster.call("drain", *cluster.target(node))
        walk: list[Word] = ["sequential", 4 * mib, 1, options.seconds]
        yield from flow(cluster, owners, walk, len(owners)).figures("")


def ahead(options: Namespace) -> Figures:
    """Scattered reads that scouts can foresee, by 8 threads, under the test conditions."""
    with local_cluster(options.pagelend, 9, memory=f"{OWNER_MIB}M") as cluster:
        yield from flow(cluster, [0], ["probes", 2 * OWNER_MIB, 8, options.seconds], 0).figures("")


def link(options: Namespace) -> Figures:
    """Dependent reads by 64 threads over twice the node, under the test conditions."""
    with local_cluster(options.pagelend, 9, memory=f"{OWNER_MIB}M") as cluster:
        done = flow(cluster, [0], ["random", 2 * OWNER_MIB, 64, options.seconds], 0)
    (walk,) = done.walks
    # Half of the reads must miss, and missing more earns nothing.
    misses_a_second = sum(walk["accesses_by_us"]) / 2 / walk["seconds"]
    yield "% of the link", 100 * misses_a_second * PAGE_BYTES / 1e6 / LINK_MB_S
    waits = {us + 1: count for us, count in enumerate(walk["accesses_by_us"]) if us >= REMOTE_US}
    for name, share in {"median": 0.5, "p99": 0.99}.items():
        yield f"{name} us", quantile(waits, share)
    late = sum(count for us, count in waits.items() if us > 1000)
    yield "% of waits over 1 ms", 100 * late / sum(waits.values())
    yield from done.figures("")
