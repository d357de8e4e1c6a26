"""What one process gets from the page path, by its threads, its pattern and its site."""

import argparse
import json
import select
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import ExitStack
from dataclasses import asdict, dataclass
from pathlib import Path

from pagelend.cluster import Cluster, Word

from harness import proc
from harness.cache import BUILD, tool
from harness.cluster import FAST_SITE, local_cluster, resize
from harness.histogram import quantile
from micro import kernel

PAGE_BITS = 8 * 8192
DATA = ("heap", "index")
READS = ("uniform", "skewed")


@dataclass(frozen=True)
class Site:
    options: dict[str, Word]  # Of `cluster up`.
    link_gbit_s: int
    wait_us: int  # No reply comes this soon, so a quicker access did not wait for a page.
    times_the_node: float  # The size of the data.


TEST = Site({}, 10, 100, 2)
NVME = Site({"disk": "nvme"}, 10, 50, 2)
FAST = Site(FAST_SITE, 100, 25, 2.5)
FAST_OFF = Site({**FAST_SITE, "lend": "off"}, 100, 25, 2.5)
UNDELAYED = Site({"net_delay": 0, "disk": "none"}, 100, 10, 2)
FAST_BORROWING = Site({**FAST_SITE, "always_borrow": True}, 100, 25, 4)


@dataclass(frozen=True)
class Row:
    site: Site
    pattern: str  # Of pagelend-access.
    threads: int
    options: Sequence[str] = ()
    data: Sequence[str] = DATA
    reads: Sequence[str] = READS
    jobs: int = 1


ROWS = {
    "64": Row(TEST, "random", 64),
    "8": Row(TEST, "random", 8),
    "1": Row(TEST, "random", 1),
    "fast": Row(FAST, "random", 64),
    "off": Row(FAST_OFF, "random", 64),
    "write": Row(NVME, "writes", 64, data=["heap"]),
    "busy": Row(TEST, "random", 64, ["compute"]),
    "ahead": Row(FAST, "probes", 8),
    "scan": Row(FAST, "sequential", 1, reads=["uniform"]),
    "crowd": Row(TEST, "crowded", 64, reads=["uniform"]),
    "four": Row(TEST, "random", 16, ["apart"], data=["index"], jobs=4),
    "serve": Row(FAST_BORROWING, "sequential", 1, data=["heap"], reads=["uniform"]),
}
ON_REQUEST = {
    "bare": Row(UNDELAYED, "random", 32, data=["index"]),
    "kernel": Row(UNDELAYED, "random", 32, data=["index"]),
}


@dataclass(frozen=True)
class Result:
    pages_a_second: float
    share_of_link: float
    wait_us: list[int]  # The median, p99 and the longest.
    daemon_us: float  # Its CPU for a page.
    loop_us: float
    fetched: float  # Pages that came from lenders, for each that was counted.


def misses_an_access(site: Site, reads: str) -> float:
    """Those of a pager that keeps the busiest pages, so that missing more earns nothing."""
    resident = 1 / site.times_the_node
    return 1 - float(resident**0.25 if reads == "skewed" else resident)


def measure(
    cluster: Cluster, jobs: Sequence[int], walk: Sequence[Word], node: int, site: Site, reads: str
) -> Result:
    """Runs the walk on each node of `jobs`. All pages must pass `node`, as owner or lender."""
    daemon = cluster.daemon(node)

    def clocks() -> list[float]:
        pages = sum(each["owner"]["fetched_remote"] for each in cluster.nodes())
        return [time.monotonic(), pages, proc.own_cpu_s([daemon]), proc.main_thread_cpu_s(daemon)]

    with ExitStack() as stack:
        commands = (cluster.job(each, [BUILD / "pagelend-access", *walk]) for each in jobs)
        runs = [stack.enter_context(subprocess.Popen(c, stdout=subprocess.PIPE)) for c in commands]
        outputs = [run.stdout for run in runs if run.stdout]
        for output in outputs:
            output.readline()
        before = clocks()
        select.select(outputs, [], [])
        seconds, *amounts = (late - early for late, early in zip(clocks(), before, strict=True))
        lines = [output.readline() for output in outputs]
    if any(run.returncode != 0 for run in runs):
        raise RuntimeError(f"the walks exited with {[run.returncode for run in runs]}")
    if seconds < 0.5:
        raise RuntimeError("the walks hardly ran together: give more --seconds")
    return result_of(lines, site, reads, [amount / seconds for amount in amounts])


def result_of(lines: Sequence[bytes], site: Site, reads: str, rates: Sequence[float]) -> Result:
    """The rates are of fetches, and of the CPU of the daemon and of its loop."""
    pages = 0.0
    waits: Counter[int] = Counter()
    for done in map(json.loads, lines):
        by_us = done["accesses_by_us"]
        pages += sum(by_us) / done["seconds"] * misses_an_access(site, reads)
        waits.update({us + 1: n for us, n in enumerate(by_us[:-1]) if n and us >= site.wait_us})
        waits.update(dict(done["long_accesses_by_us"]))
    fetched, daemon_s, loop_s = (rate / pages for rate in rates)
    share = pages * PAGE_BITS / (site.link_gbit_s * 1e9)
    wait_us = [quantile(waits, each) for each in (0.5, 0.99, 1)]
    return Result(pages, share, wait_us, 1e6 * daemon_s, 1e6 * loop_s, fetched)


def sealed_index(pagelend: Path, work: Path, mib: int) -> Path:
    path = work / f"index-{mib}"
    if not path.exists():
        tool(BUILD / "pagelend-read-index", "make", path, mib << 20)
        tool(pagelend, "seal", path)
    return path


def one_owner(options: argparse.Namespace, row: Row, data: str, reads: str, work: Path) -> Result:
    mib = int(options.mib * row.site.times_the_node)
    walk: list[Word] = [row.pattern, mib, row.threads, options.seconds, "settled", *row.options]
    if reads == "skewed":
        walk.append(reads)
    if data == "index":
        walk.append(f"index={sealed_index(options.pagelend, work, mib)}")
    with local_cluster(options.pagelend, 9, memory=f"{options.mib}M", **row.site.options) as nodes:
        return measure(nodes, [0] * row.jobs, walk, 0, row.site, reads)


def one_lender(options: argparse.Namespace, row: Row) -> Result:
    """Eight owners of 64 MB, and only one node lends."""
    owners = range(8)
    walk: list[Word] = [row.pattern, int(64 * row.site.times_the_node), 1, options.seconds]
    with local_cluster(options.pagelend, len(owners) + 1, **row.site.options) as cluster:
        resize(cluster, len(owners), 4 << 30)
        for node in owners:
            cluster.call("drain", *cluster.target(node))
        return measure(cluster, owners, walk, len(owners), row.site, "uniform")


def by_the_kernel(options: argparse.Namespace, row: Row, reads: str) -> Result:
    """It pages the index from the disk that holds build/, in a cgroup of the node's size."""
    if not options.cgroup:
        raise RuntimeError("the kernel row needs --cgroup")
    mib = int(options.mib * row.site.times_the_node)
    with tempfile.TemporaryDirectory(dir=BUILD) as name:
        (made := Path(name) / "made").mkdir()
        tool(BUILD / "pagelend-read-index", "make", made / "file", mib << 20)
        index = kernel.cold_copy(made, Path(name)) / "file"
        walk = [row.pattern, mib, row.threads, options.seconds, "settled", f"index={index}"]
        walk += [reads] if reads == "skewed" else []
        with kernel.limited_cgroup(options.cgroup, options.mib << 20) as group:
            said = tool(*kernel.within(group), BUILD / "pagelend-access", *walk)
    return result_of(said.splitlines()[1:], row.site, reads, [0, 0, 0])


def results(options: argparse.Namespace, work: Path) -> Iterator[tuple[str, Result]]:
    for name in options.rows:
        row = (ROWS | ON_REQUEST)[name]
        for data in (each for each in options.data if each in row.data):
            for reads in (each for each in options.reads if each in row.reads):
                label = f"{name} {data[0]}{reads[0]}"
                if name == "serve":
                    yield label, one_lender(options, row)
                elif name == "kernel":
                    yield label, by_the_kernel(options, row, reads)
                else:
                    yield label, one_owner(options, row, data, reads, work)


HEADING = "row        k/s link  p50   p99 max cpu loop net"


def line_of(label: str, result: Result) -> str:
    median, p99, longest = result.wait_us
    return (
        f"{label:9}{result.pages_a_second / 1000:5.1f}{100 * result.share_of_link:4.0f}%"
        f" {median:4} {p99:5} {longest / 1000:3.0f}"
        f" {result.daemon_us:3.0f} {result.loop_us:4.1f} {result.fetched:3.1f}"
    )


def row_name(text: str) -> str:
    if text not in ROWS | ON_REQUEST:
        raise argparse.ArgumentTypeError(f"choose among {', '.join(ROWS | ON_REQUEST)}")
    return text


def add_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    rows = f"default: {', '.join(ROWS)}; also: {', '.join(ON_REQUEST)}"
    add("rows", nargs="*", type=row_name, default=list(ROWS), metavar="ROW", help=rows)
    add("--data", nargs="+", choices=DATA, default=DATA)
    add("--reads", nargs="+", choices=READS, default=READS)
    add("--mib", type=int, default=512, help="a node's memory")
    add("--seconds", type=float, default=3, help="how long to measure each")
    add("--cgroup", type=Path, metavar="DIR", help="a memory cgroup to make a child of, for kernel")
    add("--json", type=Path, metavar="FILE", help="also write the figures here")


def main(options: argparse.Namespace) -> None:
    figures = {}
    with tempfile.TemporaryDirectory(prefix="indexes-") as work:
        print(HEADING, flush=True)
        for label, result in results(options, Path(work)):
            figures[label] = asdict(result)
            print(line_of(label, result), flush=True)
    if options.json:
        options.json.write_text(json.dumps(figures, indent=1))
