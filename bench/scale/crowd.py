"""Half of many nodes fetch one index's pages at a steady rate. Then a twentieth die at once."""

import os
import subprocess
import time
from argparse import Namespace
from array import array
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from statistics import mean, median, quantiles
from threading import Event
from typing import Any

from harness import proc
from harness.cache import BUILD, tool
from harness.cluster import local_cluster
from pagelend.cluster import Cluster, wait_for

FILE_MIB = 80
MISSED = 0.21  # Of reads, with about 63 MiB resident.
SETTLE_S = 10


@dataclass
class Reader:
    process: "subprocess.Popen[bytes]"
    log: Path

    def seconds(self) -> list[list[int]]:
        """For each second so far, its reads and then its waits."""
        return [list(map(int, line.split())) for line in self.log.read_text().split("\n")[:-1]]


def start_reader(cluster: Cluster, node: int, file: Path, rate: int) -> Reader:
    log = cluster.dir.parent / f"reader{node}"
    command = cluster.job(node, [BUILD / "pagelend-paced", file, int(rate / MISSED)])
    with open(log, "w") as output:
        return Reader(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=output), log)


def stop(readers: list[Reader]) -> None:
    for reader in readers:  # All at once, since each finishes its second.
        assert reader.process.stdin
        reader.process.stdin.close()
    for reader in readers:
        reader.process.wait()


def statuses(cluster: Cluster, alive: range) -> list[dict[str, Any]]:
    """On a machine with no core left, not every node answers every time."""
    answers: dict[int, dict[str, Any]] = {}

    def all_answered() -> bool:
        answers.update({node["id"]: node for node in cluster.nodes() if node["up"]} | answers)
        return all(node in answers for node in alive)

    wait_for(all_answered, "every node's status", 60)
    return [answers[node] for node in alive]


def totals(nodes: list[dict[str, Any]]) -> dict[str, int]:
    return {name: sum(node["owner"][name] for node in nodes) for name in nodes[0]["owner"]}


def phase(
    clusters: list[Cluster], alive: range, readers: list[Reader], seconds: int, name: str
) -> list[int]:
    """Prints its figures, and returns all readers' reads in each of its seconds."""

    def nodes() -> list[dict[str, Any]]:
        return [node for cluster in clusters for node in statuses(cluster, alive)]

    pids = [pid for node in nodes() for pid in proc.family(node["pid"])]
    jobs = [pid for reader in readers for pid in proc.family(reader.process.pid)]
    starts = [reader.log.read_bytes().count(b"\n") for reader in readers]
    before, began = totals(nodes()), time.monotonic()
    cpu_s, jobs_s = proc.cpu_s(pids), proc.cpu_s(jobs)
    time.sleep(seconds + 1)
    after, took = totals(nodes()), time.monotonic() - began
    cpu_s, jobs_s = proc.cpu_s(pids) - cpu_s, proc.cpu_s(jobs) - jobs_s
    done = {name: after[name] - before[name] for name in after}
    fetches = done["fetched_remote"]
    rows = [reader.seconds()[start:][:seconds] for reader, start in zip(readers, starts)]
    waits = [wait for row in rows for second in row for wait in second[1:]]
    reads = [sum(row[i][0] for row in rows if i < len(row)) for i in range(seconds)]
    print(
        f"  {name}: {sum(reads) / seconds / len(readers):.0f} reads and"
        f" {fetches / took / len(readers):.0f} fetches a second a job,"
        f" {fetches / took:.0f} in all;"
        f" wait median {median(waits):.0f} us, p99 {quantiles(waits, n=100)[-1]:.0f} us;"
        f" CPU a fetch {1e6 * cpu_s / fetches:.0f} us in nodes,"
        f" {1e6 * jobs_s / fetches:.0f} in jobs;"
        f" {done['pushed']} pages pushed, {done['refused']} refused, {done['fetched_disk']} read",
        flush=True,
    )
    return reads


def churn(cluster: Cluster, lenders: range, a_minute: int, over: Event) -> int:
    """Each is dead for half of its turn, and then joins again. Gives their number."""
    deaths = 0
    while not over.wait(30 / a_minute):
        lender = lenders[deaths % len(lenders)]
        cluster.kill(lender)
        deaths += 1
        over.wait(30 / a_minute)
        cluster.restart(lender)
    return deaths


def run(options: Namespace, nodes: int) -> list[int]:
    began, priority = time.monotonic(), os.getpriority(os.PRIO_PROCESS, 0)
    count = max(options.nodes) // nodes if options.same_load else 1
    with ExitStack() as stack:
        clusters = [
            stack.enter_context(local_cluster(options.pagelend, nodes)) for _ in range(count)
        ]
        print(f"{count} of {nodes} nodes, up in {time.monotonic() - began:.1f} s", flush=True)
        file = clusters[0].dir.parent / "offsets"
        file.write_bytes(array("Q", range(0, FILE_MIB << 20, 8)).tobytes())
        tool(options.pagelend, "seal", file)
        readers = [
            start_reader(cluster, node, file, options.rate)
            for node in range(0, nodes, 2)
            for cluster in clusters
        ]
        if os.geteuid() == 0:  # Or it would wait for a core among the hundreds that it measures.
            os.setpriority(os.PRIO_PROCESS, 0, -20)
        wait_for(lambda: all(each.log.stat().st_size for each in readers), "the jobs", 300)
        time.sleep(SETTLE_S)
        reads = phase(clusters, range(nodes), readers, options.seconds, "steady")
        reads = [count // len(readers) for count in reads]
        if options.churn:
            with ThreadPoolExecutor() as thread:
                over = Event()
                deaths = thread.submit(churn, clusters[0], range(1, nodes, 2), options.churn, over)
                try:
                    churned = phase(clusters, range(0, nodes, 2), readers, 60, "under churn")
                finally:
                    over.set()
            kept = mean(churned) / len(readers) / mean(reads)
            print(f"  through {deaths.result()} deaths and joins they keep {kept:.1%}", flush=True)
        rack = range(max(nodes // 20, 2) if options.after else 0)
        survivors = readers[len(rack[::2]) * count :]
        if rack:
            for cluster in clusters:
                cluster.kill(*rack)
            alive = range(len(rack), nodes)
            after = phase(clusters, alive, survivors, options.after, f"after {len(rack)} deaths")
            after = [count // len(survivors) for count in after]
            print(f"  survivors keep {mean(after) / mean(reads):.1%} of their reads", flush=True)
            reads += after
        stop(readers)
        os.setpriority(os.PRIO_PROCESS, 0, priority)
        if any(reader.process.returncode != 0 for reader in survivors):
            raise RuntimeError("a job on a live node failed")
    return reads


def main(options: Namespace) -> None:
    import matplotlib.pyplot as plt  # The demo shares bench/run, and does not install it.

    for nodes in options.nodes:
        plt.plot(run(options, nodes), label=f"{nodes} nodes")
    plt.axvline(options.seconds - 0.5, color="grey", linestyle=":", label="a twentieth die")
    plt.gca().set(xlabel="seconds", ylabel="reads a second of a job", ylim=(0, None))
    plt.legend()
    plt.savefig(options.plot)
