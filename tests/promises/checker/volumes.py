"""Replays a volume's requests on a model of what each cell may hold, now and after a crash.

A value is the id of the request that wrote it, negated if that wrote zeros. Each cell has one
writer, with one request at a time. A request that failed may or may not have taken effect.
"""

from collections import defaultdict

from ..schedule import VOLUME_FILE
from .verdict import NEWEST, OLD_DISK, ONLY_SPEED, SAVED

CELLS_IN_PAGE = 4
BLANK = frozenset({0})


def cells(request):
    return range(request["first"], request["first"] + request["count"])


def value_of(request):
    return request["id"] if request["op"] == "write" else -request["id"]


def matching(values, stamp):
    if stamp < 0:
        return frozenset()
    return frozenset(value for value in values if max(value, 0) == stamp)


def blank():
    return defaultdict(lambda: BLANK)


class VolumeModel:
    def __init__(self, node, excuses, verdict):
        self.node = node
        self.excuses = excuses
        self.verdict = verdict
        self.now = blank()  # What a read may give.
        self.lasting = blank()  # What a crash may leave.
        self.unsaved = set()
        self.recovered = set()  # Cells not changed since a crash.
        self.pending = {}
        self.writes = {}
        self.unanswered = set()  # The writes of clients that did not wait for the reply.
        self.copy = None
        self.newest = None  # What the copy has replaced.
        self.saved_since_copy = False
        self.owed = {}  # What a FLUSH confirms, of the writes that a killed daemon answered.

    def take(self, line):
        if "served" in line:
            self.offered_old_disk(line)
        elif line.get("disk") == "snapshot":  # Its node stands still, and then goes on.
            self.copied()
        elif "disk" in line:
            self.disk_changed(line["disk"])
        elif "op" in line:
            self.sent(line)
        elif "error" in line:
            self.failed(self.pending.pop(line["id"]), line)
        else:
            request = self.pending.pop(line["id"])
            if self.copy is not None and request["op"] == "write" and request["fua"]:
                self.saved_since_copy |= request["id"] not in self.copy[request["first"]]
            self.answered(request, line["got"])

    def copied(self):
        self.copy = self.lasting.copy()
        self.saved_since_copy = False

    def copy_lacks_a_write(self):
        return any(
            min(values) > 0 and values.isdisjoint(self.copy[cell])
            for cell, values in self.lasting.items()
        )

    def offered_old_disk(self, line):
        """Either only the volume's file is old, or the volume is strict. So it makes no difference
        what the witnesses do."""
        self.verdict.counts["old disks refused"] += not line["served"]
        if self.saved_since_copy:
            self.verdict.counts["old disks that had to be refused"] += 1
            what = f"volume {self.node} was served from an old disk at {line['t']}"
            self.verdict.require(not line["served"], OLD_DISK, what)

    def disk_changed(self, how):
        self.verdict.counts["volume crashes"] += how == "crash"
        if how == "daemon killed":
            answered = (cell for cell in self.unsaved if self.now[cell].isdisjoint(self.unanswered))
            self.owed = {cell: self.now[cell] for cell in answered} | self.owed
        elif how != "daemon stopped":
            self.owed = {}
        if how == "daemon stopped":
            self.lasting.update({cell: self.now[cell] for cell in self.unsaved})
        elif how == "wipe":
            self.lasting = blank()
        elif how == "copy":
            self.copied()
        elif how == "restore":
            self.saved_since_copy |= self.copy_lacks_a_write()
            self.newest, self.lasting = self.lasting, self.copy.copy()
        elif how == "undo":
            self.verdict.counts["newest disks put back"] += 1
            self.lasting = self.newest
        self.now = self.lasting.copy()
        self.now.update(self.owed)
        self.unsaved = {cell for cell, values in self.lasting.items() if len(values) > 1}
        self.recovered = set(self.lasting)
        self.pending.clear()

    def under_way(self, *ops):
        return [request for request in self.pending.values() if request["op"] in ops]

    def sent(self, request):
        if request["op"] == "read":
            request["may"] = {cell: self.now[cell] for cell in cells(request)}
            request["raced"] = {
                cell for other in self.under_way("write", "trim", "zero") for cell in cells(other)
            }
        elif request["op"] == "flush":
            request["replaces"] = {c: self.lasting[c] - self.now[c] for c in self.unsaved}
        elif request["op"] != "connect":
            self.change_sent(request)
        self.pending[request["id"]] = request

    def change_sent(self, request):
        value = {value_of(request)}
        self.writes[request["id"]] = cells(request)
        self.unanswered |= value if "left" in request else set()
        reads = self.under_way("read")
        for cell in cells(request):
            self.owed.pop(cell, None)
            self.now[cell] |= value
            self.lasting[cell] |= value
            for read in reads:
                if cell in read["may"]:
                    read["may"][cell] |= value
                    read["raced"].add(cell)
        self.unsaved.update(cells(request))
        self.recovered.difference_update(cells(request))

    def failed(self, request, reply):
        self.verdict.counts["volume errors"] += 1
        kinds = self.excuses.kinds(self.node, request["t"], reply["t"])
        if request.get("fua") and VOLUME_FILE in kinds and "kill" not in kinds:
            self.verdict.counts["saves refused for a replaced file"] += 1
        excused = self.excuses.volume_error(self.node, request["op"], request["t"], reply["t"])
        what = f"volume {self.node}, {request['op']} {request['id']}: {reply['error']}"
        unreadable = request["op"] in ("read", "connect")
        self.verdict.require(excused, SAVED if unreadable else ONLY_SPEED, what)

    def confirm_owed(self):
        """The machine and its client outlive a killed daemon, and so do the writes that it has
        answered."""
        self.verdict.counts["flushes of writes that an earlier daemon answered"] += bool(self.owed)
        self.lasting.update(self.owed)
        self.owed = {}

    def answered(self, request, got):
        if request["op"] == "read":
            self.verdict.counts["volume reads"] += 1
            self.read(request, dict(zip(cells(request), got, strict=True)))
        elif request["op"] == "flush":
            self.verdict.counts["flushes"] += 1
            for cell, replaced in request["replaces"].items():
                self.lasting[cell] -= replaced
            self.confirm_owed()
            self.unsaved = {cell for cell in self.unsaved if len(self.lasting[cell]) > 1}
        elif request["op"] != "connect":
            self.verdict.counts["volume writes"] += 1
            self.verdict.counts["writes of clients that left"] += "left" in request
            self.verdict.counts["FUA writes"] += request["fua"]
            written = dict.fromkeys(cells(request), frozenset({value_of(request)}))
            self.now.update(written)
            self.lasting.update(written if request["fua"] else {})

    def read(self, request, got):
        for cell, stamp in got.items():
            may = request["may"][cell]
            seen = matching(may, stamp)
            if not seen:
                promise = SAVED if cell in self.recovered else NEWEST
                self.report(promise, request, cell, f"{stamp}, not one of {sorted(may)}")
            elif cell not in request["raced"]:
                self.now[cell] = seen
                if cell in self.recovered and self.torn(cell, got):
                    self.report(SAVED, request, cell, f"{stamp}, in a page that lacks part of it")

    def torn(self, cell, got):
        first = cell - cell % CELLS_IN_PAGE
        return any(
            0 < got.get(other, 0) < got[cell] and other in self.writes[got[cell]]
            for other in range(first, first + CELLS_IN_PAGE)
        )

    def report(self, promise, request, cell, what):
        place = f"volume {self.node}, read {request['id']}, cell {cell}"
        self.verdict.violation(promise, f"{place}: got {what}")
