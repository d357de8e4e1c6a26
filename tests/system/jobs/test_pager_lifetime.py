"""Processes that outlast their job, or everybody who looks after it."""

import os
import signal
import subprocess
import time
from pathlib import Path

import pytest
from harness import proc
from pager_kit import TIMEOUT, is_gone, parent_of, run, run_job, start_job, was_paged

from pagelend.cluster import wait_for

RECVMSG = "47"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1, memory="16M", disk="none")


def stop_while_the_agent_is_at_work(daemon, pid):
    tasks = Path(f"/proc/{pid}/task").iterdir()
    (agent,) = (task for task in tasks if (task / "comm").read_text() == "pagelend\n")
    end = time.monotonic() + TIMEOUT
    while time.monotonic() < end:
        os.kill(daemon, signal.SIGSTOP)
        time.sleep(0.003)
        if (agent / "syscall").read_text().split()[0] not in ("running", RECVMSG):
            return
        os.kill(daemon, signal.SIGCONT)
        time.sleep(0.001)
    pytest.fail("the agent was never seen to wait during a batch")


def test_a_busy_process_dies_with_all_who_watch_it(cluster, scenarios, ordinary_user):
    job, pid = start_job(cluster, [scenarios, "keep_unmapping_after_a_fork"], **ordinary_user)
    child = int(job.stdout.readline().split()[1])
    relay = parent_of(pid)
    daemon = cluster.nodes()[0]["pid"]
    watchers = [job.pid, parent_of(relay), relay, daemon]
    stop_while_the_agent_is_at_work(daemon, pid)
    proc.signal_all(watchers, signal.SIGSTOP, signal.SIGKILL)
    job.wait(TIMEOUT)
    try:
        wait_for(lambda: is_gone(pid) and is_gone(child), "the job to end itself")
    finally:
        proc.signal_all([pid, child], signal.SIGKILL)
    assert "does not hold" not in job.stderr.read()


@pytest.fixture
def left_environment(cluster, work):
    """What sbatch would save."""
    entries = run_job(cluster, work, ["env", "-0"])[0].stdout.split("\0")[:-1]
    wait_for(lambda: cluster.nodes()[0]["jobs"] == 0, "the job to be over")
    return dict(entry.split("=", 1) for entry in entries)


def test_a_small_task_with_a_jobs_environment_grows_after_that_job(cluster):
    """A queue other than Slurm has started it."""
    job, pid = start_job(cluster, ["sh", "-c", "echo ready $$; read line"])
    entries = Path(f"/proc/{pid}/environ").read_text().split("\0")[:-1]
    script = '$| = 1; print "small\\n"; <STDIN>; $n = 20e6; $> = $>; print length("a" x $n)'
    command = ["sh", "-c", f"ulimit -s 8192 && exec perl -e '{script}'"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    task = subprocess.Popen(command, env=dict(entry.split("=", 1) for entry in entries), **pipes)
    assert task.stdout.readline() == "small\n"
    assert "pagelend-agent" in Path(f"/proc/{task.pid}/maps").read_text()
    job.communicate("\n", TIMEOUT)
    wait_for(lambda: cluster.nodes()[0]["jobs"] == 0, "the job to be over")
    assert (task.communicate("\n", TIMEOUT)[0], task.returncode) == ("20000000", 0)


@pytest.mark.parametrize("node", ["running", "dead", "absent"])
def test_a_finished_jobs_environment_is_told_only_in_the_nodes_log(
    cluster, work, left_environment, node
):
    if node == "dead":
        cluster.kill(0)
    if node == "absent":
        left_environment["PAGELEND_RUN_DIR"] = str(work / "nowhere")
    done = run(["sh", "-c", "/bin/echo one; env /bin/echo two; exit 3"], env=left_environment)
    assert (done.returncode, done.stdout) == (3, "one\ntwo\n")
    assert (done.stderr, cluster.log(0).count("is not paged")) == ("", node == "running")


def test_a_new_job_starts_from_a_finished_ones_environment(
    cluster, work, scenarios, left_environment
):
    done, report = run_job(cluster, work, [scenarios, "overflow"], env=left_environment)
    assert (done.returncode, done.stdout) == (0, "passed\n") and was_paged(report)


def test_an_emptied_token_is_put_back(cluster, work, scenarios):
    done, report = run_job(cluster, work, ["env", "PAGELEND_JOB=", scenarios, "overflow"])
    assert (done.returncode, done.stderr) == (0, "") and was_paged(report)
