"""Rows that run pagelend-access, a checked walk over data that cannot be compressed."""

import json
import os
import subprocess
from argparse import Namespace
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from statistics import mean

from pagelend.cluster import Word

from harness import proc
from harness.cache import BUILD
from harness.cluster import daemons, local_cluster
from harness.histogram import quantile

from .figure import Figures

NODE_MIB = 64
PAGE_BYTES = 8192
RANDOM_MIB = 90
LINK_MB_S = 1250
DISK_MB_S = 200
LARGE_NODE_MIB = 2048
REMOTE_US = 100  # No reply comes sooner than 150 us, so a quicker access was not remote.


@dataclass(frozen=True)
class Walk:
    mib: int
    seconds: float
    cpu_s: float
    accesses_by_us: list[int]
    machine_cores: float  # How many were busy meanwhile.

    @property
    def pages_a_second(self) -> float:
        return sum(self.accesses_by_us) / self.seconds

    @property
    def waits_a_second(self) -> float:
        return sum(self.accesses_by_us[REMOTE_US:]) / self.seconds

    @property
    def misses_a_second(self) -> float:
        """Those that no pager can avoid, so that missing more earns nothing."""
        return self.pages_a_second * (1 - NODE_MIB / self.mib)


def walk(command: Sequence[object], mib: int, servers: Sequence[int] = ()) -> Walk:
    """The CPU time includes what the servers used while the program was measuring."""
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout
        process.stdout.readline()
        before, machine_before = proc.cpu_s(servers), proc.machine_cpu_s()
        line = process.stdout.readline()
        servers_s, machine_s = proc.cpu_s(servers) - before, proc.machine_cpu_s() - machine_before
    if process.returncode != 0:
        raise RuntimeError(f"{command[0]} exited with {process.returncode}")
    result = json.loads(line)
    seconds = result["seconds"]
    cpu_s = result["cpu_s"] + servers_s
    return Walk(mib, seconds, cpu_s, result["accesses_by_us"], machine_s / seconds)


def cost_of_waits(walks: Sequence[Walk], label: str = "") -> Figures:
    """For walks that ran at the same time."""
    waits = sum(done.waits_a_second for done in walks)
    yield f"% of reads that waited{label}", 100 * waits / sum(done.pages_a_second for done in walks)
    yield f"machine's CPU us a wait{label}", 1e6 * mean(w.machine_cores for w in walks) / waits


def paged_walk(
    options: Namespace, pattern: str, mib: int, threads: int = 1, nodes: int = 9, **conditions: str
) -> Walk:
    with local_cluster(options.pagelend, nodes, **conditions) as cluster:
        program = [BUILD / "pagelend-access", pattern, mib, threads, options.seconds]
        return walk(cluster.job(0, program), mib, sum(daemons(cluster), []))


def faults(options: Namespace) -> Figures:
    """Uniform random reads with no injected delay. The peer's CPU is its owner's side alone."""
    for threads in (1, 4, 16):
        walks = {"": paged_walk(options, "random", RANDOM_MIB, threads, net_delay="0")}
        if options.peer:
            peer = [options.peer, "random", RANDOM_MIB, threads, options.seconds]
            walks["peer's "] = walk(peer, RANDOM_MIB)
        for whose, done in walks.items():
            yield f"{whose}faults/s, {threads} threads", done.misses_a_second
            cpu_us = 1e6 * done.cpu_s / (done.misses_a_second * done.seconds)
            yield f"{whose}CPU us a fault, {threads} threads", cpu_us


def threads(options: Namespace) -> Figures:
    """Dependent reads on a large node, without the time that filling the heap takes."""
    mib = LARGE_NODE_MIB * 7 // 5
    for count in (8, 32):
        done = paged_walk(options, "random", mib, count, memory=f"{LARGE_NODE_MIB}M")
        yield f"faults/s, {count} threads", done.pages_a_second * (1 - LARGE_NODE_MIB / mib)
        yield from cost_of_waits([done], f", {count} threads")


def crowded(options: Namespace) -> Figures:
    """Dependent, skewed reads by a job of four threads for each core."""
    jobs = len(os.sched_getaffinity(0))
    program: list[Word] = [BUILD / "pagelend-access", "random", RANDOM_MIB, 4, options.seconds]
    program.append("skewed")
    with local_cluster(options.pagelend, 3 * jobs) as cluster, ThreadPoolExecutor(jobs) as pool:
        commands = [cluster.job(node, program) for node in range(jobs)]
        walks = list(pool.map(lambda command: walk(command, RANDOM_MIB), commands))
    yield "reads/s", sum(done.pages_a_second for done in walks)
    yield from cost_of_waits(walks)


def latency(options: Namespace) -> Figures:
    """A remote fault as the job's own clock sees it."""
    done = paged_walk(options, "random", RANDOM_MIB)
    waits = {us + 1: count for us, count in enumerate(done.accesses_by_us) if us >= REMOTE_US}
    for name, share in {"median": 0.5, "p99": 0.99, "p99.9": 0.999}.items():
        yield f"{name} us", quantile(waits, share)
    yield "faults/s", done.misses_a_second


def sequential(options: Namespace) -> Figures:
    done = paged_walk(options, "sequential", 8 * NODE_MIB, nodes=17)
    mb_s = done.misses_a_second * PAGE_BYTES / 1e6
    yield "MB/s from lenders", mb_s
    yield "% of the link", 100 * mb_s / LINK_MB_S


def rewrite(options: Namespace) -> Figures:
    mb_s = paged_walk(options, "rewrite", 2 * NODE_MIB).pages_a_second * PAGE_BYTES / 1e6
    yield "MB/s", mb_s
    yield "% of the disk", 100 * mb_s / DISK_MB_S
