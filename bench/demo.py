"""The demo: kraken2 on an index larger than its node, while a lender is killed."""

import argparse
import sys
import time
from pathlib import Path

from pagelend.cluster import Cluster, Word

from harness.cache import cached, tool
from harness.cluster import local_cluster
from harness.jobs import Kraken2
from harness.running import RunningJob

NODES = 6
PAIRS_A_PIECE = 100


class PiecewiseKraken2(Kraken2):
    """kraken2 writes its output after each pair of files, so many small ones show its progress."""

    program = "kraken2-piecewise"

    def command(self, index: Path | None) -> list[Word]:
        def split(folder: Path) -> None:
            for mate, file in enumerate(self.reads()):
                lines = f"--lines={4 * PAIRS_A_PIECE}"
                tool("split", lines, f"--additional-suffix=.{mate}.fq", file, cwd=folder)

        pieces = sorted(cached(f"reads/{self.name}", split).iterdir())
        return [*super().command(index)[:-2], *pieces]


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--pairs", type=int, default=10_000, help="how many read pairs to classify")
    parser.add_argument("--inputs-only", action="store_true", help="stop before the nodes start")


def say(text: str) -> None:
    print(f"\r\033[K{text}" if sys.stdout.isatty() else text, flush=True)


def watch(cluster: Cluster, running: RunningJob, pairs: int) -> None:
    """Shows progress until the job ends, and kills the fullest lender half way."""
    answer = running.folder / running.job.output
    began = time.monotonic()
    victim = None
    shown = -1
    while running.running():
        done = answer.read_bytes().count(b"\n") / pairs if answer.exists() else 0.0
        nodes = cluster.nodes()
        lent = " ".join(f"{n['hosted_bytes'] >> 20:2}" if n["up"] else " x" for n in nodes[1:])
        line = (
            f"  {time.monotonic() - began:3.0f} s [{'#' * round(done * 20):20}] {done:4.0%}"
            f"  MB on node 0: {nodes[0]['own_bytes'] >> 20:2}, on lenders: {lent}"
        )
        if sys.stdout.isatty():
            print(f"\r{line}", end="", flush=True)
        elif int(done * 10) > shown:
            shown = int(done * 10)
            say(line)
        if done >= 0.5 and victim is None:
            victim = max(nodes[1:], key=lambda node: node["hosted_bytes"])
            cluster.kill(victim["id"])
            say(f"Killed node {victim['id']}, which held {victim['hosted_bytes'] >> 20} MB of it.")
        time.sleep(0.25)


def main(options: argparse.Namespace) -> None:
    job = PiecewiseKraken2(scale=options.pairs / Kraken2.read_count)
    say("Building a 90 MB kraken2 index of 18 real genomes (once), and running kraken2 in RAM.")
    plain = job.plain()
    if options.inputs_only:
        return
    say(f"Starting {NODES} nodes of 64 MB, with 8 ms disks and a 150 us network.")
    with local_cluster(options.pagelend, NODES) as cluster:
        say(f"Classifying {options.pairs:,} read pairs on node 0, where the index does not fit.")
        running = RunningJob(cluster, 0, job)
        watch(cluster, running, options.pairs)
        done = running.finish()
    faults, waits = done.report["faults"], done.report["wait_us"]
    say(f"The output is that of the plain run, byte for byte (SHA-256 {plain.digest[:12]}).")
    say(f"It took {done.wall_s:.0f} s. Its faults were served from:")
    say(f"  {faults['remote']:9,} other nodes' memory")
    say(f"  {faults['disk']:9,} disk")
    say(f"  {faults['local']:9,} node 0 itself")
    say(f"The median wait was {waits['p50']:.0f} us, the longest {waits['max'] / 1000:.0f} ms.")
    minutes = faults["remote"] * 0.008 / 60
    say(f"At 8 ms each, the remote ones alone would have taken {minutes:.0f} minutes from disk.")
