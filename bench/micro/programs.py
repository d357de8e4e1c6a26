"""Rows that run real programs."""

import tempfile
import time
from argparse import Namespace
from collections.abc import Sequence
from pathlib import Path
from statistics import median

from harness.cluster import local_cluster
from harness.jobs import Bwa, FittingJob, Job, Kraken2, Kraken2Mapped, Minimap2
from harness.running import Outcome, RunningJob
from harness.sealing import sealed_copy

from .figure import Figures
from .timing import seconds


def alone(options: Namespace, job: Job, index: Path | None = None, **conditions: str) -> Outcome:
    """Runs the job with eight idle nodes beside it."""
    job.plain()
    with local_cluster(options.pagelend, 9, **conditions) as cluster:
        return RunningJob(cluster, 0, job, index, timeout_s=3 * 3600).finish()


def time_and_misses(options: Namespace, job: Job) -> Figures:
    """The report's counts include the pages that were read ahead."""
    done = alone(options, job)
    yield "plain s", job.plain().wall_s
    yield "misses", done.report["faults"]["remote"] + done.report["faults"]["disk"]
    yield "s", done.wall_s


def kraken2(options: Namespace) -> Figures:
    yield from time_and_misses(options, Kraken2())


def kraken2_mapped(options: Namespace) -> Figures:
    yield from time_and_misses(options, Kraken2Mapped())


def kraken2_without_lending(options: Namespace) -> Figures:
    """Takes about 20 minutes."""
    yield "s", alone(options, Kraken2(), lend="off").wall_s


def bwa(options: Namespace) -> Figures:
    yield from time_and_misses(options, Bwa())


def nvme(options: Namespace) -> Figures:
    for job in (Kraken2(), Bwa(), Minimap2()):
        for lend in ("on", "off"):
            yield f"{job.program} s, lend {lend}", alone(
                options, job, disk="nvme", lend=lend
            ).wall_s


def nvme_sealed(options: Namespace) -> Figures:
    jobs: list[Kraken2 | Bwa] = [Kraken2(), Bwa()]
    for job in jobs:
        with tempfile.TemporaryDirectory() as work:
            index = sealed_copy(options.pagelend, job.index(), Path(work))
            for lend in ("on", "off"):
                done = alone(options, job, index, disk="nvme", lend=lend)
                yield f"{job.program} s, lend {lend}", done.wall_s


def alternately(commands: Sequence[Sequence[object]], repeats: int) -> list[float]:
    """Each command's median seconds."""
    with tempfile.TemporaryDirectory() as work:
        times = [[seconds(*c, cwd=Path(work)) for c in commands] for _ in range(repeats)]
    return [median(column) for column in zip(*times)]


def fitting(options: Namespace) -> Figures:
    """What it costs to run a job that needs no paging."""
    job = FittingJob(scale=1.6)
    command = job.command(job.index())
    with local_cluster(options.pagelend, 2, disk="none") as cluster:
        plain_s, paged_s = alternately([command, cluster.job(0, command)], repeats=3)
        yield "plain s", plain_s
        yield "% slower than plain", 100 * (paged_s / plain_s - 1)
        plain_s, paged_s = alternately([["true"], cluster.job(0, ["true"])], repeats=101)
        yield "start-up ms", 1000 * (paged_s - plain_s)


def warm_index(options: Namespace) -> Figures:
    """kraken2 maps a sealed index that fits its node, and that has just been used."""
    job = Kraken2Mapped()
    with tempfile.TemporaryDirectory() as work:
        command = job.command(sealed_copy(options.pagelend, job.index(), Path(work)))
        with local_cluster(options.pagelend, 2, memory="512M") as cluster:
            plain_s, paged_s = alternately([command, cluster.job(0, command)], repeats=9)
    yield "plain s", plain_s
    yield "times a plain run", paged_s / plain_s


def sharing(options: Namespace) -> Figures:
    """40 bwa jobs read one sealed index into their heaps, with 80 idle nodes beside them."""
    jobs = [Bwa(seed) for seed in range(1, 41)]
    for job in jobs:
        job.plain()
    with tempfile.TemporaryDirectory() as work, local_cluster(options.pagelend, 120) as cluster:
        index = sealed_copy(options.pagelend, jobs[0].index(), Path(work))
        index_bytes = sum(file.stat().st_size for file in index.iterdir())
        began = time.monotonic()
        running = [RunningJob(cluster, node, job, index) for node, job in enumerate(jobs)]
        peak = 0
        while any(job.running() for job in running):
            peak = max(peak, sum(node["hosted_bytes"] for node in cluster.nodes()))
            time.sleep(0.5)
        yield "last finish s", time.monotonic() - began
        for each in running:
            each.finish()
    yield "peak lent memory, in indexes", peak / index_bytes
