"""Times every command on a small and a large input."""

import os
import tempfile
from argparse import Namespace
from pathlib import Path

from harness.cluster import local_cluster

from .figure import Figures
from .timing import seconds


def cluster_commands(pagelend: Path, work: Path, nodes: int) -> Figures:
    at = ["--dir", work / f"cluster-{nodes}"]
    steps: dict[str, list[object]] = {
        "cluster up": ["cluster", "up", *at, "--nodes", nodes, "--memory", "64M"],
        "status": ["status", *at],
        "run true": ["run", *at, "--node", 0, "--", "true"],
        "cluster pause": ["cluster", "pause", *at, 1],
        "status with a paused node": ["status", *at],
        "cluster kill": ["cluster", "kill", *at, 1],
        "cluster restart": ["cluster", "restart", *at, 1],
    }
    try:
        for name, words in steps.items():
            yield f"{name}, {nodes} nodes", seconds(pagelend, *words)
    finally:
        down_s = seconds(pagelend, "cluster", "down", *at)
    yield f"cluster down, {nodes} nodes", down_s


def node_commands(pagelend: Path) -> Figures:
    with local_cluster(pagelend, 2) as cluster:
        at = cluster.target(0)
        children = ["sh", "-c", "for i in $(seq 1000); do /bin/true; done"]
        yield "plain shell with 1000 children", seconds(*children)
        yield "run a shell with 1000 children", seconds(pagelend, "run", *at, "--", *children)
        for size in ("16M", "256G"):
            name = f"v{size}"
            yield f"volume create {size}", seconds(pagelend, "volume", "create", *at, name, size)
            yield f"volume list {size}", seconds(pagelend, "volume", "list", *at)
            yield f"volume delete {size}", seconds(pagelend, "volume", "delete", *at, name)


def seal(pagelend: Path, work: Path, mib: int) -> Figures:
    path = work / f"index-{mib}"
    with open(path, "wb") as file:
        file.writelines(os.urandom(1 << 20) for _ in range(mib))
        os.fsync(file.fileno())
    yield f"seal {mib} MiB", seconds(pagelend, "seal", path)


def every_command(options: Namespace) -> Figures:
    with tempfile.TemporaryDirectory() as work:
        for group in (
            *(cluster_commands(options.pagelend, Path(work), nodes) for nodes in (4, 800)),
            node_commands(options.pagelend),
            *(seal(options.pagelend, Path(work), mib) for mib in (1, 4096)),
        ):
            yield from ((f"{name}, ms", 1000 * value) for name, value in group)
