"""Twelve real tools that overflow their node, without lines, against their time in RAM."""

import argparse
import os
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from statistics import geometric_mean, median

from harness.cluster import local_cluster
from harness.program import Ending, OutOfTime, Program
from harness.running import Outcome, RunningJob
from harness.sealing import sealed_indexes

from .catalogue import HALVES, Tool

TOOLS = {kind.program: kind for half in HALVES.values() for kind in half}
LENDERS = 8
THREADS = 8


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("tools", nargs="*", metavar="TOOL", help=", ".join([*HALVES, *TOOLS]))
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--seed", type=int, default=1, help="draws the reads")
    parser.add_argument("--cap", type=int, default=120, metavar="S", help="ends a longer run")
    parser.add_argument("--lend", default="on")
    parser.add_argument("--disk", default="hdd")
    parser.add_argument("--prepare", action="store_true", help="only make the inputs")


def in_ram(job: Tool) -> Ending:
    with tempfile.TemporaryDirectory(prefix="plain-") as work:
        ending = Program(job.command(job.index()), Path(work)).wait(job.name)
        if job.digest(Path(work)) != job.plain().digest:
            raise RuntimeError(f"two plain runs of {job.name} differ")
        return ending


def paged(job: Tool, index: Path | None, options: argparse.Namespace) -> Outcome | None:
    """From cold, on a cluster of its own. Returns nothing if it met the cap."""
    settings = {"memory": f"{job.node_mib}M", "lend": options.lend, "disk": options.disk}
    with local_cluster(options.pagelend, 1 + LENDERS, **settings) as cluster:
        try:
            return RunningJob(cluster, 0, job, index, options.cap, job.node_mib << 20).finish()
        except OutOfTime:
            return None


def measure(job: Tool, options: argparse.Namespace) -> tuple[float, bool]:
    """Prints the tool's row. Returns its slowdown, and whether that is only a lower bound."""
    with sealed_indexes(options.pagelend, [job]) as sealed:
        index = next(iter(sealed.values()), None)
        runs = [(in_ram(job), paged(job, index, options)) for _ in range(options.runs)]
    plain_s = median(plain.wall_s for plain, _ in runs)
    overflow = median(plain.peak_bytes for plain, _ in runs) / (job.node_mib << 20)
    times = [done.wall_s if done else options.cap for _, done in runs]
    capped = not all(done for _, done in runs)
    slowdown = median(times) / plain_s
    faults: dict[str, int] = next((done.report["faults"] for _, done in runs if done), {})
    print(
        f"{job.program:14} {job.node_mib:9} {overflow:6.2f} {plain_s:9.2f}",
        f"{median(times):.1f} ({min(times):.1f}-{max(times):.1f})".rjust(20),
        f"{'>' * capped}{slowdown:.1f}x".rjust(8),
        *(f"{faults.get(source, ''):>13}" for source in ("remote", "disk")),
        flush=True,
    )
    return slowdown, capped


def main(options: argparse.Namespace) -> None:
    if unknown := set(options.tools) - {*HALVES, *TOOLS}:
        raise RuntimeError(f"no such tool: {', '.join(sorted(unknown))}")
    names = options.tools or ["tuning"]
    kinds = [kind for name in names for kind in HALVES.get(name) or [TOOLS[name]]]
    jobs = [kind(options.seed, threads=THREADS) for kind in kinds]
    # In other processes, since a program's peak counts that of the process that started it.
    with ProcessPoolExecutor(max(1, len(os.sched_getaffinity(0)) // THREADS)) as makers:
        made = {job: makers.submit(job.plain) for job in jobs}
    if options.prepare:
        for each in made.values():
            each.result()
        return
    os.environ["PAGELEND_LINES"] = "off"
    print(
        f"{'Tool':14} node, MiB  needs in RAM, s {'paged, s':>20}   slower",
        "remote faults   disk faults",
    )
    results, failures = {}, []
    for job in jobs:
        try:
            made[job].result()
            results[type(job)] = measure(job, options)
        except Exception as error:  # The other tools still get their turn.
            print(f"{job.program:14} FAILED: {error}", flush=True)
            failures.append(job.program + " (WRONG ANSWER)" * ("WRONG ANSWER" in str(error)))
    for name, half in HALVES.items():
        if set(half) <= set(results):
            slowdowns, capped = zip(*(results[kind] for kind in half))
            over = "over " * any(capped)
            print(
                f"The {name} half: geometric mean {over}{geometric_mean(slowdowns):.1f}x,",
                f"worst {over}{max(slowdowns):.1f}x",
            )
    if failures:
        raise RuntimeError(", ".join(failures))
