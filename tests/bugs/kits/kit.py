"""What all cases share."""
import contextlib
import fcntl
import json
import os
import select
import signal
import struct
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NoReturn

PAGELEND = Path(os.environ.get("PAGELEND", "build/pagelend")).resolve()
HERE = Path(sys.argv[0]).resolve().parent
RUN = f"{PAGELEND} run --dir c --node 0"
CONTROL = os.environ.get("CONTROL") == "1"
MIB = 1 << 20
Verdict = tuple[bool, str]
at_end = contextlib.ExitStack()


class Missed(Exception):
    """The trigger did not come about, as may happen on a busy machine."""


@dataclass
class Result:
    status: int | None  # None if it hung.
    output: str
    errors: str

    def __str__(self) -> str:
        said = " ".join(f"{self.output} {self.errors}".split())[-200:]
        return f"hung, {said!r}" if self.status is None else f"status {self.status}, {said!r}"


class Started:
    """A shell command in a process group of its own."""

    def __init__(self, command: str) -> None:
        self.out, self.errors = (tempfile.TemporaryFile("a+", errors="replace") for _ in range(2))
        self.shell = subprocess.Popen(
            ["bash", "-c", command],
            stdin=subprocess.DEVNULL,
            stdout=self.out,
            stderr=self.errors,
            start_new_session=True,
        )

    def output(self) -> str:
        """What it has printed so far."""
        return os.pread(self.out.fileno(), 1 << 26, 0).decode(errors="replace")

    def wait(self, limit: float = 60, end_group: bool = True) -> Result:
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.shell.wait(limit)
        status = self.shell.returncode
        if end_group or status is None:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.shell.pid, signal.SIGKILL)
        self.shell.wait()
        self.errors.seek(0)
        return Result(status, self.output(), self.errors.read())


def sh(command: str, limit: float = 60) -> Result:
    return Started(command).wait(limit)


def must(command: str, limit: float = 600) -> str:
    """A step of the set-up. Returns its output."""
    if (result := Started(f"set -e; {command}").wait(limit, end_group=False)).status != 0:
        raise RuntimeError(f"{command}: {result}")
    return result.output


def build(source: str, flags: str = "") -> str:
    """Compiles a C or C++ file that lies beside the reproducer. Returns the program's path."""
    program = Path(Path(source).stem).resolve()
    compiler = "cc" if source.endswith(".c") else "c++ -std=c++20"
    must(f"{compiler} -O1 -g -w -pthread {HERE / source} -o {program} {flags}")
    return str(program)


@contextlib.contextmanager
def cluster(options: str = "--nodes 6 --memory 64M --disk none") -> Iterator[None]:
    """A local cluster in the folder c."""
    try:
        must(f"{PAGELEND} cluster up --dir c {options}")
        yield
    finally:
        sh(f"{PAGELEND} cluster down --dir c")


def verb(words: str) -> None:
    """verb("kill 3") is `pagelend cluster kill --dir c 3`."""
    name, _, rest = words.partition(" ")
    must(f"{PAGELEND} cluster {name} --dir c {rest}")


def node(number: int = 0) -> dict[str, Any]:
    return json.loads(must(f"{PAGELEND} status --dir c --json"))["nodes"][number]


def daemon(node: int = 0) -> int:
    """The pid of the node's daemon, or 0."""
    with open(f"c/node{node}/run/node.lock", "rb") as lock:
        asked = struct.pack("hhqqi", fcntl.F_RDLCK, 0, 0, 0, 0)
        return struct.unpack("hhqqi", fcntl.fcntl(lock, fcntl.F_GETLK, asked))[-1]


def stop_daemon(node: int = 0, number: int = signal.SIGTERM) -> None:
    """Signals the daemon alone, and waits until it has gone."""
    process = os.pidfd_open(daemon(node))
    signal.pidfd_send_signal(process, number)
    gone = select.select([process], [], [], 30)[0]
    os.close(process)
    if not gone:
        raise TimeoutError("the daemon does not end")


class Python:
    """An interpreter under a prefix such as `pagelend run --`. Calling it runs a line there."""

    LOOP = """
import sys, os, mmap, hashlib, threading, time
from zlib import crc32
MIB = 1 << 20
for line in sys.stdin:
    try:
        try: code = compile(line, '', 'eval')
        except SyntaxError: code = compile(line, '', 'exec')
        print(eval(code), flush=True)
    except OSError as error: print(os.strerror(error.errno), flush=True)
"""

    def __init__(self, prefix: str = "") -> None:
        self.errors = tempfile.TemporaryFile()
        self.process = subprocess.Popen(
            [*prefix.split(), sys.executable, "-S", "-c", self.LOOP],
            bufsize=0,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=self.errors,
        )
        at_end.callback(self.process.kill)

    def __call__(self, line: str, limit: float = 120) -> str:
        """Gives its value as text, the text of its errno, "hung", or how the process has ended."""
        self.process.stdin.write(f"{line}\n".encode())
        return self.answer(limit)

    def answer(self, limit: float) -> str:
        if not select.select([self.process.stdout], [], [], limit)[0]:
            return "hung"
        return self.process.stdout.readline().decode().strip() or self.end()

    def do(self, line: str) -> None:
        """A step of the set-up."""
        if (answer := self(f"{line}; pass")) != "None":
            raise RuntimeError(f"{line}: {answer}")

    def end(self, limit: float = 60) -> str:
        self.process.stdin.close()
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.process.wait(limit)
        self.process.kill()
        return (
            f"status {self.process.returncode}:"
            f" {os.pread(self.errors.fileno(), 4096, 0).decode().strip()}"
        )


def only_in_guest() -> None:
    if os.environ.get("THROW_AWAY_MACHINE") != "1":
        print(
            "could not tell: this changes the whole machine, so it runs only in the guest of"
            " tests/kernel/boot.sh"
        )
        sys.exit(2)


def wait_for(condition: Callable[[], Any], what: str, limit: float = 30) -> Any:
    deadline = time.monotonic() + limit
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {limit} s for {what}")
        time.sleep(0.02)
    return result


def main(case: Callable[[], Verdict]) -> NoReturn:
    """Runs the case, which returns whether the product was right, and what it saw."""
    os.umask(0o022)
    try:
        with at_end:
            right, seen = case()
        status, word = (0, "right") if right else (1, "BUG")
    except Missed as error:
        status, word, seen = 3, "missed", str(error)
    except Exception as error:
        traceback.print_exc()
        status, word, seen = 2, "could not tell", str(error)
    print(f"{word}: {seen}")
    sys.exit(status)
