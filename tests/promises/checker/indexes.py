"""Judges what readers got from an index against the versions that it had meanwhile."""

import errno
import itertools
import json
import math

from ..schedule import MOUNT, PRELOAD
from .jobs import GARBLED, NAMES
from .verdict import CLEAR_END, INDEX, ONLY_SPEED, RIGHTS

MAPPINGS = ("map", "private-map", "written-map")
BAD_READS = {"fail-reads", "corrupt-reads"}
PIN, UNPIN = ["--pin"], ["--unpin"]


class Versions:
    """Each may have been there from when its change began until the next one's had ended."""

    def __init__(self, changes):
        files = itertools.accumulate(not change["in_place"] for change in changes)
        self.all = [{**change, "file": file} for change, file in zip(changes, files, strict=True)]

    def during(self, began, ended, files=None):
        """Those that had the index's name, or those that the files had under any name."""
        return [
            version
            for version, after in itertools.pairwise([*self.all, {"t": math.inf, "file": None}])
            if version["began"] <= ended and (files is None or version["file"] in files)
            if began <= after["t"] or (files and after["file"] != version["file"])
        ]

    def was_steady(self, began, ended):
        """The name stood for one index all that time."""
        return not any(v["began"] <= ended and began <= v["vouched"] for v in self.all)

    def was_written(self, began, ended, files):
        return any(v["in_place"] and began <= v["t"] for v in self.during(began, ended, files))


class Opening:
    def __init__(self, reader, line, versions, excuses, verdict):
        self.reader = reader
        self.mounted = reader["event"] == "mount reader"
        self.versions = versions
        self.excuses = excuses
        self.verdict = verdict
        self.opened = line["began"], line["t"]
        self.fixed = None  # When its content was taken, if that cannot change any more.
        self.files = {version["file"] for version in versions.during(*self.opened)}
        self.own = {}  # The stamps of the cells that it has written.

    def take(self, line):
        if self.reader.get("stranger"):
            self.verdict.counts["openings refused to a stranger"] += 1
            self.verdict.require(line["error"] == errno.EACCES, RIGHTS, self.tell(line))
        elif line["error"]:
            self.verdict.counts["reads of an index that were refused"] += 1
            self.verdict.require(self.may_fail(line), ONLY_SPEED, self.tell(line))
        elif line["act"] == "load":
            self.fixed = line["began"], line["t"]
        elif line["act"] == "map":  # Written parts go back to the kernel.
            if line["way"] != "written-map" and self.versions.was_steady(self.opened[0], line["t"]):
                self.fixed = self.opened
        elif line["act"] == "write":
            self.own[line["first"]] = line["runs"][0][0]
        elif line["act"] == "read":
            self.check_read(line)

    def tell(self, line):
        who = f"{self.reader['event']} {self.reader['reader']} on node {self.reader['node']}"
        return f"{who}, whose file was opened at {self.opened[0]}: {line}"

    def may_fail(self, line):
        since = self.opened[0], line["t"]
        if line["error"] != (errno.EFAULT if line["way"] in MAPPINGS else errno.EIO):
            return False
        if not self.mounted and line["way"] not in MAPPINGS:
            return False  # A job is ended instead.
        kinds = self.excuses.kinds(self.reader["node"], *since)
        lost_name = self.mounted and MOUNT in kinds and len(self.versions.during(*since)) > 1
        return self.versions.was_written(*since, self.files) or kinds & BAD_READS or lost_name

    def stamps(self, began, ended):
        """A cell that is read while it is written may have parts of both versions."""
        stamps = {version["stamp"] for version in self.versions.during(began, ended, self.files)}
        return stamps | {GARBLED} if self.versions.was_written(began, ended, self.files) else stamps

    def right_stamps(self, line):
        if self.fixed:
            return self.stamps(*self.fixed)
        since = self.opened[0] if line["way"] in MAPPINGS else line["began"]
        right = self.stamps(since, line["t"])
        # A job may be reading the file itself, and then sees what is written.
        return right & self.stamps(*self.opened) if self.mounted else right

    def check_read(self, line):
        self.verdict.counts[f"reads of an index by {line['way']}"] += 1
        self.verdict.counts["reads through a mount"] += self.mounted
        right, first = self.right_stamps(line), line["first"]
        named = {version["stamp"] for version in self.versions.during(line["began"], line["t"])}
        for stamp, count in line["runs"]:
            own = [mine for cell, mine in self.own.items() if first <= cell < first + count]
            first += count
            if own != [stamp] * count if own else stamp not in right:
                what = f"read {NAMES.get(stamp, stamp)}, not one of {own or right}"
                self.verdict.violation(INDEX, f"{what}: {self.tell(line)}")
            elif files := {v["file"] for v in self.versions.all if v["stamp"] == stamp}:
                self.files = files
                self.verdict.counts["reads of an index that had been replaced"] += (
                    stamp not in named
                )


def may_refuse(call, excuses):
    """Without a fault anywhere, only the want of room keeps an index out."""
    return "have room for only" in call["said"] or any(
        fault["began"] <= call["t"] and call["began"] <= fault["t"]
        for fault in excuses.faults
        if fault["kind"] != PRELOAD
    )


def had_no_pin(call, calls):
    """A pin is the path's, so one node's `--unpin` takes every node's."""
    earlier = [each for each in calls if each["t"] <= call["began"]]
    pins = [each for each in earlier if (each["node"], each["options"]) == (call["node"], PIN)]
    if call["options"] != UNPIN or "has a pin there" not in call["said"] or not pins:
        return False
    return pins[-1]["status"] != 0 or any(
        each["began"] <= call["t"] and pins[-1]["began"] <= each["t"]
        for each in calls
        if (each["options"], each["status"]) == (UNPIN, 0)
    )


def check_preloads(calls, excuses, verdict):
    for call in calls:
        verdict.counts["preloads"] += call["status"] == 0 and call["options"] != UNPIN
        told = call["status"] == 1 and call["said"]
        told = told and (may_refuse(call, excuses) or had_no_pin(call, calls))
        verdict.counts["preloads refused"] += bool(told)
        verdict.require(call["status"] == 0 or told, CLEAR_END, f"a preload failed: {call}")


def check_indexes(record, excuses, verdict):
    versions = Versions(record.events("version"))
    mounted = record.events("mount reader")
    for reader in mounted:
        verdict.require(reader["status"] == 0, ONLY_SPEED, f"a mount's reader failed: {reader}")
    for reader in mounted + [job for job in record.events("job") if "reader" in job]:
        path, openings = record.jobs / reader["reader"], {}
        # A job may be killed before its first line, or in the middle of one.
        lines = path.read_text().split("\n")[:-1] if path.exists() else []
        for line in (json.loads(text[text.rindex("{") :]) for text in lines):
            if line["act"] == "open":
                openings[line["opening"]] = Opening(reader, line, versions, excuses, verdict)
            openings[line["opening"]].take(line)
    check_preloads(record.events("preload"), excuses, verdict)
    verdict.counts["servers of a mount killed"] = len(record.events("server"))
