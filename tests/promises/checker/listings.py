"""Judges what `pagelend jobs` said against the jobs that the record has."""

import itertools
from collections import defaultdict

from .verdict import LISTED

LINGER_S = 5  # A node hears of a job's end after its client has.


def check_listings(listings, jobs, excuses, verdict):
    """Each entry is a job that ran then, and a job does not leave the list and return to it."""
    by_place = defaultdict(list)
    for job in jobs:
        by_place[job["node"], job.get("pid")].append(job)
    seen = defaultdict(list)
    for turn, listing in enumerate(listings):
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
            if ran:
                seen[place[0], ran[0]["began"]].append(turn)
    for (node, began), turns in seen.items():
        for before, after in itertools.pairwise(turns):
            for gap in listings[before + 1 : after]:
                excused = excuses.kinds(node, gap["began"] - 1, gap["t"])
                what = f"the job that began on node {node} at {began} was missing at {gap['t']}"
                verdict.require(excused, LISTED, what)
