"""What a cluster's status says about its shared indexes."""

import threading
from typing import Any

from pagelend.cluster import Cluster

Node = dict[str, Any]


def total(nodes: list[Node], part: str, counter: str) -> int:
    return sum(node[part][counter] for node in nodes if node["up"])


def held(nodes: list[Node], kind: str) -> int:
    """Bytes of shared indexes that are `hosted` by lenders or `kept` by readers."""
    return sum(index[f"{kind}_bytes"] for node in nodes for index in node.get("shared", ()))


class Watch:
    """Polls the status while its block runs, for peaks and for the counters of nodes that die."""

    def __init__(self, cluster: Cluster) -> None:
        self.most_shared = 0  # In lenders' and readers' memory.
        self.most_lent = 0  # All that lenders host, private pages included, and readers keep.
        self._cluster = cluster
        self._boots: dict[str, Node] = {}
        self._done = threading.Event()
        self._thread = threading.Thread(target=self._poll)

    def __enter__(self) -> "Watch":
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._done.set()
        self._thread.join()
        self.look()

    def look(self) -> None:
        nodes = self._cluster.nodes()
        self._boots.update({node["boot"]: node for node in nodes if node["up"]})
        kept = held(nodes, "kept")
        self.most_shared = max(self.most_shared, held(nodes, "hosted") + kept)
        self.most_lent = max(self.most_lent, sum(node["hosted_bytes"] for node in nodes) + kept)

    def total(self, part: str, counter: str) -> int:
        return total(list(self._boots.values()), part, counter)

    def _poll(self) -> None:
        while not self._done.wait(0.5):
            self.look()
