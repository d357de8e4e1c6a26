"""Jobs through deaths of their daemon: `kills` counts what is lost, and `large` times a return."""

import argparse
import contextlib
import itertools
import json
import os
import random
import signal
import statistics
import subprocess
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.cache import BUILD
from harness.cluster import local_cluster
from pagelend.cluster import Cluster, Word, wait_for

TABLE = BUILD / "pagelend-table"
JOB_TIMEOUT_S = 900
READER = """
import hashlib, mmap, os, random, sys
how, path, seed = sys.argv[1:]
with open(path, "rb", buffering=0) as file:
    if how == "map":
        data = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
    else:
        data = mmap.mmap(-1, os.path.getsize(path), flags=mmap.MAP_PRIVATE)
        file.readinto(data)
digest, places = hashlib.md5(), random.Random(seed)
for _ in range(5_000):
    at = places.randrange(len(data))
    digest.update(data[at : at + 512])
print(digest.hexdigest())
"""
# Its files are no indexes, so each mapping must show what is written.
WRITER = """
import ctypes, hashlib, mmap, random, sys, time
draw, digest, size, files = random.Random(1), hashlib.md5(), 2 << 20, []
heap = draw.randbytes(8 << 20)
for name in "abcdefgh":
    with open(name, "wb") as file:
        file.write(draw.randbytes(size))
    with open(name, "rb") as file:
        files.append((name, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)))
libraries = [ctypes.CDLL(path) for path in sys.argv[1:]]
for name, data in files * 4:
    digest.update(data)
    with open(name, "r+b") as file:
        file.seek(draw.randrange(size // 2))
        file.write(draw.randbytes(size // 2))
    digest.update(data)
    time.sleep(0.8)
print(digest.hexdigest(), hashlib.md5(heap).hexdigest())
"""


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("what", choices=["kills", "large"])
    parser.add_argument("--kills", type=int, default=1000, help="of `kills`")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--disk", default="hdd")
    parser.add_argument("--job-mib", type=int, default=8192, help="of `large`")
    parser.add_argument("--node-mib", type=int, default=2048, help="of `large`")
    parser.add_argument("--verb", default="look-up", help="of pagelend-table, in `large`")


def main(options: argparse.Namespace) -> None:
    with tempfile.TemporaryDirectory(prefix="pagelend-restarts-", dir="/var/tmp") as work:
        {"kills": kills, "large": large}[options.what](options, Path(work))


def table(*words: Word) -> list[Word]:
    return ["sh", "-c", '"$@" && cat answer', "sh", TABLE, *words]


def lanes(work: Path) -> dict[str, list[list[Word]]]:
    """Each lane runs its commands in turn, beside the others. All print a digest of their work."""

    def reader(how: str, name: str, seed: int) -> list[Word]:
        return ["/usr/bin/python3", "-c", READER, how, work / name, seed]

    return {
        "memory calls": [[BUILD / "job_memory_model", n, 1 << n % 3, 300] for n in range(6)],
        "writes": [
            table("update", 48, 4, 60_000, 1),
            table("count", 48, 2, 60_000, 2),
            table("look-up-forked", 40, 3, 40_000, 3),
        ],
        "mapped": [reader("map", "sealed", 1), reader("map", "unsealed", 2)],
        "read": [reader("read", "sealed", 3), reader("map", "sealed", 4)],
        "rewritten": [["/usr/bin/python3", "-c", WRITER]],
        # It loads a library with raw memory calls once its files are mapped.
        "rewritten, raw": [["/usr/bin/python3", "-c", WRITER, BUILD / "job_raw_library"]],
        "shared heap": [table("look-up-forked", 24, 3, 60_000, 4)],
        "short processes": [
            ["sh", "-c", "for n in $(seq 20); do seq 200000 | sort -r | md5sum; done | md5sum"]
        ],
    }


def run_in_new_folder(command: list[Word] | list[str], work: Path) -> tuple[int, str, str]:
    with tempfile.TemporaryDirectory(dir=work) as folder:
        words = ["timeout", "-sKILL", str(JOB_TIMEOUT_S), *map(str, command)]
        done = subprocess.run(words, cwd=folder, capture_output=True, text=True)
        return done.returncode, done.stdout, done.stderr


def kill_while_starting(cluster: Cluster, after_s: float) -> None:
    command: list[str | Path] = [cluster.program, "cluster", "node", "--dir", cluster.dir, "0"]
    variables = {**os.environ, "PAGELEND_RUN_DIR": str(cluster.dir / "node0" / "run")}
    with open(cluster.dir / "node0" / "log", "ab") as log:
        daemon = subprocess.Popen(command, stdout=log, stderr=log, env=variables)
    time.sleep(after_s)
    daemon.kill()
    daemon.wait()


def kills(options: argparse.Namespace, work: Path) -> None:
    """A quarter of the kills hit a daemon that is still starting, or taking the jobs over."""
    draw = random.Random(options.seed)
    for name in ("sealed", "unsealed"):
        (work / name).write_bytes(draw.randbytes(80 << 20))
    outcomes: Counter[tuple[str, str]] = Counter()
    over = threading.Event()

    def run_lane(cluster: Cluster, name: str, commands: list[list[Word]]) -> None:
        plain = [run_in_new_folder(command, work) for command in commands]
        if any(status != 0 for status, _, _ in plain):
            raise RuntimeError(f"{name} fails without a node: {plain}")
        for command, (_, answer, _) in itertools.cycle(zip(commands, plain)):
            status, output, errors = run_in_new_folder(cluster.job(0, command), work)
            right = "right" if output == answer else "WRONG"
            outcome = right if status == 0 else "lost" if status == 125 else f"STATUS {status}"
            outcomes[name, outcome] += 1
            if outcome != "right":
                print(f"{name}: {outcome}: {errors.strip()[-600:]}", flush=True)
            if over.is_set():
                return

    settings = {"disk": options.disk, "restart-wait": "1m"}
    with local_cluster(options.pagelend, 10, **settings) as cluster, ThreadPoolExecutor(9) as pool:
        cluster.call("seal", work / "sealed")
        cluster.indexes = [work / "unsealed"]
        running = [pool.submit(run_lane, cluster, *lane) for lane in lanes(work).items()]
        try:
            wait_for(lambda: cluster.nodes()[0]["jobs"] >= len(running), "the load", 600)
            start_s, done = 0.1, 0
            while done < options.kills:
                time.sleep(draw.expovariate(1 / 0.4))
                cluster.kill_daemon(0)
                done += 1
                if draw.random() < 1 / 3:
                    kill_while_starting(cluster, draw.uniform(0, start_s))
                    done += 1
                began = time.monotonic()
                cluster.restart(0)
                start_s = time.monotonic() - began
        finally:
            over.set()
        for lane in running:
            lane.result()
        log = cluster.log(0).splitlines()
    taken = sum(int(line.split("took over ")[1].split()[0]) for line in log if "took over" in line)
    print(f"{done} kills, after which {taken} jobs were taken over")
    for (name, outcome), count in sorted(outcomes.items()):
        print(f"{name:16} {outcome:12} {count}")
    if any(outcome != "right" for _, outcome in outcomes):
        raise RuntimeError("not every job gave the right answer")


def steps_done(folder: Path) -> int:
    with contextlib.suppress(FileNotFoundError, IndexError):
        return int((folder / "progress").read_text().split("\n")[-2])
    return 0


def speeds(folder: Path, seconds: float, window_s: float) -> Iterator[tuple[float, float]]:
    """Gives the end of each window, and the job's steps a second in it."""
    began = then = time.monotonic()
    before = steps_done(folder)
    while then - began < seconds:
        time.sleep(window_s)
        now, steps = time.monotonic(), steps_done(folder)
        yield now, (steps - before) / (now - then)
        then, before = now, steps


def large(options: argparse.Namespace, work: Path) -> None:
    """The job is back at the end of the first quarter second at 60% of its speed before."""
    nodes = 2 + 2 * options.job_mib // options.node_mib
    settings = {"memory": f"{options.node_mib}M", "disk": options.disk}
    with local_cluster(options.pagelend, nodes, **settings) as cluster:
        command = [TABLE, options.verb, options.job_mib, 8, 10**15, options.seed]
        job = subprocess.Popen(cluster.job(0, command), cwd=work)
        wait_for(lambda: steps_done(work), "the table to be filled", JOB_TIMEOUT_S)
        time.sleep(15)
        for number in (signal.SIGKILL, signal.SIGTERM) * 3:
            speed = statistics.mean(speed for _, speed in speeds(work, 8, 1))
            lent = cluster.nodes()[0]["lent_bytes"]
            cluster.kill_daemon(0, number)
            started = time.monotonic()
            restart = threading.Thread(target=cluster.restart, args=[0])
            restart.start()
            after = list(speeds(work, 6, 0.25))
            restart.join()
            node = cluster.nodes()[0]
            back = next((at - started for at, now in after if now >= 0.6 * speed), None)
            figures = {
                "signal": number.name,
                "steps_a_second": round(speed),
                "back_s": back and round(back, 2),
                "percent": [round(100 * now / speed) for _, now in after],
                "lent_mib": [lent >> 20, node["lent_bytes"] >> 20],
                "faults": node["faults"],
            }
            print(json.dumps(figures), flush=True)
        if job.poll() is not None:
            raise RuntimeError("the job was lost")
        job.kill()
        print(*(line for line in cluster.log(0).splitlines() if "took over" in line), sep="\n")
