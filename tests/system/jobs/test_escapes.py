"""No process of a job gets away without a word, from its limit or from its end."""

import json
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from pager_kit import TIMEOUT, is_gone, run, run_job

from harness import proc
from pagelend.cluster import wait_for

PIPES = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
HOLD = "heap = b'x' * (64 << 20); print('ready', flush=True); input()"

# Like Go's programs, it starts another without the C library, and without the job's variables.
RAW_EXEC = """
int main(int count, char** words) {
  long number = 59;
  asm volatile("syscall" : "+a"(number) : "D"(words[1]), "S"(words + 1), "d"(words + count));
}
"""


def test_a_process_that_no_hook_has_seen_is_named_while_it_runs(cluster, work, ordinary_user):
    assert run(["cc", "-xc", "-", "-o", work / "raw"], input=RAW_EXEC).returncode == 0
    command = ["sh", "-c", '"$@"; exit', "sh", "./raw", "/usr/bin/python3", "-c", HOLD]
    words = cluster.job(0, command, work / "report")
    with subprocess.Popen(words, **PIPES, text=True, **ordinary_user) as job:
        assert job.stdout.readline() == "ready\n"
        warning, pid = job.stderr.readline(), proc.family(job.pid)[-1]
        assert job.communicate("\n", TIMEOUT) == ("", "") and job.returncode == 0
    assert warning.startswith(f"pagelend: python3 (process {pid}) has no agent")
    notes = json.loads((work / "report").read_text())["notes"]
    assert [f"pagelend: {note}\n" for note in notes] == [warning]


def test_paged_processes_that_come_and_go_are_not_named(start_cluster, work, ordinary_user):
    cluster = start_cluster(1, memory="512M", disk="none")
    script = """
import ctypes, os, subprocess
heap = b"x" * (64 << 20)
for turn in range(200):
    if turn == 100: ctypes.CDLL(None).prctl(4, 0)  # This hides its mappings from its user.
    subprocess.run(["/bin/true"])
    if turn < 100 and os.spawnl(os.P_WAIT, "/bin/true", "true"): raise OSError
"""
    done, report = run_job(cluster, work, ["/usr/bin/python3", "-c", script], **ordinary_user)
    assert (done.returncode, done.stderr, report["notes"]) == (0, "", [])


def test_a_starting_command_dies_with_its_companions(cluster, work):
    """It waits at its first library, where the node does not know it. The node is stopped while
    they die. It must then stop the rest of the job before the command may die."""
    os.mkfifo(work / "library")
    companions = []
    daemon = cluster.nodes()[0]["pid"]
    script = f"LD_PRELOAD={work}/library exec /bin/true"
    with subprocess.Popen(cluster.job(0, ["sh", "-c", script])) as job:

        def is_starting():
            companions[:] = proc.family(job.pid)
            return proc.read(Path(f"/proc/{companions[-1]}/comm")) == "true\n"

        wait_for(is_starting, "the command to start")
        command = companions.pop()
        try:
            os.kill(daemon, signal.SIGSTOP)
            proc.signal_all(companions[::-1], signal.SIGSTOP, signal.SIGKILL)
            os.kill(daemon, signal.SIGCONT)
            wait_for(lambda: is_gone(command), "the command to die")
        finally:
            os.kill(daemon, signal.SIGCONT)
            os.close(os.open(work / "library", os.O_RDWR))  # This lets a survivor go on and end.


def test_so_does_a_command_without_the_token(cluster):
    """It has no agent, and its new title has overwritten the job's token."""
    script = '$0 = "x" x 200000; $| = 1; print "$$\\n"; <STDIN>'
    pipes = dict.fromkeys(["stdin", "stdout"], subprocess.PIPE)
    words = cluster.job(0, ["/usr/bin/perl", "-e", script])
    with subprocess.Popen(words, env={}, **pipes) as job:
        command = int(job.stdout.readline())
        assert b"PAGELEND_JOB" not in Path(f"/proc/{command}/environ").read_bytes()
        assert len(os.listdir(f"/proc/{command}/task")) == 1
        companions = [pid for pid in proc.family(job.pid) if pid != command]
        proc.signal_all(companions[::-1], signal.SIGSTOP, signal.SIGKILL)
        wait_for(lambda: is_gone(command), "the command to die", 120)


@pytest.mark.parametrize("value", ["sometimes", "\x1b[2J"])
def test_a_wrong_lines_variable_stops_only_jobs(start_cluster, work, monkeypatch, value):
    monkeypatch.setenv("PAGELEND_LINES", value)
    cluster = start_cluster(1, memory="16M", disk="none")
    assert cluster.nodes()[0]["up"]
    done, _ = run_job(cluster, work, ["true"])
    assert done.returncode == 125 and "PAGELEND_LINES must be auto, always or off" in done.stderr
    assert "\x1b" not in done.stderr
    program, verb, *rest = cluster.job(0, ["true"])
    assert run([program, verb, "--lines", "off", *rest]).returncode == 0
    cluster.down()


def test_a_container_that_dockers_daemon_would_start_is_named(cluster, work):
    """It is no descendant of the job. Only the client's name tells, so another program will do."""
    shutil.copy("/bin/true", work / "docker")
    done, report = run_job(cluster, work, ["sh", "-c", "./docker ps; ./docker run image"])
    assert done.stderr.startswith("pagelend: a container runs outside the node's memory limit")
    assert done.stderr == f"pagelend: {report['notes'][0]}\n"
