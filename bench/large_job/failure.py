"""Fails lenders under running jobs, and finds the jobs' worst second afterwards."""

import time
from bisect import bisect_left
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

from pagelend.cluster import Cluster

from harness import proc
from harness.large_jobs import TableJob
from harness.running import RunningJob

FAILURES: dict[str, Callable[[Cluster, list[int]], None]] = {
    "kill": lambda cluster, nodes: cluster.kill(*nodes),
    "pause": lambda cluster, nodes: cluster.pause(*nodes),
    "cut": lambda cluster, nodes: cluster.partition(nodes),
    "slow": lambda cluster, nodes: cluster.fault(*nodes, delay="10ms"),
}
SAMPLE_S = 0.05
BEFORE_S = 3  # The time before the failure that gives the usual speed.
TAIL = 0.1  # The last part of the work is left out, since threads run out of work there.


@dataclass(frozen=True)
class Slump:
    """Speeds are shares of the speed before the failure."""

    how: str
    at_s: float
    lost_bytes: int
    worst_second: float
    seconds: list[float]


class Progress:
    """The work done over time: a table job's steps, or another program's user time."""

    def __init__(self, jobs: list[RunningJob]):
        self._done = dict.fromkeys(jobs, 0.0)
        self._times: list[float] = []
        self._totals: list[float] = []

    def sample(self) -> None:
        for running, done in self._done.items():
            if isinstance(running.job, TableJob):
                now = float(
                    max(map(int, proc.read(running.folder / "progress").split()), default=0)
                )
            else:
                now = proc.user_cpu_s(proc.family(running.pid))
            self._done[running] = max(done, now)
        self._times.append(time.monotonic())
        self._totals.append(sum(self._done.values()))

    def speed(self, since: float, length_s: float) -> float:
        first, last = (bisect_left(self._times, at) for at in (since, since + length_s))
        work = self._totals[last] - self._totals[first]
        return work / max(self._times[last] - self._times[first], SAMPLE_S)

    def steady_until(self) -> float:
        return self._times[bisect_left(self._totals, (1 - TAIL) * self._totals[-1])]


def strike(
    cluster: Cluster, jobs: list[RunningJob], end: Future[Any], how: str, victims: int, at_s: float
) -> Slump:
    """Fails the lenders that host the most, `at_s` from now. Returns when `end` is done."""

    def fail() -> tuple[float, int]:
        time.sleep(at_s)
        fullest = sorted(cluster.nodes()[1:], key=lambda node: -node["hosted_bytes"])[:victims]
        struck = time.monotonic()
        FAILURES[how](cluster, [node["id"] for node in fullest])
        return struck, sum(node["hosted_bytes"] for node in fullest)

    progress = Progress(jobs)
    with ThreadPoolExecutor(1) as thread:
        failing = thread.submit(fail)
        while not end.done():
            progress.sample()
            time.sleep(SAMPLE_S)
    end.result()
    struck, lost_bytes = failing.result()
    before_s, after_s = min(BEFORE_S, at_s / 2), progress.steady_until() - struck
    if after_s < 1 or not (usual := progress.speed(struck - before_s, before_s)):
        raise RuntimeError("the job was not at work around the failure: change --at or --pairs")

    def speeds(step_s: float) -> list[float]:
        starts = (struck + step_s * n for n in range(1 + int((after_s - 1) / step_s)))
        return [progress.speed(start, 1) / usual for start in starts]

    return Slump(how, at_s, lost_bytes, min(speeds(SAMPLE_S)), speeds(1))
