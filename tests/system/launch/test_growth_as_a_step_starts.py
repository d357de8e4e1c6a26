"""A job whose shared memory grows is not killed because one of its steps starts."""

import fcntl
import os
import signal
import sys

import pytest
import test_steps_under_lifted_limits as steps
from pager_kit import MIB
from test_lifted_limits import limit_of

from pagelend.cluster import wait_for

pytestmark, site = steps.pytestmark, steps.site

# The script itself is not paged, so it goes on while the daemon is stopped.
SCRIPT = f"""
await() {{ until [ -e $1 ]; do sleep 0.05; done; }}
hold='open(sys.argv[1], "w"); time.sleep(600)'
share='import mmap, sys, time; a = mmap.mmap(-1, 90 << 20); a[::4096] = bytes(90 << 8)'
pagelend run -- {sys.executable} -c "import sys, time; a = bytes([1]) * (130 << 20); $hold" heap &
await grow
%s
{sys.executable} -c "$share; $hold" grown &
await end
"""
# Slurm opens this step's output while the limit is its own, and waits for a reader.
SLOW_STEP = "mkfifo out0; srun --label -o out%n true & await lowered"
KILLS = pytest.mark.open_bug("new-step-gets-its-job-killed", "the kernel has killed")


@pytest.mark.parametrize(
    "step",
    [
        pytest.param("", id="none"),
        pytest.param("srun touch ran & await ran", id="srun"),
        pytest.param(SLOW_STEP, id="during_the_start", marks=KILLS),
    ],
)
def test_shared_memory_grows_before_the_node_has_made_room(site, step):
    job = site.submit("-w n0 --mem=200M --export=ALL,PAGELEND_SLURM=off", SCRIPT % step)
    wait_for((site.home / "heap").exists, "the heap", 120)
    (cgroup,) = site.cgroups["memory"].glob(f"n0/*/*/job_{job}")
    both = [cgroup, cgroup / "step_batch"]
    wait_for(lambda: min(map(limit_of, both)) > steps.LIMIT + 100 * MIB, "lifted limits", 120)

    def has_killed():
        counts = both[1].rglob("memory.oom_control")
        return any("oom_kill 0" not in each.read_text() for each in counts)

    daemon = site.daemons["pagelend0"].pid
    try:
        # A step would wait for a daemon that was stopped with this lock.
        with open(cgroup / "memory.force_empty", "w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            os.kill(daemon, signal.SIGSTOP)  # It would leave only 50 ms for the race.
            os.waitid(os.P_PID, daemon, os.WSTOPPED)
        (site.home / "grow").touch()
        if step == SLOW_STEP:
            wait_for(lambda: limit_of(cgroup) == steps.LIMIT, "Slurm's own limit", 120)
            (site.home / "lowered").touch()
        wait_for(lambda: (site.home / "grown").exists() or has_killed(), "the growth", 120)
        assert not has_killed(), "the kernel has killed a process"
    finally:
        os.kill(daemon, signal.SIGCONT)
        (site.home / "end").touch()
