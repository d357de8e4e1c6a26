"""Judges what `pagelend jobs` said against the jobs that the record has."""

from collections import defaultdict

from ..schedule import DEATHS, REPLACEMENTS, STALLS
from .verdict import LISTED

LINGER_S = 5  # A node hears of a job's end after its client has.
ANSWER_S = 1  # A node that takes longer is left out.


def check_listings(listings, jobs, excuses, verdict):
    """Each entry is a job that ran then, and each job that ran then is an entry."""
    by_place = defaultdict(list)
    for job in jobs:
        by_place[job["node"], job.get("pid")].append(job)
    for listing in listings:
        check_complete(listing, jobs, excuses, verdict)
        for entry in (entry for entry in listing["jobs"] if "promise_" in entry["command"]):
            node, began = entry["node"], listing["began"]
            place = (int(node.removeprefix("node")), entry["pid"])
            ran = [
                job
                for job in by_place[place]
                if job["began"] <= listing["t"] and began <= job["t"] + LINGER_S
            ]
            verdict.counts["jobs listed"] += 1
            is_right = ran and ran[0]["uid"] == entry["uid"]
            verdict.require(is_right, LISTED, f"no such job ran at {began}: {entry}")


def check_complete(listing, jobs, excuses, verdict):
    began, ended = listing["began"], listing["t"]
    listed = {(entry["node"], entry["pid"]) for entry in listing["jobs"]}
    for job in jobs:
        node, worked = job["node"], job.get("worked")
        if not (worked and worked[0] < began and ended < worked[1]):
            continue
        away = excuses.kinds(node, began, ended) & {*DEATHS, *REPLACEMENTS, *STALLS}
        unheard = ended - began >= ANSWER_S and all(name != f"node{node}" for name, _ in listed)
        what = f"the job that began on node {node} at {job['began']} was missing at {ended}"
        verdict.require((f"node{node}", job["pid"]) in listed or away or unheard, LISTED, what)
