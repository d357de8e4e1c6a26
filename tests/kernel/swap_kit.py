"""What the tests of kernel swap share."""

import contextlib
import json
import re
import shutil
import subprocess
from pathlib import Path

from guest import BUILD, MB, NOBODY, attempt
from heap_job import heap_job

NODE_MB = 16
# What a process may have on top of its node's memory, for code and tables.
ALLOWANCE = 10 * MB
CGROUPS = Path("/sys/fs/cgroup")
V2 = (CGROUPS / "cgroup.controllers").exists()


def swap(cluster, verb, *words):
    return cluster.call("swap", verb, *cluster.target(0), *words)


def status(cluster):
    return json.loads(swap(cluster, "status", "--json"))


def areas():
    return Path("/proc/swaps").read_text().splitlines()[1:]


def settings():
    """Every cgroup that is kept from swapping."""
    name = "memory.swap.max" if V2 else "memory.swappiness"
    return {file for file in CGROUPS.rglob(name) if file.read_text() == "0\n"}


def kilobytes(pid, file, name):
    with contextlib.suppress(OSError, TypeError):
        return int(
            re.search(rf"^{name}:\s+(\d+)", Path(f"/proc/{pid}/{file}").read_text(), re.M)[1]
        )
    return 0


def hold(cluster, work, program, *words, prefix=(), options=(), **how):
    """A running holder. Its report is in `work` once it has ended."""
    if not (work / program).exists():
        shutil.copy(BUILD / f"job_{program}", work / program)
    command = cluster.job(0, [work / program, *words], work / "report")
    command[2:2] = options
    return heap_job(
        [*prefix, *command], **{**NOBODY, "cwd": work, "stderr": subprocess.PIPE, **how}
    )


def finish(job, work):
    _, errors = job.process.communicate(timeout=100)
    return json.loads((work / "report").read_text()), errors


def run_alone(cluster, work, words):
    """Its input never ends, so it keeps its memory until it is ended."""
    shutil.copy(BUILD / "job_holder_static", work)
    command = cluster.job(0, [work / "job_holder_static", words])
    return attempt(f"mkfifo {work}/input; {' '.join(command)} <>{work}/input")
