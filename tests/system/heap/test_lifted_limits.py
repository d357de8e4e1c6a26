"""Which limits of cgroup v1 a node lifts, and that it puts them back."""

import contextlib
import os
import signal
import sys
import time
from pathlib import Path

import pytest
from pager_kit import MIB, TIMEOUT
from test_allocations import heap, lifting, start, v1_cgroup  # noqa: F401

from pagelend.cluster import wait_for

pytestmark = pytest.mark.skipif(
    ":memory:" not in Path("/proc/self/cgroup").read_text(), reason="needs cgroup v1"
)

LIMIT = 160 * MIB
# It stands for slurmstepd with the plugin.
STEP = """
import os, subprocess, sys
print("slurmstepd", end="", file=open("/proc/self/comm", "w"), flush=True)
mark = os.memfd_create(f"pagelend-step {sys.argv[1]} 0 0 - - 1")
sys.exit(subprocess.call(sys.argv[2:]))
"""
DEBUGGER = """
import ctypes, sys
SEIZE, INTERRUPT = 0x4206, 0x4207
for thread in sys.argv[1:]:
    for request in SEIZE, INTERRUPT:
        ctypes.CDLL(None).ptrace(request, int(thread), None, None)
print(flush=True)
sys.stdin.read()
"""


def is_python(pid):
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/comm").read_text().startswith("python")


def limit_of(cgroup, name="memory.limit_in_bytes"):
    return int((cgroup / name).read_text())


@contextlib.contextmanager
def holding(site, prefix, mib=200):
    with start([*prefix, *site.job(0, heap(mib))]) as job:
        assert job.stdout.readline() == "ready\n"
        yield job


@pytest.fixture
def slurms(in_cgroup, work):
    """The cgroups of a job and its step, below another with a limit."""
    job = v1_cgroup(work) / "job_7"
    cgroups = [job, job / "step_0"]
    for cgroup in cgroups:
        cgroup.mkdir()
        for file in sorted(cgroup.glob("memory.[lm]*imit_in_bytes")):
            file.write_text(str(64 * MIB))
    yield cgroups
    wait_for(lambda: not (cgroups[1] / "cgroup.procs").read_text(), "the step's end", TIMEOUT)
    for cgroup in reversed(cgroups):
        cgroup.rmdir()


def in_step(cgroup, mark):
    enter = ["sh", "-c", f'echo $$ >{cgroup}/cgroup.procs && exec "$@"', "sh"]
    return [sys.executable, "-c", STEP, mark, *enter]


def limits_of(cgroups):
    files = [file for each in cgroups for file in each.glob("memory.[lm]*imit_in_bytes")]
    return [int(file.read_text()) for file in files]


def test_a_slurm_jobs_own_limits_are_lifted_while_it_runs(make_site, slurms):
    with holding(make_site(2, memory="512M"), in_step(slurms[1], "7.0 1"), 80):
        wait_for(lambda: min(limits_of(slurms)) > 64 * MIB, "the limits to be lifted", 60)
        assert max(limits_of(slurms)) < 2 * 64 * MIB
        assert limit_of(slurms[0].parent) == LIMIT
    wait_for(lambda: set(limits_of(slurms)) == {64 * MIB}, "Slurm's own limits", 60)


@pytest.mark.parametrize(
    ("mark", "settings"),
    [("7.0 0", {}), ("8.0 1", {}), ("7.0 1", {"lift_cgroups": []})],
    ids=["another partition", "another job", "the site refuses"],
)
def test_no_others_are(make_site, slurms, mark, settings):
    with holding(make_site(2, memory="512M", **settings), in_step(slurms[1], mark), 16):
        time.sleep(0.5)
        assert set(limits_of(slurms)) == {64 * MIB}


@pytest.mark.parametrize("end", ["job", "take-over", "daemon", "daemon and holder"])
def test_the_limit_is_put_back(in_cgroup, lifting, work, end):  # noqa: F811
    cgroup = v1_cgroup(work)
    with holding(lifting, in_cgroup, 100) as job:
        wait_for(lambda: limit_of(cgroup) > LIMIT, "the limit to be lifted", 60)
        if end == "daemon and holder":
            lifting.kill()
        elif end != "job":
            lifting.daemons[0].kill()
            lifting.daemons[0].wait()
        if end in ("take-over", "daemon and holder"):
            lifting.start(0)
        if end == "take-over":
            assert job.communicate(timeout=TIMEOUT) == ("", "") and job.returncode == 0
        job.kill()
    wait_for(lambda: limit_of(cgroup) == LIMIT, "the owner's limit", 60)


def test_a_job_that_stays_over_the_owners_limit_is_ended(in_cgroup, lifting, work):  # noqa: F811
    """A debugger keeps it from evicting."""
    cgroup = v1_cgroup(work)
    with holding(lifting, in_cgroup) as job:
        wait_for(lambda: limit_of(cgroup) > LIMIT + 100 * MIB, "the limit to be lifted", 60)
        pids = (cgroup / "cgroup.procs").read_text().split()
        pid = next(filter(is_python, pids))
        debugger = [sys.executable, "-c", DEBUGGER, *os.listdir(f"/proc/{pid}/task")]
        lifting.daemons[0].send_signal(signal.SIGSTOP)  # It would lower the limit at once.
        with start(debugger) as tracing:
            assert tracing.stdout.readline()
            with start([*in_cgroup, *heap(70)]) as other:
                is_ready = other.stdout.readline()
                lifting.daemons[0].send_signal(signal.SIGCONT)
                assert is_ready
                wait_for(lambda: lifting.nodes()[0].get("jobs_failed"), "the job's end", 60)
                assert other.communicate(timeout=TIMEOUT) == ("", "")
        assert "over its memory limit" in job.communicate(timeout=TIMEOUT)[1]
    assert (job.returncode, other.returncode) == (125, 0)
    wait_for(lambda: limit_of(cgroup) == LIMIT, "the owner's limit", 60)
