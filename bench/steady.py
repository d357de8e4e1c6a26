"""Steady jobs of 32 threads on many real machines, beside others that lend. Every read is checked.

Start `work` on all machines with the same hosts, key and times. Lose packets and cut links by your
own means. `check` reads the records, and gives the jobs' rates in equal parts of the time.
"""

import argparse
import json
from collections import Counter
from pathlib import Path
from statistics import mean, median
from typing import Any

from burst import add_machine_options, machine_clocks
from fleet import Machine, Record, sleep_until
from harness.histogram import quantile
from harness.large_jobs import OVERFLOW
from large_job import positive
from recovery import watched_reads


def add_options(parser: argparse.ArgumentParser) -> None:
    steps = parser.add_subparsers(required=True)
    working = steps.add_parser("work", help="this machine's part")
    working.set_defaults(step=work, daemons=1)
    add_machine_options(working)
    add = working.add_argument
    add("--job", action="store_true", help="this machine runs one, which begins before --start")
    add("--node-mib", type=positive, default=512, help="jobs have 1.4 times as much")
    add("--rack", type=positive, default=4, help="machines in a rack")
    checking = steps.add_parser("check", help="sums up these machines' records")
    checking.set_defaults(step=check)
    checking.add_argument("records", type=Path, nargs="+")
    checking.add_argument("--part", type=positive, default=10, help="its seconds")


def main(options: argparse.Namespace) -> None:
    options.step(options)


def run_job(options: argparse.Namespace, machine: Machine) -> dict[str, Any]:
    machine.wait_until_up(0)
    report, looks = machine.dir / "report.json", []
    mib = round(OVERFLOW * options.node_mib)
    with watched_reads(machine.job(0, [], report), mib) as read:
        for second in range(options.seconds + 1):
            if not sleep_until(options.start + second) and second == 0:
                raise RuntimeError("the machine was not ready in time")
            at, reads, longest_ms = read()
            clocks = machine_clocks(machine.daemons[0].pid)
            looks.append({"at": at, "reads": reads, "longest ms": longest_ms, **clocks})
    return {"looks": looks, "report": json.loads(report.read_text())}


def work(options: argparse.Namespace) -> None:
    machine, record = Machine(options, options.node_mib), Record(options.record)
    try:
        machine.start(0)
        if options.job:
            try:
                record.add("right", host=options.me, **run_job(options, machine))
            except RuntimeError as error:
                record.add("failed", host=options.me, error=str(error))
        sleep_until(options.start + options.seconds + 5)
    finally:
        machine.kill()


def print_part(parts: list[list[dict[str, float]]]) -> None:
    def rates(name: str) -> list[float]:
        return [(p[-1][name] - p[0][name]) / (p[-1]["at"] - p[0]["at"]) for p in parts]

    longest = [max(look["longest ms"] for look in part[1:]) for part in parts]
    print(
        f"reads a second: mean {mean(rates('reads')):,.0f}, least {min(rates('reads')):,.0f};",
        f"a job's longest read: median {median(longest):.0f} ms, most {max(longest)};",
        ", ".join(f"{mean(rates(name)):.2f} {name}" for name in ("MB in", "busy cores")),
    )


def check(options: argparse.Namespace) -> None:
    lines = (line for record in options.records for line in record.read_text().splitlines())
    events = [json.loads(line) for line in lines]
    jobs = [event for event in events if event["event"] == "right"]
    for first in range(0, len(jobs[0]["looks"]) - options.part, options.part):
        print(f"from {first} s:", end=" ")
        print_part([job["looks"][first:][: options.part + 1] for job in jobs])
    waits: Counter[int] = Counter()
    faults: Counter[str] = Counter()
    for report in (job["report"] for job in jobs):
        waits.update(dict(report["wait_histogram_us"]))
        faults.update(report["faults"], by_shards=report["by_shards"])
    print(f"{len(jobs)} jobs right; faults: {dict(faults)}")
    print("waits, µs:", {part: quantile(waits, part) for part in (0.5, 0.99, 0.999, 1)})
    before_disk = sorted(job["report"]["wait_before_disk_us"]["max"] for job in jobs)
    print("longest waits before a disk read, µs:", before_disk[-10:])
    if failures := [str(event) for event in events if event["event"] == "failed"]:
        raise RuntimeError("\n".join(failures))
