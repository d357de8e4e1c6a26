"""Judges what `pagelend status` said during and after the faults."""

import itertools
import statistics

from ..schedule import DEATHS, HAND_OVER, RACK, REPLACEMENTS
from .verdict import (
    BORROW,
    EVIDENCE,
    GIVEN_BACK,
    KEPT,
    MEMORY,
    NEWEST,
    NO_EXCESS,
    NO_TRACE,
    ONLY_SPEED,
    RECOVERY,
)

RECOVERY_S = 5  # Ten epochs of a local cluster.
# What a process may have that is neither code nor a page: its stacks, buffers and small tables.
# What one leaves unused does not go to another, since a node here has only 16 MB.
DAEMONS_OWN_BYTES = 10_000_000
OWN_BYTES = 2_000_000
TABLES_SHARE = 0.005
RECORDS = "/memfd:pagelend-records (deleted)"  # The daemon's tables.
LINKS = "/memfd:pagelend (deleted)"  # What agents share with it.


def last_status_of_each_boot(record, verdict):
    boots = {}
    for event in record.events("status"):
        verdict.counts["statuses with a shared index"] += bool(event["status"].get("shared"))
        for node in (node for node in event["status"]["nodes"] if node["up"]):
            used = node["own_bytes"] + node["hosted_bytes"]
            what = f"node {node['id']} held {used} bytes at {event['t']}"
            verdict.require(used <= node["memory_bytes"], MEMORY, what)
            verdict.counts["statuses"] += 1
            excess = node["excess_bytes"]
            verdict.require(not excess, NO_EXCESS, f"{what}, and an excess of {excess}")
            verdict.counts["statuses with second copies"] += node["replica_bytes"] > 0
            same_start = boots.get(node["boot"], node)["pid"] == node["pid"]
            verdict.require(same_start, NEWEST, f"node {node['id']} used a boot id again")
            boots[node["boot"]] = node
    return boots.values()


def check_deaths(statuses, excuses, verdict):
    """A lender that crashes ends no job, and the next restart would hide it."""
    for event in statuses:
        for node in (node for node in event["status"]["nodes"] if node["state"] == "down"):
            kinds = excuses.kinds(node["id"], event["began"], event["t"])
            killed = kinds & {*DEATHS, *REPLACEMENTS, RACK, HAND_OVER}
            verdict.require(killed, ONLY_SPEED, f"node {node['id']} died before {event['t']}")


def reported_excess(reading, jobs):
    """A job that died with its node has no report, and may have had up to the node's size."""
    return sum(
        job["report"].get("peak_excess_bytes", reading["limit"])
        for job in jobs
        if job["node"] == reading["node"] and job["began"] <= reading["t"]
        if reading["began"] <= job["t"]
    )


def check_memory(readings, jobs, verdict):
    """The readings are of /proc, so they do not rely on what the node counts."""
    for reading in readings:
        verdict.counts["readings of a node's memory"] += 1
        verdict.counts["readings of a job with evicting threads"] += bool(reading.get("evictors"))
        images = (name for name in reading["files"] if "pagelend-image" in name)
        verdict.counts["readings with one copy of an index"] += any(images)
        files = dict(reading["files"])
        daemon = reading["daemon"] + files.pop(RECORDS, 0) + files.pop(LINKS, 0)
        pages = sum(files.values()) + max(0, daemon - DAEMONS_OWN_BYTES)
        pages += sum(max(0, size - OWN_BYTES) for size in reading["others"])
        verdict.at_most("percent of a node's memory in /proc", 100 * pages // reading["limit"])
        if (over := pages - reading["limit"] * (1 + TABLES_SHARE)) > 0:
            promise = NO_EXCESS if over <= reported_excess(reading, jobs) else MEMORY
            what = f"/proc showed {pages} bytes of pages: {reading}"
            verdict.violation(promise, what)


def count_unwritten(jobs, boots, verdict):
    """They were kept as patches, or compressed."""
    reports = [job["report"] for job in jobs if "evictions" in job["report"]]
    dirty = sum(report["evictions"]["dirty"] for report in reports)
    written = sum(node["disk"]["written_bytes"] for node in boots) // 8192
    verdict.counts["dirty pages that were never written"] += max(0, dirty - written)


def count_turns(statuses, verdict):
    """A job has had to wait if it gave back all that it had lent, and no lender was lost."""
    for before, after in itertools.pairwise(event["status"]["nodes"] for event in statuses):
        for old, new in zip(before, after, strict=False):
            if (
                old["up"]
                and new["up"]
                and new["jobs"]
                and new["own_bytes"] > new["memory_bytes"] / 2
            ):
                same = all(old[name] == new[name] for name in ("boot", "jobs_started", "members"))
                gave_all = new["lent_bytes"] == 0 and old["lent_bytes"] > 1 << 20
                lost = new["owner"]["lenders_lost"] > old["owner"]["lenders_lost"]
                verdict.counts["jobs that gave up their turn"] += same and gave_all and not lost


def count_revivals(statuses, verdict):
    """Fewer pages are lapsed, by more than the lender has lost."""
    for before, after in itertools.pairwise(event["status"]["nodes"] for event in statuses):
        for old, new in zip(before, after, strict=False):
            if old["up"] and new["up"] and old["boot"] == new["boot"] and old["lapsed_bytes"]:
                came = (new["lender"]["accepted"] - old["lender"]["accepted"]) * 8192
                gone = max(0, old["hosted_bytes"] + came - new["hosted_bytes"])
                revived = old["lapsed_bytes"] - new["lapsed_bytes"] > gone
                served = new["lender"]["served"] > old["lender"]["served"]
                verdict.counts["statuses with lapsed leases"] += 1
                verdict.counts["lapsed leases that served again"] += revived and served


def count_striped_losses(statuses, faults, verdict):
    """With over half of the lenders' memory in use, what mirrors keep is stripes."""
    for fault in (fault for fault in faults if fault["kind"] == RACK):
        for event in [each for each in statuses if each["t"] < fault["began"]][-1:]:
            idle = [node for node in event["status"]["nodes"] if node["up"] and not node["jobs"]]
            memory, hosted, replicas = (
                sum(node[f"{name}_bytes"] for node in idle)
                for name in ("memory", "hosted", "replica")
            )
            striped = hosted > memory / 2 and hosted / 16 < replicas < hosted / 2
            verdict.counts["racks lost while there were stripes"] += striped


def private_bytes(node):
    return max(0, node["hosted_bytes"] - sum(index["hosted_bytes"] for index in node["shared"]))


def check_borrowing(jobs, statuses, verdict):
    """Each node has one such job at a time. Lenders that were away, or have yet to hear of a job's
    end, hold more for a while. So only the median of what they hold is judged."""
    limits = {}
    for job in (job for job in jobs if "borrow" in job.get("options", ())):
        limit = limits[job["node"]] = int(job["options"]["borrow"].removesuffix("M")) << 20
        peak = job["report"].get("peak_borrowed_bytes", 0)
        verdict.require(peak <= limit, BORROW, f"job {job['number']} borrowed {peak} bytes")
        verdict.counts["jobs that borrowed nearly all that they might"] += peak > 0.9 * limit
    if not limits:
        return
    held = []
    for event in statuses:
        nodes = [node for node in event["status"]["nodes"] if node["up"]]
        held.append(sum(map(private_bytes, nodes)))
        for node in (node for node in nodes if node["id"] in limits):
            what = f"node {node['id']} had lent {node['lent_bytes']} bytes at {event['t']}"
            most = limits[node["id"]] * max(1, node["jobs"])
            verdict.require(node["lent_bytes"] <= most, BORROW, what)
    usual = statistics.median(held)
    verdict.require(usual <= 1.1 * sum(limits.values()), BORROW, f"lenders mostly held {usual}")


def check_leftovers(event, verdict):
    verdict.counts["clusters searched for what their jobs left"] += 1
    verdict.require(not event["hosted"], GIVEN_BACK, f"{event['hosted']} bytes stayed on lenders")
    verdict.require(not event["threads"], NO_TRACE, f"these outlived a job: {event['threads']}")


def check_cluster(record, excuses, verdict):
    boots = last_status_of_each_boot(record, verdict)
    check_memory(record.events("memory"), record.events("job"), verdict)
    count_unwritten(record.events("job"), boots, verdict)
    count_turns(record.events("status"), verdict)
    count_revivals(record.events("status"), verdict)
    count_striped_losses(record.events("status"), record.events("fault"), verdict)
    check_borrowing(record.events("job"), record.events("status"), verdict)
    for event in record.events("leftovers"):
        check_leftovers(event, verdict)
    verdict.counts["bytes read from outside"] = sum(e["bytes"] for e in record.events("dump"))
    verdict.counts["processes stopped"] = sum(e["processes"] for e in record.events("stop"))
    verdict.counts["processes traced"] = sum(e["processes"] for e in record.events("trace"))
    verdict.counts["processes frozen"] = sum(e["processes"] for e in record.events("freeze"))
    verdict.counts["ignored signals sent"] = sum(e["sent"] for e in record.events("signals"))
    verdict.counts["scouts signalled"] = sum(e["processes"] for e in record.events("scouts"))
    heirs = record.events("heir")
    verdict.counts["daemons killed as they started"] = sum(e["was_starting"] for e in heirs)
    for event in record.events("thread"):
        verdict.counts[f"{event['what']} stopped"] += event["threads"]
    verdict.counts["files changed from outside"] = len(record.events("change"))
    for node in boots:
        verdict.counts["pages from lenders"] += node["owner"]["fetched_remote"]
        verdict.counts["requests that serving threads took"] += node.get("worker_tasks", 0)
        verdict.counts["pages from their own node"] += node["faults"]["local"]
        verdict.counts["pages from disk"] += node["owner"]["fetched_disk"]
        verdict.counts["pages refilled from disk"] += node["owner"].get("refilled", 0)
        verdict.counts["shared pages from holders"] += node["directory"]["arrived"]
        verdict.counts["bytes of indexes that nodes served"] += node.get("index_read_bytes", 0)
        verdict.counts["pages rejected by their owner"] += node["owner"]["rejected"]
        verdict.counts["lapsed pages that gave way"] += node["lender"]["abandoned"]
        verdict.counts["pages that lenders passed on"] += node["lender"]["returned"]
        verdict.counts["pages that outlived their daemon"] += node["lender"].get("inherited", 0)
    for event in record.events("united"):
        took = event["t"] - event["began"]
        what = f"{took:.1f} s after the last fault, the nodes were still not one cluster"
        verdict.require(took < RECOVERY_S, RECOVERY, what)
    for event in record.events("round"):
        source = "pages from lenders" if event["lenders"] else "pages from disk"
        verdict.require(verdict.counts[source], EVIDENCE, f"no {source}")
        for count in event["reaches"]:
            verdict.require(verdict.counts[count], EVIDENCE, f"no {count}")
        if event.get("roomy") and (freed := verdict.counts["lapsed pages that gave way"]):
            verdict.violation(KEPT, f"lenders with room freed {freed} pages of silent owners")
        if event["local"]:  # A site's status cannot tell a dead node from a silent one.
            check_deaths(record.events("status"), excuses, verdict)
    for event in record.events("earlier seal"):
        seen = (index["name"] for e in record.events("status") for index in e["status"]["shared"])
        verdict.require(event["name"] in seen, EVIDENCE, "the earlier release's seal was not used")
