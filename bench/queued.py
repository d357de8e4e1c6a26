"""kraken2 jobs that want twice the idle memory, under Slurm: with licences or by turns."""

import argparse
import json
import os
import shlex
import subprocess
import time
from pathlib import Path

from harness.cluster import local_cluster
from harness.jobs import Job, Kraken2

from pagelend.cluster import wait_for
from pagelend.site import Site
from pagelend.slurm import Slurm

# Slurm also counts code and pagelend's processes, so a job with this much can fill a node's 64M.
NODE_MEGABYTES = 110
JOB_MEGABYTES = 125


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("ways", nargs="+", choices=["licences", "turns"], help="run in this order")
    parser.add_argument("--workers", type=int, default=8, help="half as many nodes only lend")
    parser.add_argument("--jobs", type=int, default=20)
    parser.add_argument("--scale", type=float, default=1.5, help="of each job's reads")


def work_through(slurm: Slurm, queue: list[Job]) -> str:
    folders = [slurm.work / job.name for job in queue]
    began = time.monotonic()
    for job, folder in zip(queue, folders):
        folder.mkdir()
        options = ["--quiet", "-ppaged", f"--mem={JOB_MEGABYTES}M", f"--chdir={folder}"]
        command = shlex.join(map(str, job.command(job.index())))
        subprocess.run([*slurm.as_root, "sbatch", *options, "--wrap", command], check=True)
    wait_for(lambda: not slurm.call("squeue", "-h").stdout, "the queue to empty", 3600)
    seconds = time.monotonic() - began
    for job, folder in zip(queue, folders):
        if job.digest(folder) != job.plain().digest:
            raise RuntimeError(f"{job.name} gave a WRONG ANSWER")
    files = sorted(slurm.work.glob(".local/state/pagelend/*"), key=os.path.getmtime)
    reports = [json.loads(file.read_text()) for file in files]
    return (
        f"last finish {seconds:.1f} s, {3600 * len(queue) / seconds:.0f} jobs an hour\n  jobs, s: "
        + " ".join(f"{report['wall_s']:.1f}" for report in reports)
        + "\n  pages from disk: "
        + " ".join(str(report["faults"]["disk"]) for report in reports)
    )


def main(options: argparse.Namespace) -> None:
    if os.geteuid() != 0:
        raise RuntimeError("Slurm needs root")
    queue: list[Job] = [Kraken2(seed, options.scale) for seed in range(options.jobs)]
    for job in queue:
        job.plain()
    for way in options.ways:
        with local_cluster(options.pagelend, options.workers * 3 // 2) as cluster:
            work = cluster.dir.parent
            work.chmod(0o755)
            install = ["cmake", "--install", options.pagelend.parent, "--prefix", work / "usr"]
            subprocess.run(install, check=True, stdout=subprocess.DEVNULL)
            # It is never started: its files lead to the nodes that have the test conditions.
            site = Site(work / "usr/bin/pagelend", work / "site", options.workers)
            for node in range(options.workers):
                shown = subprocess.check_output(cluster.job(node, ["printenv", "PAGELEND_RUN_DIR"]))
                site.configure(node, run_dir=str(Path(shown.decode().strip())))
            more = "JobSubmitPlugins=lua\nLicenses=pagelend:100000"
            with Slurm(site, work, options.workers, NODE_MEGABYTES, more) as slurm:
                licences = json.dumps(way == "licences")
                slurm.set_filter(f"{{nodes = {{paged = {NODE_MEGABYTES}}}, licences = {licences}}}")
                slurm.set_plugin("scouts=on")
                slurm.start()
                slurm.enter_context(slurm.following())
                wait_for(slurm.held_back, "the licences to follow")
                print(f"{way}: {work_through(slurm, queue)}", flush=True)
