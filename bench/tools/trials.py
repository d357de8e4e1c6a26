"""Times tools that overflow their node against their time in RAM, at some sites."""

import argparse
import os
import tempfile
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from statistics import geometric_mean, median

from pagelend.cluster import Word

from harness.cache import BUILD, cached
from harness.cluster import FAST_SITE, local_cluster
from harness.program import Ending, OutOfTime, Program
from harness.running import Outcome, RunningJob
from harness.sealing import sealed_indexes

from .catalogue import Tool

LENDERS = 8
SITES: dict[str, dict[str, Word]] = {
    "test": {},
    "nvme": {"disk": "nvme"},
    "fast": FAST_SITE,
    "off": {**FAST_SITE, "lend": "off"},
}


@dataclass(frozen=True)
class Suite:
    halves: Mapping[str, Sequence[type[Tool]]]
    threads: int
    sites: Sequence[str]
    cap_s: int
    overflow: float | None = None  # A tool's peak in RAM, in nodes. Else it has its `node_mib`.
    scales: Mapping[type[Tool], float] = field(default_factory=dict)

    def choices(self) -> dict[str, Sequence[type[Tool]]]:
        kinds = [kind for half in self.halves.values() for kind in half]
        return {**self.halves, **{kind.program: [kind] for kind in kinds}}

    def node_mib(self, job: Tool, plain: Ending) -> int:
        """Peaks vary a little, so the first on this machine counts for every build and run."""
        if not self.overflow:
            return job.node_mib
        peak = str(plain.peak_bytes)
        first = cached(f"peaks/{job.name}", lambda folder: (folder / "bytes").write_text(peak))
        return round(int((first / "bytes").read_text()) / self.overflow) >> 20


@dataclass(frozen=True)
class Slowdown:
    times: float
    capped: bool  # Then it is only a lower bound.


Setting = tuple[str, int]  # A site, and the number of a build.


def add_options(parser: argparse.ArgumentParser, suite: Suite) -> None:
    add = parser.add_argument
    add("tools", nargs="*", metavar="TOOL", help=", ".join(suite.choices()))
    add(
        "--pagelend",
        type=lambda text: Path(text).resolve(),
        nargs="+",
        default=[BUILD / "pagelend"],
        metavar="PROGRAM",
        help="the builds to alternate (default: this checkout's)",
    )
    add("--sites", nargs="*", choices=SITES, default=suite.sites)
    add("--runs", type=int, default=1)
    add("--seed", type=int, default=1, help="draws the reads")
    add("--cap", type=int, default=suite.cap_s, metavar="S", help="ends a longer run")
    add("--prepare", action="store_true", help="only make the inputs")


def in_ram(job: Tool) -> Ending:
    with tempfile.TemporaryDirectory(prefix="plain-") as work:
        ending = Program(job.command(job.index()), Path(work)).wait(job.name)
        if job.digest(Path(work)) != job.plain().digest:
            raise RuntimeError(f"two plain runs of {job.name} differ")
        return ending


def paged(job: Tool, pagelend: Path, site: str, node_mib: int, cap_s: int) -> Outcome | None:
    """From cold, on a cluster of its own. Returns nothing if it met the cap."""
    with (
        sealed_indexes(pagelend, [job]) as sealed,
        local_cluster(pagelend, 1 + LENDERS, memory=f"{node_mib}M", **SITES[site]) as cluster,
    ):
        index = next(iter(sealed.values()), None)
        try:
            return RunningJob(cluster, 0, job, index, cap_s, node_mib << 20).finish()
        except OutOfTime:
            return None


def print_row(start: str, plain_s: float, runs: Sequence[Outcome | None], cap_s: int) -> Slowdown:
    times = [done.wall_s if done else cap_s for done in runs]
    result = Slowdown(median(times) / plain_s, not all(runs))
    faults: dict[str, int] = next((done.report["faults"] for done in runs if done), {})
    print(
        f"{start} {plain_s:6.1f}",
        f"{median(times):.1f} ({min(times):.1f}-{max(times):.1f})".rjust(20),
        f"{'>' * result.capped}{result.times:.1f}x".rjust(7),
        *(f"{faults.get(source, ''):>8}" for source in ("remote", "disk")),
        flush=True,
    )
    return result


def label(setting: Setting, options: argparse.Namespace) -> str:
    site, build = setting
    return f"{site} {build + 1}" if len(options.pagelend) > 1 else site


def measure(job: Tool, suite: Suite, options: argparse.Namespace) -> dict[Setting, Slowdown]:
    """Prints the tool's rows."""
    plains = []
    runs: dict[Setting, list[Outcome | None]] = defaultdict(list)
    for _ in range(options.runs):
        plains.append(in_ram(job))
        node_mib = suite.node_mib(job, plains[0])
        for site in options.sites:
            for build, pagelend in enumerate(options.pagelend):
                runs[site, build].append(paged(job, pagelend, site, node_mib, options.cap))
    plain_s = median(plain.wall_s for plain in plains)
    overflow = median(plain.peak_bytes for plain in plains) / (node_mib << 20)
    size = f"{node_mib:5} {overflow:5.2f}"
    if not runs:
        print(f"{job.program:13} {'':6} {size} {plain_s:6.1f}", flush=True)
    return {
        setting: print_row(
            f"{job.program:13} {label(setting, options):6} {size}", plain_s, each, options.cap
        )
        for setting, each in runs.items()
    }


def mean(slowdowns: Iterable[Slowdown], how: Callable[[list[float]], float]) -> str:
    slowdowns = list(slowdowns)
    over = "over " * any(each.capped for each in slowdowns)
    return f"{over}{how([each.times for each in slowdowns]):.1f}x"


def print_half(
    name: str, tools: Sequence[Mapping[Setting, Slowdown]], options: argparse.Namespace
) -> None:
    for setting in tools[0]:
        column = [each[setting] for each in tools]
        print(
            f"The {name} half, {label(setting, options)}:",
            f"geometric mean {mean(column, geometric_mean)}, worst {mean(column, max)}",
        )


def run(suite: Suite, options: argparse.Namespace) -> None:
    choices = suite.choices()
    if unknown := set(options.tools) - set(choices):
        raise RuntimeError(f"no such tool: {', '.join(sorted(unknown))}")
    kinds = [kind for name in options.tools or ["tuning"] for kind in choices[name]]
    jobs = [kind(options.seed, suite.scales.get(kind, 1.0), suite.threads) for kind in kinds]
    # In other processes, since a program's peak counts that of the process that started it.
    with ProcessPoolExecutor(max(1, len(os.sched_getaffinity(0)) // 8)) as makers:
        made = {job: makers.submit(job.plain) for job in jobs}
    if options.prepare:
        for each in made.values():
            each.result()
        return
    print(f"{'Tool':13} site     MiB needs RAM, s {'paged, s':>20}  slower   remote     disk")
    results, failures = {}, []
    for job in jobs:
        try:
            made[job].result()
            results[type(job)] = measure(job, suite, options)
        except Exception as error:  # The other tools still get their turn.
            print(f"{job.program:13} FAILED: {error}", flush=True)
            failures.append(job.program + " (WRONG ANSWER)" * ("WRONG ANSWER" in str(error)))
    for name, half in suite.halves.items():
        if set(half) <= set(results):
            print_half(name, [results[kind] for kind in half], options)
    if failures:
        raise RuntimeError(", ".join(failures))
