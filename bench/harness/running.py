"""Runs a genomics job on a node and checks its answer."""

import json
import tempfile
from collections import Counter
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Protocol

from pagelend.cluster import Cluster, Word

from .histogram import quantile
from .jobs import Job
from .program import Program


class Nodes(Protocol):
    def job(self, node: int, command: Sequence[Word], report: Path | None = None) -> list[str]:
        """The command line that runs a job on the node."""


@dataclass(frozen=True)
class Outcome:
    """A job that gave the answer of its plain run. Times are measured from outside."""

    job: Job
    node: int
    ended: float  # On the monotonic clock.
    wall_s: float
    cpu_s: float
    report: dict[str, Any]

    @property
    def slowdown(self) -> float:
        return self.wall_s / self.job.plain().wall_s


class RunningJob:
    """Starts at once, and is ended after `timeout_s`. `index` is a copy of the job's own.
    `cap_bytes` is its allocation, given as Slurm gives one."""

    def __init__(
        self,
        cluster: Nodes,
        node: int,
        job: Job,
        index: Path | None = None,
        timeout_s: int = 900,
        cap_bytes: int | None = None,
    ):
        self.job = job
        self.node = node
        self._expected = job.plain().digest
        self._work = tempfile.TemporaryDirectory(prefix=f"{job.program}-")
        self.folder = Path(self._work.name)
        command = job.command(index or job.index())
        paged = cluster.job(node, command, report=self.folder / "report.json")
        at = paged.index("run") + 1
        paged[at:at] = job.naming(index or job.index())
        timeout = ["timeout", "--foreground", "--kill-after=5", str(timeout_s)]
        cap = ["prlimit", f"--rss={cap_bytes}"] if cap_bytes else []
        self._program = Program([*timeout, *cap, *paged], self.folder)
        self.pid = self._program.pid

    def running(self) -> bool:
        return self._program.running()

    def finish(self) -> Outcome:
        """Waits for the end. Raises if the job failed or its answer is not a plain run's."""
        who = f"{self.job.name} on node {self.node}"
        with self._work:
            ending = self._program.wait(who)
            if self.job.digest(self.folder) != self._expected:
                raise RuntimeError(f"{who} gave a WRONG ANSWER")
            report = json.loads((self.folder / "report.json").read_text())
        return Outcome(self.job, self.node, ending.at, ending.wall_s, ending.cpu_s, report)


class Allocation:
    """Jobs that start together on one node. Their caps divide `node_mib`, if it is given."""

    def __init__(
        self,
        cluster: Cluster,
        node: int,
        jobs: Sequence[Job],
        indexes: Mapping[Path, Path],
        node_mib: int | None,
    ):
        part = node_mib and (node_mib << 20) // len(jobs)
        self.jobs = [
            RunningJob(cluster, node, job, (own := job.index()) and indexes[own], cap_bytes=part)
            for job in jobs
        ]

    def finish(self) -> list[Outcome]:
        with ThreadPoolExecutor(len(self.jobs)) as waiters:
            return list(waiters.map(RunningJob.finish, self.jobs))


def page_waits_us(jobs: Sequence[Outcome]) -> dict[str, int]:
    """Over the remote and disk faults of all the jobs together."""
    waits: Counter[int] = Counter()
    for done in jobs:
        waits.update(dict(done.report["wait_histogram_us"]))
    longest = max(done.report["wait_us"]["max"] for done in jobs)
    return {"p99": quantile(waits, 0.99), "p999": quantile(waits, 0.999), "max": longest}
