"""Slurm writes a job's limit anew as each step starts, and fails the step if the kernel refuses."""

import os
import signal
import sys
import time
from pathlib import Path

import pytest
from pager_kit import MIB
from test_lifted_limits import limit_of, pytestmark as needs_v1
from test_slurm import needs_slurm

from pagelend.cluster import wait_for

pytestmark = [needs_slurm, needs_v1]

LIMIT = 200 * MIB
# The script itself is not paged, so it goes on while the daemon is stopped.
SCRIPT = f"""
await() {{ until [ -e $1 ]; do sleep 0.05; done; }}
hold='open(sys.argv[1], "w"); time.sleep(600)'
pagelend run -- {sys.executable} -c "import sys, time; a = bytes([1]) * (130 << 20); $hold" heap &
await grow
{sys.executable} -c "import sys, time; a = bytes([1]) * (90 << 20); $hold" grown &
await grown
srun touch ran
await end
"""


@pytest.fixture
def site(program, work, monkeypatch):
    """With Slurm's own cgroups."""
    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "bugs/kits")
    monkeypatch.setattr("slurm_kit.PAGELEND", program)
    monkeypatch.chdir(work)
    with sys.modules["slurm_kit"].Site(nodes=2, megabytes=LIMIT // MIB, memory="400M") as site:
        yield site


def test_a_step_starts_while_its_job_uses_the_lifted_part(site):
    job = site.submit("-w n0 --mem=200M --export=ALL,PAGELEND_SLURM=off", SCRIPT)
    wait_for((site.home / "heap").exists, "the heap", 120)
    (cgroup,) = site.cgroups["memory"].glob(f"n0/*/*/job_{job}")
    both = [cgroup, cgroup / "step_batch"]
    wait_for(lambda: min(map(limit_of, both)) > LIMIT + 100 * MIB, "the limits to be lifted", 120)
    daemon = site.daemons["pagelend0"].pid
    os.kill(daemon, signal.SIGSTOP)  # It would make room at once.
    try:
        os.waitid(os.P_PID, daemon, os.WSTOPPED)
        (site.home / "grow").touch()
        log = site.dir / "n0.log"
        wait_for(lambda: f"StepId={job}.0 " in log.read_text(), "the step's launch", 120)
        assert limit_of(cgroup, "memory.usage_in_bytes") > LIMIT
        time.sleep(1.5)
    finally:
        os.kill(daemon, signal.SIGCONT)
    ran = site.home / "ran"
    wait_for(lambda: ran.exists() or "launch failed" in site.output(job), "the step", 150)
    assert ran.exists(), f"the step has not run: {site.output(job)}"
    wait_for(lambda: limit_of(cgroup) > LIMIT, "the limit to be lifted again", 120)
    (site.home / "end").touch()
