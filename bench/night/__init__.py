"""The night benchmark: 16 of 48 nodes work through a queue of jobs that overflow them."""

import argparse
import json
import os
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.cluster import local_cluster
from harness.jobs import Job
from harness.sealing import sealed_copy

from . import mix, summary
from .shift import Shift


def add_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--short", action="store_true", help="fewer jobs and reads, so that --lend off finishes")
    add("--lend", choices=("on", "off"), default="on")
    add("--disk", choices=("hdd", "nvme", "none"), default="hdd")
    add("--churn", type=float, default=0, metavar="N", help="lenders killed and restarted a minute")
    add("--seed", type=int, default=1, help="draws the reads, the queue's order and all times")
    add("--json", type=Path, metavar="FILE", help="also write the figures and every job's report")
    add("--prepare", action="store_true", help="only make the inputs and the plain runs")


def prepare(jobs: list[Job]) -> None:
    print("Making indexes, reads and plain runs (kept for next time)", file=sys.stderr)
    with ThreadPoolExecutor(min(len(mix.WORKERS), len(os.sched_getaffinity(0)))) as threads:
        list(threads.map(Job.index, jobs))
        list(threads.map(Job.reads, jobs))
        list(threads.map(Job.plain, jobs))


def main(options: argparse.Namespace) -> None:
    queue = (mix.SHORT if options.short else mix.FULL).queue(options.seed)
    prepare([*queue, mix.OWN_JOB])
    if options.prepare:
        return
    pagelend, disk = options.pagelend, options.disk
    with (
        tempfile.TemporaryDirectory(prefix="indexes-") as work,
        local_cluster(pagelend, mix.NODES, lend=options.lend, disk=disk) as cluster,
        local_cluster(pagelend, len(mix.LENDERS), lend="off", disk=disk) as control,
    ):
        indexes = {job.index() for job in queue}
        copies = {index: sealed_copy(pagelend, index, Path(work)) for index in indexes if index}
        record = Shift(cluster, control, copies).run(queue, options.seed, options.churn)
    night = summary.figures(record)
    print(summary.text(night))
    if options.json:
        reports = [{"job": done.job.name, "node": done.node, **done.report} for done in record.jobs]
        options.json.write_text(json.dumps({**night, "reports": reports}, indent=1))
