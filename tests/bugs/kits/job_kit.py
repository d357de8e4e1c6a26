"""What the cases of scouts, runners and lines share."""
import contextlib
import json
import os
import signal
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import kit

NODES = "--nodes 7 --memory 64M --disk none"


def job(
    command: str, options: str = "", before: str = "", limit: float = 60
) -> tuple[kit.Result, dict[str, Any]]:
    """Runs a job on node 0. Returns its result and its report, which is empty if it left none."""
    report = Path("report.json")
    report.unlink(missing_ok=True)
    result = kit.sh(
        f"ulimit -c 0; {before} {kit.RUN} {options} --report {report} -- {command}", limit
    )
    return result, json.loads(report.read_text() or "{}") if report.exists() else {}


def need_lines(report: dict[str, Any]) -> None:
    if report["lines"]["patched_loads"] == 0:
        raise kit.Missed("the job got no lines")


@contextlib.contextmanager
def cgroup(controller: str, settings: dict[str, Any]) -> Iterator[Path]:
    """A new cgroup v1 below this process's own."""
    own = [
        line.split(":", 2)[2]
        for line in Path("/proc/self/cgroup").read_text().splitlines()
        if controller in line.split(":")[1].split(",")
    ]
    if not own:
        raise RuntimeError(f"this needs the controller {controller} of cgroup v1")
    folder = Path(tempfile.mkdtemp(prefix="bug", dir=f"/sys/fs/cgroup/{controller}{own[0]}"))
    try:
        folder.chmod(0o755)
        for name, value in settings.items():
            (folder / name).write_text(str(value))
        yield folder
    finally:
        for _ in range(200):
            for pid in (folder / "cgroup.procs").read_text().split():
                with contextlib.suppress(ProcessLookupError):
                    os.kill(int(pid), signal.SIGKILL)
            with contextlib.suppress(OSError):
                folder.rmdir()
                break
            time.sleep(0.05)
