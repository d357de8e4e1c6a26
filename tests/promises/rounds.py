"""A round is a fresh cluster, a load and a schedule of faults. It leaves a record."""

import contextlib
import functools
import itertools
import json
import os
import random
import shutil
import threading
import time
from dataclasses import dataclass, replace
from pathlib import Path
from unittest import mock

from harness import proc
from harness.jobs import Bwa, Kraken2, Kraken2Mapped, Minimap2
from pagelend.cluster import Cluster, wait_for

from . import memory, schedule
from .checker.cluster import private_bytes
from .checker.jobs import CALLS
from .ethernet import Ethernet
from .faults import Injector
from .indexes import WAYS, Index, Reading
from .loads import DEFAULTS, FILE_MIB, VARIANTS, Jobs, StampedJobs, Style, Volume, in_thread, repeat

REPOSITORY = Path(__file__).resolve().parents[2]
PROGRAM = Path(os.environ.get("PAGELEND", REPOSITORY / "build" / "pagelend")).resolve()
SETTLE_S = 30
UPLINK_GBPS = 2
FORCED_SHARDS = (("PAGELEND_LANES", "4"),)
BY_SHARDS = "pages that shards served"
CLIENTS = [f"promise_{name}" for name in ("job", "poker", "blocks", "meddler", "reader", "table")]
CLIENTS += [f"promise_{name}_static" for name in ("job", "poker", "blocks")]
PARTS = ("pagelend", "libpagelend-agent.so", "pagelend-scout", *CLIENTS)


@dataclass(frozen=True)
class Round:
    lenders: int
    job_nodes: tuple[int, ...] = ()
    volume_nodes: tuple[int, ...] = ()
    page_out_nodes: tuple[int, ...] = ()
    table_nodes: tuple[int, ...] = ()  # Where ordinary jobs run.
    block_nodes: tuple[int, ...] = ()  # Where jobs change their blocks beside their faults.
    meddler_nodes: tuple[int, ...] = ()  # Where the user `games` tries to spoil what jobs share.
    genomics: tuple = ()  # One job a node, from node 0 on.
    reading: Reading = Reading()
    memory: str = "16M"
    shared_mib: int = FILE_MIB  # The size of the sealed file.
    disk: str = "nvme"
    settings: tuple[tuple[str, str], ...] = ()  # In the daemons' environment.
    workers: int = 0  # Serving threads that each lender keeps, whatever its size and load.
    racks: int = 0  # Of equal size, behind thin uplinks.
    always_borrow: bool = True  # Or so quick a disk would leave the lenders idle.
    kinds: tuple[str, ...] = schedule.KINDS
    spare_owners: bool = False  # Faults of the process and the disk then hit only lenders.
    leaving: int = 0  # How often volumes' clients close a connection with writes unanswered.
    strict: bool = False  # Of the volumes.
    style: Style = Style()
    variants: tuple[dict, ...] = VARIANTS  # Options of `pagelend run`, for each job in turn.
    users: tuple[str | None, ...] = ()  # Who run the jobs, in turn. None is root.
    cgroup_mib: int = 0  # One limit for all the jobs.
    gap_s: float = schedule.MEAN_GAP_S
    reaches: tuple[str, ...] = ()  # Counts that show that it ran what it is for.
    roomy: bool = False  # No lender needs its memory, so a silent owner's pages must stay.
    clears: bool = False  # At its end, it waits until nothing is left of its jobs.
    cores: int = 0  # All nodes and jobs crowd onto so many.
    watch_s: float = 0.5  # Between statuses.
    restart_wait: str = "1s"  # A job whose daemon alone is killed must end after it.
    cluster: type = Cluster
    earlier: Path | None = None  # A release that first writes the volumes and the shared seal.

    def owners(self):
        clients = (
            self.job_nodes,
            self.volume_nodes,
            self.page_out_nodes,
            self.table_nodes,
            self.block_nodes,
            self.reading.job_nodes,
            self.reading.mount_nodes,
            range(len(self.genomics)),
        )
        return sorted(set().union(*clients))


def without(*kinds):
    return tuple(kind for kind in schedule.KINDS if kind not in kinds)


MANY_THREADS = Style(threads=(4, 16, 16), options=("--hurry", "--remap"))
READERS = Style(threads=(1, 4, 16), options=("--hurry",), write_percents=(0, 0, 5))
PROBERS = Style(
    threads=(8, 16, 32),
    options=("--remap",),
    always=("--probe", "--hurry"),
    write_percents=(0, 1, 5),
    seconds=(3, 8),
    lines=("always", "always", "auto"),
)
POKERS = replace(PROBERS, always=(*PROBERS.always, "--poke"), write_percents=(50, 80), loading=0.1)
# A file that is loaded is written to the scratch, which would hide the writes that patches save.
LIGHT = Style(
    threads=(1, 4, 16), options=("--light", "--sparse", "--hurry", "--thorough"), loading=0
)
CUTTERS = Style(threads=(1, 4), always=("--remap", "--truncate", "--sleeper"), file_mib=FILE_MIB)
CALLERS = Style(
    threads=(1, 4, 8),
    options=("--hurry", "--truncate", "--hide", "--kill-children"),
    always=("--sleeper", "--odd-calls", "--remap", "--long-write"),
    loading=0,
    plain=True,
)
ODD_CALLS = (*dict(CALLS), "jobs with a sleeping thread that nobody else stopped")
LEAVERS = Style(
    threads=(1, 4),
    heap_mib=4,
    file_mib=FILE_MIB,
    seconds=(0, 1),
    options=("--last-change",),
    plain=True,
    outsider=True,
)
BY_WITNESSES = (*schedule.SNAPSHOTS, "kill", "power-loss", "long-pause", "one-way", "bad-network")
KILL_OR_STOP = ("replace-killed", "replace-stopped")
POOL = Style(
    threads=(1, 4, 8),
    heap_mib=48,
    options=("--remap",),
    always=("--pool=3", "--hurry"),
    seconds=(2, 5),
    plain=True,
)

ROUNDS = {
    "mixed": Round(8, job_nodes=(0, 1, 2), volume_nodes=(2, 3)),
    "hdd": Round(8, job_nodes=(0, 1, 2), volume_nodes=(2, 3), disk="hdd", always_borrow=False),
    "quick": Round(3, job_nodes=(0, 1), volume_nodes=(1, 2), always_borrow=False),
    "full": Round(0, job_nodes=(0, 1, 2), volume_nodes=(3,), kinds=without(*schedule.CLAIMS)),
    "crashes": Round(2, volume_nodes=(0, 1), kinds=(*schedule.DEATHS, "power-loss", "late")),
    "stops": Round(2, job_nodes=(0, 1, 1), always_borrow=False, kinds=schedule.STALLS),
    "stale": Round(1, page_out_nodes=(0,), disk="none", kinds=("spike",)),
    "network": Round(
        2,
        job_nodes=(0,),
        volume_nodes=(1,),
        memory="20M",
        kinds=(*schedule.PACKETS, *schedule.PARTITIONS, "stutter"),
        spare_owners=True,
    ),
    "threads": Round(4, job_nodes=(0, 1), style=MANY_THREADS, spare_owners=True),
    "saturated": Round(
        3, job_nodes=(0, 1), style=MANY_THREADS, always_borrow=False, spare_owners=True
    ),
    "compressed": Round(
        4,
        job_nodes=(0, 1, 2, 2),
        style=Style(threads=(1, 1, 2), heap_mib=20, options=("--compressible",)),
        spare_owners=True,
        reaches=("dirty pages that were never written",),
    ),
    "damaged": Round(
        2,
        job_nodes=(0, 1, 2),
        style=Style(options=("--remap",)),
        always_borrow=False,
        kinds=("corrupt-reads", "pause", "partition", "damage"),
    ),
    # The heap fits, or a read of it would end the job before a wrong bit of the file could show.
    "unsealed": Round(
        0,
        job_nodes=(0, 1, 2),
        style=Style(heap_mib=2, options=("--remap",), seals=False, file_mib=FILE_MIB),
        always_borrow=False,
        kinds=("corrupt-reads", "pause"),
        reaches=("unsealed files that were paged",),
    ),
    "users": Round(
        6,
        job_nodes=(0, 1, 2),
        style=Style(options=("--remap", "--compressible", "--thorough")),
        users=("nobody",),
    ),
    "large": Round(
        4,
        job_nodes=(0, 0),
        memory="256M",
        style=Style(heap_mib=300, options=("--thorough", "--discard-kib=65536", "--hurry")),
        kinds=without(*schedule.DISKS),
        spare_owners=True,
    ),
    "pinned": Round(
        4,
        job_nodes=(0, 1, 2),
        style=Style(threads=(1, 4, 16), options=("--pinned", "--executable", "--remap")),
        spare_owners=True,
    ),
    "orphans": Round(
        4,
        job_nodes=(0, 1, 2),
        style=Style(options=("--orphan",), seconds=(0, 0.2)),
        kinds=("kill-daemon", "kill", "fail-reads", "pause", "partition", "bad-network"),
    ),
    "imports": Round(
        2,
        job_nodes=(0, 1),
        style=replace(
            READERS,
            threads=(4, 16, 64),
            options=("--hurry", "--shifted"),
            loading=1,
            loads_own=True,
        ),
        variants=({}, {"scouts": "off"}),
        watch_s=0.01,  # A copy takes a fraction of a second, and all spare memory.
        always_borrow=False,
        spare_owners=True,
        reaches=("statuses with a shared index",),  # Its jobs map no file.
    ),
    "tight": Round(
        2,
        job_nodes=(0, 1),
        style=replace(READERS, heap_mib=20),
        kinds=without(*schedule.DISKS),
        spare_owners=True,
    ),
    "busy": Round(
        1,
        job_nodes=(0,),
        style=replace(READERS, threads=(16,), heap_mib=16),
        kinds=("demand", "repeat", "spike", "one-way"),
        cores=1,  # So that a lender's own job leaves it none.
    ),
    "witnesses": Round(
        6,
        volume_nodes=(0, 1),
        kinds=("older-disk", "older-disk", "power-loss", "repeat", "reorder"),
        gap_s=0.4,
        reaches=("old disks that had to be refused",),
    ),
    "silent-witnesses": Round(
        2,
        volume_nodes=(0, 1),
        kinds=("older-disk", "older-disk", "older-disk", "partition", "long-pause", "kill"),
        reaches=("old disks that had to be refused",),
    ),
    "strict": Round(
        4,
        volume_nodes=(0,),
        strict=True,
        kinds=(*BY_WITNESSES, schedule.FORGOTTEN),
        reaches=("old disks that had to be refused",),
    ),
    "flushes": Round(
        2,
        volume_nodes=(0, 1),
        kinds=(*KILL_OR_STOP, "replace-at-once"),
        restart_wait="2m",
        reaches=("flushes of writes that an earlier daemon answered",),
    ),
    "replaced-files": Round(
        0,
        volume_nodes=(0, 1),
        kinds=(schedule.VOLUME_FILE, schedule.VOLUME_FILE, "power-loss", "partition"),
        reaches=("saves refused for a replaced file",),
    ),
    "departures": Round(
        3,
        volume_nodes=(0, 1),
        leaving=10,
        kinds=(*KILL_OR_STOP, "kill", "power-loss", "stutter", "partition", "bad-network"),
        restart_wait="2m",
        gap_s=0.5,
        reaches=("writes of clients that left",),
    ),
    "ordinary": Round(
        4,
        table_nodes=(0, 1, 2, 3),
        memory="32M",
        disk="none",
        kinds=("repeat", "reorder", "loss", "partition"),
        gap_s=1,
        cores=4,
        variants=DEFAULTS,
        reaches=("pages that scouts fetched by default",),
    ),
    "dumps": Round(
        2,
        table_nodes=(0,),
        job_nodes=(1,),
        memory="20M",
        disk="none",
        kinds=("dump", "dump", "dump-by-call"),
        reaches=("bytes read from outside",),
    ),
    "neighbours": Round(
        4,
        job_nodes=(0, 0, 0),
        memory="32M",
        style=Style(options=("--hurry", "--remap", "--thorough")),
        kinds=("stop-job", "stop-job", "touch", "kill", "partition"),
        spare_owners=True,
        reaches=("processes stopped",),
    ),
    "reshaped": Round(
        4,
        job_nodes=(0, 1, 2),
        style=Style(
            options=("--thorough", "--hurry", "--hide", "--move"),
            always=("--reshape", "--kill-children"),
        ),
        kinds=without(*schedule.DISKS),
        spare_owners=True,
        reaches=("children killed", "heaps grown by mremap"),
    ),
    "emptied": Round(
        4,
        job_nodes=(0, 1, 1),
        style=replace(CUTTERS, always=(*CUTTERS.always, "--empty")),
        spare_owners=True,
        reaches=("files cut under their mapping",),
    ),
    "truncated": Round(
        4,
        job_nodes=(0, 1, 1),
        style=CUTTERS,
        spare_owners=True,
        reaches=("files cut under their mapping",),
    ),
    "emptied-outside": Round(
        4,
        job_nodes=(0, 1, 1),
        style=replace(CUTTERS, always=(*CUTTERS.always, "--empty"), plain=True, outsider=True),
        variants=DEFAULTS,
        spare_owners=True,
        reaches=("files changed from outside",),
    ),
    "emptied-unseen": Round(
        4,
        job_nodes=(0, 1, 2),
        style=replace(LEAVERS, always=("--empty",), stalled="daemon"),
        variants=DEFAULTS,
        kinds=without(*schedule.DISKS),
        spare_owners=True,
        reaches=("mapped files changed behind their node",),
    ),
    "rewritten-unseen": Round(
        4,
        job_nodes=tuple(range(6)),
        style=replace(LEAVERS, stalled="node"),
        variants=DEFAULTS,
        kinds=without(*schedule.DISKS),
        spare_owners=True,
        reaches=("mapped files changed behind their node",),
    ),
    "cores": Round(
        4,
        job_nodes=(0, 0, 1),
        memory="64M",
        style=Style(
            threads=(1, 4),
            heap_mib=8,
            options=("--hurry",),
            always=("--crashes", "--grow-mib=72"),
            seconds=(0.2, 3),
            plain=True,
        ),
        variants=DEFAULTS,
        kinds=without(*schedule.DISKS),
        spare_owners=True,
        reaches=("crashes that left no core",),
    ),
    "unlisted": Round(
        6,
        job_nodes=(0, 1),
        style=replace(
            PROBERS,
            always=(*PROBERS.always, "--own-code"),
            lines=(),
            names=("classify", "kraken2", "bwa", "minimap2"),
        ),
        variants=({"lines": "always"}, {}, {}),
        kinds=without(*schedule.DISKS),
        spare_owners=True,
        reaches=(
            "comparisons of an unlisted program's code",
            "changes of code that were asked for",
        ),
    ),
    "calls": Round(
        4,
        job_nodes=(0, 1, 1),
        style=CALLERS,
        variants=DEFAULTS,
        spare_owners=True,
        reaches=ODD_CALLS,
    ),
    "raw-calls": Round(
        4,
        job_nodes=(0, 1, 1),
        style=replace(CALLERS, plain=False, raw=True),
        spare_owners=True,
        reaches=ODD_CALLS,
    ),
    "freed": Round(
        4,
        job_nodes=(0, 1, 1),
        style=Style(
            threads=(1, 4, 8),
            options=("--hurry", "--pinned", "--thorough", "--hide"),
            always=("--free",),
            seconds=(3, 8),
            loading=0,
            plain=True,
        ),
        variants=DEFAULTS,
        spare_owners=True,
        reaches=("ranges freed",),
    ),
    "robust": Round(
        4,
        job_nodes=(0, 1),
        style=Style(threads=(2, 4, 16), options=("--hurry",), always=("--robust",)),
        spare_owners=True,
        reaches=("mutexes whose holder exited",),
    ),
    "cgroup": Round(
        4,
        job_nodes=(0, 0, 0, 0),
        memory="256M",
        cgroup_mib=160,
        style=Style(heap_mib=64, options=("--hurry", "--remap", "--thorough")),
        kinds=without(*schedule.DISKS),
        spare_owners=True,
        reaches=("jobs that evicted",),
    ),
    "late": Round(
        4,
        job_nodes=(0, 0, 1),
        memory="160M",
        style=Style(
            options=("--grow-mib=200", "--thorough", "--remap", "--robust"), seconds=(0.2, 2)
        ),
        spare_owners=True,
        reaches=("jobs taken over as they grew",),
    ),
    # A smaller node would reserve no blocks.
    "untouched": Round(
        4,
        job_nodes=(0, 1),
        memory="512M",
        style=Style(
            threads=(4, 16),
            heap_mib=64,
            options=("--grow-mib=560", "--remap", "--hurry", "--thorough"),
            always=("--spare-mib=2000",),
            seconds=(0.2, 2),
        ),
        kinds=without(*schedule.DISKS),
        spare_owners=True,
        reaches=("jobs taken over as they grew",),
    ),
    "patches": Round(
        4,
        job_nodes=(0, 1, 2, 2),
        style=LIGHT,
        spare_owners=True,
        reaches=("dirty pages that were never written",),
    ),
    "mirrors": Round(
        12,
        job_nodes=(0, 1),
        volume_nodes=(2,),
        style=replace(READERS, options=("--hurry", "--light"), seconds=(4, 10)),
        kinds=(schedule.RACK, "kill", "kill", "long-pause", "partition", "bad-network", "demand"),
        spare_owners=True,
        gap_s=0.6,
        reaches=("statuses with second copies",),
    ),
    "shortage": Round(
        2,
        job_nodes=(0, 1, 2, 3),
        disk="hdd",
        always_borrow=False,
        style=replace(READERS, threads=(4,), heap_mib=28, seconds=(3, 6)),
        kinds=("kill", "pause", "one-way", "bad-network", "repeat", "demand"),
        spare_owners=True,
        gap_s=0.5,
        reaches=("jobs that gave up their turn",),
    ),
    "one-copy": Round(
        4,
        job_nodes=(0, 0, 0, 0),
        memory="24M",
        users=(None, "nobody", "daemon"),
        style=replace(READERS, options=("--hurry", "--remap", "--thorough"), loading=0.8),
        variants=DEFAULTS,
        kinds=without(*schedule.DISKS),
        watch_s=0.01,  # An eviction from the copy takes its frames only for a moment.
        spare_owners=True,
        reaches=("readings with one copy of an index",),
    ),
    "lines": Round(
        6,
        job_nodes=(0, 1),
        style=PROBERS,
        kinds=without(*schedule.DISKS),
        spare_owners=True,
        reaches=("loads redirected", "lines fetched"),
    ),
    "written-lines": Round(
        6,
        job_nodes=(0, 1),
        style=POKERS,
        kinds=without(*schedule.DISKS),
        spare_owners=True,
        reaches=("loads redirected", "lines fetched"),
    ),
    "short-lines": Round(
        6,
        job_nodes=(0, 1),
        style=replace(POKERS, always=(*POKERS.always, "--short")),
        kinds=without(*schedule.DISKS),
        spare_owners=True,
        reaches=("lines fetched",),
    ),
    "handlers": Round(
        6,
        job_nodes=(0, 1),
        style=replace(PROBERS, always=(*PROBERS.always, "--signals")),
        kinds=without(*schedule.DISKS),
        spare_owners=True,
    ),
    "user-lines": Round(
        6,
        job_nodes=(0, 0, 1),
        memory="32M",
        users=("nobody", "daemon"),
        style=replace(PROBERS, options=(*PROBERS.options, "--truncate"), file_mib=FILE_MIB),
        reaches=("loads redirected", "lines fetched"),
    ),
    "one-copy-lines": Round(
        6,
        job_nodes=(0, 0, 0),
        memory="24M",
        users=(None, "nobody"),
        style=replace(PROBERS, loading=0.8),
        variants=DEFAULTS,
        kinds=without(*schedule.DISKS),
        spare_owners=True,
        reaches=("readings with one copy of an index", "lines fetched"),
    ),
    "restarts": Round(
        4,
        job_nodes=(0, 0, 1),
        style=replace(MANY_THREADS, options=("--hurry", "--remap", "--light", "--sparse")),
        kinds=(*KILL_OR_STOP, "replace-killed", "loss", "late", "stutter"),
        restart_wait="2m",
        reaches=("jobs finished under another daemon",),
    ),
    "pool": Round(
        8,
        job_nodes=(0, 1),
        memory="32M",
        style=POOL,
        variants=DEFAULTS,
        kinds=without(*schedule.DISKS),
        spare_owners=True,
        reaches=("rounds of reads in a shared forked heap",),
    ),
    "hidden-pool": Round(
        8,
        job_nodes=(0, 1),
        memory="32M",
        style=replace(POOL, always=(*POOL.always, "--hide")),
        variants=DEFAULTS,
        kinds=without(*schedule.DISKS),
        spare_owners=True,
        reaches=("rounds of reads in a shared forked heap",),
    ),
    "pool-lines": Round(
        8,
        job_nodes=(0, 1),
        memory="32M",
        style=replace(POOL, always=(*POOL.always, "--probe"), lines=PROBERS.lines),
        variants=DEFAULTS,
        kinds=without(*schedule.DISKS),
        spare_owners=True,
        reaches=("rounds of reads in a shared forked heap", "lines fetched"),
    ),
    "containers": Round(
        6,
        job_nodes=(0, 1, 1),
        memory="24M",
        users=("nobody", "daemon"),
        style=replace(
            MANY_THREADS, containers=("unshare -r", "unshare -rmpfn --mount-proc", "unshare -rm")
        ),
        spare_owners=True,
        reaches=("jobs that evicted in a container",),
    ),
    "slow": Round(
        12,
        job_nodes=(0, 1),
        volume_nodes=(2,),
        style=replace(PROBERS, threads=(1, 8, 16), lines=("always", "off")),
        kinds=(schedule.SLOW, schedule.SLOW, schedule.SLOW, "kill", "spike", "reorder"),
        spare_owners=True,
        gap_s=0.4,
        reaches=("statuses with second copies", "lines fetched"),
    ),
    "meddlers": Round(
        6,
        job_nodes=(0, 0),
        meddler_nodes=(0, 0),
        memory="24M",
        users=(None, "nobody"),
        style=replace(PROBERS, loading=0.8, threads=(4, 8), lines=("always", "off")),
        variants=DEFAULTS,
        kinds=without(*schedule.DISKS),
        spare_owners=True,
        reaches=tuple(
            f"jobs that meddled with pagelend{part}" for part in ("", "-image", "-lines")
        ),
    ),
    "many": Round(117, job_nodes=(0, 1), volume_nodes=(2,)),
    "ethernet": Round(
        4,
        job_nodes=(0, 1),
        volume_nodes=(2,),
        style=Style(threads=(1, 4, 16), options=("--hurry", "--remap")),
        kinds=("kill", "loss", *schedule.STALLS, *schedule.PARTITIONS, "demand"),
        cluster=Ethernet,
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
# Most jobs of `late` ask for an eviction, and so are paged before they grow.
ROUNDS["growing"] = replace(
    ROUNDS["late"],
    job_nodes=(0, 1),
    style=Style(options=("--thorough",), always=("--grow-mib=200",), seconds=(0.2, 2), loading=0),
)
# More nodes than a volume has witnesses.
ROUNDS["strict-many"] = replace(
    ROUNDS["strict"],
    lenders=12,
    volume_nodes=(0, 1),
    kinds=(*BY_WITNESSES, schedule.RACK, "partition", *KILL_OR_STOP),
    restart_wait="2m",
)
ROUNDS["listed"] = replace(
    ROUNDS["genomics"],
    genomics=tuple(replace(job, scale=0.5, threads=4) for job in ROUNDS["genomics"].genomics),
    variants=DEFAULTS,
    reaches=tuple(
        f"loads of {name} redirected by default" for name in ("kraken2", "bwa", "minimap2")
    ),
)
ROUNDS["scouts"] = replace(
    ROUNDS["listed"],
    variants=({"lines": "off"},),
    kinds=(*[schedule.SCOUTS] * 4, "kill", "partition", "bad-network"),
    reaches=("scouts signalled", "pages that scouts fetched"),
)
# So many pages move that lenders serve on threads.
ROUNDS["workers"] = Round(
    6,
    job_nodes=(0,),
    memory="128M",
    style=replace(
        READERS,
        threads=(32, 64),
        heap_mib=256,
        always=("--hurry",),
        options=("--light", "--sparse"),
        write_percents=(0, 5, 30),
        seconds=(4, 8),
    ),
    variants=DEFAULTS,
    kinds=(*schedule.PACKETS, "damage", "kill", "stutter", "one-way"),
    spare_owners=True,
    reaches=("requests that serving threads took",),
)
ROUNDS["evictors"] = Round(
    4,
    job_nodes=(0,),
    memory="384M",
    style=Style(
        threads=(8, 32),
        heap_mib=480,
        always=("--hurry", "--reshape"),
        options=("--light", "--hide", "--move", "--kill-children", "--discard-kib=16384"),
        write_percents=(30, 60),
        seconds=(4, 8),
    ),
    variants=DEFAULTS,
    workers=2,
    kinds=(*KILL_OR_STOP, "stop-job", "freeze-job", "kill", "bad-network"),
    spare_owners=True,
    restart_wait="2m",
    gap_s=1.5,
    reaches=("readings of a job with evicting threads", "jobs finished under another daemon"),
)
ROUNDS["items"] = Round(
    4,
    table_nodes=(0,),
    memory="96M",
    style=Style(
        threads=(1, 2, 4),
        heap_mib=160,
        always=("--items",),
        options=("--handlers", "--restless"),
        write_percents=(0, 5, 30),
    ),
    variants=DEFAULTS,
    kinds=(*[schedule.SCOUTS] * 2, "kill", "one-way", "repeat", "reorder", "stop-job"),
    spare_owners=True,
    clears=True,
    gap_s=0.8,
    reaches=(
        "scouts that ran in place",
        "pages of split runs by default",
        "scouts signalled",
        "searches for a scout's traces",
    ),
)
ROUNDS["item-lines"] = replace(
    ROUNDS["items"],
    style=replace(ROUNDS["items"].style, lines=("always", "auto")),
    reaches=("scouts that ran in place", "jobs with lines whose runs split"),
)
ROUNDS["ending-handlers"] = replace(
    ROUNDS["items"],
    style=replace(
        ROUNDS["items"].style,
        threads=(4, 16),
        always=("--items", "--terminated"),
        options=(),
        entry='[[program]]\nname = "promise_table"\nlines = "always"\nends_on = ["SIGINT"]\n',
    ),
    reaches=("lines fetched",),
)
# Such a job must get no runner, since its parent would inherit that.
ROUNDS["reapers"] = replace(
    ROUNDS["items"],
    style=replace(ROUNDS["items"].style, always=("--items", "--reaper")),
    reaches=("jobs that evicted", "searches for a scout's traces"),
)
ROUNDS["user-items"] = replace(
    ROUNDS["items"],
    users=("nobody",),
    style=replace(ROUNDS["items"].style, containers=("", *ROUNDS["containers"].style.containers)),
)
# Many short jobs with default options, on far too few cores.
CROWD = Round(
    10,
    variants=DEFAULTS,
    kinds=(*without(*schedule.DISKS), *KILL_OR_STOP * 3, schedule.SCOUTS, schedule.RACK),
    spare_owners=True,
    always_borrow=False,
    restart_wait="2m",
    gap_s=1,
    cores=8,
    reaches=("jobs finished under another daemon", "pages that scouts fetched by default"),
)
ROUNDS["crowd"] = replace(
    CROWD,
    job_nodes=(*range(6), 0, 1),
    users=(None, "nobody"),
    style=Style(
        threads=(1, 2, 8),
        options=("--hurry", "--remap", "--light", "--compressible"),
        seconds=(0.2, 2),
    ),
)
ROUNDS["crowd-items"] = replace(
    CROWD,
    table_nodes=tuple(range(8)),
    always_borrow=True,
    memory="32M",
    style=replace(ROUNDS["items"].style, heap_mib=48),
)
ROUNDS["crowd-genomics"] = replace(
    CROWD,
    memory="64M",
    genomics=tuple(
        program(seed=threads, scale=0.1, threads=threads)
        for program in (Kraken2, Kraken2Mapped, Bwa, Minimap2)
        for threads in (1, 4)
    ),
    reaches=(*CROWD.reaches, "lines fetched"),
)
LONG_JOBS = replace(MANY_THREADS, options=("--hurry", "--light", "--thorough"), seconds=(6, 14))
ROUNDS["outages"] = Round(
    16,
    job_nodes=(0, 1),
    volume_nodes=(2,),
    memory="20M",
    style=LONG_JOBS,
    variants=DEFAULTS,
    kinds=(schedule.OUTAGE, "repeat", "reorder", "late", "loss"),
    spare_owners=True,
    roomy=True,
    reaches=("statuses with lapsed leases", "lapsed leases that served again"),
)
ROUNDS["tight-outages"] = Round(
    6,
    job_nodes=(0, 1, 2),
    style=LONG_JOBS,
    variants=DEFAULTS,
    kinds=(schedule.OUTAGE, *schedule.RECLAIMS, *KILL_OR_STOP, "bad-network"),
    spare_owners=True,
    restart_wait="2m",
    clears=True,
    reaches=("lapsed pages that gave way", "jobs finished under another daemon"),
)
ROUNDS["reclaims"] = Round(
    12,
    job_nodes=(0, 1),
    style=LONG_JOBS,
    variants=DEFAULTS,
    kinds=(*schedule.RECLAIMS * 2, "drain", "kill", "bad-network", "spike", "one-way"),
    spare_owners=True,
    clears=True,
    gap_s=0.4,
    reaches=("pages that lenders passed on",),
)
RACK_FAULTS = (schedule.RACK, schedule.UPLINK, *schedule.RECLAIMS, "bad-network", "spike")
ROUNDS["racks"] = Round(
    13,
    job_nodes=(0, 1),
    volume_nodes=(2,),
    racks=4,
    memory="20M",
    style=LONG_JOBS,
    variants=DEFAULTS,
    kinds=(*RACK_FAULTS, schedule.SLOW, schedule.OUTAGE, "drain"),
    spare_owners=True,
    gap_s=0.6,
    reaches=("statuses with second copies", "pages that lenders passed on"),
)
# Whole second copies would not fit, and most pages stay for long enough.
ROUNDS["stripes"] = Round(
    21,
    job_nodes=(0, 1, 2),
    racks=6,
    style=replace(LONG_JOBS, heap_mib=60, write_percents=(0, 0, 1, 5), seconds=(12, 20)),
    variants=DEFAULTS,
    kinds=(*RACK_FAULTS, schedule.RACK, "kill", "pause"),
    spare_owners=True,
    clears=True,
    gap_s=1.2,
    reaches=("racks lost while there were stripes",),
)
ROUNDS["striped-lines"] = replace(
    ROUNDS["stripes"],
    style=replace(PROBERS, heap_mib=60, write_percents=(0, 1), seconds=(12, 20)),
    reaches=("racks lost while there were stripes", "lines fetched"),
)
ROUNDS["full-disks"] = Round(
    6,
    job_nodes=(0, 0, 1, 2),
    memory="24M",
    style=replace(LONG_JOBS, options=(*LONG_JOBS.options, "--sparse"), seconds=(3, 8)),
    variants=DEFAULTS,
    kinds=(*[schedule.FILLED] * 4, *KILL_OR_STOP, "kill", "partition", "mass-demand"),
    spare_owners=True,
    restart_wait="2m",
    clears=True,
    gap_s=0.5,
    reaches=("jobs that finished after waiting for room on their disk",),
)
ROUNDS["borrow"] = Round(
    6,
    job_nodes=(0, 1, 2),
    style=replace(LONG_JOBS, heap_mib=32, seconds=(3, 8)),
    variants=({"borrow": "8M"},),
    kinds=(*without(*schedule.DISKS), *schedule.RECLAIMS),
    spare_owners=True,
    clears=True,
    reaches=("jobs that borrowed nearly all that they might",),
)

SERVED = ("bytes of indexes that nodes served", "shared pages from holders")
EVERY_WAY = tuple(f"reads of an index by {way}" for way in WAYS)
OF_LENDERS = ("kill", "pause", "partition", "bad-network")
CHANGES = (schedule.RENAME, schedule.RENAME, schedule.OVERWRITE, schedule.PRELOAD)
ROUNDS["readers"] = Round(
    6,
    reading=Reading(job_nodes=(0, 0, 1, 2)),
    kinds=(*schedule.KINDS, *[schedule.PRELOAD] * 3),
    variants=DEFAULTS,
    reaches=(*SERVED, *EVERY_WAY, "preloads"),
)
ROUNDS["named"] = replace(ROUNDS["readers"], reading=Reading(job_nodes=(0, 0, 1, 2), sealed=False))
ROUNDS["loaders"] = replace(
    ROUNDS["readers"],
    reading=Reading(job_nodes=(0, 0, 1, 2), ways=("load",), threads=(1, 2)),
    spare_owners=True,
    reaches=SERVED,
)
ROUNDS["written-maps"] = replace(
    ROUNDS["loaders"],
    reading=Reading(job_nodes=(0, 0, 1), ways=("map", "written-map")),
    reaches=("readings with one copy of an index", "reads of an index by written-map"),
)
ROUNDS["server"] = replace(
    ROUNDS["readers"],
    lenders=3,
    memory="48M",
    # That server allows no shared mapping.
    reading=Reading((0, 0, 1, 2), ways=tuple(way for way in WAYS if way != "map"), on_server=True),
    kinds=(*ROUNDS["readers"].kinds, *[schedule.SERVER, schedule.RACK] * 3),
    reaches=(*SERVED, "readings with one copy of an index"),
)
ROUNDS["mounts"] = Round(
    6,
    reading=Reading(mount_nodes=(0, 1), sealed=False),
    kinds=(*[schedule.MOUNT] * 4, *KILL_OR_STOP, schedule.SILENCE, *OF_LENDERS, "damage"),
    spare_owners=True,
    restart_wait="2m",
    gap_s=0.5,
    reaches=(
        *SERVED,
        "reads through a mount",
        "openings refused to a stranger",
        "servers of a mount killed",
    ),
)
ROUNDS |= {
    f"changing-{name}": replace(
        ROUNDS[name],
        kinds=(*CHANGES, *KILL_OR_STOP, *OF_LENDERS, *[schedule.MOUNT] * 2 * (name == "mounts")),
        spare_owners=True,
        restart_wait="2m",
        gap_s=0.5,
        reaches=(*ROUNDS[name].reaches, "reads of an index that had been replaced"),
    )
    for name in ("readers", "named", "loaders", "mounts")
}


def with_restarts(plan):
    """The same load, while its own daemons are replaced and its lenders fail."""
    # Counts start anew, and nobody preloads or signals.
    lost = ("never written", "preloads", "signalled")
    kept = [count for count in plan.reaches if not count.endswith(lost)]
    return replace(
        plan,
        kinds=(*KILL_OR_STOP, "replace-killed", "replace-killed", *OF_LENDERS),
        spare_owners=True,
        restart_wait="2m",
        gap_s=0.5,
        reaches=("jobs finished under another daemon", *kept),
    )


RESTARTED = (
    "compressed users large pinned orphans imports truncated robust cgroup late patches one-copy "
    "untouched lines written-lines one-copy-lines pool pool-lines containers meddlers genomics "
    "ordinary reshaped calls raw-calls emptied-outside freed cores listed readers named loaders "
    "workers server items borrow"
)
ROUNDS |= {f"restarts-{name}": with_restarts(ROUNDS[name]) for name in RESTARTED.split()}
ROUNDS |= {
    f"storm-{name}": replace(ROUNDS[f"restarts-{name}"], kinds=("replace-at-once",), gap_s=0.4)
    for name in ("users", "untouched", "late", "written-lines", "pool", "one-copy", "meddlers")
}
WATCHED = (*schedule.ON_JOBS, *schedule.REPLACEMENTS, schedule.HOLDER)
ROUNDS |= {
    f"watched-{name}": replace(
        ROUNDS[f"restarts-{name}"],
        # No file gets a writer, since a traced job would be ended for that.
        style=replace(style, options=tuple(each for each in style.options if each != "--remap")),
        kinds=WATCHED,
        gap_s=0.3,
        reaches=("jobs finished under another daemon", "processes traced", "processes stopped"),
    )
    for name in ("reshaped", "pool", "written-lines", "pinned", "cgroup")
    for style in [ROUNDS[name].style]
}
ROUNDS |= {
    f"restarts-{name}": replace(with_restarts(plan), kinds=(*plan.kinds, *KILL_OR_STOP * 2))
    for name in ("reclaims", "stripes")
    for plan in [ROUNDS[name]]
}
ROUNDS["server"] = replace(
    ROUNDS["server"], reaches=(*ROUNDS["server"].reaches, "processes stopped")
)  # Not before `restarts-server` is made of it, which stops none.
ROUNDS["storm-calls"] = replace(ROUNDS["storm-users"], style=CALLERS, variants=DEFAULTS)
ROUNDS["scheduled"] = replace(
    ROUNDS["restarts-calls"],
    style=replace(CALLERS, always=CALLERS.always[:-1]),  # A stop cuts a plain run's write short.
    kinds=(*schedule.BY_SCHEDULER, *schedule.REPLACEMENTS, schedule.HOLDER),
    gap_s=0.3,
    reaches=("processes stopped", "processes frozen", "ignored signals sent"),
)
ROUNDS["changing-index"] = replace(
    ROUNDS["restarts-one-copy"],
    kinds=(*schedule.ON_INDEX, "replace-index", *schedule.REPLACEMENTS),
    gap_s=0.3,
)
THREADED = (
    "mixed stale patches pinned reshaped pool one-copy loaders lines written-lines slow listed "
    "restarts restarts-written-lines"
)
ROUNDS |= {
    f"workers-{name}": replace(
        ROUNDS[name], workers=2, reaches=(*ROUNDS[name].reaches, *ROUNDS["workers"].reaches)
    )
    for name in THREADED.split()
}

# Shards serve these jobs. The nodes are small, so they are told to have shards all the same.
BLOCKS = Style(
    threads=(16, 32, 64),
    heap_mib=96,
    options=("--light",),
    write_percents=(0, 5, 30),
    seconds=(2, 5),
)
CHANGING_BLOCKS = replace(BLOCKS, always=("--change-ms=60",), options=("--light", "--forks"))
ROUNDS["shards"] = Round(
    5,
    block_nodes=(0,),
    memory="48M",
    settings=FORCED_SHARDS,
    style=BLOCKS,
    variants=DEFAULTS,
    kinds=(*OF_LENDERS, "kill", "long-pause", "one-way", "stutter", "damage", "spike", "demand"),
    spare_owners=True,
    gap_s=0.4,
    reaches=(BY_SHARDS,),
)
ROUNDS["shards-changes"] = replace(
    ROUNDS["shards"],
    style=replace(CHANGING_BLOCKS, always=(*CHANGING_BLOCKS.always, "--forks")),
    reaches=(BY_SHARDS, "heaps grown by mremap", "forks"),
)
ROUNDS["shards-index"] = replace(
    ROUNDS["shards"],
    block_nodes=(0, 0, 0, 1),
    shared_mib=96,
    users=(None, "nobody"),
    style=replace(
        BLOCKS,
        threads=(8, 16),
        heap_mib=0,
        maps_shared=True,
        options=("--change-ms=300", "--forks"),
    ),
    reaches=(BY_SHARDS, "readings with one copy of an index"),
)
# Nothing is forced here.
ROUNDS["shards-large"] = replace(
    ROUNDS["shards"],
    block_nodes=(0, 0),
    memory="512M",
    shared_mib=512,
    settings=(),
    style=replace(CHANGING_BLOCKS, heap_mib=384, maps_shared=True, seconds=(6, 12)),
    gap_s=0.8,
)
ROUNDS["shards-old-kernel"] = replace(
    ROUNDS["shards-changes"],
    shared_mib=48,
    settings=(*FORCED_SHARDS, ("PAGELEND_OLD_KERNEL", "1")),
    style=replace(CHANGING_BLOCKS, maps_shared=True),
    reaches=(BY_SHARDS, "heaps grown by mremap"),
)
SHARDED = ("shards", "shards-changes", "shards-index", "shards-large", "shards-old-kernel")
ROUNDS |= {f"restarts-{name}": replace(with_restarts(ROUNDS[name]), gap_s=1) for name in SHARDED}
ROUNDS |= {
    f"stopped-{name}": replace(
        ROUNDS[name],
        kinds=(*[schedule.SHARD] * 6, *OF_LENDERS),
        gap_s=0.2,
        reaches=(*ROUNDS[name].reaches, "shards stopped"),
    )
    for name in ("shards-changes", "shards-index")
}
ROUNDS["watched-shards"] = replace(
    ROUNDS["restarts-shards-changes"],
    kinds=(*WATCHED, *schedule.BY_SCHEDULER),
    gap_s=0.5,
    reaches=(BY_SHARDS, "processes traced", "processes stopped", "processes frozen"),
)
ROUNDS["storm-shards"] = replace(
    ROUNDS["restarts-shards-changes"], kinds=("replace-at-once",), gap_s=0.6
)
ROUNDS["shards-lines"] = replace(
    ROUNDS["written-lines"],
    settings=FORCED_SHARDS,
    kinds=(*ROUNDS["shards"].kinds, *[schedule.SHARD, schedule.LINE_THREAD] * 3),
    gap_s=0.4,
    reaches=("lines that threads fetched", "line threads stopped", BY_SHARDS),
)
# Threads serve every lender's pages, while these are replaced, dropped and passed on.
CHURN = (*[schedule.SERVING] * 3, *schedule.RECLAIMS, "drain", "repeat", *OF_LENDERS)
ROUNDS |= {
    f"serving-{name}": replace(
        ROUNDS[name],
        workers=2,
        kinds=CHURN,
        gap_s=0.3,
        reaches=(*ROUNDS[name].reaches, *ROUNDS["workers"].reaches, "serving threads stopped"),
    )
    for name in ("shards", "shards-index", "written-lines")
}
ROUNDS["hand-overs"] = replace(
    ROUNDS["outages"],
    lenders=6,
    roomy=False,
    kinds=(*[schedule.HAND_OVER] * 5, "kill", "partition", "bad-network", "spike", "repeat"),
    restart_wait="2m",
    gap_s=0.6,
    reaches=("pages that outlived their daemon",),
)
ROUNDS |= {
    f"hand-overs-{name}": replace(
        ROUNDS[name],
        kinds=(*ROUNDS["hand-overs"].kinds, *more),
        restart_wait="2m",
        gap_s=0.8,
        clears=True,
        reaches=(*ROUNDS["hand-overs"].reaches, *ROUNDS[name].reaches[:1]),
    )
    for name, more in (
        ("shards", ()),
        ("shards-index", ()),
        ("written-lines", ()),
        ("stripes", [schedule.RACK] * 2),
        ("restarts-patches", KILL_OR_STOP),
    )
}
MOSTLY_READ = (
    "shards-changes restarts-shards-changes stopped-shards-changes watched-shards storm-shards "
    "storm-users reshaped pool lines"
)
# Most victims are clean, while a few threads come to write them.
ROUNDS |= {
    f"clean-{name}": replace(
        plan,
        settings=FORCED_SHARDS,
        style=replace(plan.style, write_percents=(1, 2, 5), seconds=(3, 8)),
    )
    for name in MOSTLY_READ.split()
    for plan in [ROUNDS[name]]
}
ROUNDS |= {
    f"heirs-{name}": replace(
        plan, kinds=(schedule.HEIRS,), reaches=(*plan.reaches, "daemons killed as they started")
    )
    for name in ("clean-storm-shards", "storm-written-lines", "restarts-patches")
    for plan in [replace(ROUNDS[name], settings=FORCED_SHARDS)]
}
# Streams fetch 8 MB ahead here, and blocks that are written in order are evicted as fills.
ROUNDS["sweeps"] = replace(
    ROUNDS["shards"],
    memory="192M",
    shared_mib=96,
    style=replace(
        CHANGING_BLOCKS,
        threads=(1, 1, 2, 4),
        heap_mib=384,
        maps_shared=True,
        always=("--sweeps", "--change-ms=200"),
        write_percents=(0, 0, 2, 100),
        seconds=(4, 8),
    ),
    reaches=(BY_SHARDS, "pages fetched ahead", "heaps grown by mremap"),
)
ROUNDS["restarts-sweeps"] = replace(with_restarts(ROUNDS["sweeps"]), gap_s=1)
ROUNDS["stopped-sweeps"] = replace(
    ROUNDS["sweeps"], kinds=(*[schedule.SHARD] * 4, schedule.RACK, schedule.HAND_OVER, "stop-job")
)
# Pages are written and discarded while mirrors rebuild them, or the owner reads them for lenders.
ROUNDS["refills"] = Round(
    11,
    block_nodes=(0,),
    racks=4,
    memory="32M",
    disk="hdd",
    settings=FORCED_SHARDS,
    style=replace(
        BLOCKS,
        threads=(2, 8, 32),
        heap_mib=192,
        options=("--light", "--change-ms=500", "--sweeps"),
        write_percents=(1, 5),
        seconds=(8, 14),
    ),
    variants=DEFAULTS,
    kinds=(*RACK_FAULTS, schedule.RACK, "kill", "empty-disk", schedule.HAND_OVER, schedule.SLOW),
    spare_owners=True,
    clears=True,
    restart_wait="2m",
    gap_s=1,
    reaches=("pages refilled from disk", "racks lost while there were stripes"),
)
ROUNDS["restarts-refills"] = replace(
    ROUNDS["refills"],
    kinds=(*ROUNDS["refills"].kinds, *KILL_OR_STOP * 2),
    reaches=("pages refilled from disk", "jobs finished under another daemon"),
)
STATIC = (
    "mixed reshaped pinned pool growing calls restarts shards shards-changes "
    "restarts-shards-changes"
)
ROUNDS |= {
    f"static-{name}": replace(
        plan,
        style=replace(plan.style, static=True),
        reaches=(*plan.reaches, "static jobs that evicted"),
    )
    for name in STATIC.split()
    for plan in [ROUNDS[name]]
}


def note_status(cluster, record):
    record.note("status", began=time.monotonic(), status=cluster.status())


def watch(cluster, record, stop, pause_s):
    while not stop.wait(pause_s):
        note_status(cluster, record)


def watch_jobs(cluster, record, stop):
    while not stop.wait(0.5):
        began = time.monotonic()
        listed = json.loads(cluster.call("jobs", "--dir", cluster.dir, "--json"))
        record.note("listing", began=began, jobs=listed)


def watch_memory(jobs, nodes, stop):
    while not stop.wait(0.25):
        for node in jobs.cluster.nodes():
            if node["up"] and node["id"] in nodes:
                memory.note_memory(jobs.record, node, jobs.pids_on(node["id"]))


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


def leftovers(cluster, record):
    """The bytes of private pages on lenders, and the runners that still have a job's memory."""
    hosted = sum(private_bytes(node) for node in cluster.nodes() if node["up"])
    threads = []
    for process in Path("/proc").glob("[0-9]*"):
        if proc.read(process / "comm") == "pagelend-runner\n":
            with contextlib.suppress(OSError):
                for thread in (process / "task").iterdir():
                    if str(record.jobs) in proc.read(thread / "cmdline"):
                        threads.append(proc.read(thread / "stat")[:60])
    return {"hosted": hosted, "threads": threads}


def clear(cluster, record):
    with contextlib.suppress(TimeoutError):
        wait_for(lambda: not any(leftovers(cluster, record).values()), "nothing", SETTLE_S)
    record.note("leftovers", **leftovers(cluster, record))


def installed(record):
    """A copy of the programs that every user can run."""
    record.folder.chmod(0o755)
    for part in PARTS:
        shutil.copy(PROGRAM.with_name(part), record.folder)
    return record.folder / PARTS[0]


def use_earlier_release(plan, jobs, volumes, shared):
    """Leaves a seal, and volumes whose nodes lost power while they were written."""
    cluster = jobs.cluster
    cluster.down()
    with Cluster(plan.earlier, cluster.dir, cluster.size, memory=plan.memory, disk="nvme") as old:
        old.call("seal", shared["path"])
        jobs.record.note("earlier seal", name=Path(shared["path"]).name)
        for node, volume in volumes.items():
            volume.cluster = old
            volume.connect()
            time.sleep(5)
            began = time.monotonic()
            old.power_loss(node, seed=node)
            volume.crashed()
            jobs.record.note("fault", kind="power-loss", nodes=[node], began=began)
            volume.cluster = cluster
            # The next cluster has other addresses, so the file counts as moved after a crash.
            volume.replaced = True
    cluster.up()
    for volume in volumes.values():  # Or accepting the loss would hide a refusal.
        wait_for(volume.knock, "an earlier release's volume to open", SETTLE_S)


def run_genomics(jobs, node, job, lines):
    return jobs.run_genomics(node, job, next(lines))


def job_loads(plan, jobs, shared, seed, prefix):
    lines = (None,) if plan.variants == DEFAULTS else (None, "off")
    if plan.style.entry:
        (folder := jobs.record.folder / "config" / "pagelend").mkdir(parents=True)
        (folder / "programs.toml").write_text(plan.style.entry)
        prefix = [*prefix, "env", f"XDG_CONFIG_HOME={folder.parent}"]
    loads = [
        functools.partial(run_genomics, jobs, node, job, itertools.cycle(lines))
        for node, job in enumerate(plan.genomics)
    ]
    for number, node in enumerate(plan.table_nodes):
        draw = random.Random(f"{seed}/tables/{number}")
        user = plan.users[number % len(plan.users)] if plan.users else None
        loads.append(functools.partial(jobs.of(user, prefix).run_table, node, draw, plan.style))
    for number, node in enumerate(plan.block_nodes):
        draw = random.Random(f"{seed}/blocks/{number}")
        user = plan.users[number % len(plan.users)] if plan.users else None
        run = jobs.of(user, prefix, plan.style.static).run_drawn_blocks
        loads.append(functools.partial(run, node, draw, plan.style, shared))
    for node in plan.page_out_nodes:
        options = ("--page-out", "--heap-mib", 1, "--seconds", 2, "--seed", seed)
        loads.append(functools.partial(jobs.run_stamped, node, *options))
    for number, node in enumerate(plan.job_nodes):
        user = plan.users[number % len(plan.users)] if plan.users else None
        theirs = jobs.of(user, prefix, plan.style.static)
        loads.append(StampedJobs(theirs, number, node, shared, seed, plan.style))
    for number, node in enumerate(plan.meddler_nodes):
        draw = random.Random(f"{seed}/meddlers/{number}")
        loads.append(functools.partial(jobs.of("games").run_meddler, node, shared, draw))
    return loads


def audit(injector, volumes):
    """Reads all of each volume from its disk, once its node has lost power."""
    for node, volume in volumes.items():
        volume.seconds = 0.5
        injector.inject(schedule.Fault("power-loss", 0, 0, [node]))
        settle(injector.cluster, injector.record)
        volume.wait()


@contextlib.contextmanager
def cores_of(plan):
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(cores)[-plan.cores :])
    try:
        yield
    finally:
        os.sched_setaffinity(0, cores)


def play(plan, record, seed, faults):
    owners = plan.owners()
    lenders = list(range(len(owners), len(owners) + plan.lenders))
    drawn = schedule.draw_schedule(
        seed, faults, owners, lenders, plan.kinds, plan.spare_owners, plan.gap_s, plan.racks
    )
    for job in plan.genomics:
        job.plain()
    size = len(owners) + len(lenders)
    options = {"memory": plan.memory, "disk": plan.disk, "always_borrow": plan.always_borrow}
    options |= {"racks": plan.racks, "uplink": UPLINK_GBPS} if plan.racks else {}
    options |= {"workers": plan.workers} if plan.workers else {}
    program = installed(record) if plan.users or plan.reading.mount_nodes else PROGRAM
    folder = record.folder / "cluster"
    limit = memory.cgroup(record.folder.name, plan.cgroup_mib)
    with (
        cores_of(plan),
        mock.patch.dict(os.environ, plan.settings),
        contextlib.ExitStack() as cleanup,
        limit if plan.cgroup_mib else contextlib.nullcontext(()) as prefix,
        plan.cluster(program, folder, size, restart_wait=plan.restart_wait, **options) as cluster,
    ):
        local = plan.cluster is not Ethernet
        facts = {
            "lenders": plan.lenders,
            "local": local,
            "reaches": plan.reaches,
            "roomy": plan.roomy,
        }
        record.note("round", seed=seed, **facts, **options)
        jobs = Jobs(cluster, record, plan.variants)
        volumes = {
            node: Volume(cluster, record, node, seed, plan.leaving, plan.strict)
            for node in plan.volume_nodes
        }
        shared = jobs.stamp(cluster.dir / "shared", plan.shared_mib, seed + 1)
        if plan.earlier:
            use_earlier_release(plan, jobs, volumes, shared)
        else:
            jobs.seal(shared)
        for volume in volumes.values():
            volume.connect()
        stop = threading.Event()
        loads = job_loads(plan, jobs, shared, seed, prefix)
        index = Index(jobs, plan.reading, seed)
        loads += index.loads(cleanup) if plan.reading != Reading() else []
        threads = [in_thread(record, repeat, load, stop) for load in loads]
        threads.append(in_thread(record, watch, cluster, record, stop, plan.watch_s))
        if local:
            threads.append(in_thread(record, watch_memory, jobs, owners, stop))
            threads.append(in_thread(record, watch_jobs, cluster, record, stop))
        injector = Injector(cluster, record, jobs, volumes, shared, index)
        injector.run(drawn)
        jobs.end_stalls()
        settle(cluster, record)
        audit(injector, volumes)
        stop.set()
        for thread in threads:
            thread.join()
        if plan.clears:
            clear(cluster, record)
        note_status(cluster, record)
