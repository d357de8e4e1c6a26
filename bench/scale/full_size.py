"""A job of 1.4 times its node, on nodes of growing size, and the loss of one of its lenders."""

import os
import signal
import subprocess
import time
from argparse import Namespace
from pathlib import Path

from harness import proc
from harness.cache import BUILD
from harness.cluster import daemons, local_cluster
from pagelend.cluster import Cluster, Word

NODES = 5
MEASURED_S = 10


def busy_us(pid: int) -> float:
    return int(proc.read(Path(f"/proc/{pid}/schedstat")).split()[0]) / 1000


def anonymous_bytes(pid: int) -> int:
    status = proc.read(Path(f"/proc/{pid}/status"))
    return 1024 * int(status.partition("RssAnon:")[2].split()[0])


def fault_cost(cluster: Cluster) -> None:
    pids: list[int] = sum(daemons(cluster), [])
    before, cpu_s = cluster.nodes()[0], proc.cpu_s(pids)
    time.sleep(MEASURED_S)
    after, cpu_s = cluster.nodes()[0], proc.cpu_s(pids) - cpu_s
    faults = after["faults"]["remote"] - before["faults"]["remote"]
    waited_s = after["waits"]["sum_s"] - before["waits"]["sum_s"]
    print(
        f"  a fault: {1e6 * waited_s / faults:.0f} us mean wait, {1e6 * cpu_s / faults:.0f} us CPU"
    )


def epoch_cost(cluster: Cluster, job: int, memory: int) -> None:
    """With the job stopped, so that all tables are full and nothing else happens."""
    os.kill(job, signal.SIGSTOP)
    time.sleep(2)
    status = cluster.status()
    pids = [node["pid"] for node in status["nodes"]]
    before = [busy_us(pid) for pid in pids]
    time.sleep(MEASURED_S)
    spent = [busy_us(pid) - us for pid, us in zip(pids, before)]
    epochs = cluster.status()["epoch"] - status["epoch"]
    print(f"  {epochs} epochs in {MEASURED_S} s")
    print(f"  an epoch: owner {spent[0] / epochs:.0f} us, lenders {max(spent[1:]) / epochs:.0f} us")
    owner = anonymous_bytes(pids[0])
    print(f"  owner's tables: {owner / 1e6:.1f} MB, {owner / memory:.2%} of its memory")
    lender = max(status["nodes"], key=lambda node: node["hosted_bytes"])
    tables = anonymous_bytes(lender["pid"]) - lender["hosted_bytes"]
    print(
        f"  a lender's: {tables / 1e6:.1f} MB, {tables / lender['hosted_bytes']:.2%} of its guests"
    )
    os.kill(job, signal.SIGCONT)


def refill(cluster: Cluster) -> None:
    before = cluster.nodes()
    victim = max(before, key=lambda node: node["hosted_bytes"])
    cluster.kill(victim["id"])
    began = last_read = time.monotonic()
    now = before[0]
    while time.monotonic() - last_read < 2:
        time.sleep(0.1)
        latest = cluster.nodes()[0]
        if latest["owner"]["refilled"] > now["owner"]["refilled"]:
            last_read = time.monotonic()
        now = latest
    seconds = last_read - began
    refilled = 8192 * (now["owner"]["refilled"] - before[0]["owner"]["refilled"]) / 1e6
    read = (now["disk"]["read_bytes"] - before[0]["disk"]["read_bytes"]) / 1e6
    print(
        f"  lost {victim['hosted_bytes'] / 1e6:.0f} MB; refilled the {refilled:.0f} MB that were"
        f" not resident in {seconds:.1f} s ({refilled / seconds:.0f} MB/s), reading {read:.0f} MB"
    )


def main(options: Namespace) -> None:
    for mib in options.mib:
        print(f"{NODES} nodes of {mib} MiB", flush=True)
        with local_cluster(options.pagelend, NODES, memory=f"{mib}M") as cluster:
            walk: list[Word] = [BUILD / "pagelend-access", "random", int(1.4 * mib)]
            walk += [options.threads, 3600 + options.settle]
            with subprocess.Popen(cluster.job(0, walk), stdout=subprocess.PIPE) as run:
                assert run.stdout
                run.stdout.readline()
                time.sleep(options.settle)
                fault_cost(cluster)
                epoch_cost(cluster, proc.family(run.pid)[-1], mib << 20)
                time.sleep(2)
                refill(cluster)
                if run.poll() is not None:
                    raise RuntimeError(f"the job exited with {run.returncode}")
                run.terminate()
