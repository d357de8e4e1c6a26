#!/usr/bin/python3 -B
"""Measures the epochs on idle node processes: start, CPU, and the coordinator's death."""

import argparse
import statistics
import sys
import tempfile
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]
sys.path.append(str(ROOT / "python"))

from pagelend.cluster import Cluster, wait_for  # noqa: E402


def cpu_s(pid: int) -> float:
    threads = Path(f"/proc/{pid}/task").glob("*/schedstat")
    return sum(int(thread.read_text().split()[0]) for thread in threads) / 1e9


def oldest_plan(cluster: Cluster) -> int:
    return min(node["epoch"] for node in cluster.nodes() if node["up"])


def member_counts(cluster: Cluster) -> set[int]:
    return {node["members"] for node in cluster.nodes() if node["up"]}


def idle(cluster: Cluster, seconds: float) -> None:
    before = cluster.nodes()
    began = time.monotonic()
    cpu = [cpu_s(node["pid"]) for node in before]
    time.sleep(seconds)
    used = [cpu_s(node["pid"]) - earlier for node, earlier in zip(before, cpu)]
    percent = [100 * each / (time.monotonic() - began) for each in used]
    print(f"idle CPU: mean {statistics.mean(percent):.3f}%, most {max(percent):.3f}% of a core")
    after = cluster.nodes()
    for key in ("coordinated", "takeovers"):
        count = sum(b["epochs"][key] - a["epochs"][key] for a, b in zip(before, after))
        print(f"{key} meanwhile: {count}")


def messages_to_join(cluster: Cluster, nodes: int) -> None:
    """An upper bound for an epoch: the looks at the status are further apart."""
    cluster.kill(nodes - 1)
    wait_for(lambda: member_counts(cluster) == {nodes - 1}, "the node to leave")
    began = time.monotonic()
    before = cluster.nodes()[:-1]
    cluster.restart(nodes - 1)
    wait_for(lambda: member_counts(cluster) == {nodes}, "the node to join")
    after = cluster.nodes()
    most = max(b["epochs"]["messages"] - a["epochs"]["messages"] for a, b in zip(before, after))
    print(f"a join: at most {most} messages at a node in {time.monotonic() - began:.1f} s")


def lose_coordinator(cluster: Cluster) -> float:
    """An upper bound: each look at the status waits for the dead node."""
    status = cluster.status()
    cluster.kill(status["coordinator"])
    began = time.monotonic()
    wait_for(lambda: oldest_plan(cluster) > status["epoch"] + 1, "two new plans")
    passed = time.monotonic() - began
    cluster.restart(status["coordinator"])
    return passed


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=800)
    parser.add_argument("--memory", default="64M")
    parser.add_argument("--epoch", default="500ms")
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--program", type=Path, default=ROOT / "build" / "pagelend")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="pagelend-") as work:
        began = time.monotonic()
        options = {"memory": args.memory, "epoch": args.epoch}
        with Cluster(args.program, Path(work) / "c", args.nodes, **options) as cluster:
            wait_for(lambda: all(n["members"] == args.nodes for n in cluster.nodes()), "one plan")
            print(f"{args.nodes} nodes united after {time.monotonic() - began:.1f} s")
            time.sleep(3)
            idle(cluster, args.seconds)
            messages_to_join(cluster, args.nodes)
            print(f"two new plans after a kill: within {lose_coordinator(cluster):.1f} s")


if __name__ == "__main__":
    main()
