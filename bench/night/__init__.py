"""The nights: some of a cluster's nodes work through a queue of jobs that overflow them."""

import argparse
import json
import os
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from pagelend.cluster import Cluster

from harness.cluster import local_cluster
from harness.jobs import Job
from harness.sealing import sealed_indexes

from . import mix, summary
from .shift import Shift


def add_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    size = parser.add_mutually_exclusive_group().add_argument
    size("--short", action="store_true", help="fewer jobs and reads, so that --lend off finishes")
    size("--quarter", action="store_true", help="a quarter of the nodes, for a machine of 8 cores")
    size("--large", action="store_true", help="jobs of 8 threads on nodes of 1 GiB")
    add("--lend", choices=("on", "off"), default="on")
    add("--disk", choices=("hdd", "nvme", "none"), default="hdd")
    add("--churn", type=float, default=0, metavar="N", help="lenders killed and restarted a minute")
    add("--seed", type=int, default=1, help="draws the reads, the queue's order and all times")
    add("--json", type=Path, metavar="FILE", help="also write the figures and every job's report")
    add("--time-use", action="store_true", help="also show where each program's time goes")
    add("--prepare", action="store_true", help="only make the inputs and the plain runs")


def prepare(jobs: list[Job]) -> None:
    print("Making indexes, reads and plain runs (kept for next time)", file=sys.stderr)
    cores = min(len(mix.SMALL_SITE.workers), len(os.sched_getaffinity(0)))
    with ThreadPoolExecutor(cores) as threads:
        list(threads.map(lambda job: job.command(job.index()), jobs))
    with ThreadPoolExecutor(max(1, cores // max(job.threads for job in jobs))) as threads:
        list(threads.map(Job.plain, jobs))


def main(options: argparse.Namespace) -> None:
    if options.large:
        site, queue = mix.LARGE_SITE, mix.large_queue(options.seed)
    elif options.quarter:
        site, queue = mix.QUARTER_SITE, [(job,) for job in mix.QUARTER.queue(options.seed)]
    else:
        small = mix.SHORT if options.short else mix.FULL
        site, queue = mix.SMALL_SITE, [(job,) for job in small.queue(options.seed)]
    jobs = [job for entry in queue for job in entry]
    prepare([*jobs, mix.OWN_JOB] if site.own_jobs_a_minute else jobs)
    if options.prepare:
        return
    with ExitStack() as stack:

        def cluster(nodes: int, lend: str) -> Cluster:
            settings = {"memory": f"{site.node_mib}M", "lend": lend, "disk": options.disk}
            return stack.enter_context(local_cluster(options.pagelend, nodes, **settings))

        copies = stack.enter_context(sealed_indexes(options.pagelend, jobs))
        lending = cluster(site.lenders.stop, options.lend)
        control = cluster(len(site.lenders), "off") if site.own_jobs_a_minute else None
        shift = Shift(site, lending, control, copies)
        shift.watches_time = options.time_use
        record = shift.run(queue, options.seed, options.churn)
    night = summary.figures(record, site)
    print(summary.text(night))
    if options.time_use:
        print(summary.time_table(record))
    if options.json:
        outcomes = (done for entry in record.entries for done in entry)
        reports = [{"job": done.job.name, "node": done.node, **done.report} for done in outcomes]
        options.json.write_text(json.dumps({**night, "reports": reports}, indent=1))
