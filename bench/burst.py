"""One large job on each of many real machines at once, beside others that lend, and where the
time goes.

Each machine that is to run a job first runs `prepare`. Start `work` on all machines with the same
hosts, key and times. Racks have 16 machines. `check` reads the records.
"""

import argparse
import json
import time
from collections import Counter, defaultdict
from pathlib import Path
from statistics import median
from typing import Any

from fleet import Machine, Record, sleep_until
from harness import large_jobs, proc, time_use
from harness.histogram import quantile
from harness.running import RunningJob
from harness.sealing import sealed_indexes
from large_job import positive

KINDS = (
    large_jobs.Kraken2,
    large_jobs.Kraken2Mapped,
    large_jobs.Minimap2,
    large_jobs.RandomWrites,
)


def add_machine_options(working: argparse.ArgumentParser) -> None:
    add = working.add_argument
    add("hosts", nargs="+", help="all machines, rack by rack")
    add("--me", required=True, help="this one among them")
    add("--key", type=Path, required=True, help="from `pagelend keygen`")
    add("--dir", type=Path, required=True, help="for the backing store and the log")
    add("--record", type=Path, required=True)
    add("--start", type=float, required=True, metavar="UNIX_TIME", help="of the jobs")
    add("--seconds", type=positive, default=600, help="that they may take")


def add_options(parser: argparse.ArgumentParser) -> None:
    steps = parser.add_subparsers(required=True)
    preparing = steps.add_parser("prepare", help="makes one job's inputs and answer")
    preparing.set_defaults(step=prepare)
    working = steps.add_parser("work", help="this machine's part")
    working.set_defaults(step=work, daemons=1, rack=16)
    for step in (preparing, working):
        add = step.add_argument
        add("--job", type=positive, help="its number, which draws its kind and its reads")
        add("--node-mib", type=positive, default=1024, help="jobs have 1.4 times as much")
        add("--scale", type=float, default=1, help="of the large night's reads")
    add_machine_options(working)
    checking = steps.add_parser("check", help="sums up all machines' records")
    checking.set_defaults(step=check)
    checking.add_argument("records", type=Path, nargs="+")


def main(options: argparse.Namespace) -> None:
    options.step(options)


def job_of(options: argparse.Namespace) -> large_jobs.LargeJob:
    return KINDS[options.job % len(KINDS)](options.job, options.scale, node_mib=options.node_mib)


def prepare(options: argparse.Namespace) -> None:
    job_of(options).plain()


def machine_clocks(daemon: int) -> dict[str, float]:
    """Of the busiest network device and disk, since others may only pass the same bytes on."""
    devices = Path("/proc/net/dev").read_text().splitlines()[2:]
    links = [line.split() for line in devices if line.split()[0] != "lo:"]
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    stolen_ticks = int(Path("/proc/stat").read_text().split()[8])
    return {
        "busy cores": proc.machine_cpu_s(),
        "stolen cores": stolen_ticks / 100,
        "daemon's cores": proc.own_cpu_s([daemon]),
        "MB in": max(int(link[1]) for link in links) / 1e6,
        "MB out": max(int(link[9]) for link in links) / 1e6,
        "disk busy": max(int(disk[12]) for disk in disks) / 1e3,
    }


def run_job(options: argparse.Namespace, machine: Machine, record: Record) -> None:
    job = job_of(options)
    with sealed_indexes(options.pagelend, [job]) as indexes:
        machine.wait_until_up(0)
        if not sleep_until(options.start):
            raise RuntimeError("the machine was not ready in time")
        index = indexes.get(job.index() or Path())
        running = RunningJob(machine, 0, job, index, options.seconds)
        daemon = machine.daemons[0].pid
        with time_use.TimeUse([running.pid], lambda: machine_clocks(daemon)) as use:
            done = running.finish()
    facts = {"program": job.program, "plain_s": job.plain().wall_s, "report": done.report}
    record.add("right", host=options.me, start=options.start, looks=use.looks, **facts)


def work(options: argparse.Namespace) -> None:
    machine, record = Machine(options, options.node_mib), Record(options.record)
    try:
        machine.start(0)
        if options.job:
            try:
                run_job(options, machine, record)
            except RuntimeError as error:
                record.add("failed", host=options.me, error=str(error))
        time.sleep(max(0, options.start + options.seconds - time.time()))
    finally:
        machine.kill()


def figures(jobs: list[dict[str, Any]], until: float) -> dict[str, float]:
    faults: Counter[str] = Counter()
    for job in jobs:
        faults.update(job["report"]["faults"])
    used = time_use.used_until((look for job in jobs for look in job["looks"]), until)
    return {
        "jobs": len(jobs),
        "s in RAM": median(job["plain_s"] for job in jobs),
        **time_use.half_most_all(job["at"] - job["start"] for job in jobs),
        **time_use.shares(used),
        "from disk": faults["disk"] / (faults["disk"] + faults["remote"]),
    }


def check(options: argparse.Namespace) -> None:
    lines = (line for record in options.records for line in record.read_text().splitlines())
    events = [json.loads(line) for line in lines]
    jobs = [event for event in events if event["event"] == "right"]
    most_done = time_use.half_most_all(job["at"] for job in jobs)["90%"]
    groups: dict[str, list[dict[str, Any]]] = defaultdict(list, all=jobs)
    waits: Counter[int] = Counter()
    for job in sorted(jobs, key=lambda job: str(job["program"])):
        groups[job["program"]].append(job)
        if job["at"] > most_done:
            groups[f"{job['program']} among the last"].append(job)
        waits.update(dict(job["report"]["wait_histogram_us"]))
    print("Shares are of the time until 90% of the jobs had finished.")
    print(time_use.table({name: figures(group, most_done) for name, group in groups.items()}))
    print("waits, µs:", {part: quantile(waits, part) for part in (0.5, 0.99, 0.999, 1)})
    if failures := [str(event) for event in events if event["event"] == "failed"]:
        raise RuntimeError("\n".join(failures))
