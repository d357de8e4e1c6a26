"""Slurm's plugin lifts a job's limit again after a step's start, but only for a node that will put
it back."""

import sys

import test_steps_under_lifted_limits as steps
from pager_kit import MIB, is_gone
from test_lifted_limits import limit_of

from pagelend.cluster import holder_of, wait_for

pytestmark, site = steps.pytestmark, steps.site

# Slurm opens the step's output while the limit is its own, and waits for a reader.
SCRIPT = f"""
await() {{ until [ -e $1 ]; do sleep 0.05; done; }}
hold='open("heap", "w"); time.sleep(600)'
pagelend run -- {sys.executable} -c "import time; a = bytes([1]) * (130 << 20); $hold" &
await step
paged=$!
mkfifo out0
(srun --label -o out%n true; touch ran) &
await leave
kill -KILL $paged
await end
"""


def test_the_limit_stays_down_if_the_node_has_gone_during_a_steps_start(site):
    job = site.submit("-w n0 --mem=200M --export=ALL,PAGELEND_SLURM=off", SCRIPT)
    wait_for((site.home / "heap").exists, "the heap", 120)
    (cgroup,) = site.cgroups["memory"].glob(f"n0/*/*/job_{job}")
    wait_for(lambda: limit_of(cgroup) > steps.LIMIT + 100 * MIB, "the lift", 120)
    (site.home / "step").touch()
    wait_for(lambda: limit_of(cgroup) == steps.LIMIT, "Slurm's own limit", 120)
    daemon = site.daemons["pagelend0"]
    holder = holder_of(daemon.pid)
    daemon.terminate()
    daemon.wait(120)
    (site.home / "leave").touch()
    wait_for(lambda: is_gone(holder), "the holder to give up", 200)
    (site.home / "out0").read_text()
    wait_for((site.home / "ran").exists, "the step", 120)
    assert limit_of(cgroup) == steps.LIMIT
    (site.home / "end").touch()
