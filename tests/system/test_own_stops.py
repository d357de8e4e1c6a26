"""A shell takes its terminal back only when it sees its own child stop."""

import os
import shlex
import signal
import subprocess

import pytest
import test_pager_signals as signals
from pager_kit import TIMEOUT, parent_of, start_job

from pagelend.cluster import wait_for

shell = signals.shell


def is_stopped(pid):
    with open(f"/proc/{pid}/stat") as stat:
        return ") T " in stat.read()


@pytest.mark.parametrize("is_job", [False, True])
def test_the_parent_hears_that_the_command_has_stopped_itself(cluster, is_job):
    command = ["sh", "-c", "echo $$; kill -STOP $$; echo continued"]
    words = cluster.job(0, command) if is_job else command
    with subprocess.Popen(words, stdout=subprocess.PIPE, text=True, process_group=0) as child:
        try:
            pid = int(child.stdout.readline())
            wait_for(lambda: is_stopped(pid), "the command to stop")
            look = (os.P_PID, child.pid, os.WSTOPPED | os.WNOHANG)
            wait_for(lambda: os.waitid(*look), "the parent to hear of the stop", 30)
            os.killpg(child.pid, signal.SIGCONT)
            assert child.communicate(timeout=60)[0] == "continued\n"
        finally:
            child.kill()


@pytest.fixture
def stopped(cluster):
    """`pagelend run` and its command, once the parent has heard of the command's stop."""
    command = ["sh", "-c", "echo ready $$; kill -STOP $$; exit 7"]
    job, pid = start_job(cluster, command, process_group=0)
    try:
        look = (os.P_PID, job.pid, os.WSTOPPED | os.WNOHANG)
        wait_for(lambda: os.waitid(*look), "the parent to hear of the stop", 30)
        yield job, pid
    finally:
        job.kill()
        job.communicate(timeout=TIMEOUT)


@pytest.mark.parametrize(
    ("target", "number", "status"),
    [
        ("run", signal.SIGCONT, 7),
        ("command", signal.SIGCONT, 7),
        ("command", signal.SIGKILL, -signal.SIGKILL),
        ("relay", signal.SIGKILL, 125),
        ("keeper", signal.SIGKILL, 125),
    ],
)
def test_pagelend_run_stays_stopped_no_longer_than_its_command(stopped, target, number, status):
    job, pid = stopped
    relay = parent_of(pid)
    pids = {"run": job.pid, "command": pid, "relay": relay, "keeper": parent_of(relay)}
    os.kill(pids[target], number)
    assert job.wait(TIMEOUT) == status


def test_a_command_that_catches_the_stop_goes_on(cluster):
    script = "trap 'exit 7' TSTP; echo ready $$; while :; do sleep 0.05; done"
    job, _ = start_job(cluster, ["sh", "-c", script], process_group=0)
    try:
        job.send_signal(signal.SIGTSTP)
        assert os.waitid(os.P_PID, job.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT).si_status == 7
    finally:
        job.kill()
        job.communicate(timeout=TIMEOUT)


def test_a_stop_that_is_passed_on_after_the_groups_sigcont_is_taken_back(cluster):
    """Each process gets what it would of a SIGTSTP to the group, and a SIGCONT just after it."""
    job, pid = start_job(cluster, ["sh", "-c", "echo ready $$; read line; exit 7"], process_group=0)
    try:
        for each in pid, parent_of(pid):
            os.kill(each, signal.SIGCONT)
        job.send_signal(signal.SIGTSTP)
        wait_for(lambda: is_stopped(pid) and is_stopped(job.pid), "the stop", 30)
        job.send_signal(signal.SIGCONT)
        wait_for(lambda: not is_stopped(pid), "the command to go on", 30)
        job.communicate("\n", timeout=TIMEOUT)
        assert job.returncode == 7
    finally:
        job.kill()


def test_a_shell_in_a_job_can_suspend_itself(cluster, shell):
    shell(f"PS1=in'ner>' {shlex.join(map(str, cluster.job(0, ['bash', '--norc'])))}\n", "inner>")
    shell("suspend\n", "ask>")
    shell("fg\n", "inner>")
    shell("exit 7\n", "ask>")
    shell("echo status $?\n", "status 7")
