"""What the pager's tests share."""

import contextlib
import json
import os
import re
import shutil
import subprocess
import time
from pathlib import Path

TIMEOUT = int(os.environ.get("PAGER_TIMEOUT", "240"))
MIB = 1 << 20
PROTOCOL_VERSION = 8  # Of the job socket.
# A compiler's options for a static program that gets no agent.
UNPAGED = ["-static", str(Path(__file__).parents[1] / "jobs/writable_code.c")]


def copy_job_program(built_program, folder, name):
    """One of tests/jobs, where every user can run it."""
    return Path(shutil.copy(built_program.parent / f"job_{name}", folder))


def run(command, **options):
    words = [str(word) for word in command]
    return subprocess.run(words, capture_output=True, text=True, timeout=TIMEOUT, **options)


def run_briefly(command, seconds=10, **options):
    """For an open bug, whose job may hang. Gives the status and all output."""
    both = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    done = subprocess.run(command, timeout=seconds, **both, **options)
    return done.returncode, done.stdout


def run_job(cluster, folder, command, node=0, prefix=(), **options):
    """Gives the finished process and its report."""
    path = folder / "report.json"
    path.unlink(missing_ok=True)
    done = run([*prefix, *cluster.job(node, command, path)], **{"cwd": folder, **options})
    return done, json.loads(path.read_text()) if path.exists() else None


def start_job(cluster, command, node=0, report=None, **options):
    """Starts a scenario that says "ready PID", and gives `pagelend run` and that pid."""
    pipe = subprocess.PIPE
    words = cluster.job(node, command, report) if report else cluster.job(node, command)
    job = subprocess.Popen(words, stdin=pipe, stdout=pipe, stderr=pipe, text=True, **options)
    word, pid = job.stdout.readline().split()
    assert word == "ready"
    return job, int(pid)


def is_gone(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] in "ZX"
    except (FileNotFoundError, ProcessLookupError):
        return True


def parent_of(pid):
    return int(Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()[1])


def open_files(task):
    """For each descriptor in this folder of /proc that stays open meanwhile: its link, what that
    names, and the file's status."""
    files = []
    for link in Path(task, "fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            name, status = os.readlink(link), link.stat()
            if os.readlink(link) == name:
                files.append((link, name, status))
    return files


def own_wait(action):
    """How long `action` takes when it need not wait for a core: a timeout shows in every try."""
    waits = []
    for _ in range(3):
        started = time.monotonic()
        action()
        waits.append(time.monotonic() - started)
    return min(waits)


def without_peak_warning(errors):
    """A job that overflows by a file that is not paged ends with this warning, but only if the
    node has happened to measure the job while enough of the file was resident."""
    warning = r"^pagelend: a process had .* outside the node's memory limit: .*\n"
    return re.sub(warning, "", errors, count=1, flags=re.MULTILINE)


def was_paged(report):
    return sum(report["evictions"].values()) > 0 and (
        report["faults"]["remote"] + report["faults"]["disk"] > 0
    )
