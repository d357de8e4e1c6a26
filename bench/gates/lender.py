"""A job on a lender that is full and serving hard, against the same on a node that does not lend.

The node under test has cores of its own, as a machine would. Each trial also runs the control a
second time, which shows the noise.
"""

import os
import random
import subprocess
import time
from argparse import Namespace
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from statistics import median

from harness import genomes, proc
from harness.cache import BUILD
from harness.cluster import daemons, local_cluster
from harness.jobs import FittingJob, Job
from harness.running import RunningJob
from pagelend.cluster import Cluster, Word, wait_for

from .spread import spread


class SmallJob(FittingJob):
    """Has a small index, so most hosted pages stay."""

    program = "minimap2-tiny"

    def reference(self) -> Path:
        return genomes.bacterium("E.Coli", "MG1655-K12", 300_000)

    def command(self, index: Path | None) -> list[Word]:
        return [*super().command(index), "-K", "1M"]


ROWS = {"small": SmallJob(scale=0.5), "growing": FittingJob(), "brief": FittingJob(scale=0.1)}
REPEATS = 20
LENDER = 0  # Node 1 lends too, and takes the pages that this one gives up.
OWNERS = (2, 3, 4)
OWNER_MIB = 86
FULL_BYTES = 36 << 20
SETTLE_S = 2


@dataclass
class Trials:
    lending: list[float] = field(default_factory=list)
    control: list[float] = field(default_factory=list)
    again: list[float] = field(default_factory=list)
    hosted_mb: list[float] = field(default_factory=list)
    served_a_second: list[float] = field(default_factory=list)
    daemon_load: list[float] = field(default_factory=list)


def pin(pids: Iterable[int], cores: list[int]) -> None:
    for pid in pids:
        for thread in os.listdir(f"/proc/{pid}/task"):
            os.sched_setaffinity(int(thread), cores)


@contextmanager
def borrowers(cluster: Cluster) -> Iterator[None]:
    """They start anew for each trial, since pages that have left the lender do not come back."""
    wait_for(lambda: cluster.nodes()[LENDER]["weight_bytes"] > 56 << 20, "the lender's offer")
    command: list[Word] = [BUILD / "pagelend-access", "random", OWNER_MIB, 8, 86400]
    jobs = [subprocess.Popen(cluster.job(n, command), stdout=subprocess.DEVNULL) for n in OWNERS]
    try:
        time.sleep(SETTLE_S)
        wait_for(lambda: cluster.nodes()[LENDER]["hosted_bytes"] > FULL_BYTES, "a full lender")
        yield
        if any(job.poll() is not None for job in jobs):
            raise RuntimeError("a borrower failed")
    finally:
        for job in jobs:
            job.terminate()
            job.wait()


class Bench:
    def __init__(self, lending: Cluster, control: Cluster, cores: list[int], others: list[int]):
        self._lending = lending
        self._control = control
        self._cores = cores
        self._others = others

    def trials(self, job: Job, repeats: int) -> Trials:
        trials = Trials()
        for trial in range(repeats):
            with borrowers(self._lending):
                for times in random.Random(trial).sample([None, trials.control, trials.again], 3):
                    if times is None:
                        self._on_lender(job, trials)
                    else:
                        times.append(self._time(self._control, job))
        return trials

    def _on_lender(self, job: Job, trials: Trials) -> None:
        before = self._lending.nodes()[LENDER]
        cpu_s = proc.cpu_s([before["pid"]])
        wall_s = self._time(self._lending, job)
        trials.daemon_load.append((proc.cpu_s([before["pid"]]) - cpu_s) / wall_s)
        served = self._lending.nodes()[LENDER]["lender"]["served"] - before["lender"]["served"]
        trials.lending.append(wall_s)
        trials.hosted_mb.append(before["hosted_bytes"] / 1e6)
        trials.served_a_second.append(served / wall_s)

    def _time(self, cluster: Cluster, job: Job) -> float:
        daemon = daemons(cluster)[LENDER]
        pin([os.getpid(), *daemon], self._cores)
        running = RunningJob(cluster, LENDER, job)
        pin([os.getpid()], self._others)
        wall_s = running.finish().wall_s
        pin(daemon[:1], self._others)
        return wall_s


def main(options: Namespace, rows: list[str], repeats: int) -> None:
    every = sorted(os.sched_getaffinity(0))
    others, cores = every[: -options.cores], every[-options.cores :]
    if not 0 < options.cores < len(every):
        raise RuntimeError(f"--cores must be from 1 to {len(every) - 1} on this machine")
    for row in rows:
        ROWS[row].plain()
    os.sched_setaffinity(0, others)
    with (
        local_cluster(options.pagelend, OWNERS[-1] + 1) as lending,
        local_cluster(options.pagelend, 1, lend="off") as control,
    ):
        for row in rows:
            done = Bench(lending, control, cores, others).trials(ROWS[row], repeats)
            print(
                f"{row}, {median(done.control):.2f} s, on a lender of {median(done.hosted_mb):.0f}"
                f" MB that serves {median(done.served_a_second):.0f} pages a second with"
                f" {median(done.daemon_load):.0%} of a core\n"
                f"  lending:       {spread(done.lending, done.control)}\n"
                f"  control again: {spread(done.again, done.control)}",
                flush=True,
            )
