"""What the cases of this folder share: real nodes on loopback, and kernel swap in the guest."""
import contextlib
import json
import os
import random
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from kit import PAGELEND, Started, must, sh, wait_for


def as_user(number: int) -> str:
    return f"setpriv --reuid={number} --regid={number} --clear-groups"


class Site:
    """Nodes of `pagelend node --config`. PAGELEND_CONFIG names the file of node 0."""

    def __init__(self, count: int, **settings: Any) -> None:
        draw = random.SystemRandom()
        self.network = f"127.{draw.randrange(1, 255)}.{draw.randrange(1, 255)}"
        self.count, self.here = count, Path.cwd()
        common = {
            "hosts": f"{self.network}.[1-{count}]",
            "port": draw.randrange(10000, 32000),
            "memory": "64M",
            "epoch": "500ms",
            "always_borrow": True,
            "key_file": f"{self.here}/key",
            **settings,
        }
        self.settings = [
            {"run_dir": f"{self.here}/run{n}", "store_dir": f"{self.here}/store{n}", **common}
            for n in range(count)
        ]
        self.daemons: dict[int, subprocess.Popen[bytes]] = {}
        self.jobs: list[Started] = []
        must(f"{PAGELEND} keygen key")
        os.environ["PAGELEND_CONFIG"] = f"{self.here}/node0.toml"

    def configure(self, number: int, **changes: Any) -> None:
        self.settings[number].update(changes)
        lines = (
            f"{name} = {json.dumps(value)}\n"
            for name, value in self.settings[number].items()
            if value is not None
        )
        (self.here / f"node{number}.toml").write_text("".join(lines))

    def start(self, number: int, before: str = "", **changes: Any) -> None:
        self.configure(number, **changes)
        command = (
            f"exec {before} {PAGELEND} node --config {self.here}/node{number}.toml --host"
            f" {self.network}.{number + 1}"
        )
        with open(self.here / f"node{number}.log", "a") as log:
            self.daemons[number] = subprocess.Popen(
                ["bash", "-c", command],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def stop(self, number: int, how: int = signal.SIGTERM) -> None:
        daemon = self.daemons.pop(number)
        daemon.send_signal(how)
        daemon.send_signal(signal.SIGCONT)
        try:
            daemon.wait(30)
        except subprocess.TimeoutExpired:
            daemon.kill()
            daemon.wait()

    def restart(self, number: int, how: int = signal.SIGTERM, **changes: Any) -> None:
        self.stop(number, how)
        self.start(number, **changes)

    def job(self, command: str) -> Started:
        self.jobs.append(Started(command))
        return self.jobs[-1]

    def status(self) -> dict[str, Any]:
        return json.loads(must(f"{PAGELEND} status --json"))

    def log(self, number: int = 0) -> str:
        return (self.here / f"node{number}.log").read_text(errors="replace")

    def wait_until_joined(self) -> None:
        wait_for(
            lambda: [n.get("members") for n in self.status()["nodes"]].count(self.count)
            == self.count,
            "the nodes",
            120,
        )


@contextlib.contextmanager
def site(count: int = 3, start: bool = True, **settings: Any) -> Iterator[Site]:
    nodes = Site(count, **settings)
    try:
        if start:
            for number in range(count):
                nodes.start(number)
            nodes.wait_until_joined()
        yield nodes
    finally:
        for job in nodes.jobs:
            job.wait(0)
        for number in list(nodes.daemons):
            nodes.stop(number)


@contextlib.contextmanager
def swap_on(options: str = "") -> Iterator[None]:
    must(f"{PAGELEND} swap on {options}")
    try:
        yield
    finally:
        sh(f"{PAGELEND} swap off --force", 120)
