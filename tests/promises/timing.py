"""What lost lenders cost a job, under the test conditions. The figures need a quiet machine."""

import contextlib
import functools
import math
import os
import signal
import statistics
import tempfile
import time
from dataclasses import astuple, dataclass, fields

from harness.jobs import Kraken2
from pagelend.cluster import Cluster, wait_for

from .checker.jobs import ENTRY, check_job, entries
from .checker.verdict import EVIDENCE, OLDEST_FIRST, ONLY_SPEED, Excuses
from .loads import Jobs, in_thread
from .record import Record
from .rounds import PROGRAM

LENDERS = tuple(range(1, 9))
CELLS_IN_MIB = 512
DEADLINE_MS = 50
BEFORE_DISK_P999_MS = 15
DISK_MS = 8 + 1024 / 200  # One request of 1 MiB.
# The disk takes four requests of 1 MiB in this time. A fault can wait for those that have started,
# and for the other threads', so no longer a queue than that counts as disk time.
DISK_TURN_MS = 21
AT_ONCE = 4
LOSS_COST = 0.10
OUTAGE_S = 20
LOADED_MACHINE_MS = 2000
GIVE_WAY_EPOCHS = 10
KEPT_SPEED = 0.8


def kill_in_congestion(cluster, nodes):
    """All lenders stop in turn for 20 ms, so that the owner takes the network for congested."""
    for lender in cluster.nodes()[1:] * 4:
        os.kill(lender["pid"], signal.SIGSTOP)
        time.sleep(0.02)
        os.kill(lender["pid"], signal.SIGCONT)
    cluster.kill(*nodes)


SILENCES = {
    "kill in congestion": kill_in_congestion,
    "kill": lambda cluster, nodes: cluster.kill(*nodes),
    "pause": lambda cluster, nodes: cluster.pause(*nodes),
    "cut off": lambda cluster, nodes: cluster.partition(nodes),
    "replies cut": lambda cluster, nodes: cluster.partition(nodes, [0], one_way=True),
}


@dataclass(frozen=True)
class Waits:
    """In milliseconds. The first is by the job's own clock, and the rest by its node's."""

    longest: float
    before_disk_p999: float
    before_disk_max: float
    queue_mean: float
    queue_max: float
    disk_faults: int


@contextlib.contextmanager
def checked_jobs(verdict, **options):
    with tempfile.TemporaryDirectory(prefix="promises-") as folder:
        record = Record(folder)
        with Cluster(PROGRAM, record.folder / "cluster", 1 + len(LENDERS), **options) as cluster:
            wait_for(lambda: all(node["weight_bytes"] for node in cluster.nodes()), "offers")
            yield Jobs(cluster, record)
        for job in record.events("job"):
            check_job(record, job, Excuses([]), verdict)


def silence_fullest(cluster, how, count, verdict):
    hosted = {node["id"]: node["hosted_bytes"] for node in cluster.nodes()[1:]}
    victims = sorted(hosted, key=hosted.get)[-count:]
    verdict.require(hosted[victims[-1]], EVIDENCE, "nothing was lent")
    SILENCES[how](cluster, victims)


def outage(verdict, how, count, threads, heap_mib=90, lines=None, **options):
    """Silences lenders for longer than a job needs, while it reads its heap at random."""
    with checked_jobs(verdict, **options) as jobs:
        accesses = jobs.record.jobs / "0"
        warm = (heap_mib * CELLS_IN_MIB + 2000) * ENTRY.size
        work = ("--heap-mib", heap_mib, "--threads", threads, "--seconds", 3)
        # Threads that mostly wait for their record get no lines.
        work += ("--probe", "--hurry", "--timed") if lines else ()
        job = in_thread(jobs.record, functools.partial(jobs.run_stamped, lines=lines), 0, *work)
        wait_for(lambda: accesses.exists() and accesses.stat().st_size > warm, "the job", 120)
        if lines:
            wait_for(lambda: jobs.cluster.nodes()[0]["owner"]["fetched_lines"], "lines")
        began_us = time.monotonic() * 1e6
        silence_fullest(jobs.cluster, how, count, verdict)
        job.join(OUTAGE_S)
        jobs.cluster.heal()
        jobs.cluster.resume(*(n["id"] for n in jobs.cluster.nodes() if n["state"] != "down"))
        job.join()
        longest = max(entry[3] for entry in entries(accesses) if entry[0] + entry[3] > began_us)
        before_disk = jobs.record.events("job")[0]["report"]["wait_before_disk_us"]
        disk = jobs.cluster.nodes()[0]["disk"]
    return Waits(
        longest=longest / 1000,
        before_disk_p999=before_disk["p999"] / 1000,
        before_disk_max=before_disk["max"] / 1000,
        queue_mean=disk["urgent_queue_wait_s"] * 1000 / max(1, disk["urgent_reads"]),
        queue_max=disk["max_urgent_queue_wait_s"] * 1000,
        disk_faults=before_disk["count"],
    )


def measure_waits(verdict):
    print(
        "fault", "lenders", "threads", "lines", *(field.name for field in fields(Waits)), sep=" | "
    )
    cases = [(1, 1, None), (1, 8, None), (len(LENDERS), 1, None)]
    for count, threads, lines in (*cases, (1, 8, "always"), (len(LENDERS), 2, "always")):
        for how in SILENCES:
            waits = outage(verdict, how, count, threads, lines=lines)
            figures = (round(figure, 1) for figure in astuple(waits))
            print(how, count, threads, lines or "off", *figures, sep=" | ", flush=True)
            what = f"{how}, {count} lenders, {threads} threads, lines {lines}: {waits}"
            queue = min(waits.queue_max, DISK_TURN_MS * math.ceil(threads / AT_ONCE))
            in_time = waits.longest <= DEADLINE_MS + queue + DISK_MS
            verdict.require(in_time and waits.before_disk_max <= DEADLINE_MS, ONLY_SPEED, what)
            verdict.require(waits.before_disk_p999 < BEFORE_DISK_P999_MS, ONLY_SPEED, what)


def check_silence(verdict):
    """Holds on a busy machine too. Membership needs several of these epochs to notice a loss."""
    options = {"heap_mib": 24, "memory": "16M", "disk": "nvme", "epoch": "5s"}
    options["always_borrow"] = True
    for how in ("pause", "replies cut"):
        waits = outage(verdict, how, len(LENDERS), threads=2, **options)
        verdict.require(waits.longest < LOADED_MACHINE_MS, ONLY_SPEED, f"{how}: {waits}")
        verdict.require(waits.disk_faults > 100, EVIDENCE, f"{how}: {waits}")


def job_time(verdict, job, kill_after_s=None):
    with checked_jobs(verdict) as jobs:
        running = in_thread(jobs.record, job, jobs)
        if kill_after_s:
            time.sleep(kill_after_s)
            silence_fullest(jobs.cluster, "kill", 1, verdict)
        running.join()
        report = jobs.record.events("job")[0]["report"]
    print(
        f"  {'with' if kill_after_s else 'without'} a loss: {report['wall_s']:.2f} s,",
        f"{report['wait_us']['count']} waits with a median of {report['wait_us']['p50']} µs,",
        f"{report['wait_before_disk_us']['count']} of them for the disk",
        flush=True,
    )
    return report["wall_s"]


def measure_loss(verdict, repeats=3):
    """Kills the fullest lender of eight halfway through a job."""
    Kraken2().plain()
    loads = {
        "kraken2": lambda jobs: jobs.run_genomics(0, Kraken2()),
        "random reads": lambda jobs: jobs.run_stamped(0, "--heap-mib", 90, "--rounds", 400),
    }
    for name, job in loads.items():
        whole, hit = [], []
        for _ in range(repeats):
            whole.append(job_time(verdict, job))
            hit.append(job_time(verdict, job, whole[-1] / 2))
        cost = statistics.median(hit) / statistics.median(whole) - 1
        times = [", ".join(f"{seconds:.2f}" for seconds in runs) for runs in (whole, hit)]
        what = f"{name}: {times[0]} s, and {times[1]} s with a lender lost: {cost:+.1%}"
        print(what, flush=True)
        verdict.require(cost < LOSS_COST, ONLY_SPEED, what)


def busy_job(jobs, settle_s, measure_s=5):
    """Gives its accesses a second, and the share of its misses that went to the disk."""
    number = len(list(jobs.record.jobs.iterdir()))
    accesses, heap_mib = jobs.record.jobs / str(number), 48
    work = ("--heap-mib", heap_mib, "--threads", 2, "--seconds", settle_s + measure_s + 1)
    job = in_thread(jobs.record, jobs.run_stamped, 0, *work)
    filled = heap_mib * CELLS_IN_MIB * ENTRY.size
    wait_for(lambda: accesses.exists() and accesses.stat().st_size > filled, "the job", 120)
    samples = []
    for pause_s in (settle_s, measure_s):
        time.sleep(pause_s)
        samples.append((accesses.stat().st_size / ENTRY.size, jobs.cluster.nodes()[0]["faults"]))
    job.join()
    (first, before), (last, after) = samples
    disk, remote = (after[source] - before[source] for source in ("disk", "remote"))
    return (last - first) / measure_s, disk / max(1, disk + remote)


def measure_sleeper(verdict, epoch_s=1):
    """A job fills the lenders and sleeps. Then another is busy, and at last the first reads all."""
    settle_s = GIVE_WAY_EPOCHS * epoch_s
    with checked_jobs(verdict, memory="32M", epoch=f"{epoch_s}s") as jobs:
        alone, _ = busy_job(jobs, settle_s)
        alarm = jobs.record.folder / "alarm"
        work = ("--heap-mib", 320, "--rounds", 0, "--nap-until", alarm)
        sleeper = in_thread(jobs.record, jobs.run_stamped, 1, *work)
        accesses, filled = jobs.record.jobs / "1", 320 * CELLS_IN_MIB * ENTRY.size
        wait_for(lambda: accesses.exists() and accesses.stat().st_size > filled, "a sleeper", 120)
        time.sleep(settle_s)
        nodes = jobs.cluster.nodes()
        full = nodes[1]["lent_bytes"] / sum(node["memory_bytes"] for node in nodes[2:])
        verdict.require(full > 0.6, EVIDENCE, f"the sleeper has only {full:.0%} of the lenders")
        beside, from_disk = busy_job(jobs, settle_s)
        alarm.touch()
        sleeper.join()
    what = f"{alone:.0f} accesses a second alone, and {beside:.0f} beside a sleeper"
    what += f" ({beside / alone:.0%}), with {from_disk:.1%} of the misses from disk"
    print(what, flush=True)
    verdict.require(beside >= KEPT_SPEED * alone, OLDEST_FIRST, what)
