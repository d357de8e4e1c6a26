"""The record of one round: a folder that the run writes and the checker reads.

events.jsonl   faults, jobs' starts and ends, and answers of `pagelend status`
jobs/N         every access of job N, as clients/job_record.h lays it out
volumes/N      every request and reply of node N's volume, and what happened to its disk
"""

import json
import time
from pathlib import Path


def append(path, **fields):
    with open(path, "ab", buffering=0) as file:
        file.write(json.dumps({"t": time.monotonic(), **fields}).encode() + b"\n")


def lines(path):
    with open(path) as file:
        yield from map(json.loads, file)


class Record:
    def __init__(self, folder):
        self.folder = Path(folder)
        self.jobs = self.folder / "jobs"
        self.volumes = self.folder / "volumes"
        for part in (self.jobs, self.volumes):
            part.mkdir(parents=True, exist_ok=True)

    def note(self, event, **fields):
        append(self.folder / "events.jsonl", event=event, **fields)

    def events(self, event):
        return [line for line in lines(self.folder / "events.jsonl") if line["event"] == event]
