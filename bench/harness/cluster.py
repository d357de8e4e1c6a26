"""Clusters under the test conditions, in folders that go away with them."""

import json
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from pagelend.cluster import Cluster, Word, wait_for

from . import proc


@contextmanager
def local_cluster(program: Path, nodes: int, **options: Word) -> Iterator[Cluster]:
    options = {"memory": "64M", **options}
    with tempfile.TemporaryDirectory(prefix="pagelend-") as work:
        with Cluster(program, Path(work) / "c", nodes, **options) as cluster:
            yield cluster


def restart_with(cluster: Cluster, node: int, memory_bytes: int) -> None:
    """Starts one node's daemon with another amount of memory than the rest."""
    path = cluster.dir / "cluster.json"
    usual = path.read_text()
    path.write_text(json.dumps({**json.loads(usual), "memory_bytes": memory_bytes}))
    cluster.restart(node)
    path.write_text(usual)


def resize(cluster: Cluster, node: int, memory_bytes: int) -> None:
    cluster.kill(node)
    restart_with(cluster, node, memory_bytes)
    wait_for(lambda: all(n.get("members") == cluster.size for n in cluster.nodes()), "all to join")


def daemons(cluster: Cluster) -> list[list[int]]:
    """For each node, the processes that are not jobs."""
    return [proc.family(node["pid"]) if node["up"] else [] for node in cluster.nodes()]
