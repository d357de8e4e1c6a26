"""One night on a running cluster: the queue, the lenders' own jobs and, if wanted, deaths."""

import random
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from queue import SimpleQueue

from pagelend.cluster import Cluster

from harness import proc
from harness.cluster import daemons
from harness.jobs import Job
from harness.running import Outcome, RunningJob

from . import mix

DOWN_S = 10.0  # How long a killed lender stays away.


@dataclass
class Record:
    began: float = field(default_factory=time.monotonic)
    jobs: list[Outcome] = field(default_factory=list)
    lender_slowdowns: list[float] = field(default_factory=list)
    deaths: int = 0
    worker_cpu_s: float = 0.0
    lender_cpu_s: float = 0.0  # Since their last restart.


class Shift:
    """`control` is a cluster that does not lend. Each lender's own job has a twin there, started
    at the same moment, so that both see the same load on this machine."""

    def __init__(self, cluster: Cluster, control: Cluster, indexes: dict[Path, Path]):
        self._cluster = cluster
        self._control = control
        self._indexes = indexes
        self._record = Record()
        self._over = threading.Event()
        self._free_lenders = set(mix.LENDERS)
        self._threads = ThreadPoolExecutor(max_workers=4 * mix.NODES)
        self._chores: list[Future[None]] = []

    def run(self, queue: list[Job], seed: int, deaths_a_minute: float) -> Record:
        """Returns when the queue is done. Raises if any job failed or gave a wrong answer."""
        free_workers: SimpleQueue[int] = SimpleQueue()
        for node in mix.WORKERS:
            free_workers.put(node)
        visits = {self._own_job: 1 / mix.OWN_JOB_GAP_S, self._death: deaths_a_minute / 60}
        with self._threads:
            try:
                self._start(self._visit_lenders, visits, random.Random(seed))
                work = []
                for job in queue:
                    node = free_workers.get()
                    work.append(self._threads.submit(self._work, node, job, free_workers))
                self._record.jobs = [done.result() for done in work]
            finally:
                self._over.set()
        for chore in self._chores:
            chore.result()
        cpu_s = [proc.cpu_s(pids) for pids in daemons(self._cluster)]
        self._record.worker_cpu_s = sum(cpu_s[node] for node in mix.WORKERS)
        self._record.lender_cpu_s = sum(cpu_s[node] for node in mix.LENDERS)
        return self._record

    def _start(self, chore: Callable[..., None], *arguments: object) -> None:
        self._chores.append(self._threads.submit(chore, *arguments))

    def _work(self, node: int, job: Job, free_workers: SimpleQueue[int]) -> Outcome:
        index = job.index()
        try:
            done = RunningJob(self._cluster, node, job, index and self._indexes[index]).finish()
        finally:
            free_workers.put(node)
        at = done.ended - self._record.began
        print(
            f"{at:5.0f} s  node {node:2}  {job.program} took {done.wall_s:.1f} s", file=sys.stderr
        )
        return done

    def _visit_lenders(
        self, rates: dict[Callable[[int], None], float], draw: random.Random
    ) -> None:
        """Starts each kind of visit at random times, at its rate, on a lender that has none."""
        while not self._over.wait(draw.expovariate(sum(rates.values()))):
            (visit,) = draw.choices(list(rates), list(rates.values()))
            order = draw.sample(mix.LENDERS, len(mix.LENDERS))
            node = next((node for node in order if node in self._free_lenders), None)
            if node is not None:
                self._free_lenders.remove(node)
                self._start(self._visit, visit, node)

    def _visit(self, visit: Callable[[int], None], node: int) -> None:
        visit(node)
        self._free_lenders.add(node)

    def _own_job(self, node: int) -> None:
        own = RunningJob(self._cluster, node, mix.OWN_JOB)
        twin = RunningJob(self._control, mix.LENDERS.index(node), mix.OWN_JOB)
        with ThreadPoolExecutor(max_workers=2) as waiters:
            lending, alone = waiters.map(RunningJob.finish, (own, twin))
        self._record.lender_slowdowns.append(lending.wall_s / alone.wall_s - 1)

    def _death(self, node: int) -> None:
        self._cluster.kill(node)
        self._record.deaths += 1
        self._over.wait(DOWN_S)
        self._cluster.restart(node)
