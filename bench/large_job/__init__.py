"""One job of 1.4 times its node, on a cluster of its own, for each of several builds in turn."""

import argparse
import json
import re
from contextlib import ExitStack
from pathlib import Path

from harness import large_jobs
from harness.cache import BUILD
from harness.jobs import Job
from harness.sealing import sealed_indexes

from . import summary
from .failure import FAILURES
from .trial import Trial

COMMAND = "large-job"
KINDS: dict[str, type[large_jobs.LargeJob]] = {
    "kraken2": large_jobs.Kraken2,
    "kraken2-mapped": large_jobs.Kraken2Mapped,
    "minimap2": large_jobs.Minimap2,
    "bwa": large_jobs.Bwa,
    "megahit": large_jobs.Megahit,
    "random-writes": large_jobs.RandomWrites,
    "sparse-writes": large_jobs.SparseWrites,
    "dependent-reads": large_jobs.DependentReads,
    "look-ups": large_jobs.LookUps,
    "forked-look-ups": large_jobs.ForkedLookUps,
}
KRAKEN2_PAIRS = 200_000


def mebibytes(text: str) -> int:
    if not (size := re.fullmatch(r"([1-9]\d*)([MG])", text)):
        raise argparse.ArgumentTypeError("expected a size such as 512M or 2G")
    return int(size[1]) << (10 if size[2] == "G" else 0)


def positive(text: str) -> int:
    if int(text) < 1:
        raise argparse.ArgumentTypeError("expected 1 or more")
    return int(text)


def add_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("kind", choices=KINDS)
    add(
        "--pagelend",
        type=lambda text: Path(text).resolve(),
        nargs="+",
        default=[BUILD / "pagelend"],
        metavar="PROGRAM",
        help="the builds to alternate (default: this checkout's)",
    )
    add("--runs", type=positive, default=1, help="for each build (default 1)")
    add("--threads", type=positive, default=8, help="in all (default 8)")
    add("--pairs", "--steps", type=positive, metavar="N", help="the work, in all")
    add("--copies", type=positive, default=1, help="jobs that divide the threads, work and cap")
    add("--seed", type=int, default=1, help="draws the reads")
    add("--cold", action="store_true", help="do not load the index into the cluster first")
    add("--unsealed", action="store_true", help="use the index without a seal")
    add("--no-cap", action="store_true", help="run without a Slurm allocation")
    add("--memory", type=mebibytes, default=1024, metavar="SIZE", help="of a node (default 1G)")
    add("--sized-for", type=mebibytes, metavar="SIZE", help="use the index of a node of this size")
    add("--lenders", type=positive, default=8, help="(default 8)")
    add("--lend", choices=("on", "off"), default="on")
    add("--disk", choices=("hdd", "nvme", "none"), default="hdd")
    add("--net-delay", default="150us", metavar="TIME")
    add("--link-speed", type=positive, metavar="GBPS", help="(default 10)")
    add("--fail", choices=FAILURES, help="what befalls the fullest lender in the middle of the job")
    add("--victims", type=positive, default=1, help="how many lenders it befalls (default 1)")
    add("--at", type=float, metavar="S", help="when (default: halfway, by an undisturbed run)")
    add("--json", type=Path, metavar="FILE", help="also write the figures and every job's report")


def chosen_jobs(options: argparse.Namespace) -> list[Job]:
    kind, copies = KINDS[options.kind], options.copies
    usual = KRAKEN2_PAIRS if issubclass(kind, large_jobs.Kraken2) else kind.read_count
    scale = (options.pairs or usual) / copies / kind.read_count
    threads, node_mib = max(1, options.threads // copies), options.sized_for or options.memory
    return [kind(options.seed + n, scale, threads, node_mib=node_mib) for n in range(copies)]


def main(options: argparse.Namespace) -> None:
    jobs = chosen_jobs(options)
    for job in jobs:
        job.plain()
    ram = jobs[0].run_plainly()
    print(f"{len(jobs)} x {jobs[0].name}: {ram.wall_s:.2f} s in RAM, {ram.cpu_s:.1f} s of CPU each")
    rows = []
    with ExitStack() as stack:

        def indexes_for(build: Path) -> dict[Path, Path]:
            if options.unsealed:
                return {index: index for job in jobs if (index := job.index())}
            return stack.enter_context(sealed_indexes(build, jobs))

        trials = [Trial(build, jobs, indexes_for(build), options) for build in options.pagelend]
        for trial in trials * options.runs:
            for result in trial.run():
                rows.append(summary.figures(trial.build, result, ram.wall_s))
                print(summary.text(rows[-1]), flush=True)
    print(summary.comparison(rows))
    if options.json:
        options.json.write_text(json.dumps(rows, indent=1))
