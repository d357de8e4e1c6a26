"""A queue of kraken2 jobs on ever more owners, and lenders that have room for one job each."""

import argparse
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from pathlib import Path
from queue import SimpleQueue

from harness import proc
from harness.cache import BUILD
from harness.cluster import local_cluster
from harness.jobs import Job, Kraken2
from harness.running import Outcome, RunningJob


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--owners", type=int, nargs="+", default=[2, 3, 4])
    parser.add_argument("--jobs", type=int, default=12)
    parser.add_argument("--lenders", type=int, default=2)
    parser.add_argument("--scale", type=float, default=1.0, help="of each job's reads")
    parser.add_argument("--runs", type=int, default=1, help="for each build")
    parser.add_argument(
        "--pagelend",
        type=lambda text: Path(text).resolve(),
        nargs="+",
        default=[BUILD / "pagelend"],
        metavar="PROGRAM",
        help="the builds to alternate (default: this checkout's)",
    )


def work_through(
    program: Path, owners: int, lenders: int, queue: list[Job]
) -> tuple[float, list[Outcome]]:
    free: SimpleQueue[int] = SimpleQueue()
    for node in range(owners):
        free.put(node)
    with local_cluster(program, owners + lenders) as cluster:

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
    queue: list[Job] = [Kraken2(seed, options.scale) for seed in range(options.jobs)]
    for job in queue:
        job.plain()
    for owners, program in product(options.owners * options.runs, options.pagelend):
        cpu_s = proc.machine_cpu_s()
        seconds, done = work_through(program, owners, options.lenders, queue)
        print(
            f"{program}, {owners} owners: last finish {seconds:.1f} s,",
            f"{3600 * len(done) / seconds:.0f} jobs an hour,",
            f"{sum(job.report['faults']['disk'] for job in done):,} pages from disk,",
            f"{proc.machine_cpu_s() - cpu_s:.0f} s of the machine's CPU\n  jobs, s:",
            *(f"{job.wall_s:.1f}" for job in done),
            flush=True,
        )
