"""Real programs from a queue, on many real machines with several daemons each, under faults.

Run `prepare` once and copy its inputs to all machines. Start `work` on each with the same options,
and again after it has lost power. Cut power and links by your own means. `check` reads the records.
"""

import argparse
import json
import os
import random
import signal
import threading
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from harness.histogram import quantile
from harness.jobs import Bwa, Job, Kraken2, Kraken2Mapped, Minimap2
from harness.running import RunningJob
from harness.sealing import sealed_indexes
from large_job import positive
from pagelend.cluster import Word, wait_for
from pagelend.site import Site

FIRST_PORT = 7468
# Each has two threads and overflows a node of 64 MB.
# They have few reads, since a machine's daemons share one link.
JOBS: list[Job] = [
    job
    for seed in range(1, 9)
    for job in (
        Kraken2(seed, 0.1, 2),
        Kraken2Mapped(seed, 0.1, 2),
        Bwa(seed, 0.1, 2),
        Minimap2(seed, 0.1, 2),
    )
]


def add_options(parser: argparse.ArgumentParser) -> None:
    steps = parser.add_subparsers(required=True)
    steps.add_parser("prepare", help="makes the inputs and answers").set_defaults(step=prepare)
    working = steps.add_parser("work", help="this machine's part")
    working.set_defaults(step=work)
    add = working.add_argument
    add("hosts", nargs="+", help="all machines")
    add("--me", required=True, help="this one among them")
    add("--key", type=Path, required=True, help="from `pagelend keygen`")
    add("--dir", type=Path, required=True, help="for the backing stores and logs")
    add("--record", type=Path, required=True, help="is appended to")
    add("--start", type=float, required=True, metavar="UNIX_TIME", help="of the first jobs")
    add("--seconds", type=positive, default=600, help="for which jobs are started")
    add("--daemons", type=positive, default=8, help="on each machine")
    add("--workers", type=positive, default=1, help="those of them that run jobs")
    add(
        "--restarts",
        type=float,
        nargs=2,
        default=(0.7, 0.9),
        metavar="PART",
        help="between these parts of the time, every daemon is restarted in turn",
    )
    checking = steps.add_parser("check", help="sums up all machines' records")
    checking.set_defaults(step=check)
    checking.add_argument("records", type=Path, nargs="+")


def main(options: argparse.Namespace) -> None:
    options.step(options)


def prepare(_: argparse.Namespace) -> None:
    with ThreadPoolExecutor() as pool:
        list(pool.map(Job.plain, JOBS))


class Machine(Site):
    """This machine's daemons, which are numbered from 0."""

    def __init__(self, options: argparse.Namespace) -> None:
        ports = range(FIRST_PORT, FIRST_PORT + options.daemons)
        self.program = options.pagelend
        self.dir = options.dir.resolve()
        self.daemons = {}
        self.hosts = [f"{options.me}:{port}" for port in ports]
        self.settings = {
            "hosts": [f"{host}:{port}" for host in options.hosts for port in ports],
            "memory": "64M",
            "key_file": str(options.key.resolve()),
            "always_borrow": True,
        }
        self.dir.mkdir(parents=True, exist_ok=True)
        for node in range(options.daemons):
            self.configure(node)

    def start(self, node: int, **how: Any) -> None:
        with open(self.dir / f"node{node}.log", "a") as log:
            super().start(node, stderr=log, **how)

    def job(self, node: int, command: Sequence[Word], report: Path | None = None) -> list[str]:
        return self.command(node, "run", "--report", str(report), "--", *command)

    def wait_until_up(self, node: int) -> None:
        def answers() -> bool:
            return (
                os.spawnv(os.P_WAIT, self.program, self.job(node, ["true"], Path(os.devnull))) == 0
            )

        wait_for(answers, f"daemon {node}", 120)


class Record:
    """One line of JSON for each event, which survives a power loss."""

    def __init__(self, path: Path) -> None:
        self.file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_SYNC, 0o644)

    def add(self, event: str, **fields: object) -> None:
        line = json.dumps({"event": event, "at": time.time(), **fields})
        os.write(self.file, f"{line}\n".encode())


def work(options: argparse.Namespace) -> None:
    machine, record = Machine(options), Record(options.record)
    end = options.start + options.seconds
    # A job is not started while its daemon is being replaced, as with a scheduler's prolog.
    turns = [threading.Lock() for _ in range(options.daemons)]

    def run_queue(node: int) -> None:
        draw = random.Random(f"{options.me} {node} {options.record.stat().st_size}")
        time.sleep(max(0, options.start - time.time()))
        while time.time() < end:
            job = draw.choice(JOBS)
            with turns[node]:
                record.add("started", node=node, job=job.name)
                running = RunningJob(machine, node, job, indexes[job.index() or Path()])
                time.sleep(1)
            try:
                done = running.finish()
                record.add("right", node=node, program=job.program, report=done.report)
            except RuntimeError as error:
                record.add("failed", node=node, error=str(error))

    def restart_in_turn() -> None:
        first, last = (options.start + part * options.seconds for part in options.restarts)
        for node in range(options.daemons):
            place = node * len(options.hosts) + options.hosts.index(options.me)
            due = first + (last - first) * place / (options.daemons * len(options.hosts))
            if due < time.time():
                continue  # A power loss has restarted it.
            time.sleep(max(0, due - time.time()))
            ending = signal.SIGKILL if place % 2 else signal.SIGTERM
            with turns[node]:
                machine.daemons[node].send_signal(ending)
                machine.daemons[node].wait()
                machine.start(node)
                machine.wait_until_up(node)
            record.add("restarted", node=node, signal=ending.name)

    record.add("booted", daemons=options.daemons)
    try:
        for node in range(options.daemons):
            machine.start(node)
        with sealed_indexes(options.pagelend, JOBS) as indexes, ThreadPoolExecutor(64) as pool:
            for node in range(options.workers):
                machine.wait_until_up(node)
            tasks = [pool.submit(run_queue, node) for node in range(options.workers)]
            for task in [*tasks, pool.submit(restart_in_turn)]:
                task.result()
        dead = [node for node, daemon in machine.daemons.items() if daemon.poll() is not None]
        record.add("ended", dead_daemons=dead)
    finally:
        machine.kill()


def events_of(record: Path) -> Iterator[dict[str, Any]]:
    """Adds `lost` for each job whose machine died under it, and `carried` for each that outlived
    its daemon."""
    running: dict[int, bool] = {}
    for event in map(json.loads, record.read_text().splitlines()):
        kind, node = event["event"], event.get("node")
        if kind == "booted":
            yield from ({"event": "lost"} for _ in running)
            running = {}
        elif kind == "started":
            running[node] = False
        elif kind == "restarted" and node in running:
            running[node] = True
        elif kind in ("right", "failed") and running.pop(node) and kind == "right":
            yield {"event": "carried"}
        yield event
    yield from ({"event": "unfinished"} for _ in running)


def check(options: argparse.Namespace) -> None:
    events = [event for record in options.records for event in events_of(record)]
    counts = Counter(event["event"] for event in events)
    reports = [event["report"] for event in events if event["event"] == "right"]
    waits: Counter[int] = Counter()
    faults: Counter[str] = Counter()
    for report in reports:
        waits.update(dict(report["wait_histogram_us"]))
        faults.update(report["faults"])
    machines = len(options.records)
    print(f"{machines} machines, {counts['booted'] - machines} power losses")
    print(f"{counts['restarted']} daemons restarted, {counts['carried']} of them under a job")
    print(f"{counts['right']} jobs right, {counts['lost']} lost with their machine")
    print(f"faults: {dict(faults)}")
    print("waits, µs:", {part: quantile(waits, part) for part in (0.5, 0.99, 0.999, 1)})
    troubles = [str(e) for e in events if e["event"] == "failed" or e.get("dead_daemons")]
    if counts["ended"] != machines or counts["unfinished"] or not reports:
        troubles.append(f"{counts['ended']} machines came to the end")
    if troubles:
        raise RuntimeError("\n".join(troubles))
