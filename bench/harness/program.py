"""A program that runs in a folder of its own, timed from outside."""

import os
import subprocess
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from pagelend.cluster import Word


@dataclass(frozen=True)
class Ending:
    at: float  # On the monotonic clock.
    wall_s: float
    cpu_s: float
    peak_bytes: int  # Of its largest process.


class OutOfTime(RuntimeError):
    """`timeout` has ended the program."""


class Program:
    """Starts at once. What it prints goes to the file `log` in its folder."""

    def __init__(self, command: Sequence[Word], folder: Path):
        self._log = folder / "log"
        self._began = time.monotonic()
        with open(self._log, "w") as log:
            self._process = subprocess.Popen(
                list(map(str, command)),
                cwd=folder,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )
        self.pid = self._process.pid

    def running(self) -> bool:
        return os.waitid(os.P_PID, self.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT) is None

    def wait(self, who: str) -> Ending:
        """Raises if the program failed, with `who` and the end of its log."""
        _, status, usage = os.wait4(self.pid, 0)
        ended = time.monotonic()
        code = self._process.returncode = os.waitstatus_to_exitcode(status)
        if code != 0:
            log = self._log.read_text(errors="replace")
            failure = OutOfTime if code == 124 else RuntimeError
            raise failure(f"{who} exited with {code}:\n{log[-2000:]}")
        cpu_s = usage.ru_utime + usage.ru_stime
        return Ending(ended, ended - self._began, cpu_s, usage.ru_maxrss << 10)
