"""A shell takes its terminal back only when it sees its own child stop."""

import contextlib
import os
import re
import resource
import shlex
import signal
import subprocess
import time
from pathlib import Path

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


def await_notice(job):
    """The relay has told `pagelend run`, which had stopped already, of the command's stop."""

    def has_it():
        (line,) = re.findall(r"ShdPnd:\t(\w+)", Path(f"/proc/{job.pid}/status").read_text())
        return int(line, 16) >> (signal.SIGRTMAX - 1) & 1

    wait_for(has_it, "the relay's notice", 30)


@contextlib.contextmanager
def reader(cluster, command=("sh", "-c", "echo ready $$; read line; exit 7"), **options):
    """A job whose `pagelend run` has been sent SIGTSTP, and has stopped."""
    job, pid = start_job(cluster, command, process_group=0, **options)
    try:
        job.send_signal(signal.SIGTSTP)
        wait_for(lambda: is_stopped(job.pid), "the stop", 30)
        yield job, pid
    finally:
        job.kill()


def test_a_job_goes_on_whose_user_can_queue_no_signal(cluster):
    def limit():
        resource.setrlimit(resource.RLIMIT_SIGPENDING, (0, 0))

    with reader(cluster, preexec_fn=limit) as (job, _):
        time.sleep(1)  # The relay tells of the stop meanwhile, if it can.
        job.send_signal(signal.SIGCONT)
        time.sleep(0.5)
        job.communicate("\n", timeout=TIMEOUT)
        assert job.returncode == 7


def test_the_relay_does_not_repeat_a_sigcont_that_it_has_passed_on(cluster):
    """Its own would undo a later stop, or swallow the SIGCONT after that."""
    with reader(cluster) as (job, _):
        await_notice(job)
        job.send_signal(signal.SIGCONT)
        time.sleep(0.01)  # The relay waits 20 ms for a copy.
        job.send_signal(signal.SIGSTOP)
        time.sleep(0.5)
        wait_for(lambda: is_stopped(job.pid), "the second stop", 30)


def test_pagelend_run_ends_with_a_command_that_has_put_off_the_stop(cluster):
    code = (
        "import os, signal; signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTSTP]);"
        "print('ready', os.getpid(), flush=True); input(); os._exit(7)"
    )
    with reader(cluster, ["/usr/bin/python3", "-c", code]) as (job, _):
        job.communicate("\n", timeout=30)
        assert job.returncode == 7


def test_an_old_notice_does_not_stop_pagelend_run_for_good(cluster):
    """It is read during a later stop of the command, which is too short for a notice of its own."""
    with reader(cluster) as (job, pid):
        await_notice(job)
        os.kill(pid, signal.SIGCONT)
        time.sleep(0.01)  # `pagelend run` takes 20 ms over the relay's SIGCONT.
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.07)
        os.kill(pid, signal.SIGCONT)
        wait_for(lambda: not is_stopped(job.pid), "pagelend run to go on", 30)
        job.communicate("\n", timeout=TIMEOUT)
        assert job.returncode == 7


def test_a_late_stop_of_the_commands_own_group_is_taken_back(cluster):
    """As from a SIGTSTP to every process, whose copy at the keeper a SIGCONT has discarded."""
    code = "import os; os.setpgid(0, 0); print('ready', os.getpid(), flush=True); input(); exit(7)"
    job, pid = start_job(cluster, ["/usr/bin/python3", "-c", code], process_group=0)
    try:
        relay = parent_of(pid)
        everybody = job.pid, parent_of(relay), relay, pid
        os.killpg(job.pid, signal.SIGTSTP)
        time.sleep(0.01)  # The keeper waits 20 ms for its copy.
        for each in everybody:
            os.kill(each, signal.SIGCONT)
        time.sleep(0.5)
        job.communicate("\n", timeout=30)
        assert job.returncode == 7
    finally:
        job.kill()


@pytest.mark.open_bug("stop-overtakes-a-continue", "the stop came last", race=True)
def test_a_sigcont_to_the_command_undoes_a_stop_just_sent_to_pagelend_run(cluster):
    job, pid = start_job(cluster, ["sh", "-c", "echo ready $$; read line; exit 7"], process_group=0)
    try:
        job.send_signal(signal.SIGTSTP)
        os.kill(pid, signal.SIGCONT)
        time.sleep(1)  # The relay waits 20 ms for a copy, and then passes the stop on.
        job.stdin.write("\n")
        job.stdin.flush()
        look = (os.P_PID, job.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT | os.WNOHANG)
        wait_for(lambda: os.waitid(*look), "the job to end or stop", TIMEOUT)
        if job.poll() is None:
            pytest.fail("the stop came last")
        assert job.returncode == 7
    finally:
        job.kill()
        job.communicate(timeout=TIMEOUT)
