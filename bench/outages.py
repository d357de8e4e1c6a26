"""Jobs' speed in each second while lenders take their memory back, die or fall behind."""

import argparse
import contextlib
import subprocess
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

from harness.cache import BUILD
from harness.cluster import local_cluster, resize
from pagelend.cluster import Cluster, Word

PAGE = 8192
# Takes its memory at half the speed of a 10 Gb/s link, and keeps it until its input ends.
GROWER = """
import mmap, sys, time
heap, began = mmap.mmap(-1, int(sys.argv[1]) << 20, flags=mmap.MAP_PRIVATE), time.monotonic()
while heap.tell() < len(heap):
    heap.write(b"x" * (1 << 20))
    time.sleep(max(began + heap.tell() / 625e6 - time.monotonic(), 0))
sys.stdin.read()
"""


@dataclass
class Site:
    """Sizes are in MiB. The owners come first, and the last `hit` lenders are disturbed."""

    owners: int
    own: int
    job: int
    lenders: int
    lender: int
    hit: int
    options: dict[str, Word] = field(default_factory=dict)


def start_jobs(cluster: Cluster, site: Site, hit: range, stack: contextlib.ExitStack) -> None:
    for node in hit:
        command = cluster.job(node, [sys.executable, "-c", GROWER, site.lender * 9 // 10])
        stack.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE))


def announce(cluster: Cluster, site: Site, hit: range, _: contextlib.ExitStack) -> None:
    for node in hit:
        cluster.call("expect", *cluster.target(node), "next", "--memory", f"{site.lender}M")


def kill(cluster: Cluster, _site: Site, hit: range, _: contextlib.ExitStack) -> None:
    cluster.kill(*hit)


def delay(cluster: Cluster, _site: Site, hit: range, _: contextlib.ExitStack) -> None:
    cluster.fault(*hit, delay="2ms")


Event = Callable[[Cluster, Site, range, contextlib.ExitStack], None]
CASES: dict[str, tuple[Site, Event]] = {
    "reclaim": (Site(1, 512, 1536, 9, 512, 3), start_jobs),
    "announced": (Site(1, 512, 1536, 9, 512, 3), announce),
    "far": (Site(1, 512, 716, 10, 512, 2), delay),
    # In these, the jobs need 69% of idle memory.
    "rack": (Site(2, 1024, 1707, 10, 208, 2, {"racks": 6}), kill),
    "one-death": (Site(2, 1024, 1707, 10, 208, 1), kill),
    "two-deaths": (Site(2, 1024, 1707, 10, 208, 2), kill),
}


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--before", type=int, default=10, help="seconds before the event")
    parser.add_argument("--after", type=int, default=6, help="seconds after it")


def total(nodes: list[Any], group: str, *keys: str) -> int:
    values = (node[group] for node in nodes if node["up"])
    return sum(sum(value[key] for key in keys) if keys else value for value in values)


def trial(name: str, options: argparse.Namespace) -> None:
    site, event = CASES[name]
    size = site.owners + site.lenders
    hit = range(size - site.hit, size)
    settings: dict[str, Word] = {"memory": f"{site.lender}M", "epoch": "2s", **site.options}
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(local_cluster(options.pagelend, size, **settings))
        for node in range(site.owners):
            resize(cluster, node, site.own << 20)
        time.sleep(2)
        lasting = options.before + options.after + 2
        reader = [BUILD / "pagelend-access", "random", site.job, 8 // site.owners, lasting]
        jobs = [
            subprocess.Popen(cluster.job(node, list(map(str, reader))), stdout=subprocess.PIPE)
            for node in range(site.owners)
        ]
        for job in jobs:
            assert job.stdout
            job.stdout.readline()

        def look() -> tuple[float, list[Any]]:
            return time.monotonic(), cluster.nodes()

        looks = []
        for second in range(options.before + options.after + 1):
            looks.append(look())
            if second == options.before:
                event(cluster, site, hit, stack)
            time.sleep(max(looks[-1][0] + 1 - time.monotonic(), 0))
        for job in jobs:
            job.communicate()
            if job.returncode != 0:
                raise RuntimeError(f"a job exited with {job.returncode}")

    # Reads are uniform and cannot be foreseen, so a fixed part of them are faults.
    faults = [(at, total(nodes[: site.owners], "faults", "remote", "disk")) for at, nodes in looks]
    rates = [(b - a) / (end - start) for (start, a), (end, b) in zip(faults, faults[1:])]
    usual = sum(rates[: options.before][-2:]) / 2
    before, last = looks[options.before][1], looks[-1][1]
    held = total(before[hit.start :], "hosted_bytes")
    read = PAGE * (total(last, "owner", "fetched_disk") - total(before, "owner", "fetched_disk"))
    left = total(looks[options.before + 1][1][hit.start :], "hosted_bytes")
    print(
        f"{name}: {usual:,.0f} faults a second, then",
        *(f"{rate / usual:.0%}" for rate in rates[options.before :]),
        f"of that. Of {held >> 20} MiB, {left / held:.0%} were still there after a second,",
        f"and {read / held:.1%} came from disk.",
        flush=True,
    )


def main(options: argparse.Namespace) -> None:
    for name in options.cases:
        trial(name, options)
