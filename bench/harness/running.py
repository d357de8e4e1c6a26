"""Runs a genomics job on a node and checks its answer."""

import json
import os
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from pagelend.cluster import Cluster

from .jobs import Job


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
    """Starts at once, and is ended after `timeout_s`. `index` is a copy of the job's own."""

    def __init__(
        self, cluster: Cluster, node: int, job: Job, index: Path | None = None, timeout_s: int = 900
    ):
        self.job = job
        self.node = node
        self._expected = job.plain().digest
        self._work = tempfile.TemporaryDirectory(prefix=f"{job.program}-")
        self.folder = Path(self._work.name)
        command = job.command(index or job.index())
        paged = cluster.job(node, command, report=self.folder / "report.json")
        self._began = time.monotonic()
        with open(self.folder / "log", "w") as log:
            self._process = subprocess.Popen(
                ["timeout", "--foreground", "--kill-after=5", str(timeout_s), *paged],
                cwd=self.folder,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )
        self.pid = self._process.pid

    def running(self) -> bool:
        return os.waitid(os.P_PID, self.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT) is None

    def finish(self) -> Outcome:
        """Waits for the end. Raises if the job failed or its answer is not a plain run's."""
        _, status, usage = os.wait4(self.pid, 0)
        ended = time.monotonic()
        code = self._process.returncode = os.waitstatus_to_exitcode(status)
        who = f"{self.job.name} on node {self.node}"
        with self._work:
            if code != 0:
                log = (self.folder / "log").read_text(errors="replace")
                raise RuntimeError(f"{who} exited with {code}:\n{log[-2000:]}")
            if self.job.digest(self.folder) != self._expected:
                raise RuntimeError(f"{who} gave a WRONG ANSWER")
            report = json.loads((self.folder / "report.json").read_text())
        cpu_s = usage.ru_utime + usage.ru_stime
        return Outcome(self.job, self.node, ended, ended - self._began, cpu_s, report)
