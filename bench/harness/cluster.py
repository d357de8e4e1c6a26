"""Clusters under the test conditions, in folders that go away with them."""

import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from pagelend.cluster import Cluster

from . import proc


@contextmanager
def local_cluster(program: Path, nodes: int, **options: str) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory(prefix="pagelend-") as work:
        with Cluster(program, Path(work) / "c", nodes, **{"memory": "64M", **options}) as cluster:
            yield cluster


def daemons(cluster: Cluster) -> list[list[int]]:
    """For each node, the processes that are not jobs."""
    return [proc.family(node["pid"]) if node["up"] else [] for node in cluster.nodes()]
