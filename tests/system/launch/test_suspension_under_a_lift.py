"""Slurm suspends a job by freezing its cgroup, where nothing can be evicted until it is resumed."""

import contextlib
import os
import signal
import sys

import test_steps_under_lifted_limits as steps
from pager_kit import MIB
from test_lifted_limits import limit_of

from pagelend.cluster import wait_for

pytestmark, site = steps.pytestmark, steps.site

# The node takes a process for frozen after 5 s, and a cgroup for stuck after as long.
SUSPENSION_SECONDS = 12
# The script itself is not paged, so it goes on while the daemon is stopped.
SCRIPT = f"""
await() {{ until [ -e $1 ]; do sleep 0.05; done; }}
heap='a = [os.urandom(1 << 20) for _ in range(220)]; open("heap", "w")
while not os.path.exists("end"): [each[::4096] for each in a]'
share='a = mmap.mmap(-1, 70 << 20); a[::4096] = bytes(70 << 8); open("grown", "w"); time.sleep(600)'
pagelend run -- {sys.executable} -c "import os; $heap" &
paged=$!
await grow
{sys.executable} -c "import mmap, time; $share" &
wait $paged
"""


class Job:
    def __init__(self, site):
        self.site = site
        self.id = site.submit("-w n0 --mem=200M --export=ALL,PAGELEND_SLURM=off", SCRIPT)
        wait_for((site.home / "heap").exists, "the heap", 120)
        (self.memory,) = site.cgroups["memory"].glob(f"n0/*/*/job_{self.id}/step_batch")
        (self.freezer,) = site.cgroups["freezer"].glob(f"n0/*/*/job_{self.id}/step_batch")
        wait_for(self.is_lifted, "lifted limits", 120)

    def is_lifted(self):
        return min(map(limit_of, [self.memory, self.memory.parent])) > steps.LIMIT + 100 * MIB

    def control(self, verb, state):
        assert self.site.admin(f"scontrol {verb} {self.id}").status == 0
        wait_for(lambda: (self.freezer / "freezer.state").read_text().strip() == state, state, 120)

    @contextlib.contextmanager
    def without_room(self):
        """The daemon would leave only a moment for the race."""
        daemon = self.site.daemons["pagelend0"].pid
        os.kill(daemon, signal.SIGSTOP)
        try:
            os.waitid(os.P_PID, daemon, os.WSTOPPED)
            yield
        finally:
            os.kill(daemon, signal.SIGCONT)

    def has_lost_a_process(self):
        counts = self.memory.rglob("memory.oom_control")
        return any("oom_kill 0" not in each.read_text() for each in counts)

    def grow(self):
        (self.site.home / "grow").touch()
        grown = self.site.home / "grown"
        wait_for(lambda: grown.exists() or self.has_lost_a_process(), "the growth", 120)
        assert grown.exists() and not self.has_lost_a_process(), "the kernel has killed a process"

    def finish(self):
        (self.site.home / "end").touch()
        assert self.site.finish(self.id, 200) == "COMPLETED", self.site.output(self.id)


def wait_at_most(condition):
    with contextlib.suppress(TimeoutError):
        wait_for(condition, "the node to give up", SUSPENSION_SECONDS)


def test_a_job_grows_before_the_node_has_made_room(site):
    job = Job(site)
    with job.without_room():
        job.grow()
    job.finish()


def test_it_does_so_just_after_it_is_resumed(site):
    job = Job(site)
    job.control("suspend", "FROZEN")
    wait_at_most(lambda: not job.is_lifted())
    with job.without_room():
        job.control("resume", "THAWED")
        job.grow()
    job.finish()


def test_it_does_so_just_before_it_is_suspended(site):
    job = Job(site)
    with job.without_room():
        job.grow()
        job.control("suspend", "FROZEN")
    wait_at_most(lambda: '"jobs_failed":1' in site.admin("pagelend status --json").output)
    assert site.admin(f"scontrol resume {job.id}").status == 0
    job.finish()
