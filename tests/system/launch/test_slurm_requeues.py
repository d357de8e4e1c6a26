"""Which jobs pagelend has Slurm run again, when something else goes on at their end."""

import contextlib
import os
import signal

import pytest
from pager_kit import is_gone
from test_slurm import needs_slurm

from pagelend.cluster import wait_for
from pagelend.slurm import Slurm

pytestmark = needs_slurm

SCRIPT = "trap 'echo tidying; sleep 600' TERM; echo started; sleep 600 & wait; sleep 600 & wait"


@pytest.fixture
def slurm(make_site, work):
    with Slurm(make_site(1, restart_wait="0"), work, more="KillWait=300") as slurm:
        slurm.set_plugin("requeue=1")
        slurm.start()
        slurm.callback(slurm.site.kill)
        yield slurm


def await_output(slurm, job, text, seconds=120):
    path = slurm.work / f"slurm-{job}.out"
    wait_for(lambda: path.exists() and text in path.read_text(), repr(text), seconds)


def start_job(slurm):
    job = slurm.submit("--mem=200M", "--open-mode=append", "--wrap", SCRIPT)
    await_output(slurm, job, "started")
    return job


def restarts_after_its_end(slurm, job):
    def has_ended():
        is_over = slurm.show(job, "State") in ("CANCELLED", "FAILED")
        return is_over or slurm.show(job, "RestartCnt") == "1"

    wait_for(has_ended, "the job's end", 240)
    wait_for(lambda: slurm.show(job, "State") != "COMPLETING", "the epilog", 240)
    return int(slurm.show(job, "RestartCnt"))


def test_a_job_that_has_lost_its_daemon_is_requeued(slurm):
    job = start_job(slurm)
    slurm.site.daemons[0].kill()
    assert restarts_after_its_end(slurm, job) == 1


def test_but_not_if_it_has_been_cancelled(slurm):
    job = start_job(slurm)
    assert slurm.call("scancel", job).returncode == 0
    await_output(slurm, job, "tidying")
    slurm.site.daemons[0].kill()
    restarts = restarts_after_its_end(slurm, job)
    assert restarts == 0, "the cancelled job will run again"


def test_it_is_requeued_when_the_controller_is_back(slurm):
    job = start_job(slurm)
    controller = int((slurm.dir / "slurmctld.pid").read_text())
    os.kill(controller, signal.SIGTERM)
    wait_for(lambda: is_gone(controller), "the controller's end", 120)
    slurm.site.daemons[0].kill()
    await_output(slurm, job, "asking Slurm to requeue")
    # The end of scontrol's complaint, which need not be shown.
    with contextlib.suppress(TimeoutError):
        await_output(slurm, job, f" for job {job}", 30)
    slurm.start_daemon("slurmctld", "-D")
    restarts = restarts_after_its_end(slurm, job)
    assert restarts == 1, "the job was not requeued"
