"""A queue of kraken2 jobs on ever more owners, and two lenders that have room for two of them."""

import argparse
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from queue import SimpleQueue

from harness.cluster import local_cluster
from harness.jobs import Job, Kraken2
from harness.running import Outcome, RunningJob

LENDERS = 2


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--owners", type=int, nargs="+", default=[2, 3, 4])
    parser.add_argument("--jobs", type=int, default=12)


def work_through(program: Path, owners: int, queue: list[Job]) -> tuple[float, list[Outcome]]:
    free: SimpleQueue[int] = SimpleQueue()
    for node in range(owners):
        free.put(node)
    with local_cluster(program, owners + LENDERS) as cluster:

        def run(job: Job) -> Outcome:
            node = free.get()
            try:
                return RunningJob(cluster, node, job).finish()
            finally:
                free.put(node)

        began = time.monotonic()
        with ThreadPoolExecutor(owners) as threads:
            done = list(threads.map(run, queue))
        return time.monotonic() - began, done


def main(options: argparse.Namespace) -> None:
    queue: list[Job] = [Kraken2(seed) for seed in range(options.jobs)]
    for job in queue:
        job.plain()
    for owners in options.owners:
        seconds, done = work_through(options.pagelend, owners, queue)
        print(
            f"{owners} owners: last finish {seconds:.1f} s,",
            f"{3600 * len(done) / seconds:.0f} jobs an hour,",
            f"longest job {max(job.wall_s for job in done):.1f} s,",
            f"{sum(job.report['faults']['disk'] for job in done):,} pages from disk",
            flush=True,
        )
