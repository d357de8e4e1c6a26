"""Real programs from a queue, on many real machines with several daemons each, under faults.

Run `prepare` once and copy its inputs to all machines. Start `work` on each with the same options,
and again after it has lost power. Cut power and links by your own means. `check` reads the records.
The run is divided into equal parts, so that disturbed ones can be compared with the others.
"""

import argparse
import json
import os
import random
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from cold_start import READER, file_server, served_bytes
from harness.cache import tool
from harness.histogram import quantile
from harness.jobs import Bwa, Job, Kraken2, Kraken2Mapped, Minimap2
from harness.running import RunningJob
from harness.sealing import sealed_indexes
from large_job import positive
from outages import GROWER
from pagelend.cluster import Word, wait_for
from pagelend.site import Site

FIRST_PORT = 7468
NODE_MIB = 64
INDEX_BYTES = 96 << 20
OUTAGE_S = 10  # How long a lender is dead, and within which the lenders' own jobs start.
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
    add("--rack", type=positive, default=1, help="machines in a rack")
    add("--parts", type=positive, default=1, help="of the time")
    add(
        "--disturb",
        type=int,
        nargs="+",
        default=[],
        metavar="PART",
        help="in these, counted from 0, lenders die, and jobs fill a third of them in the middle",
    )
    add("--deaths", type=positive, default=10, help="a minute, in those parts")
    add(
        "--cold",
        type=positive,
        nargs=2,
        metavar=("READERS", "SECONDS"),
        help="so many daemons of each machine read one new index, so long before the first jobs",
    )
    add(
        "--restarts",
        type=float,
        nargs=2,
        metavar="SHARE",
        help="between these shares of the time, every daemon is restarted in turn",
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

    def __init__(self, options: argparse.Namespace, node_mib: int = NODE_MIB) -> None:
        ports = range(FIRST_PORT, FIRST_PORT + options.daemons)
        self.program = options.pagelend
        self.dir = options.dir.resolve()
        self.daemons = {}
        self.hosts = [f"{options.me}:{port}" for port in ports]
        hosts, rack = options.hosts, options.rack
        self.settings = {
            "hosts": [f"{host}:{port}" for host in hosts for port in ports],
            "racks": [",".join(hosts[at : at + rack]) for at in range(0, len(hosts), rack)],
            "memory": f"{node_mib}M",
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


def sleep_until(moment: float) -> bool:
    """False if it has passed, as it may have during a power loss."""
    left = moment - time.time()
    time.sleep(max(0, left))
    return left > 0


def read_cold(options: argparse.Namespace, machine: Machine, record: Record) -> None:
    """Each machine has its own stand-in for the file server, with the same sealed file."""
    readers, lead_s = options.cold
    work = machine.dir / "cold"
    for name in ("source", "server"):
        (work / name).mkdir(parents=True)
    tool(READER, "make", work / "source/index", INDEX_BYTES)
    tool(options.pagelend, "seal", work / "source/index")
    gate, opener = os.pipe()
    with file_server(work / "source", work / "server"):
        jobs = []
        for node in range(readers):
            machine.wait_until_up(node)
            reader: list[Word] = [READER, "stream", work / f"server/{node}/index"]
            command = machine.job(node, reader, Path(os.devnull))
            jobs.append(subprocess.Popen(command, stdin=gate, stdout=subprocess.DEVNULL))
        in_time = sleep_until(options.start - lead_s)
        os.close(opener)
        if any([job.wait() for job in jobs]) or not in_time:
            raise RuntimeError("a reader of the new index failed, or started late")
        seconds = time.time() - options.start + lead_s
        record.add("read", readers=readers, bytes=served_bytes(work / "server"), seconds=seconds)


def outages_of(options: argparse.Namespace) -> Iterator[tuple[float, int, str]]:
    """This machine's share of a plan that all draw alike: when, which daemon, and what."""
    nodes = range(options.workers, options.daemons)
    lenders = [(host, node) for host in options.hosts for node in nodes]
    length = options.seconds / options.parts
    deaths = round(options.deaths * length / 60)
    for part in options.disturb:
        draw, began = random.Random(part), options.start + part * length
        plan = [(began + length * each / deaths, "death") for each in range(deaths)]
        for _ in range(len(lenders) // 3):
            plan.append((began + length / 2 + draw.uniform(0, OUTAGE_S), "reclaim"))
        for (moment, kind), (host, node) in zip(plan, draw.sample(lenders, len(lenders))):
            if host == options.me:
                yield moment, node, kind


def work(options: argparse.Namespace) -> None:
    machine, record = Machine(options), Record(options.record)
    end = options.start + options.seconds
    # A job is not started while its daemon is being replaced, as with a scheduler's prolog.
    turns = [threading.Lock() for _ in range(options.daemons)]

    def run_queue(node: int) -> None:
        draw = random.Random(f"{options.me} {node} {options.record.stat().st_size}")
        sleep_until(options.start)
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
            if not sleep_until(due):
                continue
            ending = signal.SIGKILL if place % 2 else signal.SIGTERM
            with turns[node]:
                machine.daemons[node].send_signal(ending)
                machine.daemons[node].wait()
                machine.start(node)
                machine.wait_until_up(node)
            record.add("restarted", node=node, signal=ending.name)

    def suffer(moment: float, node: int, kind: str) -> None:
        if not sleep_until(moment):
            return
        with turns[node]:
            if kind == "death":
                machine.daemons[node].kill()
                machine.daemons[node].wait()
                time.sleep(OUTAGE_S)
                machine.start(node)
            else:
                machine.wait_until_up(node)
                grower: list[Word] = [sys.executable, "-c", GROWER, NODE_MIB * 4 // 5]
                command = machine.job(node, grower, Path(os.devnull))
                with subprocess.Popen(command, stdin=subprocess.PIPE) as job:
                    time.sleep(2 * OUTAGE_S)
                if job.returncode != 0:
                    raise RuntimeError(f"a lender's own job exited with {job.returncode}")
        record.add(kind, node=node)

    plan = {name: getattr(options, name) for name in ("start", "seconds", "parts", "disturb")}
    record.add("booted", daemons=options.daemons, **plan)
    try:
        for node in range(options.daemons):
            machine.start(node)
        with sealed_indexes(options.pagelend, JOBS) as indexes, ThreadPoolExecutor(64) as pool:
            for node in range(options.workers):
                machine.wait_until_up(node)
            tasks = [pool.submit(run_queue, node) for node in range(options.workers)]
            tasks += [pool.submit(suffer, *outage) for outage in outages_of(options)]
            if options.cold and time.time() < options.start:
                tasks.append(pool.submit(read_cold, options, machine, record))
            if options.restarts:
                tasks.append(pool.submit(restart_in_turn))
            for task in tasks:
                task.result()
            sleep_until(end + 3 * OUTAGE_S)  # Other machines' last jobs have pages here.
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


def print_parts(events: list[dict[str, Any]]) -> None:
    """A job counts towards each part by the share of its time that lies there."""
    plan = events[0]
    length = plan["seconds"] / plan["parts"]
    for part in range(plan["parts"]):
        began = plan["start"] + part * length
        sums = {"jobs": 0.0, "remote": 0.0, "disk": 0.0}
        for event in (event for event in events if event["event"] == "right"):
            wall_s = event["report"]["wall_s"]
            inside = min(event["at"], began + length) - max(event["at"] - wall_s, began)
            for name in sums:
                sums[name] += max(inside, 0) / wall_s * event["report"]["faults"].get(name, 1)
        print(
            f"part {part}, {'disturbed' if part in plan['disturb'] else 'calm'}:",
            f"{3600 * sums['jobs'] / length:,.0f} jobs an hour,",
            f"{sums['remote']:,.0f} faults from lenders and {sums['disk']:,.0f} from disk",
        )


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
    print(f"{counts['death']} lenders died, and {counts['reclaim']} took their memory back")
    if reads := [event for event in events if event["event"] == "read"]:
        print(
            f"{sum(read['readers'] for read in reads)} nodes read the new index",
            f"{sum(read['bytes'] for read in reads) / INDEX_BYTES:.2f} times from its server,",
            f"in {max(read['seconds'] for read in reads):.1f} s",
        )
    print_parts(events)
    print(f"faults: {dict(faults)}")
    print("waits, µs:", {part: quantile(waits, part) for part in (0.5, 0.99, 0.999, 1)})
    before_disk = sorted(report["wait_before_disk_us"]["max"] for report in reports)
    print("longest waits before a disk read, µs:", before_disk[-10:])
    troubles = [str(e) for e in events if e["event"] == "failed" or e.get("dead_daemons")]
    if counts["ended"] != machines or counts["unfinished"] or not reports:
        troubles.append(f"{counts['ended']} machines came to the end")
    if troubles:
        raise RuntimeError("\n".join(troubles))
