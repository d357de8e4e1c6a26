"""Genomics jobs in containers, against the same jobs outside. The runs alternate.
Root runs them as nobody, who must be able to read the build and PAGELEND_GENOMES."""

import argparse
import os
import statistics
import tempfile
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from pagelend.cluster import Cluster, Word

from harness.cache import ROOT
from harness.cluster import local_cluster
from harness.containers import Image
from harness.jobs import Bwa, Job, Kraken2, Kraken2Mapped, Minimap2
from harness.running import RunningJob

PROGRAMS: dict[str, type[Job]] = {
    "kraken2": Kraken2,
    "kraken2-mapped": Kraken2Mapped,
    "bwa": Bwa,
    "minimap2": Minimap2,
}
AS_NOBODY = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]
LAUNCHERS = ("apptainer --containall", "bwrap --unshare-all", "unshare -r")


@dataclass
class Contained:
    cluster: Cluster
    image: Image
    launcher: str

    def job(self, node: int, command: Sequence[Word], report: Path | None = None) -> list[str]:
        assert report is not None, "it shows the job's folder"
        if self.launcher != "outside":
            command = [*self.image.launch(self.launcher, [report.parent, ROOT]), *command]
        report.parent.chmod(0o777)
        for folder in (self.image.root, self.cluster.dir.parent):
            folder.chmod(0o755)
        user = AS_NOBODY if os.geteuid() == 0 else []
        return [*user, *self.cluster.job(node, command, report)]


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("programs", nargs="+", choices=PROGRAMS)
    parser.add_argument("--launchers", nargs="+", default=LAUNCHERS)
    parser.add_argument("--threads", type=int, default=8)
    parser.add_argument("--scale", type=float, default=1.0, help="of the number of reads")
    parser.add_argument("--runs", type=int, default=3)


def main(options: argparse.Namespace) -> None:
    for name in options.programs:
        job = PROGRAMS[name](scale=options.scale, threads=options.threads)
        times = defaultdict(list)
        for launcher in ["outside", *options.launchers] * options.runs:
            with local_cluster(
                options.pagelend, 9
            ) as cluster, tempfile.TemporaryDirectory() as root:
                done = RunningJob(
                    Contained(cluster, Image.make(Path(root)), launcher), 0, job
                ).finish()
            times[launcher].append(done.wall_s)
            faults, lines = done.report["faults"], done.report["lines"]["fetched"]
            print(
                f"{name}, {launcher}: {done.wall_s:.1f} s, {done.cpu_s:.1f} of CPU;"
                f" {faults['remote']:,} from lenders, of"
                f" which {lines:,} lines; {faults['disk']:,} from disk;"
                f" {done.report['prefetched']:,} fetched ahead",
                flush=True,
            )
        outside = statistics.median(times["outside"])
        for launcher in options.launchers:
            print(f"{name}, {launcher}: {statistics.median(times[launcher]) / outside - 1:+.0%}")
