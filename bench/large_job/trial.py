"""Runs the jobs on node 0 of a fresh cluster, and counts who used the CPU meanwhile."""

import argparse
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

from pagelend.cluster import Cluster

from harness import proc
from harness.cluster import local_cluster
from harness.jobs import Job
from harness.running import Allocation, Outcome

from .disk import DiskUse, watch_disk
from .failure import Slump, strike

WARM_UP_PAIRS = 2_000


@dataclass(frozen=True)
class Result:
    jobs: list[Outcome]
    cpu_s: dict[str, float]
    slump: Slump | None
    disk: DiskUse

    @property
    def wall_s(self) -> float:
        return max(done.wall_s for done in self.jobs)


def cpu_clocks(owner: int, lenders: list[int]) -> dict[str, float]:
    daemon_s = proc.own_cpu_s([owner])
    return {
        "daemon": daemon_s,
        "scouts": proc.cpu_s(proc.family(owner)) - daemon_s,
        "lenders": sum(proc.cpu_s(proc.family(pid)) for pid in lenders),
        "machine": proc.machine_cpu_s(),
    }


@dataclass(frozen=True)
class Trial:
    build: Path
    jobs: list[Job]
    indexes: dict[Path, Path]
    options: argparse.Namespace

    def run(self) -> Iterator[Result]:
        """One run, or two if an undisturbed one must first tell when to fail."""
        fail_at_s = self.options.at
        if not self.options.fail or fail_at_s is None:
            yield (undisturbed := self._on_fresh_cluster(None))
            fail_at_s = undisturbed.wall_s / 2
        if self.options.fail:
            yield self._on_fresh_cluster(fail_at_s)

    def _on_fresh_cluster(self, fail_at_s: float | None) -> Result:
        options = self.options
        settings = {name: getattr(options, name) for name in ("lend", "disk", "net_delay")}
        if options.link_speed:  # Release 0.1.0 has no such option.
            settings["link_speed"] = options.link_speed
        nodes = 1 + options.lenders
        with local_cluster(self.build, nodes, memory=f"{options.memory}M", **settings) as cluster:
            if self.indexes and not (options.cold or options.unsealed):
                self._warm_up(cluster)
            return self._measure(cluster, fail_at_s)

    def _start(self, cluster: Cluster, jobs: list[Job]) -> Allocation:
        node_mib = None if self.options.no_cap else self.options.memory
        return Allocation(cluster, 0, jobs, self.indexes, node_mib)

    def _warm_up(self, cluster: Cluster) -> None:
        """A job with few reads, which is enough to touch all parts of the index."""
        job = replace(self.jobs[0], seed=0, scale=WARM_UP_PAIRS / self.jobs[0].read_count)
        self._start(cluster, [job]).finish()

    def _measure(self, cluster: Cluster, fail_at_s: float | None) -> Result:
        owner, *lenders = (node["pid"] for node in cluster.nodes())
        before, slump = cpu_clocks(owner, lenders), None
        running = self._start(cluster, self.jobs)
        # Nothing joins this thread, so an interruption takes the cluster down, which ends the jobs.
        finishing = ThreadPoolExecutor(1).submit(running.finish)
        disk = ThreadPoolExecutor(1).submit(watch_disk, cluster, finishing)
        if fail_at_s is not None:
            how, victims = self.options.fail, self.options.victims
            slump = strike(cluster, running.jobs, finishing, how, victims, fail_at_s)
        done = finishing.result()
        after = cpu_clocks(owner, lenders)
        cpu_s = {kind: max(0, after[kind] - before[kind]) for kind in after}
        return Result(
            done, {"job": sum(each.cpu_s for each in done), **cpu_s}, slump, disk.result()
        )
