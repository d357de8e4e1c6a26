"""Jobs of 1.4 times this machine's RAM, on its real node. The daemon must be running."""

import argparse
import os
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from harness.running import RunningJob, page_waits_us
from large_job import KINDS, mebibytes, positive
from pagelend.cluster import Word

COMMAND = "real-node"


@dataclass(frozen=True)
class ThisMachine:
    program: Path

    def job(self, node: int, command: Sequence[Word], report: Path | None = None) -> list[str]:
        return [str(word) for word in (self.program, "run", "--report", report, "--", *command)]


def add_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("kinds", choices=KINDS, nargs="+")
    add("--ram", type=mebibytes, required=True, metavar="SIZE", help="of the machine under test")
    add("--threads", type=positive, default=os.cpu_count())
    add("--pairs", "--steps", type=positive, default=50_000, metavar="N")
    add(
        "--prepare",
        action="store_true",
        help="only make the inputs and the right answers, on a machine that is large enough",
    )


def main(options: argparse.Namespace) -> None:
    for kind in map(KINDS.__getitem__, options.kinds):
        job = kind(1, options.pairs / kind.read_count, options.threads, node_mib=options.ram)
        print(f"{job.program}: {job.plain().wall_s:.1f} s in enough RAM", flush=True)
        if options.prepare:
            continue
        done = RunningJob(ThisMachine(options.pagelend), 0, job).finish()
        print(
            f"{job.program}: the right answer in {done.wall_s:.1f} s;",
            f"faults {done.report['faults']}; waits in µs {page_waits_us([done])}",
            flush=True,
        )
