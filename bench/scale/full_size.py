"""A job of 1.4 times its node, on nodes of growing size, through each kind of outage."""

import mmap
import subprocess
import sys
import tempfile
import time
from argparse import Namespace
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from harness import proc
from harness.cache import BUILD
from harness.cluster import local_cluster, resize, restart_with
from outages import GROWER, PAGE
from pagelend.cluster import Cluster

LENDERS = 12
LENDERS_IN_A_NODE = 12
SECONDS = 10


class Watched:
    """`pagelend-watched` on node 0."""

    FILLED, READS, LONGEST, WORDS = 0, 1, 2, 8

    def __init__(self, cluster: Cluster, mib: int, threads: int) -> None:
        self._file = tempfile.NamedTemporaryFile(dir="/dev/shm")  # No write-back holds it up.
        self._file.truncate(8 * self.WORDS * threads)
        self._words = memoryview(mmap.mmap(self._file.fileno(), 0)).cast("Q")
        self._run = subprocess.Popen(
            cluster.job(0, [BUILD / "pagelend-watched", mib, threads, self._file.name])
        )

    def total(self, field: int) -> int:
        if self._run.poll() is not None:
            raise RuntimeError(f"the job exited with {self._run.returncode}")
        return sum(self._words[field :: self.WORDS])

    def take_longest_ms(self) -> float:
        longest = max(self._words[self.LONGEST :: self.WORDS])
        for at in range(self.LONGEST, len(self._words), self.WORDS):
            self._words[at] = 0
        return longest / 1000

    def speed(self, seconds: float) -> float:
        began, before = time.monotonic(), self.total(self.READS)
        time.sleep(seconds)
        return (self.total(self.READS) - before) / (time.monotonic() - began)


def outgrow(job: Watched) -> None:
    began = moved = time.monotonic()
    filled, still = 0, (0.0, 0)
    while not job.total(job.READS):
        time.sleep(0.002)
        if not filled or job.total(job.FILLED) > filled:
            still = max(still, (time.monotonic() - moved, filled))
            filled, moved = job.total(job.FILLED), time.monotonic()
    print(
        f"  filled in {time.monotonic() - began:.1f} s. All threads stood still for at most",
        f"{1000 * still[0]:.0f} ms, at {still[1] * PAGE >> 20} MiB,",
        f"and one for {job.take_longest_ms():.0f} ms",
    )


def settle(cluster: Cluster, job: Watched) -> None:
    """Waits until the heap has been written and lent, so that the disk rests."""

    def moved() -> int:
        disk = cluster.nodes()[0]["disk"]
        return int(disk["written_bytes"] + disk["read_bytes"])

    speeds, before = [], -(1 << 30)
    while (now := moved()) > before + (8 << 20):
        speeds.append(job.speed(4))
        before = now
    print(f"  settled in {4 * len(speeds)} s, with reads a second of", [round(s) for s in speeds])


def costs(cluster: Cluster, job: Watched) -> None:
    before = cluster.nodes()
    groups = [[before[0]["pid"]], [node["pid"] for node in before[1:]]]
    spent = [proc.own_cpu_s(group) for group in groups]
    job.take_longest_ms()
    speed = job.speed(SECONDS)
    owner, lenders = (proc.own_cpu_s(group) - then for group, then in zip(groups, spent))
    after = cluster.nodes()[0]
    faults = after["faults"]["remote"] - before[0]["faults"]["remote"]
    pages = after["owner"]["fetched_remote"] - before[0]["owner"]["fetched_remote"]
    waited_s = after["waits"]["sum_s"] - before[0]["waits"]["sum_s"]
    status = proc.sizes(after["pid"], "status")
    print(
        f"  {speed:,.0f} reads and {pages / SECONDS:,.0f} pages a second.",
        f"A fault waits {1e6 * waited_s / faults:.0f} us, {job.take_longest_ms():.0f} ms at most.",
        f"CPU a page: owner {1e6 * owner / pages:.1f} us, lenders {1e6 * lenders / pages:.1f} us.",
        f"The daemon has {status['RssAnon'] + status['RssShmem'] >> 20} MiB",
    )


def disturb(cluster: Cluster, job: Watched, mib: int, lender_mib: int) -> None:
    def watch(
        name: str,
        event: Callable[[], object],
        first: Callable[[], object] = lambda: None,
        step_s: float = 1,
    ) -> None:
        """Gives the job's speed in each step from the event's start."""
        usual = job.speed(3)
        first()
        before = cluster.nodes()[0] if name != "restart" else None
        job.take_longest_ms()
        with ThreadPoolExecutor(1) as thread:
            happening = thread.submit(event)
            shares = [f"{job.speed(step_s) / usual:.0%}" for _ in range(round(SECONDS / step_s))]
            happening.result()
        after = cluster.nodes()[0]
        read, faults = (
            after[group][key] - (before[group][key] if before else 0)
            for group, key in (("disk", "read_bytes"), ("faults", "disk"))
        )
        print(
            f"  {name}, each {step_s} s: {' '.join(shares)}.",
            f"Longest wait {job.take_longest_ms():.0f} ms.",
            f"From disk: {faults} faults, {read >> 20} MiB",
        )

    def start_jobs() -> None:
        for node in range(1, 1 + LENDERS // 3):
            command = cluster.job(node, [sys.executable, "-c", GROWER, lender_mib * 9 // 10])
            growers.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE))

    def cut() -> None:
        cluster.partition([0])
        time.sleep(6)

    fullest = max(cluster.nodes(), key=lambda node: node["hosted_bytes"])
    watch(f"death with {fullest['hosted_bytes'] >> 20} MiB", lambda: cluster.kill(fullest["id"]))
    cluster.restart(fullest["id"])
    settle(cluster, job)
    watch("link back after 6 s", cluster.heal, first=cut)
    settle(cluster, job)
    watch(
        "restart", lambda: restart_with(cluster, 0, mib << 20), lambda: cluster.kill_daemon(0), 0.25
    )
    settle(cluster, job)
    with ExitStack() as growers:
        watch("reclaim", start_jobs)


def main(options: Namespace) -> None:
    for mib in options.mib:
        print(f"A node of {mib} MiB", flush=True)
        lender_mib = round(mib * (options.times - 1) / 0.4) // LENDERS_IN_A_NODE
        settings = {"memory": f"{lender_mib}M", "epoch": "2s"}
        with local_cluster(options.pagelend, 1 + LENDERS, **settings) as cluster:
            resize(cluster, 0, mib << 20)
            time.sleep(4)
            job = Watched(cluster, round(options.times * mib), options.threads)
            outgrow(job)
            settle(cluster, job)
            costs(cluster, job)
            disturb(cluster, job, mib, lender_mib)
