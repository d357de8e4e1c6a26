"""Genomics jobs paged by the agent and by kernel swap. Run it on a throw-away machine only."""

import argparse
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from pagelend.cluster import Cluster, Word

from harness.cluster import local_cluster
from harness.jobs import Bwa, Job, Kraken2, Minimap2
from harness.running import RunningJob

PROGRAMS: dict[str, type[Job]] = {"kraken2": Kraken2, "bwa": Bwa, "minimap2": Minimap2}
WAYS = ("agent", "swap")


@dataclass
class Launcher:
    cluster: Cluster
    way: str

    def job(self, node: int, command: Sequence[Word], report: Path | None = None) -> list[str]:
        program, verb, *rest = self.cluster.job(node, command, report)
        return [program, verb, *(["--swap"] if self.way == "swap" else []), *rest]


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("programs", nargs="+", choices=PROGRAMS)
    parser.add_argument("--ways", nargs="+", choices=WAYS, default=WAYS)
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--scale", type=float, default=1.0, help="of the number of reads")
    parser.add_argument("--runs", type=int, default=3)


def main(options: argparse.Namespace) -> None:
    for name in options.programs:
        job = PROGRAMS[name](scale=options.scale, threads=options.threads)
        for way in list(options.ways) * options.runs:
            with local_cluster(options.pagelend, 9) as cluster:
                if way != "agent":
                    cluster.call("swap", "on", *cluster.target(0))
                done = RunningJob(Launcher(cluster, way), 0, job).finish()
            faults, waits = done.report["faults"], done.report["wait_us"]
            print(
                f"{name}, {done.report['way']}: {done.wall_s:.1f} s; {faults['remote']:,} pages"
                f" from lenders and {faults['disk']:,} from disk; wait p50 {waits['p50']} us,"
                f" p99 {waits['p99']} us",
                flush=True,
            )
