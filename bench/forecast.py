"""Runs each job on nodes of several sizes, and holds one run's forecast against the rest."""

import argparse
import json
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path

from harness.cluster import local_cluster
from harness.jobs import Bwa, Job, Kraken2, Kraken2Mapped, Megahit, Minimap2
from harness.running import Outcome, RunningJob

KINDS: list[type[Job]] = [Kraken2, Kraken2Mapped, Bwa, Minimap2, Megahit]
JOBS = {kind.program: kind for kind in KINDS}


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("programs", nargs="+", choices=JOBS, help="they run side by side")
    parser.add_argument(
        "--memory",
        type=int,
        nargs="+",
        default=[64, 48, 80, 96, 512],
        help="of the nodes, in MiB. The first run makes the forecast",
    )
    parser.add_argument("--scale", type=float, default=1.0, help="of each job's reads")
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--reports", type=Path, help="a folder to keep them in")


def forecast_s(done: Outcome, memory_bytes: int) -> float:
    curve = [(point["memory_bytes"], point["wall_s"]) for point in done.report["forecast"]]
    for (less, slower), (more, quicker) in pairwise(curve):
        if memory_bytes < more:
            return float(slower + (quicker - slower) * (memory_bytes - less) / (more - less))
    return float(curve[-1][1]) if curve else done.wall_s


def main(options: argparse.Namespace) -> None:
    def run(job: Job, megabytes: int) -> Outcome:
        with local_cluster(options.pagelend, 2 + 512 // megabytes, memory=f"{megabytes}M") as nodes:
            done = RunningJob(nodes, 0, job).finish()
        if options.reports:
            (options.reports / f"{job.name}.{megabytes}.json").write_text(json.dumps(done.report))
        return done

    def compare(job: Job) -> str:
        runs = [run(job, megabytes) for megabytes in options.memory]
        lines = [job.name]
        for megabytes, done in zip(options.memory, runs):
            said = forecast_s(runs[0], megabytes << 20)
            error = said / done.wall_s - 1
            lines += [f"  {megabytes} MiB: {done.wall_s:.2f} s, forecast {said:.2f} ({error:+.0%})"]
        return "\n".join(lines)

    jobs = [JOBS[name](1, options.scale, options.threads) for name in options.programs]
    with ThreadPoolExecutor(len(jobs)) as threads:
        print(*threads.map(compare, jobs), sep="\n")
