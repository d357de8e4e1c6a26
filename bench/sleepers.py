"""A busy job's speed beside jobs that have filled the lenders, and then sleep or hardly move."""

import argparse
import contextlib
import subprocess
import sys
import time
from collections.abc import Iterator

from harness.cache import BUILD
from harness.cluster import local_cluster
from micro.patterns import walk
from pagelend.cluster import Cluster

BUSY_MIB = 96
# The seconds between two reads of a sleeper, and the part of its heap that they fall in.
HABITS = {"asleep": (3600, 1.0), "slow": (0.02, 1.0), "partial": (0, 0.2)}
SLEEPER = """
import mmap, os, random, select, sys
PAGE, pages, pause, part = 8192, int(sys.argv[1]) * 128, float(sys.argv[2]), float(sys.argv[3])
heap = mmap.mmap(-1, pages * PAGE, flags=mmap.MAP_PRIVATE)
for page in range(pages):
    heap.write(page.to_bytes(8, "little") + os.urandom(PAGE - 8))
def check(page):
    assert int.from_bytes(heap[page * PAGE : page * PAGE + 8], "little") == page
print(flush=True)
while not select.select([sys.stdin], [], [], pause)[0]:
    check(random.randrange(int(pages * part)))
for page in range(pages):
    check(page)
"""


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--habits", nargs="+", choices=HABITS, default=list(HABITS))
    parser.add_argument("--sleepers", type=int, default=1)
    parser.add_argument("--slept", type=float, default=10, help="seconds before the busy job")
    parser.add_argument("--runs", type=int, default=1)


@contextlib.contextmanager
def sleeper(cluster: Cluster, node: int, habit: str) -> Iterator[None]:
    """It overflows its node by the memory of five, and checks all its pages at the end."""
    command = cluster.job(node, [sys.executable, "-c", SLEEPER, "384", *map(str, HABITS[habit])])
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as job:
        assert job.stdout
        job.stdout.readline()
        yield
    if job.returncode != 0:
        raise RuntimeError(f"a sleeper exited with {job.returncode}")


def speed(cluster: Cluster) -> float:
    """Reads a second, from the seventh epoch after the job has filled its heap to the tenth."""
    command = cluster.job(0, [BUILD / "pagelend-access", "random", BUSY_MIB, 2, 2])
    return walk(command, BUSY_MIB).pages_a_second


def main(options: argparse.Namespace) -> None:
    for habit in options.habits * options.runs:
        with local_cluster(options.pagelend, 1 + 5 * options.sleepers) as cluster:
            alone = speed(cluster)
            with contextlib.ExitStack() as stack:
                for node in range(1, 1 + options.sleepers):
                    stack.enter_context(sleeper(cluster, node, habit))
                time.sleep(options.slept)
                beside = speed(cluster)
        print(
            f"{habit}: {alone:,.0f} reads a second alone, {beside:,.0f} beside,",
            f"{beside / alone:.0%}",
            flush=True,
        )
