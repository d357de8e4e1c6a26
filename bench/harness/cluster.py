"""Clusters under the test conditions, in folders that go away with them."""

import json
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from pagelend.cluster import Cluster, Word, wait_for

from . import proc

FAST_SITE: dict[str, Word] = {"link_speed": 100, "net_delay": "40us", "disk": "nvme"}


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


def node_clocks(cluster: Cluster, node: int) -> dict[str, float]:
    """The seconds for which parts of a node have been busy so far, under the test conditions."""
    status = cluster.nodes()[node]
    disk, wire = status["disk"], status["wire"]
    link_bytes_a_s, disk_bytes_a_s, disk_requests_a_s = 10e9 / 8, 200e6, 4 / 8e-3
    return {
        "loop": proc.main_thread_cpu_s(status["pid"]),
        "daemon": proc.own_cpu_s([status["pid"]]),
        "link in": wire["received_bytes"] / link_bytes_a_s,
        "link out": wire["sent_bytes"] / link_bytes_a_s,
        "disk's bytes": (disk["read_bytes"] + disk["written_bytes"]) / disk_bytes_a_s,
        "disk's requests": (disk["reads"] + disk["writes"]) / disk_requests_a_s,
    }
