"""Jobs that swap, in cgroups of v2 that Slurm or systemd manages."""

import contextlib
import json
import os
import signal
import subprocess
from pathlib import Path

import pytest
from guest import AS_NOBODY, MB, attempt, needs_the_agent, shell
from heap_job import heap_job
from swap_kit import CGROUPS, NODE_MB, finish, hold, kilobytes, status, swap

from pagelend.cluster import wait_for

SAYS_ITS_SIGNALS = "trap 'echo term' TERM; echo ready $$; while :; do sleep 1; done"


def cgroup_of(pid):
    return CGROUPS / Path(f"/proc/{pid}/cgroup").read_text().strip().removeprefix("0::/")


def processes_in(cgroup):
    return [int(pid) for pid in (cgroup / "cgroup.procs").read_text().split()]


def is_gone(pid):
    return not Path(f"/proc/{pid}").exists()


def inside(cgroup):
    """How to start a job of nobody's there."""
    enter = f'echo 0 >{cgroup}/cgroup.procs && exec {AS_NOBODY} "$@"'
    return {"prefix": ["sh", "-c", enter, "sh"], "user": 0}


@pytest.fixture
def tasks():
    """Two cgroups as Slurm makes them for tasks, below that of their step."""
    step = CGROUPS / "step"
    shell(f"mkdir -p {step}/task_{{0,1}}; echo +memory >{step}/cgroup.subtree_control")
    yield [step / "task_0", step / "task_1"]
    (step / "cgroup.kill").write_text("1")
    wait_for(lambda: attempt(f"rmdir {step}/task_* {step}").returncode == 0, "the step's end")


def test_slurm_finds_signals_and_kills_every_process(swapping, tasks):
    command = swapping.job(0, ["busybox", "sh", "-c", SAYS_ITS_SIGNALS])
    command.insert(2, "--swap")
    with heap_job([*inside(tasks[0])["prefix"], *command]) as job:
        assert status(swapping)["jobs"] == 1
        assert {job.process.pid, job.pid} < set(processes_in(tasks[0]))
        for number in (signal.SIGTERM, signal.SIGKILL):
            for pid in processes_in(tasks[0]):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, number)
            assert job.process.stdout.readline() == ("term\n" if number == signal.SIGTERM else "")
    wait_for(lambda: (tasks[0] / "memory.high").read_text() == "max\n", "the task's own limit")


def test_jobs_in_one_task_are_held_together_and_ended_alone(swapping, work, tasks):
    (tasks[0] / "memory.high").write_text("1G")
    how = inside(tasks[0])
    with subprocess.Popen([*how["prefix"], "cat"], stdin=subprocess.PIPE) as bystander:
        with hold(swapping, work, "holder_static", "heap", 20, **how) as first:
            with hold(swapping, work, "holder_static", "heap", 20, **how) as second:
                second.check()
                assert NODE_MB * MB / 2 < int((tasks[0] / "memory.high").read_text()) < NODE_MB * MB
            first.check()
            assert kilobytes(first.pid, "status", "VmRSS") < NODE_MB << 10
            swap(swapping, "off", "--force")
            assert "turned off" in finish(first, work)[0]["error"]
        assert bystander.poll() is None
    assert (tasks[0] / "memory.high").read_text() == f"{1 << 30}\n"


def test_the_tasks_of_a_step_divide_a_limit_that_is_set_later(start_cluster, work, tasks):
    cluster = start_cluster(1, "300M")
    swap(cluster, "on")

    def shares():
        files = (file for task in tasks for file in task.rglob("memory.high"))
        return sum(int(text) for file in files if (text := file.read_text()) != "max\n")

    with contextlib.ExitStack() as jobs:
        for task in tasks:
            jobs.enter_context(hold(cluster, work, "holder_static", "heap", 1, **inside(task)))
        assert shares() > 200 * MB
        (tasks[0].parent / "memory.max").write_text("100M")
        wait_for(lambda: 50 * MB < shares() < 100 * MB, "the shares to fit the step")


@pytest.fixture
def service(swapping, work):
    """A unit like ssh's, from which a user has started a job. Gives the job's shell."""
    unit = Path("/run/systemd/system/logins.service")
    (work / "job").write_text(SAYS_ITS_SIGNALS)
    run = " ".join(swapping.job(0, ["busybox", "sh", "job"])).replace(" run ", " run --swap ")
    (work / "serve").write_text(f"[ -e said ] || {AS_NOBODY} {run} >said &\nexec sleep 1d\n")
    settings = f"WorkingDirectory={work}\nExecStart=/bin/sh serve\nExecReload=true\n"
    unit.write_text(f"[Service]\nType=exec\nKillMode=process\n{settings}")
    shell("systemctl daemon-reload; systemctl start logins")
    wait_for(lambda: (work / "said").exists() and (work / "said").read_text(), "the job", 100)
    assert status(swapping)["jobs"] == 1
    yield int((work / "said").read_text().split()[1])
    attempt("systemctl kill -s KILL logins; systemctl stop logins; systemctl reset-failed")
    unit.unlink()


def test_the_unit_that_started_a_job_restarts(service):
    shell("systemctl reload logins; systemctl restart logins; systemctl is-active logins")
    assert not is_gone(service)


def test_the_unit_that_started_a_job_signals_and_kills_it(service, work):
    attempt("systemctl kill -s TERM logins")
    wait_for(lambda: "term" in (work / "said").read_text(), "the signal")
    attempt("systemctl kill -s KILL logins")
    wait_for(lambda: is_gone(service), "the job's end")
    assert (work / "said").read_text().count("term") == 1


@pytest.mark.parametrize("limit", ["infinity", "500M"], ids=["own cgroup", "the scope's"])
def test_a_reload_of_systemd_gives_a_job_no_more(swapping, work, limit):
    scope = ["systemd-run", "--quiet", "--scope", "-p", f"MemoryMax={limit}"]
    with hold(swapping, work, "holder_static", "heap", 20, prefix=scope, user=0) as job:
        shell("systemctl daemon-reload")
        account = cgroup_of(job.pid)
        wait_for((account / "memory.current").exists, "the memory controller")
        counts = (account / name for name in ("memory.current", "memory.swap.current"))
        assert sum(int(count.read_text()) for count in counts) > 16 * MB
        job.check()
        assert kilobytes(job.pid, "status", "VmRSS") < 19 << 10


@pytest.mark.parametrize("limit", ["CPUQuota=300%", "DevicePolicy=closed", "MemoryMax=500M"])
def test_a_job_leaves_no_limit_behind(swapping, work, limit):
    scope = ["systemd-run", "--quiet", "--scope", "-p", limit]
    with hold(swapping, work, "holder_static", "heap", 1, prefix=scope, user=0) as job:
        assert cgroup_of(job.pid).suffix == ".scope"


@pytest.mark.parametrize("why", ["other users' processes", "no memory controller"])
def test_a_job_that_has_no_safe_place_is_refused_or_runs_unpaged(swapping, tasks, why):
    if why == "no memory controller":
        (tasks[0].parent / "cgroup.subtree_control").write_text("-memory")
    run = " ".join(swapping.job(0, ["busybox", "echo", "ran"])).replace(" run ", " run --swap ")
    in_task = f"echo 0 >{tasks[0]}/cgroup.procs; {AS_NOBODY} {run}; exit"
    done = attempt(in_task)
    assert (done.returncode, done.stdout) == (125, "") and why in done.stderr
    done = attempt(in_task.replace(" run ", " run --or-unpaged "))
    assert (done.returncode, done.stdout) == (0, "ran\n") and "runs unpaged" in done.stderr


@needs_the_agent
def test_a_job_with_the_agent_keeps_its_share_beside_one_that_swaps(start_cluster, work):
    cluster = start_cluster(2, "64M")
    swap(cluster, "on")
    other = work / "other"  # For a report of its own.
    shell(f"mkdir -m 1777 {other}")
    with hold(cluster, work, "holder", "heap", 16) as small:
        with hold(cluster, other, "holder_static", "heap", 70) as large:
            assert int((cgroup_of(large.pid).parent / "memory.high").read_text()) > 24 * MB
            large.check()
        small.process.communicate(timeout=100)
    report = json.loads((work / "report").read_text())
    assert (report["way"], sum(report["evictions"].values())) == ("agent", 0)
