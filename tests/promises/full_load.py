"""One job of 64 threads keeps its node's shards busy. Then something fails, or the job rests."""

import contextlib
import functools
import os
import threading
import time
from unittest import mock

from pagelend.cluster import wait_for

from . import threads
from .checker.jobs import DONE, ENTRY, entries
from .checker.verdict import ASLEEP, EVIDENCE, ONLY_SPEED
from .loads import in_thread
from .rounds import FORCED_SHARDS
from .timing import (
    CELLS_IN_MIB,
    DEADLINE_MS,
    LOADED_MACHINE_MS,
    OUTAGE_S,
    checked_jobs,
    silence_fullest,
)

THREADS = 64
NVME_MS = 2  # For a request of each thread, and one of 1 MiB before them.
WARM_UP_S, MEASURED_S = 2, 1.5
FAULTS = ("kill", "pause", "cut off", "shard")
STOPS = {"shard": threads.ON_ITS_LINK, "installing shard": threads.INSTALLING}
# A node that has nothing to do still keeps its epochs and leases.
IDLE_CORES, IDLE_WAKE_UPS_A_SECOND = 0.02, 2


def start_job(jobs, data, mib, *options):
    """Returns its thread and the file of its accesses, once it is past its first pages."""
    file = jobs.seal(jobs.stamp(jobs.cluster.dir / "index", mib, 1)) if data == "index" else None
    accesses = jobs.record.jobs / "0"
    work = ("--threads", THREADS, "--heap-mib", *((0, "--scan") if file else (mib,)), *options)
    job = in_thread(jobs.record, functools.partial(jobs.run_blocks, file=file), 0, *work)
    filled = mib * CELLS_IN_MIB * ENTRY.size
    wait_for(lambda: accesses.exists() and accesses.stat().st_size > filled, "the job", 120)
    return job, accesses


def require_shards(jobs, verdict, what):
    pages = jobs.record.events("job")[0]["report"].get("by_shards")
    verdict.require(pages, EVIDENCE, f"{what}: no shard served a page")


@contextlib.contextmanager
def machines_stalls():
    """Gives a list of the milliseconds by which a sleeping thread was woken late."""
    stalls, stop = [0.0], threading.Event()

    def watch():
        while not stop.is_set():
            began = time.monotonic()
            time.sleep(0.001)
            stalls.append(1000 * (time.monotonic() - began) - 1)

    (thread := threading.Thread(target=watch)).start()
    try:
        yield stalls
    finally:
        stop.set()
        thread.join()


def longest_waits(verdict, data, how, node_mib, lost_s=MEASURED_S, **options):
    """In milliseconds: the job's just before the fault and during it, and the machine's."""
    options |= {"memory": f"{node_mib}M", "disk": "nvme", "always_borrow": True}
    with checked_jobs(verdict, **options) as jobs:
        job, accesses = start_job(jobs, data, 2 * node_mib, "--seconds", WARM_UP_S + lost_s + 1)
        time.sleep(WARM_UP_S)
        with machines_stalls() as stalls:
            began_us = time.monotonic() * 1e6
            if where := STOPS.get(how):
                began = threads.stop_shard(jobs.cluster.daemon(0), lost_s, where, job.is_alive)
                verdict.require(began, EVIDENCE, f"{data}: no shard was busy")
                began_us = began * 1e6 if began else began_us
            else:
                silence_fullest(jobs.cluster, how, 1, verdict)
                time.sleep(lost_s)
            ended_us = time.monotonic() * 1e6
        job.join(OUTAGE_S)
        jobs.cluster.heal()
        jobs.cluster.resume(*(n["id"] for n in jobs.cluster.nodes() if n["state"] != "down"))
        job.join()
        require_shards(jobs, verdict, f"{data}, {how}")
        before = during = 0
        for at_us, _, _, wait_us, *_, act in entries(accesses):
            if act != DONE and at_us < ended_us and at_us + wait_us > began_us:
                during = max(during, wait_us)
            elif began_us - 1e6 < at_us < began_us:
                before = max(before, wait_us)
    verdict.require(during, EVIDENCE, f"{data}, {how}: the job had ended before the fault")
    return before / 1000, during / 1000, max(stalls)


def measure_waits(verdict, node_mib):
    print("data | fault | longest wait before, ms | during | the machine's longest stall")
    for data in ("heap", "index"):
        for how in FAULTS:
            waits = longest_waits(verdict, data, how, node_mib)
            print(data, how, *(f"{each:.1f}" for each in waits), sep=" | ", flush=True)
            what = f"{data}, {how}: a wait of {waits[1]:.1f} ms"
            verdict.require(waits[1] <= DEADLINE_MS + NVME_MS, ONLY_SPEED, what)


def check_silence(verdict, how):
    """Holds on a busy machine too. Membership needs several of these epochs to notice a loss."""
    lost_s = 1.5 * LOADED_MACHINE_MS / 1000
    with mock.patch.dict(os.environ, FORCED_SHARDS):
        _, during, _ = longest_waits(verdict, "heap", how, 32, lost_s, epoch="5s")
    verdict.require(during < LOADED_MACHINE_MS, ONLY_SPEED, f"{how}: a wait of {during} ms")


def require_sleep(daemon, verdict, when):
    """Work that the job has left, such as second copies, may take some seconds."""
    for _ in range(10):
        before = threads.usage(daemon)
        time.sleep(1)
        nanoseconds, runs = (late - early for late, early in zip(threads.usage(daemon), before))
        del runs[daemon]
        cores, most = nanoseconds.total() / 1e9, max(runs.values(), default=0)
        if cores <= IDLE_CORES and most <= IDLE_WAKE_UPS_A_SECOND:
            return
    verdict.violation(ASLEEP, f"{when}, its daemon took {cores:.3f} cores. Threads ran {runs}")


def check_sleep(verdict, data):
    options = {"memory": "32M", "disk": "nvme", "always_borrow": True}
    with mock.patch.dict(os.environ, FORCED_SHARDS), checked_jobs(verdict, **options) as jobs:
        alarm, daemon = jobs.record.folder / "alarm", jobs.cluster.daemon(0)
        job, _ = start_job(jobs, data, 64, "--seconds", 1.5, "--nap-until", alarm)
        wait_for(alarm.with_suffix(".asleep").exists, "the job to rest", 120)
        require_sleep(daemon, verdict, "while a job slept")
        alarm.touch()
        job.join()
        require_shards(jobs, verdict, data)
        require_sleep(daemon, verdict, "after a job")
