"""A local cluster, driven through the `pagelend` command line only."""

import contextlib
import fcntl
import json
import os
import select
import signal
import struct
import subprocess
import time
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Any, TypeVar

Word = str | int | float | Path
Result = TypeVar("Result")


def wait_for(condition: Callable[[], Result], what: str, timeout: float = 30) -> Result:
    """Returns the condition's first true result, or raises TimeoutError."""
    deadline = time.monotonic() + timeout
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout} s for {what}")
        time.sleep(0.05)
    return result


def child_named(daemon: int, name: str) -> int | None:
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for thread in os.listdir(f"/proc/{daemon}/task"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                for child in Path(f"/proc/{daemon}/task/{thread}/children").read_text().split():
                    if Path(f"/proc/{child}/comm").read_text() == f"{name}\n":
                        return int(child)
    return None


def holder_of(daemon: int) -> int | None:
    """The process that keeps the daemon's jobs when it has gone."""
    return child_named(daemon, "page-holder")


def as_options(options: dict[str, Word | bool]) -> list[str]:
    """net_delay=0 becomes --net-delay=0, and one_way=True becomes --one-way."""
    return [
        "--" + name.replace("_", "-") + ("" if value is True else f"={value}")
        for name, value in options.items()
        if value is not False
    ]


class Cluster:
    """`with Cluster(program, folder, nodes=4, disk="none") as cluster:` starts and ends one.

    The keywords are the options of `pagelend cluster up`. A command that fails raises RuntimeError.
    """

    # Each job names those of these files and folders as indexes that exist when it starts.
    indexes: Sequence[Path] = ()

    def __init__(self, program: Path, folder: Path, nodes: int, **options: Word) -> None:
        self.program = Path(program)
        self.dir = Path(folder)
        self.size = nodes
        self.options = options

    def __enter__(self) -> "Cluster":
        self.up()
        return self

    def __exit__(self, *_: object) -> None:
        self.down()

    def call(self, *words: Word) -> str:
        """Runs `pagelend WORDS` and returns its output."""
        command = [str(word) for word in (self.program, *words)]
        done = subprocess.run(command, capture_output=True, text=True, timeout=300)
        if done.returncode != 0:
            raise RuntimeError(f"{' '.join(command)}: exit {done.returncode}: {done.stderr}")
        return done.stdout

    def verb(self, verb: str, *words: Word, **options: Word | bool) -> None:
        self.call("cluster", verb, "--dir", self.dir, *as_options(options), *words)

    def up(self) -> None:
        self.verb("up", nodes=self.size, **self.options)

    def down(self) -> None:
        self.verb("down")

    def kill(self, *nodes: int) -> None:
        self.verb("kill", *nodes)

    def daemon(self, node: int) -> int:
        """The pid of whoever has the node's lock, or 0. It is there before the node answers."""
        layout = "hhqqi"  # struct flock
        with open(self.dir / f"node{node}" / "run" / "node.lock", "rb") as lock:
            asked = struct.pack(layout, fcntl.F_RDLCK, 0, 0, 0, 0)
            return int(struct.unpack(layout, fcntl.fcntl(lock, fcntl.F_GETLK, asked))[-1])

    def kill_daemon(self, node: int, number: int = signal.SIGKILL) -> None:
        """Signals the daemon alone, which leaves its jobs, and waits until it has gone."""
        process = os.pidfd_open(self.daemon(node))
        try:
            signal.pidfd_send_signal(process, number)
            select.select([process], [], [])
        finally:
            os.close(process)

    def couriers(self, node: int) -> list[int]:
        """The processes that keep a stopped daemon's hosted pages for the next."""
        mark = f"={self.dir}/node{node}/run\0".encode()
        found = []
        for process in Path("/proc").glob("[0-9]*"):
            try:
                if (process / "comm").read_bytes() == b"page-courier\n":
                    found += [int(process.name)] * (mark in (process / "environ").read_bytes())
            except OSError:
                continue
        return found

    def power_loss(self, *nodes: int, seed: int = 0) -> None:
        self.verb("power-loss", *nodes, seed=seed)

    def pause(self, *nodes: int) -> None:
        self.verb("pause", *nodes)

    def resume(self, *nodes: int) -> None:
        self.verb("resume", *nodes)

    def restart(self, *nodes: int) -> None:
        self.verb("restart", *nodes)

    def wipe(self, *nodes: int) -> None:
        self.verb("wipe", *nodes)

    def partition(self, *sides: Iterable[int], one_way: bool = False) -> None:
        """One side alone is cut off from all other nodes."""
        self.verb("partition", *(",".join(map(str, side)) for side in sides), one_way=one_way)

    def heal(self) -> None:
        self.verb("heal")

    def fault(self, *nodes: int, **faults: Word | bool) -> None:
        """Replaces the nodes' faults with these options of `pagelend cluster fault`."""
        self.verb("fault", *nodes, **faults)

    def status(self) -> dict[str, Any]:
        return json.loads(self.call("status", "--dir", self.dir, "--json"))

    def nodes(self) -> list[dict[str, Any]]:
        """Each node's status, by number."""
        return self.status()["nodes"]

    def target(self, node: int) -> list[str]:
        """The options that aim a command at the node."""
        return ["--dir", str(self.dir), "--node", str(node)]

    def job(self, node: int, command: Sequence[Word], report: Path | None = None) -> list[str]:
        """The command line that runs `command` on the node, for subprocess."""
        options = ["--report", str(report)] if report else []
        options += [f"--index={path}" for path in self.indexes if path.exists()]
        return [str(self.program), "run", *self.target(node), *options, "--", *map(str, command)]

    def create_volume(self, node: int, name: str, size: Word) -> str:
        """Returns the volume's NBD URI."""
        return self.call("volume", "create", *self.target(node), name, size).strip()

    def store_dir(self, node: int) -> Path:
        return self.dir / f"node{node}" / "disk"

    def log(self, node: int) -> str:
        return (self.dir / f"node{node}" / "log").read_text(errors="replace")
