"""Many nodes open one index on a file server at once, in each way, and do so again later."""

import os
import subprocess
import sys
import tempfile
import time
from argparse import ArgumentParser, Namespace
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from pagelend.cluster import Cluster

from harness.cache import BUILD
from harness.cluster import local_cluster

READER = BUILD / "pagelend-read-index"
SERVER_BYTES_A_SECOND = 100e6
LINK_BYTES_A_SECOND = 1.25e9
# What the reader does in each case, and its node's memory as a part of the index.
WAYS = {
    "map": ("map", 2 / 3),
    "random": ("random", 2 / 3),
    "fits": ("map", 2),
    "read": ("read", 2),
    "stream": ("stream", 2 / 3),
    "named": ("stream", 2 / 3),
    "mount": ("stream", 2 / 3),
}


def add_options(parser: ArgumentParser) -> None:
    parser.add_argument("--ways", nargs="+", choices=WAYS, default=list(WAYS))
    parser.add_argument("--readers", type=int, default=50, help="nodes with a job (50)")
    parser.add_argument("--idle", type=int, default=20, help="nodes without one (20)")
    parser.add_argument("--size", type=int, default=96, help="MiB of the index (96)")
    parser.add_argument("--pause", type=float, default=10, help="seconds between waves (10)")


@contextmanager
def file_server(source: Path, mount: Path) -> Iterator[None]:
    script = Path(__file__).with_name("file_server.py")
    command = [sys.executable, script, source, mount, str(SERVER_BYTES_A_SECOND)]
    with subprocess.Popen([str(word) for word in command], stdout=subprocess.PIPE) as server:
        try:
            if not server.stdout or not server.stdout.readline():
                raise RuntimeError("the file server needs root and FUSE")
            yield
        finally:
            subprocess.run(["umount", "--lazy", mount])
            server.kill()


def served_bytes(mount: Path) -> int:
    return (mount / f"served-{time.monotonic_ns()}").stat().st_size


def reader_on(cluster: Cluster, node: int, way: str, work: Path) -> list[str]:
    folder, target = work / "server" / str(node), work / f"target{node}"
    command = [str(READER), WAYS[way][0]]
    if way == "mount":
        target.mkdir(exist_ok=True)
        cluster.call("mount", *cluster.target(node), folder, target)
        return [*command, str(target / "sealed")]
    if way == "named":
        run = [str(cluster.program), "run", *cluster.target(node), "--index", str(folder), "--"]
        return [*run, *command, str(folder / "named")]
    return cluster.job(node, [*command, folder / "sealed"])


def wave(commands: list[list[str]], work: Path) -> tuple[int, float]:
    """The bytes that the server gives, and the seconds until the last reader has all of its own."""
    gate, opener = os.pipe()
    before = served_bytes(work / "server")
    jobs = [subprocess.Popen(each, stdin=gate, stdout=subprocess.PIPE) for each in commands]
    outputs = [job.stdout for job in jobs if job.stdout]
    for output in outputs:
        output.readline()
    began = time.monotonic()
    os.close(opener)
    for output in outputs:
        output.readline()
    seconds = time.monotonic() - began
    os.close(gate)
    if any([job.wait() for job in jobs]):
        raise RuntimeError("a reader failed")
    return served_bytes(work / "server") - before, seconds


def main(options: Namespace) -> None:
    os.environ["PAGELEND_ADVICE"] = "off"
    size = options.size << 20
    least = size / min(SERVER_BYTES_A_SECOND, LINK_BYTES_A_SECOND)
    print(f"{options.readers} readers, {options.idle} idle nodes. One read takes {least:.1f} s.")
    with tempfile.TemporaryDirectory(prefix="cold-start-") as folder:
        work = Path(folder)
        for name in ("source", "server"):
            (work / name).mkdir()
        for name in ("named", "sealed"):
            subprocess.run([READER, "make", work / "source" / name, str(size)], check=True)
        subprocess.run([options.pagelend, "seal", work / "source/sealed"], capture_output=True)
        (work / "source/named").chmod(0o444)  # So that it shows, through FUSE, that it has a ctime.
        nodes = options.readers + options.idle
        with file_server(work / "source", work / "server"):
            for way in options.ways:
                memory = f"{round(options.size * WAYS[way][1])}M"
                with local_cluster(options.pagelend, nodes, memory=memory, disk="nvme") as cluster:
                    commands = [reader_on(cluster, n, way, work) for n in range(options.readers)]
                    for name, pause in (("cold", 4), ("again", options.pause)):
                        time.sleep(pause)
                        served, seconds = wave(commands, work)
                        figures = f"{served / size:5.2f} reads in {seconds:5.1f} s"
                        print(f"{way:7}{name:6}{figures}, {seconds / least:.1f}x", flush=True)
