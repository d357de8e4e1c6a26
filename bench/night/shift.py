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
from harness.cluster import daemons, node_clocks
from harness.running import Allocation, Outcome, RunningJob
from harness.time_use import Look, TimeUse

from . import mix

DOWN_S = 10.0  # How long a killed lender stays away.


@dataclass
class Record:
    began: float = field(default_factory=time.monotonic)
    entries: list[list[Outcome]] = field(default_factory=list)
    lender_slowdowns: list[float] = field(default_factory=list)
    deaths: int = 0
    worker_cpu_s: float = 0.0
    lender_cpu_s: float = 0.0  # Since their last restart.
    machine_cpu_s: float = 0.0
    looks: dict[str, list[Look]] = field(default_factory=dict)  # By an entry's first job.


class Shift:
    """`control` is a cluster that does not lend. Each lender's own job has a twin there, started
    at the same moment, so that both see the same load on this machine."""

    def __init__(
        self, site: mix.Site, cluster: Cluster, control: Cluster | None, indexes: dict[Path, Path]
    ):
        self._site = site
        self._cluster = cluster
        self._control = control
        self._indexes = indexes
        self.watches_time = False
        self._record = Record()
        self._over = threading.Event()
        self._free_lenders = set(self._site.lenders)
        self._threads = ThreadPoolExecutor(max_workers=4 * cluster.size)
        self._chores: list[Future[None]] = []

    def run(self, queue: list[mix.Entry], seed: int, deaths_a_minute: float) -> Record:
        """Returns when the queue is done. Raises if any job failed or gave a wrong answer."""
        free_workers: SimpleQueue[int] = SimpleQueue()
        for node in self._site.workers:
            free_workers.put(node)
        visits = {
            self._own_job: self._site.own_jobs_a_minute / 60,
            self._death: deaths_a_minute / 60,
        }
        cpu_began_s = proc.machine_cpu_s()
        with self._threads:
            try:
                if any(visits.values()):
                    self._start(self._visit_lenders, visits, random.Random(seed))
                work = []
                for entry in queue:
                    node = free_workers.get()
                    work.append(self._threads.submit(self._work, node, entry, free_workers))
                self._record.entries = [done.result() for done in work]
                self._record.machine_cpu_s = proc.machine_cpu_s() - cpu_began_s
            finally:
                self._over.set()
        for chore in self._chores:
            chore.result()
        cpu_s = [proc.cpu_s(pids) for pids in daemons(self._cluster)]
        self._record.worker_cpu_s = sum(cpu_s[node] for node in self._site.workers)
        self._record.lender_cpu_s = sum(cpu_s[node] for node in self._site.lenders)
        return self._record

    def _start(self, chore: Callable[..., None], *arguments: object) -> None:
        self._chores.append(self._threads.submit(chore, *arguments))

    def _work(self, node: int, entry: mix.Entry, free_workers: SimpleQueue[int]) -> list[Outcome]:
        node_mib = self._site.node_mib if self._site.capped else None
        try:
            allocation = Allocation(self._cluster, node, entry, self._indexes, node_mib)
            jobs = self._watch(node, allocation) if self.watches_time else allocation.finish()
        finally:
            free_workers.put(node)
        for done in jobs:
            at, program = done.ended - self._record.began, done.job.program
            print(
                f"{at:5.0f} s  node {node:2}  {program} took {done.wall_s:.1f} s", file=sys.stderr
            )
        return jobs

    def _watch(self, node: int, allocation: Allocation) -> list[Outcome]:
        pids = [job.pid for job in allocation.jobs]
        with TimeUse(pids, lambda: node_clocks(self._cluster, node)) as use:
            self._record.looks[allocation.jobs[0].job.name] = use.looks
            return allocation.finish()

    def _visit_lenders(
        self, rates: dict[Callable[[int], None], float], draw: random.Random
    ) -> None:
        """Starts each kind of visit at random times, at its rate, on a lender that has none."""
        while not self._over.wait(draw.expovariate(sum(rates.values()))):
            (visit,) = draw.choices(list(rates), list(rates.values()))
            order = draw.sample(self._site.lenders, len(self._site.lenders))
            node = next((node for node in order if node in self._free_lenders), None)
            if node is not None:
                self._free_lenders.remove(node)
                self._start(self._visit, visit, node)

    def _visit(self, visit: Callable[[int], None], node: int) -> None:
        visit(node)
        self._free_lenders.add(node)

    def _own_job(self, node: int) -> None:
        assert self._control
        own = RunningJob(self._cluster, node, mix.OWN_JOB)
        twin = RunningJob(self._control, self._site.lenders.index(node), mix.OWN_JOB)
        with ThreadPoolExecutor(max_workers=2) as waiters:
            lending, alone = waiters.map(RunningJob.finish, (own, twin))
        self._record.lender_slowdowns.append(lending.wall_s / alone.wall_s - 1)

    def _death(self, node: int) -> None:
        self._cluster.kill(node)
        self._record.deaths += 1
        self._over.wait(DOWN_S)
        self._cluster.restart(node)
