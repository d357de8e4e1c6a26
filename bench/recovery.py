"""A job of 2.5 times a node of gigabytes, while its lenders die, restart or get jobs themselves."""

import argparse
import contextlib
import mmap
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

from harness.cache import BUILD
from harness.cluster import local_cluster, resize
from outages import GROWER, PAGE, total
from pagelend.cluster import Cluster, wait_for

NODES, RACKS, THREADS = 16, 8, 32
# Each thread of pagelend-watched has this many words, of which these two are read.
GAUGE_WORDS, READS, LONGEST_US = 8, 1, 2


@dataclass
class Site:
    cluster: Cluster
    lender_mib: int
    stack: contextlib.ExitStack


def lose_power(site: Site, nodes: range) -> None:
    site.cluster.kill(*nodes)
    site.cluster.restart(*nodes)


def die(site: Site, nodes: range) -> None:
    site.cluster.kill(*nodes)


def restart_in_turn(site: Site, nodes: range) -> None:
    for node in nodes:
        site.cluster.kill_daemon(node, signal.SIGTERM)
        site.cluster.restart(node)
        time.sleep(2)


def start_jobs(site: Site, nodes: range) -> None:
    for node in nodes:
        grower = site.cluster.job(node, [sys.executable, "-c", GROWER, site.lender_mib * 9 // 10])
        site.stack.enter_context(subprocess.Popen(grower, stdin=subprocess.PIPE))
        time.sleep(2)


# What happens, to which lenders, and for how many seconds the job is then watched.
CASES: dict[str, tuple[Callable[[Site, range], None], range, int]] = {
    "third": (lose_power, range(2, NODES, 3), 25),
    "rack": (die, range(NODES - 2, NODES), 10),
    "two-deaths": (die, range(5, NODES, 6), 10),
    "restarts": (restart_in_turn, range(1, NODES), 38),
    "reclaim": (start_jobs, range(2, NODES, 3), 20),
}


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--node-mib", type=int, default=2048, help="of the job's node")
    parser.add_argument("--load", type=int, default=62, help="percent of the lenders' memory")
    parser.add_argument("--settle", type=int, default=20, help="seconds before the event")


@dataclass
class Look:
    at: float
    reads: int
    longest_ms: int
    nodes: list[Any]

    def gain(self, earlier: "Look", group: str, key: str) -> int:
        return int(self.nodes[0][group][key] - earlier.nodes[0][group][key])


@contextlib.contextmanager
def watched_reads(run: list[str], mib: int) -> Iterator[Callable[[], tuple[float, int, int]]]:
    """Starts the job by the words `run`. Gives the first three fields of a Look when asked."""
    with tempfile.NamedTemporaryFile() as file:
        file.truncate(THREADS * GAUGE_WORDS * 8)
        gauges = memoryview(mmap.mmap(file.fileno(), 0)).cast("Q")
        job = subprocess.Popen(
            [*run, BUILD / "pagelend-watched", str(mib), str(THREADS), file.name]
        )

        def look() -> tuple[float, int, int]:
            if job.poll() is not None:
                raise RuntimeError(f"the job exited with {job.returncode}")
            at, reads = time.monotonic(), sum(gauges[READS::GAUGE_WORDS])
            longest_us = max(gauges[LONGEST_US::GAUGE_WORDS])
            for thread in range(THREADS):
                gauges[thread * GAUGE_WORDS + LONGEST_US] = 0
            return at, reads, longest_us // 1000

        try:
            wait_for(lambda: job.poll() is not None or gauges[READS], "the heap to be filled", 900)
            yield look
        finally:
            job.terminate()
            job.wait()


def watch(look: Callable[[], Look], seconds: int) -> list[Look]:
    looks = [look()]
    while looks[-1].at < looks[0].at + seconds:
        time.sleep(max(looks[-1].at + 1 - time.monotonic(), 0))
        looks.append(look())
    return looks


def rate(first: Look, last: Look) -> float:
    return (last.reads - first.reads) / (last.at - first.at)


def show(name: str, hit: range, usual: float, looks: list[Look]) -> None:
    first, last = looks[0], looks[-1]
    held = total([first.nodes[node] for node in hit], "hosted_bytes")
    print(
        f"{name}: {rate(first, last) / usual:.0%} of {usual:,.0f} reads a second.",
        f"Of {held >> 20} MiB, {last.gain(first, 'owner', 'fetched_disk') * PAGE / held:.1%} came",
        f"from disk and {last.gain(first, 'owner', 'moved') * PAGE / held:.0%} changed hands.",
        f"The longest read took {max(each.longest_ms for each in looks[1:])} ms. Each second:",
    )
    rows: dict[str, Callable[[Look, Look], float]] = {
        "% of the rate": lambda a, b: 100 * rate(a, b) * (b.at - a.at) / usual,
        "MB changed hands": lambda a, b: b.gain(a, "owner", "moved") * PAGE / 1e6,
        "MB of pages from disk": lambda a, b: b.gain(a, "owner", "fetched_disk") * PAGE / 1e6,
        "MB read, with gaps": lambda a, b: b.gain(a, "disk", "read_bytes") / 1e6,
        "MB without a place": lambda a, b: b.gain(a, "owner", "not_placed") * PAGE / 1e6,
        "late fetches": lambda a, b: b.gain(a, "owner", "hedged"),
        "disk requests": lambda a, b: b.gain(a, "disk", "reads"),
    }
    for title, amount in rows.items():
        cells = (f"{amount(a, b) / (b.at - a.at):3.0f}" for a, b in zip(looks, looks[1:]))
        print(f"  {title:22}", *cells, flush=True)


def trial(name: str, options: argparse.Namespace) -> None:
    event, hit, seconds = CASES[name]
    job_mib = options.node_mib * 5 // 2
    lender_mib = (job_mib - options.node_mib) * 100 // options.load // (NODES - 1)
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(
            local_cluster(options.pagelend, NODES, memory=f"{lender_mib}M", epoch="2s", racks=RACKS)
        )
        resize(cluster, 0, options.node_mib << 20)
        time.sleep(4)
        read = stack.enter_context(watched_reads(cluster.job(0, []), job_mib))

        def look() -> Look:
            return Look(*read(), cluster.nodes())

        time.sleep(options.settle)
        calm = watch(look, 5)
        with ThreadPoolExecutor() as thread:
            happened = thread.submit(event, Site(cluster, lender_mib, stack), hit)
            looks = [calm[-1], *watch(look, seconds)[1:]]
            happened.result()
    show(name, hit, rate(calm[0], calm[-1]), looks)


def main(options: argparse.Namespace) -> None:
    for name in options.cases:
        trial(name, options)
