"""Each experiment starts a cluster of its own, and prints its figures."""

import random
import statistics
import subprocess
import sys
import time
from argparse import Namespace
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.cluster import local_cluster
from harness.jobs import Bwa, Job, Kraken2Mapped
from harness.running import Outcome, RunningJob
from harness.sealing import sealed_copy
from pagelend.cluster import Cluster

from .reader import PAGE_BYTES
from .watch import Watch, total


def show(name: str, value: str) -> None:
    print(f"  {name:<56}{value}", flush=True)


def prepare(options: Namespace, job: Job, work: Path) -> tuple[Path, int]:
    """The job's index, sealed, and its size."""
    job.plain()
    index = sealed_copy(options.pagelend, job.index() or Path(), work)
    return index, sum(file.stat().st_size for file in index.glob("[!.]*"))


def run_together(cluster: Cluster, nodes: int, job: Job, index: Path) -> list[Outcome]:
    with ThreadPoolExecutor(nodes) as pool:
        return list(pool.map(lambda n: RunningJob(cluster, n, job, index).finish(), range(nodes)))


def show_jobs(outcomes: list[Outcome]) -> None:
    times = [outcome.wall_s for outcome in outcomes]
    show("job time, median and longest", f"{statistics.median(times):.1f} s, {max(times):.1f} s")
    wait = statistics.median(outcome.report["wait_us"]["p50"] for outcome in outcomes)
    show("median wait for a page", f"{wait:.0f} us")


def show_fetches(watch: Watch) -> None:
    fetches = watch.total("directory", "fetches")
    wasted = watch.total("directory", "wasted_fetches")
    direct = 1 - watch.total("directory", "arrived_indirectly") / watch.total(
        "directory", "arrived"
    )
    show("fetches", f"{fetches:,}")
    show("sent to a node that lacked the page or was dead", f"{wasted / fetches:.4%}")
    show("done in one round trip", f"{direct:.3%}")
    show("lookups a fetch", f"{watch.total('directory', 'lookups') / fetches:.4f}")


def start_together(options: Namespace, job: Job, work: Path) -> None:
    index, size = prepare(options, job, work)
    with local_cluster(options.pagelend, options.readers + options.idle) as cluster:
        with Watch(cluster) as watch:
            outcomes = run_together(cluster, options.readers, job, index)
        show_jobs(outcomes)
        show(
            "read from all disks, over the index", f"{watch.total('disk', 'read_bytes') / size:.2f}"
        )
        from_disk = watch.total("directory", "from_disk") * PAGE_BYTES
        show("of that, pages of the index", f"{from_disk / size:.2f}")
        show(
            "of that, loaded in runs",
            f"{watch.total('directory', 'loaded') * PAGE_BYTES / size:.2f}",
        )
        show("most held of the index, over its size", f"{watch.most_shared / size:.2f}")
        show("the same with the jobs' private pages", f"{watch.most_lent / size:.2f}")
        show_fetches(watch)

        cluster.kill(0)
        cluster.wipe(0)
        cluster.restart(0)
        time.sleep(3 * cluster.nodes()[0]["epoch_s"])
        faults = RunningJob(cluster, 0, job, index).finish().report["faults"]
        from_disk = faults["disk"] / (faults["disk"] + faults["remote"])
        show("a later job on a fresh node: pages from disk", f"{from_disk:.3%}")


def cold(options: Namespace, work: Path) -> None:
    """kraken2 --memory-mapping starts on all readers at once, and later on one fresh node."""
    start_together(options, Kraken2Mapped(scale=options.scale), work)


def heap(options: Namespace, work: Path) -> None:
    """The same with bwa, which reads its index into its heap."""
    start_together(options, Bwa(scale=options.scale), work)


def numbered_file(work: Path, size: int) -> Path:
    index = work / "numbered"
    with open(index, "wb") as file:
        for page in range(size // PAGE_BYTES):
            file.write(page.to_bytes(8, "little") + random.randbytes(PAGE_BYTES - 8))
    return index


def pass_command(index: Path, order: str) -> list[str]:
    return [sys.executable, str(Path(__file__).with_name("one_pass.py")), str(index), order]


def show_passes(name: str, cluster: Cluster, nodes: int, index: Path, order: str) -> None:
    jobs = [cluster.job(node, pass_command(index, order)) for node in range(nodes)]
    with ThreadPoolExecutor(nodes) as pool:
        results = [output.split() for output in pool.map(subprocess.check_output, jobs)]
    seconds, page_ms, mib_ms = (max(map(float, column)) for column in zip(*results))
    speed = index.stat().st_size / seconds / 1e6
    show(name, f"{speed:.0f} MB/s; longest page {page_ms:.0f} ms, longest MiB {mib_ms:.0f} ms")


def passes(options: Namespace, work: Path) -> None:
    """Every reader passes over a file of 1.4 times a node. The slowest is shown."""
    index = numbered_file(work, options.memory * 1_400_000)
    nodes = options.readers + options.idle
    settings = {"memory": f"{options.memory}M", "net_delay": options.net_delay}
    with local_cluster(options.pagelend, nodes, **settings) as cluster:
        cluster.call("seal", index)
        for state in ("cold", "warm", "warm again"):
            show_passes(state, cluster, options.readers, index, "forward")
    with local_cluster(options.pagelend, nodes + 1, **settings) as cluster:
        command = cluster.job(nodes, pass_command(index, "shuffled"))
        others = [subprocess.Popen(command, stdout=subprocess.DEVNULL) for _ in range(6)]
        time.sleep(0.3)
        show_passes(
            "cold, while a node's 6 jobs read at random", cluster, options.readers, index, "forward"
        )
        for other in others:
            other.terminate()
            other.wait()


def skew(options: Namespace, work: Path) -> None:
    """Every reader fetches with Zipf keys, a third of which fall in one run."""
    index = numbered_file(work, 90_000_000)
    with local_cluster(options.pagelend, options.readers + options.idle) as cluster:
        cluster.call("seal", index)
        command = [sys.executable, str(Path(__file__).with_name("reader.py")), str(index), "25"]
        jobs = [subprocess.Popen(cluster.job(node, command)) for node in range(options.readers)]
        before = cluster.nodes()
        for name, seconds in (("the first 5 s", 5), ("the next 15 s", 15)):
            time.sleep(seconds)
            after = cluster.nodes()
            served = [
                new["directory"]["served"] - old["directory"]["served"]
                for old, new in zip(before, after)
                if any(each["hosted_bytes"] + each["kept_bytes"] for each in new["shared"])
            ]
            unevenness = max(served) / statistics.mean(served)
            show(f"busiest of {len(served)} providers over the mean, {name}", f"{unevenness:.2f}")
            before = after
        copies = total(after, "directory", "copied") * PAGE_BYTES / index.stat().st_size
        show("extra copies made, over the index", f"{copies:.2f}")
        if any([job.wait() for job in jobs]):
            raise RuntimeError("a reader failed")


def churn(options: Namespace, work: Path) -> None:
    """For a minute, while kraken2 runs on every reader, a provider dies and joins every 6 s."""
    job = Kraken2Mapped(scale=options.scale)
    index, size = prepare(options, job, work)
    dice = random.Random(1)
    deaths: dict[int, float] = {}
    ending = False

    def keep_busy(node: int) -> int:
        finished = 0
        while not ending:
            began = time.monotonic()
            try:
                RunningJob(cluster, node, job, index).finish()
                finished += 1
            except RuntimeError as error:
                if "WRONG" in str(error) or deaths.get(node, 0) < began:
                    raise
                time.sleep(0.5)
        return finished

    with (
        local_cluster(options.pagelend, options.readers + options.idle) as cluster,
        Watch(cluster) as watch,
        ThreadPoolExecutor(options.readers) as pool,
    ):
        workers = [pool.submit(keep_busy, node) for node in range(options.readers)]
        try:
            start = time.monotonic()
            for death in range(1, 11):
                time.sleep(max(0, start + 6 * death - time.monotonic()))
                nodes = cluster.nodes()
                victim = dice.choice(
                    [
                        node["id"]
                        for node in nodes
                        if node["hosted_bytes"]
                        or any(each["kept_bytes"] for each in node.get("shared", ()))
                    ]
                )
                deaths[victim] = float("inf")
                cluster.kill(victim)
                died = time.monotonic()
                cluster.restart(victim)
                deaths[victim] = time.monotonic()
            time.sleep(max(0, died + 3 * nodes[victim]["epoch_s"] - time.monotonic()))
            nodes = cluster.nodes()
        finally:
            ending = True
        show("jobs finished, all with the right answer", str(sum(w.result() for w in workers)))
    dead = total(nodes, "directory", "dead_holders_named")
    show("dead boots in entries, 3 epochs after the last death", str(dead))
    loaded = watch.total("directory", "loaded") * PAGE_BYTES
    show("loaded in runs, over the index", f"{loaded / size:.2f}")
    show_fetches(watch)
