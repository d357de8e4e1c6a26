"""A node counts at most half of its memory for frozen jobs, but all must keep lifted limits."""

import sys
import time
from pathlib import Path

import pytest
import test_suspension_under_a_lift as suspension

from pagelend.cluster import wait_for

pytestmark = suspension.pytestmark


@pytest.fixture
def site(program, work, monkeypatch):
    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "bugs/kits")
    monkeypatch.setattr("slurm_kit.PAGELEND", program)
    monkeypatch.chdir(work)
    with sys.modules["slurm_kit"].Site(nodes=2, megabytes=400, memory="400M") as site:
        yield site


def test_the_second_job_grows_just_after_it_is_resumed(site):
    options = "-w n0 --mem=200M --export=ALL,PAGELEND_SLURM=off"
    first = site.submit(options, "mkdir first; cd first" + suspension.SCRIPT)
    wait_for((site.home / "first/heap").exists, "the first job's heap", 120)
    job = suspension.Job(site)
    assert site.admin(f"scontrol suspend {first}").status == 0
    time.sleep(2)  # So the node finds that one frozen first.
    job.control("suspend", "FROZEN")
    suspension.wait_at_most(lambda: not job.is_lifted())
    time.sleep(3)  # A lift falls slowly.
    with job.without_room():
        job.control("resume", "THAWED")
        job.grow()
    job.finish()
