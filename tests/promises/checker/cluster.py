"""Judges what `pagelend status` said during and after the faults."""

from .verdict import EVIDENCE, MEMORY, RECOVERY


def united(status):
    """All nodes are up, know each other and follow one coordinator."""
    nodes = status["nodes"]
    views = {(node.get("members"), node.get("coordinator")) for node in nodes}
    return status["coordinator"] is not None and views == {(len(nodes), status["coordinator"])}


def check_cluster(record, verdict):
    boots = {}
    for event in record.events("status") + record.events("healed"):
        for node in event["status"]["nodes"]:
            if node["up"]:
                boots[node["boot"]] = node
                used = node["own_bytes"] + node["hosted_bytes"]
                what = f"node {node['id']} held {used} bytes at {event['t']}"
                verdict.require(used <= node["memory_bytes"], MEMORY, what)
    for node in boots.values():
        verdict.counts["pages from lenders"] += node["owner"]["fetched_remote"]
        verdict.counts["pages from disk"] += node["owner"]["fetched_disk"]
        verdict.counts["shared pages from holders"] += node["directory"]["arrived"]
        verdict.counts["pages rejected by their owner"] += node["owner"]["rejected"]
    for event in record.events("healed"):
        views = [
            (n["state"], n.get("members"), n.get("coordinator")) for n in event["status"]["nodes"]
        ]
        verdict.require(united(event["status"]), RECOVERY, f"after the last fault: {views}")
    for event in record.events("round"):
        source = "pages from lenders" if event["lenders"] else "pages from disk"
        verdict.require(verdict.counts[source], EVIDENCE, f"no {source}")
