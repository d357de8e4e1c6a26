"""What the cluster's cases share: a job that does as it is told, and sums of the nodes' figures."""
import json
import mmap
import os
import signal
import struct
import time
from pathlib import Path
from typing import Any

import kit

REST, READ, WRITE, PASS, SHRINK, END = range(6)
Node = dict[str, Any]


def run(node: int, options: str = "") -> str:
    """The start of a command that runs walker.c as a job."""
    if not Path("walker").exists():
        kit.build("walker.c")
    return f"{kit.PAGELEND} run --dir c --node {node} {options} -- ./walker"


class Walker:
    """A job of walker.c. It has filled its heap once this returns, and rests."""

    count = 0

    def __init__(
        self, node: int, mib: int, index: str = "", options: str = "", wait: bool = True
    ) -> None:
        Walker.count += 1
        self.node, self.name = node, f"control{Walker.count}"
        Path(self.name).write_bytes(bytes(4096))
        with open(self.name, "r+b") as file:
            self.words = memoryview(mmap.mmap(file.fileno(), 4096)).cast("Q")
        self.job = kit.Started(f"exec {run(node, options)} {self.name} {mib} {index}")
        if wait:
            self.await_heap()

    def await_heap(self) -> None:
        kit.wait_for(lambda: self.alive() and self.words[2], "the job to fill its heap", 90)

    def alive(self) -> bool:
        if self.job.shell.poll() is not None:
            raise RuntimeError(f"a job has ended: {self.job.wait()}")
        return True

    def tell(self, order: int, argument: int = 0) -> "Walker":
        self.words[1], self.words[0] = argument, order
        if order in (PASS, SHRINK):
            kit.wait_for(lambda: self.alive() and self.words[0] == REST, "the job's pass", 180)
        return self

    def take_counts(self) -> tuple[int, int]:
        """Its accesses since the last call, and those of them that took over 90 ms."""
        counts = self.words[3], self.words[4]
        self.words[3] = self.words[4] = 0
        return counts

    def listed(self, field: str) -> int:
        return next(
            job[field]
            for job in nodes()[self.node]["job_list"]
            if f"{self.name} " in job["command"]
        )

    def lent(self) -> int:
        return self.listed("lent_bytes") >> 20

    def end(self) -> None:
        self.tell(END)
        if (result := self.job.wait(30)).status != 0:
            raise RuntimeError(f"a job failed: {result}")


def nodes() -> list[Node]:
    return json.loads(kit.must(f"{kit.PAGELEND} status --dir c --json"))["nodes"]


def mib(field: str, among: list[Node] | None = None) -> float:
    return round(
        sum(node.get(field, 0) for node in (nodes() if among is None else among)) / 2**20, 1
    )


def await_second_copies() -> None:
    def are_made() -> bool:
        time.sleep(0.2)
        now = nodes()
        return mib("replica_bytes", now) >= 0.97 * mib("hosted_bytes", now) > 0

    kit.wait_for(are_made, "second copies", 40)


def make_index(name: str, size_mib: int) -> None:
    with open(name, "wb") as file:
        for page in range(size_mib * 128):
            file.write(struct.pack("Q", page) + os.urandom(8184))
    kit.must(f"{kit.PAGELEND} seal {name}")


def replace_daemon(node: int) -> None:
    """As `systemctl restart` does. The new daemon takes the jobs over."""
    os.kill(nodes()[node]["pid"], signal.SIGTERM)
    kit.wait_for(lambda: nodes()[node]["state"] == "down", "the daemon to stop")
    kit.verb(f"restart {node}")
