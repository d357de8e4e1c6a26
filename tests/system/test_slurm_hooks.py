"""Slurm drains a node whose hook fails, and a job waits for its hooks and its node."""

import json
import os
import signal

import pytest
from pager_kit import run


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


def test_a_job_that_runs_unpaged_leaves_no_earlier_jobs_report(make_site, work):
    site = make_site(1, started=False)
    report = work / "report.json"
    report.write_text('{"exit_status": 0}')
    done = run(site.command(0, "run", "--or-unpaged", "--report", report, "--", "false"))
    assert done.returncode == 1
    assert json.loads(report.read_text()) == {"notes": [done.stderr.split(": ", 1)[1].strip()]}

    done = run(site.command(0, "run", "--or-unpaged", "--report", work / "no/such", "--", "true"))
    assert done.returncode == 125 and "cannot write" in done.stderr
