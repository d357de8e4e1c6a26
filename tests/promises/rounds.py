"""A round is a fresh cluster, a load and a schedule of faults. It leaves a record."""

import contextlib
import functools
import os
import threading
import time
from dataclasses import dataclass
from pathlib import Path

from harness.jobs import Bwa, Kraken2, Kraken2Mapped, Minimap2
from pagelend.cluster import Cluster, wait_for

from . import schedule
from .faults import Injector
from .loads import FILE_MIB, Jobs, StampedJobs, Volume, in_thread, repeat

REPOSITORY = Path(__file__).resolve().parents[2]
PROGRAM = Path(os.environ.get("PAGELEND", REPOSITORY / "build" / "pagelend")).resolve()
SETTLE_S = 30


@dataclass(frozen=True)
class Round:
    lenders: int
    job_nodes: tuple[int, ...] = ()
    volume_nodes: tuple[int, ...] = ()
    page_out_nodes: tuple[int, ...] = ()
    genomics: tuple = ()  # One job a node, from node 0 on.
    memory: str = "16M"
    disk: str = "nvme"
    always_borrow: bool = True  # Or so quick a disk would leave the lenders idle.
    kinds: tuple[str, ...] = schedule.KINDS
    spare_owners: bool = False  # Faults of the process and the disk then hit only lenders.

    def owners(self):
        clients = (
            self.job_nodes,
            self.volume_nodes,
            self.page_out_nodes,
            range(len(self.genomics)),
        )
        return sorted(set().union(*clients))


def without(*kinds):
    return tuple(kind for kind in schedule.KINDS if kind not in kinds)


ROUNDS = {
    "mixed": Round(8, job_nodes=(0, 1, 2), volume_nodes=(2, 3)),
    "hdd": Round(8, job_nodes=(0, 1, 2), volume_nodes=(2, 3), disk="hdd", always_borrow=False),
    "quick": Round(3, job_nodes=(0, 1), volume_nodes=(1, 2), always_borrow=False),
    "full": Round(0, job_nodes=(0, 1, 2), volume_nodes=(3,), kinds=without(*schedule.CLAIMS)),
    "crashes": Round(2, volume_nodes=(0, 1), kinds=(*schedule.DEATHS, "power-loss", "late")),
    "stale": Round(1, page_out_nodes=(0,), disk="none", kinds=("spike",)),
    "network": Round(
        2,
        job_nodes=(0,),
        volume_nodes=(1,),
        memory="20M",
        kinds=(*schedule.PACKETS, *schedule.PARTITIONS, "stutter"),
        spare_owners=True,
    ),
    "genomics": Round(
        6,
        genomics=(
            Kraken2(scale=0.1),
            Kraken2Mapped(scale=0.1),
            Bwa(scale=0.2),
            Minimap2(scale=0.2),
        ),
        memory="64M",
        kinds=without(*schedule.DISKS),
        spare_owners=True,
    ),
}


def watch(cluster, record, stop):
    while not stop.wait(0.5):
        record.note("status", status=cluster.status())


def united(status):
    """All nodes are up, know each other and follow one coordinator."""
    nodes = status["nodes"]
    views = {(node.get("members"), node.get("coordinator")) for node in nodes}
    return status["coordinator"] is not None and views == {(len(nodes), status["coordinator"])}


def settle(cluster, record):
    began = time.monotonic()
    with contextlib.suppress(TimeoutError):
        wait_for(lambda: united(cluster.status()), "one cluster", SETTLE_S)
    record.note("united", began=began)


def job_loads(plan, jobs, seed):
    loads = [functools.partial(jobs.run_genomics, *pair) for pair in enumerate(plan.genomics)]
    for node in plan.page_out_nodes:
        options = ("--page-out", "--heap-mib", 1, "--seconds", 2, "--seed", seed)
        loads.append(functools.partial(jobs.run_stamped, node, *options))
    if plan.job_nodes:
        shared = jobs.seal(jobs.stamp(jobs.cluster.dir / "shared", FILE_MIB, seed + 1))
        loads += [StampedJobs(jobs, node, shared, seed) for node in plan.job_nodes]
    return loads


def audit(injector, volumes):
    """Reads all of each volume from its disk, once its node has lost power."""
    for node, volume in volumes.items():
        volume.seconds = 0.5
        injector.inject(schedule.Fault("power-loss", 0, 0, [node]))
        settle(injector.cluster, injector.record)
        volume.wait()


def play(plan, record, seed, faults):
    owners = plan.owners()
    lenders = list(range(len(owners), len(owners) + plan.lenders))
    drawn = schedule.draw_schedule(seed, faults, owners, lenders, plan.kinds, plan.spare_owners)
    for job in plan.genomics:
        job.plain()
    size = len(owners) + len(lenders)
    options = {"memory": plan.memory, "disk": plan.disk, "always_borrow": plan.always_borrow}
    with Cluster(PROGRAM, record.folder / "cluster", size, **options) as cluster:
        record.note("round", seed=seed, lenders=plan.lenders, **options)
        jobs = Jobs(cluster, record)
        volumes = {node: Volume(cluster, record, node, seed) for node in plan.volume_nodes}
        for volume in volumes.values():
            volume.connect()
        stop = threading.Event()
        threads = [in_thread(record, repeat, load, stop) for load in job_loads(plan, jobs, seed)]
        threads.append(in_thread(record, watch, cluster, record, stop))
        injector = Injector(cluster, record, jobs, volumes)
        injector.run(drawn)
        settle(cluster, record)
        audit(injector, volumes)
        stop.set()
        for thread in threads:
            thread.join()
        record.note("status", status=cluster.status())
