"""Slurm drains a node whose hook fails, and a job waits for its hooks and its node."""

import json
import os
import signal
import subprocess
from pathlib import Path

import pytest
from heap_job import heap_command, heap_job
from pager_kit import TIMEOUT, run, start_job

from pagelend.cluster import wait_for


@pytest.fixture(params=["killed", "stopped", "misconfigured"])
def troubled(request, make_site):
    """A site whose node cannot answer."""
    site = make_site(1)
    if request.param == "killed":
        site.kill()
    elif request.param == "stopped":
        site.daemons[0].send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, site.daemons[0].pid, os.WSTOPPED)
    else:
        site.config(0).write_text("run_dir = ")
    return site


def test_the_hooks_say_what_is_wrong_and_succeed(program, troubled):
    variables = {"PAGELEND_CONFIG": str(troubled.config(0)), "SLURM_JOB_ID": "7"}
    for hook in ("prolog", "epilog"):
        done = run([program.parents[1] / "share/pagelend/slurm" / hook], env=variables)
        assert (done.returncode, done.stdout) == (0, "") and str(troubled.dir) in done.stderr


def test_a_task_runs_once_and_unpaged(troubled):
    script = "echo ran $PAGELEND_JOB; exit 3"
    done = run(troubled.command(0, "run", "--or-unpaged", "--", "sh", "-c", script))
    assert (done.returncode, done.stdout) == (3, "ran\n")
    assert "this job runs unpaged" in done.stderr


def test_a_job_does_not_wait_for_ever_for_a_paused_node(make_site):
    site = make_site(1, restart_wait="1s")
    site.daemons[0].send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, site.daemons[0].pid, os.WSTOPPED)
    done = run(["timeout", "60", *site.job(0, ["echo", "ran"])])
    assert (done.returncode, done.stdout) == (125, "") and "does not answer" in done.stderr


def test_a_job_that_runs_unpaged_leaves_no_earlier_jobs_report(make_site, work):
    site = make_site(1, started=False)
    report = work / "report.json"
    report.write_text('{"exit_status": 0}')
    done = run(site.command(0, "run", "--or-unpaged", "--report", report, "--", "false"))
    assert done.returncode == 1
    assert json.loads(report.read_text()) == {"notes": [done.stderr.split(": ", 1)[1].strip()]}

    done = run(site.command(0, "run", "--or-unpaged", "--report", work / "no/such", "--", "true"))
    assert done.returncode == 125 and "cannot write" in done.stderr


@pytest.mark.parametrize("reason", ["the node has jobs", "it borrows"])
def test_a_task_waits_for_the_next_daemon(make_site, work, reason):
    site = make_site(1)
    other, _ = start_job(site, ["sh", "-c", "echo ready $$; read line"])
    grant = (
        {"SLURM_JOB_ID": "7", "PAGELEND_SLURM_GRANT": "7:100M"} if reason == "it borrows" else {}
    )
    if grant:
        other.communicate("\n", TIMEOUT)
    site.daemons[0].terminate()
    site.daemons[0].wait(TIMEOUT)
    command = site.command(0, "run", "--or-unpaged", "--", "printenv", "PAGELEND_JOB")
    with other, subprocess.Popen(command, env=os.environ | grant, stdout=subprocess.PIPE) as task:
        with pytest.raises(subprocess.TimeoutExpired):
            task.wait(2)
        site.start(0)
        assert len(task.communicate(timeout=TIMEOUT)[0].strip()) == 32


@pytest.mark.parametrize(
    ("variables", "slurm_id", "is_licensed"),
    [
        ({"SLURM_STEP_ID": "2", "PAGELEND_SLURM_GRANT": "7:10M"}, "7.2", True),
        ({"SLURM_STEP_ID": "-5", "PAGELEND_SLURM_GRANT": "7:10M"}, "7", True),
        ({"PAGELEND_SLURM_GRANT": "7:0M"}, "7", False),
    ],
)
def test_what_the_node_knows_of_a_task(make_site, variables, slurm_id, is_licensed):
    """Slurm 26.05 gives a batch script the step -5."""
    site = make_site(1)
    with heap_job(site.job(0, heap_command(8)), env={"SLURM_JOB_ID": "7", **variables}):
        node = wait_for(lambda: next((it for it in site.nodes() if it["up"]), None), "a status")
    assert (node["job_list"][0]["slurm_id"], node["licensed_bytes"] > 0) == (slurm_id, is_licensed)


def test_a_job_inside_a_task_has_its_limit_without_its_variables(make_site):
    site = make_site(1)
    inner = ["env", "-i", *site.command(0, "run", "--report", "/dev/stdout", "--", "true")]
    done = run(site.job(0, inner), env={"SLURM_JOB_ID": "7", "PAGELEND_SLURM_BORROW": "8M"})
    assert json.loads(done.stdout)["borrow_limit_bytes"] == 8 << 20


def test_a_child_that_is_given_another_jobs_variables_stays_in_its_own(make_site):
    """The proxies of MPI give their ranks the environment of the batch script."""
    script = f"printenv PAGELEND_JOB; PAGELEND_JOB={'1' * 32} printenv PAGELEND_JOB"
    done = run(make_site(1).job(0, ["sh", "-c", script]))
    own, childs = done.stdout.splitlines()
    assert (childs, done.stderr) == (own, "")


@pytest.mark.parametrize(("size", "megabytes"), [("1.50G", 1536), ("2T", 2 << 20)])
def test_the_prolog_reads_each_unit_of_the_controller(work, size, megabytes):
    fakes = {"squeue": f"'7|1|{megabytes}M|cpu=1,mem={size},node=1|'", "pagelend": '"$@"'}
    for name, words in fakes.items():
        (work / name).write_text(f"#!/bin/sh\necho {words}\n")
        (work / name).chmod(0o755)
    script = (Path(__file__).parents[3] / "packaging/slurm/prolog.in").read_text()
    variables = {"SLURM_JOB_ID": "7", "PATH": f"{work}:{os.environ['PATH']}"}
    done = run(["sh", "-c", script.replace("@bindir@", str(work))], env=variables)
    assert done.stdout == f"expect slurm-7 --memory {megabytes}M\n"
