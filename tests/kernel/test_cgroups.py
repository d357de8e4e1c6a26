"""Jobs under a limit of cgroup v2, as Slurm and systemd set one."""

import json
import subprocess
from pathlib import Path

import pytest
from guest import AS_NOBODY, BUILD, attempt, needs_the_agent, shell
from heap_job import heap_job

from pagelend.cluster import wait_for

pytestmark = needs_the_agent


@pytest.mark.parametrize("own_cgroups", [False, True], ids=["in one cgroup", "in cgroups below it"])
def test_two_jobs_share_one_limit(start_cluster, work, own_cgroups):
    """Each alone is larger than the limit, and the node has room for both."""
    cluster = start_cluster(1, "400M")
    shell(f"head -c 130M /dev/urandom >{work}/input")
    # Each holds its input until the other has its own too.
    run = " ".join(cluster.job(0, ["dd", "bs=130M", "iflag=fullblock", "status=none"]))
    limited = f"/sys/fs/cgroup/{work.name}"
    output = shell(
        f"""
        echo +memory >/sys/fs/cgroup/cgroup.subtree_control
        mkdir {limited}; echo 120M >{limited}/memory.max
        {f'echo +memory >{limited}/cgroup.subtree_control' if own_cgroups else ''}
        job() {{
            group={limited}{'/$1' if own_cgroups else ''}
            mkdir -p $group; echo 0 >$group/cgroup.procs; exec {AS_NOBODY} {run}
        }}
        cmp <(job a <{work}/input) <(job b <{work}/input | tee {work}/output) || echo differ
        cmp {work}/input {work}/output || true
        grep -w oom_kill {limited}/memory.events
        """
    )
    assert output == "oom_kill 0\n"
    assert (work / "output").stat().st_size == (work / "input").stat().st_size


@pytest.fixture
def limited(work):
    cgroup = Path("/sys/fs/cgroup") / work.name
    shell(f"mkdir {cgroup}; echo 120M >{cgroup}/memory.max")
    yield cgroup
    assert "oom_kill 0" in (cgroup / "memory.events").read_text().splitlines()
    wait_for(lambda: (cgroup / "memory.high").read_text() == "max\n", "the cgroup's own limit")


def holder_in(cgroup, cluster, megabytes):
    enter = ["sh", "-c", f'echo 0 >{cgroup}/cgroup.procs && exec "$@"', "sh"]
    return heap_job([*enter, *cluster.job(0, [BUILD / "job_holder", "heap", str(megabytes)])])


def test_a_program_waits_until_the_job_has_made_room(start_cluster, limited):
    """The node is paused, and so as late as it can be."""
    cluster = start_cluster(1, "400M")
    take = f"echo 0 >{limited}/cgroup.procs; head -c 60M /dev/zero >/dev/shm/{limited.name}"
    with holder_in(limited, cluster, 130) as job:
        daemon = cluster.nodes()[0]["pid"]
        done = attempt(f"kill -STOP {daemon}; ({take}) & sleep 4; kill -CONT {daemon}; wait $!")
        shell(f"rm /dev/shm/{limited.name}")
        assert done.returncode == 0
        job.check()


def test_a_program_that_fits_only_just_is_not_held_back_for_ever(start_cluster, limited):
    take = f"echo 0 >{limited}/cgroup.procs; head -c 112M /dev/zero >/dev/shm/{limited.name}"
    with holder_in(limited, start_cluster(1, "400M"), 2):
        wait_for(lambda: (limited / "memory.high").read_text() != "max\n", "the brake")
        shell(f"({take}); grep -qx max {limited}/memory.high; rm /dev/shm/{limited.name}")


def test_a_job_that_is_killed_between_two_daemons_leaves_no_brake(start_cluster, limited):
    cluster = start_cluster(1, "400M")
    enter = ["sh", "-c", f'echo 0 >{limited}/cgroup.procs && exec "$@"', "sh"]
    with subprocess.Popen([*enter, *cluster.job(0, ["sleep", "600"])]) as job:
        try:
            wait_for(lambda: (limited / "memory.high").read_text() != "max\n", "the brake", 120)
            cluster.kill_daemon(0)
        finally:
            job.kill()
    wait_for(lambda: (limited / "memory.high").read_text() == "max\n", "the brake to go", 120)


PROBER = """
import random
heap = bytearray(random.randbytes(1 << 20)) * 24
for _ in range(6000):
    heap[random.randrange(len(heap))]
"""


@pytest.mark.parametrize("most", ["max", "20"])
def test_scouts_take_none_of_a_jobs_last_tasks(start_cluster, work, most):
    cluster, cgroup = start_cluster(2, "128M"), Path("/sys/fs/cgroup") / work.name
    (work / "prober.py").write_text(PROBER)
    job = cluster.job(0, ["python3", work / "prober.py"], work / "report")
    job[2:2] = ["--memory", "12M"]
    shell(
        f"""
        echo +pids >/sys/fs/cgroup/cgroup.subtree_control
        mkdir {cgroup}; echo {most} >{cgroup}/pids.max
        (echo 0 >{cgroup}/cgroup.procs; exec {" ".join(job)})
        """
    )
    scout_us = json.loads((work / "report").read_text())["run_ahead"]["scout_us"]
    assert (scout_us > 0) == (most == "max")
