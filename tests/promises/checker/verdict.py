"""What the checker found, and what the faults of a record excuse."""

from collections import Counter, defaultdict

from ..schedule import DEATHS, DISKS, OVERWRITE, RENAME, REPLACEMENTS, RETRY_S, VOLUME_FILE

SHOWN = 5

# The promises, by the names that docs/promises.md uses.
SAVED = "saved"
OLD_DISK = "old-disk"
NEWEST = "newest"
INDEX = "index"
RIGHTS = "rights"
ONLY_SPEED = "only-speed"
OWN_DEMAND = "own-demand"
CLEAR_END = "clear-end"
GOES_ON = "goes-on"
MEMORY = "memory"
NO_EXCESS = "no-excess"
RECOVERY = "recovery"
LISTED = "listed"
UNSTOPPED = "unstopped"
SAME_CODE = "same-code"
WHOLE_CORE = "whole-core"
NO_TRACE = "no-trace"
BORROW = "borrow"
KEPT = "kept"
GIVEN_BACK = "given-back"
OLDEST_FIRST = "oldest-first"
ASLEEP = "asleep"
EVIDENCE = "evidence"  # The run itself was sound, and exercised what it is meant to.


class Verdict:
    def __init__(self):
        self.broken = defaultdict(list)
        self.counts = Counter()
        self.maxima = Counter()

    def at_most(self, name, value):
        self.maxima[name] = max(self.maxima[name], value)

    def require(self, condition, promise, what):
        if not condition:
            self.broken[promise].append(what)

    def violation(self, promise, what):
        self.require(False, promise, what)

    def add(self, other):
        self.counts.update(other.counts)
        self.maxima |= other.maxima
        for promise, cases in other.broken.items():
            self.broken[promise] += cases

    def __str__(self):
        """What is broken comes first, since a log may keep only the start."""
        lines = []
        for promise, cases in self.broken.items():
            lines += [f"BROKEN {promise}: {case}" for case in cases[:SHOWN]]
            lines += [f"BROKEN {promise}: {len(cases) - SHOWN} more"] * (len(cases) > SHOWN)
        lines += [", ".join(f"{name} {n:,}" for name, n in sorted(self.counts.items()) if n)]
        lines += [f"  At most {value:,}: {name}" for name, value in sorted(self.maxima.items())]
        return "\n".join(lines)


class Excuses:
    """Only a fault of a client's own node excuses anything."""

    def __init__(self, faults):
        self.faults = faults

    def kinds(self, node, began, ended):
        """A start on a failing disk is also of the kind of that failure."""
        return {
            kind
            for fault in self.faults
            if node in fault["nodes"] and fault["began"] <= ended and began <= fault["t"]
            for kind in (fault["kind"], *fault.get("options", {}).keys() & DISKS)
        }

    def index_changed(self, job):
        """All nodes' readers have the one file. Without a seal, a new daemon cannot tell its
        replacement from a write."""
        time = job["began"], job["t"]
        kinds = {f["kind"] for f in self.faults if f["began"] <= time[1] and time[0] <= f["t"]}
        forgotten = job.get("index") and self.kinds(job["node"], *time) & set(REPLACEMENTS)
        return "reader" in job and (OVERWRITE in kinds or (forgotten and RENAME in kinds))

    def volume_error(self, node, op, began, ended):
        if self.kinds(node, began, ended) & {*DEATHS, *DISKS, *REPLACEMENTS}:
            return True
        if op in ("read", "connect"):
            return False
        if VOLUME_FILE in self.kinds(node, began, ended):
            return True
        deaths = [f for f in self.faults if node in f["nodes"] and f["kind"] in DEATHS]
        boot = max((fault["t"] for fault in deaths if fault["t"] <= began), default=0)
        lately = self.kinds(node, began - RETRY_S, ended)
        return "fail-syncs" in self.kinds(node, boot, ended) or lately & {
            "disk-full",
            "fail-writes",
        }
