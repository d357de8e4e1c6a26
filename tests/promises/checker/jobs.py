"""Replays each job's accesses on a model of its memory, and judges how the job ended."""

import errno
import re
import signal
import struct

from ..schedule import DEATHS, REPLACEMENTS, STALLS
from .verdict import (
    CLEAR_END,
    GOES_ON,
    MEMORY,
    NEWEST,
    NO_EXCESS,
    NO_TRACE,
    ONLY_SPEED,
    OWN_DEMAND,
    SAME_CODE,
    UNSTOPPED,
    WHOLE_CORE,
)

ENTRY = struct.Struct("<QQIIIHBx")
READ, WRITE, DISCARD, FORK, DONE, REWRITE, TRUNCATE, INHERIT, GROW, SHARE = range(10)
START, MOVE, KILL, CALL, FREE, ASK, WAKE, CODE, CRASH, MAP, TRACE = range(10, 21)
# What clients/traps.h looks for. A plain run finds none.
TRACES = ("stores that it never made", "holes filled", "signals", "children of somebody else")
# What each call of clients/odd_calls.h gives in a plain run. A long write gives what it left out.
CALLS = (
    ("locks", 0),
    ("unlocks", 0),
    ("stores to read-only pages", errno.EFAULT),
    ("mappings over a limit", errno.ENOMEM),
    ("programs spawned", 0),
    ("long writes", 0),
)
GARBLED = 2**64 - 1
MISSING = 2**64 - 2
NAMES = {0: "zeros", GARBLED: "garbled bytes", MISSING: "beyond the end of the file"}
ORPHAN = 2**32 - 1  # The process that outlives its command.
ENDED = 125
UNCHARGED_BYTES = 8 << 20  # Of what a process has outside the pager.
STOPS = {"stop-job", "stop-process", "trace", "suspend-job", "freeze-job"}
KERNELS_FILE = (
    "went back to the kernel|could not be paged: it is (open for writing|no index)"
    "|it fitted when it was mapped, and may now pass the limit"
)
BY_FILE = ", with a file that was left to the kernel or went back to it"
BY_STOP = ", beside a job that was stopped"
KILLED = (-signal.SIGKILL, 128 + signal.SIGKILL)
# What a job that is ended must be told, by the fault of its own node.
NO_DAEMON = "daemon has stopped(?!.*cannot take it over)|node is not running|was killed"
OUTDATED = "index.* (changed|seal)"
UNREADABLE = "could not be (read|copied)"
REASONS = {
    **dict.fromkeys(DEATHS, NO_DAEMON),
    "disk-full": "No space left|backing store is full",
    "fail-writes": "Input/output error",
    "fail-reads": UNREADABLE,
    "corrupt-reads": UNREADABLE,
}


class Freed(int):
    """A stamp that may turn to zeros, until its cell is written again."""


def name_of(job):
    return f"job {job.get('number', job.get('reader', job['command'][0]))} on node {job['node']}"


def entries(path):
    """Each is began_us, stamp, cell, wait_us, process, region and act."""
    data = path.read_bytes() if path.exists() else b""
    return ENTRY.iter_unpack(data[: len(data) - len(data) % ENTRY.size])


def check_code(job, changed_bytes, verdict):
    """Jobs that ask for lines show that the comparison can see them."""
    if job.get("lines") in ("always", "auto"):
        verdict.counts["changes of code that were asked for"] += changed_bytes > 0
    else:
        verdict.counts["comparisons of an unlisted program's code"] += 1
        what = f"job {job['number']} found {changed_bytes} bytes of its code changed"
        verdict.require(not changed_bytes, SAME_CODE, what)


def replay(job, accesses, verdict):
    """Returns the job's processes that did not get to their end. What only its end or its faults
    can excuse is put in `job`."""
    stamps = list(job["stamps"])
    heaps = {0: {}}
    ends = {}  # Of files that have been cut.
    crashed = set()
    reads = 0
    for _, stamp, cell, _, process, region, act in accesses:
        heap = {} if act == TRACE else heaps[process]  # A reaper looks once its child is done.
        if act == READ:
            reads += 1
            expected = stamps[region] if region else heap.get(cell, stamps[0])
            if ends and cell >= ends.get(region, cell + 1):
                expected = MISSING
            if stamp == 0 and isinstance(expected, Freed):
                heap[cell] = 0
            elif stamp != expected:
                place = f"job {job['number']}, process {process}, region {region}, cell {cell}"
                got, wanted = (NAMES.get(x, x) for x in (stamp, expected))
                promise = WHOLE_CORE if process in crashed else NEWEST
                verdict.violation(promise, f"{place}: read {got}, not {wanted}")
        elif act == WRITE:
            heap[cell] = stamp
        elif act == DISCARD:
            heap.update(dict.fromkeys(range(cell, cell + stamp), 0))
        elif act == FREE:
            heap.update(
                {each: Freed(heap.get(each, stamps[0])) for each in range(cell, cell + stamp)}
            )
            verdict.counts["ranges freed"] += 1
        elif act == FORK:
            heaps[stamp] = dict(heap)
            verdict.counts["children left behind" if stamp == ORPHAN else "forks"] += 1
        elif act == REWRITE:
            stamps[region] = stamp
            ends.pop(region, None)
            verdict.counts["files rewritten by their job"] += 1
        elif act == TRUNCATE:
            ends[region] = cell
            verdict.counts["files cut under their mapping"] += 1
        elif act == INHERIT:
            what = f"job {job['number']}, mutex {cell}: a lock gave {stamp} after its holder's exit"
            verdict.require(stamp == errno.EOWNERDEAD, NEWEST, what)
            verdict.counts["mutexes whose holder exited"] += 1
        elif act == GROW:
            verdict.counts["jobs taken over as they grew"] += stamp
        elif act == SHARE:
            verdict.counts["rounds of reads in a shared forked heap"] += stamp * (
                not job["stamps"][0]
            )
        elif act == MOVE:
            verdict.counts["heaps grown by mremap"] += 1
        elif act == KILL:
            verdict.counts["children killed"] += heaps.pop(stamp, None) is not None
        elif act == CALL:
            name, wanted = CALLS[cell]
            what = f"job {job['number']}, process {process}: one of its {name} gave {stamp}"
            verdict.require(stamp == wanted, NEWEST, what)
            verdict.counts[name] += 1
        elif act == ASK:
            verdict.counts["mapped files changed behind their node"] += 1
        elif act == MAP:
            kind = "sealed" if job["sealed"][region - 1] else "unsealed"
            verdict.counts[f"{kind} files that were paged"] += stamp
        elif act == WAKE:
            job["wake_ups"] = stamp
        elif act == CODE:
            check_code(job, stamp, verdict)
        elif act == TRACE:
            verdict.require(not stamp, NO_TRACE, f"job {job['number']}: {stamp} {TRACES[cell]}")
            verdict.counts["searches for a scout's traces"] += 1
        elif act == CRASH:
            crashed.add(process)
            verdict.counts["cores read" if stamp else "crashes that left no core"] += 1
        elif act == DONE:
            del heaps[process]
    verdict.counts["job reads"] += reads
    return set(heaps)


def working_time(record, job):
    """From when to when the command's own process is known to have run, in seconds."""
    accesses = entries(record.jobs / str(job["number"])) if "number" in job else ()
    marks = [e[0] / 1e6 for e in accesses if e[-1] in (START, DONE) and e[-3] == 0]
    return (marks[0], marks[-1]) if marks else None


def check_failure(job, excuses, verdict):
    """A fault excuses only the end that it causes. A daemon that is replaced excuses none."""
    kinds = excuses.kinds(job["node"], job["began"], job["t"])
    what = f"{name_of(job)} ended with {job['status']}: {job['said']!r}, after {sorted(kinds)}"
    told = job["status"] == ENDED and "pagelend: " in job["said"]
    caused = any(re.search(REASONS[kind], job["said"]) for kind in kinds & REASONS.keys())
    refused = not job["worked"] and kinds & set(DEATHS)
    with_machine = job["status"] in KILLED and kinds & (set(DEATHS) - {"kill-daemon"})
    if told and excuses.index_changed(job) and re.search(OUTDATED, job["said"]):
        verdict.counts["jobs ended for a change of their index"] += 1
    elif with_machine or (told and (caused or refused)):
        verdict.counts["jobs ended by their own node's fault"] += 1
    elif kinds & REASONS.keys() and not told:
        verdict.violation(CLEAR_END, what)
    else:
        verdict.violation(GOES_ON if kinds & set(REPLACEMENTS) else ONLY_SPEED, what)


def check_sleep(job, excuses, verdict):
    if not excuses.kinds(job["node"], job["began"], job["t"]) & {*STOPS, *STALLS}:
        verdict.counts["jobs with a sleeping thread that nobody else stopped"] += 1
        what = f"the sleeping thread of {name_of(job)} was made to run {job['wake_ups']} times"
        verdict.require(not job["wake_ups"], UNSTOPPED, what)


def check_ended_orphan(job, excuses, verdict):
    verdict.counts["children left behind, and ended by their own node's fault"] += 1
    excused = excuses.kinds(job["node"], job["began"], job["t"]) & REASONS.keys()
    verdict.require(excused, ONLY_SPEED, f"the child that {name_of(job)} left was ended")


def cause_of_excess(job, excuses, others):
    """It changes no verdict, but the quick form takes BY_FILE for an open bug. A report has its
    node's excess too, so the file may be a neighbour's."""
    beside = [each for each in others if each["began"] <= job["t"] and job["began"] <= each["t"]]
    with_files = sum(
        each["report"]["peak_unpaged_bytes"]
        for each in (job, *beside)
        if each["node"] == job["node"]
        if any(re.search(KERNELS_FILE, note) for note in each["report"].get("notes", ()))
    )
    if with_files and job["report"]["peak_excess_bytes"] <= with_files:
        return BY_FILE
    return BY_STOP if excuses.kinds(job["node"], job["began"], job["t"]) & STOPS else ""


def check_excess(job, excuses, verdict, others=()):
    """Any excess breaks a promise. Unless a pause of the node, or a charge for memory that is left
    to the kernel, explains it, that is the promise about memory itself."""
    report = job["report"]
    excess, limit = report["peak_excess_bytes"], report["limit_bytes"]
    stopped = excuses.kinds(job["node"], job["began"], job["t"]) & set(STALLS)
    unpaged = report["peak_unpaged_bytes"] > UNCHARGED_BYTES and excess <= limit * 3 / 8
    what = f"{name_of(job)} was {excess} bytes over its {limit} for a while"
    what += cause_of_excess(job, excuses, others)
    verdict.require(not excess, NO_EXCESS if stopped or unpaged else MEMORY, what)


def check_report(job, verdict):
    report, who = job["report"], name_of(job)
    peak, limit = report["peak_resident_bytes"], report["limit_bytes"]
    verdict.require(peak <= limit, MEMORY, f"{who} had {peak} bytes resident, of {limit}")
    verdict.counts["pages that scouts fetched"] += report["run_ahead"]["prefetched"]
    verdict.counts["scouts that ran in place"] += report["run_ahead"].get("runners", 0)
    if report["lines"]["fetched"] and report["run_ahead"].get("followed"):
        verdict.counts["jobs with lines whose runs split"] += 1
    if not job.get("options"):
        verdict.counts["jobs with default options"] += 1
        verdict.counts["pages that scouts fetched by default"] += report["run_ahead"]["prefetched"]
        verdict.counts["pages of split runs by default"] += report["run_ahead"]["followed"]
    if not job.get("lines") and (redirected := report["lines"]["patched_loads"]):
        verdict.counts[f"loads of {job['command'][0]} redirected by default"] += redirected
        verdict.require("plain_digest" in job, SAME_CODE, f"{who} is unlisted, but got lines")
    verdict.counts["pages that shards served"] += report.get("by_shards", 0)
    verdict.counts["pages fetched ahead"] += report["prefetched"]
    verdict.counts["jobs that evicted"] += any(report["evictions"].values())
    verdict.counts["loads redirected"] += report["lines"]["patched_loads"]
    if job["command"][0].endswith("_static"):
        verdict.counts["static jobs that evicted"] += any(report["evictions"].values())
    verdict.counts["lines that threads fetched"] += report["lines"].get("by_thread", 0)
    verdict.counts["lines fetched"] += report["lines"]["fetched"]
    verdict.counts["jobs that evicted in a container"] += bool(
        job.get("container") and any(report["evictions"].values())
    )
    verdict.at_most("a job's wait for a page, in ms", report["wait_us"]["max"] // 1000)
    if job.get("fits"):
        misses = report["faults"]["remote"] + report["faults"]["disk"]
        verdict.require(misses == 0, OWN_DEMAND, f"{who} fits, but missed {misses} pages")


def check_job(record, job, excuses, verdict, others=()):
    if job.get("meddles"):
        for name in set(re.findall(r"meddled with (\S+)\n", job["said"])):
            verdict.counts[f"jobs that meddled with {name}"] += 1
        return
    job["worked"] = working_time(record, job)
    unfinished = set()
    if "number" in job:
        accesses = entries(record.jobs / str(job["number"]))
        unfinished = replay(job, accesses, verdict)
    if "wake_ups" in job:
        check_sleep(job, excuses, verdict)
    if "faults" in job["report"]:
        check_report(job, verdict)
        check_excess(job, excuses, verdict, others)
    if job["status"] != 0:
        check_failure(job, excuses, verdict)
        return
    verdict.counts["jobs finished"] += 1
    verdict.counts["jobs finished under another daemon"] += job["report"].get("takeovers", 0) > 0
    waited = "backing store is full" in job.get("said", "")
    verdict.counts["jobs that finished after waiting for room on their disk"] += waited
    if ORPHAN in unfinished:
        check_ended_orphan(job, excuses, verdict)
    complete = unfinished <= {ORPHAN}
    verdict.require(complete, CLEAR_END, f"{name_of(job)} gave status 0 before its end")
    if "plain_digest" in job:
        verdict.counts["genomics answers"] += 1
        verdict.require(job["digest"] == job["plain_digest"], NEWEST, f"answer of {job['command']}")
