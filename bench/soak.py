"""Runs jobs and a volume under churn, and looks for growth in memory, descriptors and disk."""

import os
import random
import time
from argparse import ArgumentParser, Namespace
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from pathlib import Path
from statistics import median

from harness import proc
from harness.cache import tool
from harness.cluster import local_cluster
from harness.jobs import Bwa, Kraken2, Kraken2Mapped, Minimap2, Spades
from harness.running import RunningJob
from harness.sealing import sealed_copy
from pagelend.cluster import Cluster

WATCHED = {"runs jobs": 0, "has a volume": 1, "lends": 2}  # These are never killed.
CHURNED = range(3, 10)
ROUND_S = 60
SETTLE_S = 4
JOBS = [Kraken2Mapped(scale=0.1), Bwa(scale=0.1), Minimap2(scale=0.2), Kraken2(scale=0.1)]
JOBS += [Spades(scale=0.1)]


def add_options(parser: ArgumentParser) -> None:
    parser.add_argument("--minutes", type=int, default=60)
    parser.add_argument("--seed", type=int, default=1)


def usage(cluster: Cluster, node: int) -> dict[str, int]:
    """What a node holds beside pages. Its open files count, since some have no name."""
    status = cluster.nodes()[node]
    folder = Path(f"/proc/{status['pid']}")
    mappings = proc.read(folder / "smaps").partition("[heap]")[2]
    files = {
        (found.st_dev, found.st_ino): found.st_blocks
        for path in (*(folder / "fd").iterdir(), *cluster.store_dir(node).rglob("*"))
        if path.is_file() and (found := path.stat())
    }
    return {
        "heap KiB": int(mappings.partition("Rss:")[2].split()[0]),
        "descriptors": len(os.listdir(folder / "fd")),
        "threads": len(os.listdir(folder / "task")),
        "disk KiB": sum(files.values()) // 2,
    }


def repeat(step: Callable[[], object], until: float) -> int:
    steps = 0
    while time.monotonic() < until:
        step()
        steps += 1
    return steps


def main(options: Namespace) -> None:
    dice = random.Random(options.seed)
    turns = count()
    with local_cluster(options.pagelend, CHURNED.stop) as cluster, ThreadPoolExecutor() as pool:
        uri = cluster.create_volume(WATCHED["has a volume"], "soak", "90M")
        indexes = {
            job: sealed_copy(options.pagelend, index, cluster.dir.parent)
            for job in JOBS[:2]
            if (index := job.index())
        }

        def run_job() -> None:
            job = JOBS[next(turns) % len(JOBS)]
            RunningJob(cluster, WATCHED["runs jobs"], job, indexes.get(job)).finish()

        def rewrite_volume() -> None:
            volume = ["--name=soak", "--ioengine=nbd", f"--uri={uri}", "--size=90M", "--bs=8k"]
            writes = ["--rw=randwrite", "--iodepth=8", "--rate_iops=2000", "--fsync=500"]
            checks = ["--verify=crc32c", "--verify_state_save=0"]
            tool("fio", *volume, *writes, *checks, f"--randseed={dice.getrandbits(30)}")

        def kill_lender() -> None:
            node = dice.choice(CHURNED)
            cluster.kill(node)
            time.sleep(3)
            cluster.restart(node)
            time.sleep(3)

        totals = {run_job: 0, rewrite_volume: 0, kill_lender: 0}
        samples = []
        end = time.monotonic() + 60 * options.minutes
        while time.monotonic() < end:
            until = time.monotonic() + ROUND_S
            for step, steps in [(step, pool.submit(repeat, step, until)) for step in totals]:
                totals[step] += steps.result()
            time.sleep(SETTLE_S)
            samples.append({role: usage(cluster, node) for role, node in WATCHED.items()})
            print(samples[-1], flush=True)
    print("{} jobs, {} volume passes and {} deaths, all checked".format(*totals.values()))
    quarter = max(len(samples) // 4, 1)
    for role, figures in samples[0].items():
        for name in figures:
            values = [sample[role][name] for sample in samples]
            medians = [median(values[i : i + quarter]) for i in range(0, len(values), quarter)]
            print(f"node that {role}, {name}, by quarter:", *medians[:4])
