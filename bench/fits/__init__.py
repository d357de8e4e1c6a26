"""Programs that fit their node, with and without pagelend."""

import argparse
import tempfile
from collections.abc import Sequence
from pathlib import Path
from statistics import median

from harness.cluster import local_cluster
from harness.program import Program

from pagelend.cluster import Word

from .loads import PATTERNS, PROGRAMS, Load


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("loads", nargs="*", metavar="LOAD", help=", ".join([*PROGRAMS, *PATTERNS]))
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--memory", default="2G")


def timed(name: str, load: Load, command: Sequence[Word]) -> tuple[float, str]:
    with tempfile.TemporaryDirectory(prefix="fits-") as work:
        wall_s = Program(command, Path(work)).wait(name).wall_s
        return wall_s, load.digest(Path(work))


def main(options: argparse.Namespace) -> None:
    known = {**PROGRAMS, **PATTERNS}
    if unknown := set(options.loads) - set(known):
        raise RuntimeError(f"no such load: {', '.join(sorted(unknown))}")
    slowdowns = []
    print(f"{'Load':22} {'plain, s':>20} {'pagelend, s':>20} {'slower':>8}")
    with local_cluster(options.pagelend, 2, memory=options.memory) as cluster:
        for name in options.loads or known:
            load = known[name]()
            answer = timed(name, load, load.command)[1]  # This also warms the page cache.
            plain: list[float] = []
            paged: list[float] = []
            for _ in range(options.runs):
                for times, command in (
                    (plain, load.command),
                    (paged, cluster.job(0, load.command)),
                ):
                    wall_s, digest = timed(name, load, command)
                    if digest != answer:
                        raise RuntimeError(f"{name} gave a WRONG ANSWER")
                    times.append(wall_s)
            slower = median(paged) / median(plain) - 1
            slowdowns += [slower] * (name in PROGRAMS)
            texts = (
                f"{median(each):.2f} ({min(each):.2f}-{max(each):.2f})" for each in (plain, paged)
            )
            print(f"{name:22}", *(f"{text:>20}" for text in texts), f"{slower:+8.1%}", flush=True)
    if slowdowns:
        print(f"Real programs: median {median(slowdowns):+.1%}, worst {max(slowdowns):+.1%}")
