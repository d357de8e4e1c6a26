"""A job gets each signal as often as a plain run does, and has the same use of its terminal."""

import os
import pty
import select
import shlex
import signal
import subprocess
import time
from pathlib import Path

import pytest
from pager_kit import TIMEOUT, is_gone, parent_of, start_job

from pagelend.cluster import wait_for

# Real-time signals queue, so that each shows. The last in number comes after all the others.
LISTEN = """
import os, signal, sys
signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
if sys.argv[1] == "own":
    os.setpgid(0, 0)
print("ready", os.getpid(), flush=True)
while True:
    print(signal.sigwaitinfo(signal.valid_signals()).si_signo, flush=True)
"""


@pytest.fixture
def listen(cluster):
    jobs = []

    def start(group="same"):
        command = ["/usr/bin/python3", "-c", LISTEN, group]
        jobs.append(start_job(cluster, command, process_group=0))
        return jobs[-1]

    yield start
    for job, _ in jobs:
        job.kill()
        job.wait(TIMEOUT)


def heard(job):
    job.send_signal(signal.SIGRTMAX)
    return [int(line) for line in iter(job.stdout.readline, f"{signal.SIGRTMAX:d}\n")]


@pytest.mark.parametrize("group", ["same", "own"])
@pytest.mark.parametrize("number", [signal.SIGUSR1, signal.SIGTERM, signal.SIGRTMIN])
def test_each_signal_arrives_once(listen, group, number):
    job, _ = listen(group)
    for send in (os.killpg, os.kill, os.killpg, os.killpg, os.kill, os.kill):
        send(job.pid, number)
        assert heard(job) == [number]


def test_a_burst_of_queued_signals_arrives_whole(listen):
    job, _ = listen()
    for send in [os.killpg] * 50 + [os.kill] * 3:
        send(job.pid, signal.SIGRTMIN)
    assert heard(job) == [signal.SIGRTMIN] * 53


@pytest.mark.parametrize("group", ["same", "own"])
def test_a_signal_to_every_process_arrives_once(listen, group):
    """As from Slurm or systemd, while `pagelend run` waits for a core."""
    job, pid = listen(group)
    job.send_signal(signal.SIGSTOP)
    for target in {job.pid, parent_of(parent_of(pid)), parent_of(pid), pid}:
        os.kill(target, signal.SIGRTMIN)
    job.send_signal(signal.SIGCONT)
    assert sorted(heard(job)) == [signal.SIGCONT, signal.SIGRTMIN]


@pytest.mark.parametrize("group", ["same", "own"])
def test_a_stopped_group_goes_on_when_pagelend_run_is_continued(listen, group):
    job, pid = listen(group)
    os.killpg(job.pid, signal.SIGSTOP)
    wait_for(lambda: ") T " in Path(f"/proc/{pid}/stat").read_text(), "the job to stop")
    job.send_signal(signal.SIGCONT)
    assert heard(job) == [signal.SIGCONT]


def test_a_command_in_its_own_group_is_not_left_stopped_by_a_short_stop(listen):
    job, _ = listen("own")
    for _ in range(20):
        os.killpg(job.pid, signal.SIGSTOP)
        time.sleep(0.001)
        os.killpg(job.pid, signal.SIGCONT)
        assert set(heard(job)) == {signal.SIGCONT}


def test_a_signal_from_before_the_start_is_there_when_the_command_starts(cluster):
    """Otherwise a script that is cancelled as it starts has the time to start a child."""
    pends = (
        "import os, signal, sys; signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM]);"
        "os.kill(os.getpid(), signal.SIGTERM); os.execv(sys.argv[1], sys.argv[1:])"
    )
    command = cluster.job(0, ["grep", "ShdPnd", "/proc/self/status"])
    for _ in range(5):
        said = subprocess.check_output(["/usr/bin/python3", "-c", pends, *command], timeout=TIMEOUT)
        assert int(said.split()[1], 16) == 1 << (signal.SIGTERM - 1)


def test_the_job_is_ended_with_its_relay(listen):
    job, pid = listen()
    assert "pagelend" not in Path(f"/proc/{parent_of(pid)}/cmdline").read_text()
    os.kill(parent_of(pid), signal.SIGKILL)
    assert job.wait(TIMEOUT) == 125 and "relay was killed" in job.stderr.read() and is_gone(pid)


@pytest.fixture
def shell():
    """Types into an interactive shell, and waits for an answer."""
    pid, terminal = pty.fork()
    if pid == 0:
        signal.signal(signal.SIGINT, signal.SIG_DFL)  # A script's background commands ignore it.
        os.execvpe("bash", ["bash", "--norc", "-i"], {**os.environ, "HISTFILE": "", "PS1": "ask>"})

    def type_in(keys, answer):
        os.write(terminal, keys.encode())
        seen, end = "", time.monotonic() + 30
        while answer not in seen:
            assert select.select([terminal], [], [], max(end - time.monotonic(), 0))[0], seen
            seen += os.read(terminal, 4096).decode()

    type_in("", "ask>")
    yield type_in
    os.close(terminal)
    os.waitpid(pid, 0)


@pytest.mark.parametrize("prefix", [[], ["timeout", "100"]], ids=["same_group", "own_group"])
def test_the_terminal_serves_the_command(cluster, work, shell, prefix):
    script = 'echo $$ > "$0" && exec sed -u s/in/out/'
    command = cluster.job(0, [*prefix, "sh", "-c", script, work / "pid"])
    shell(shlex.join(map(str, command)) + "\n", "\n")
    shell("in 1\n", "out 1")
    shell("\x1a", "Stopped")
    # The shell has seen only its own child stop. Until the reader has too, it could take a key.
    stat = Path(f"/proc/{int((work / 'pid').read_text())}/stat")
    wait_for(lambda: "(sed) T" in stat.read_text(), "the reader to stop")
    shell("fg\n", "s/in/out/")
    shell("in 2\n", "out 2")
    shell("\x03", "ask>")
    shell("echo status $?\n", "status 130")


def test_a_terminal_without_a_shell_cannot_stop_the_command(cluster, shell):
    """As under `srun --pty`, where nobody could continue it."""
    command = cluster.job(0, ["timeout", "100", "sed", "-u", "s/in/out/"])
    shell(f"exec {shlex.join(map(str, command))}\n", "\n")
    shell("in 1\n", "out 1")
    shell("\x1a", "^Z")
    time.sleep(0.2)  # Until it has stopped, it could still take a line.
    shell("in 2\n", "out 2")
    shell("\x04", "")


def as_slurms_task(cluster, script):
    """The words of a shell that puts `pagelend run` in its own place, as Slurm's plugin does."""
    return f"SLURM_TASK_PID=$$ exec {shlex.join(map(str, cluster.job(0, ['sh', '-c', script])))}"


def test_what_slurms_task_leaves_behind_dies_with_the_group_that_slurm_knows(cluster):
    words = as_slurms_task(cluster, "sleep 300 >/dev/null 2>&1 & echo $!")
    with subprocess.Popen(["sh", "-c", words], stdout=subprocess.PIPE, process_group=0) as job:
        child = int(job.stdout.readline())
    assert job.returncode == 0 and os.getpgid(child) != job.pid
    os.killpg(job.pid, signal.SIGKILL)
    wait_for(lambda: is_gone(child), "the child's end")


@pytest.mark.open_bug("slurm-script-leads-no-group", "assert 256 == 0")
def test_slurms_task_leads_its_group_on_a_terminal_too(cluster):
    words = as_slurms_task(cluster, "kill -0 -$$")
    pid, terminal = pty.fork()
    if pid == 0:
        os.execvp("sh", ["sh", "-c", words])
    status = os.waitpid(pid, 0)[1]
    os.close(terminal)
    assert status == 0


def test_slurms_terminal_cannot_stop_a_child_of_the_command(cluster, shell):
    shell(as_slurms_task(cluster, "trap : TSTP; sed -u s/in/out/; true") + "\n", "\n")
    shell("in 1\n", "out 1")
    shell("\x1a", "^Z")
    time.sleep(0.2)  # Until it has stopped, it could still take a line.
    shell("in 2\n", "out 2")
    shell("\x04", "")
