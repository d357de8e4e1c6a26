"""Whoever ends a job, no process of it sees another die and takes that for the end of its input."""

import contextlib
import os
import select
import signal
import subprocess

import pytest
from harness import proc
from pager_kit import TIMEOUT, is_gone, parent_of, run

from pagelend.cluster import holder_of, wait_for

# The command has the agent, and writes to a pipe. Far below it, a small shell with its own session
# needs no new process to commit the result. The sleepers slow down whoever goes through the job.
PRODUCER = """
import os, subprocess, sys
stage = subprocess.Popen(["setsid", "sh", "stage", "20"], stdin=subprocess.PIPE)
heap = bytearray(os.urandom(1 << 20)) * int(sys.argv[1])
print(os.getpid(), flush=True)
input()
heap.count(0)
"""
STAGE = """
if [ $1 != 0 ]; then sleep 1000 & sh stage $(($1 - 1)); exit; fi
echo $$ >stage.new; mv stage.new stage.pid
read line; : >committed
"""
VICTIMS = ["disk", "run", "keeper", "relay", "daemon", "run keeper", "holder daemon"]


def fail_the_disk(cluster, job):
    cluster.fault(0, corrupt_reads=True)
    with contextlib.suppress(BrokenPipeError):
        os.write(job.stdin.fileno(), b"\n")


@pytest.mark.parametrize(
    ("victims", "is_keeper_stopped"),
    [(each, False) for each in VICTIMS] + [("disk", True), ("daemon", True)],
)
def test_no_stage_commits_half_a_result(start_cluster, work, victims, is_keeper_stopped):
    cluster = start_cluster(1, memory="16M", disk="none", restart_wait="0")
    (work / "stage").write_text(STAGE)
    command = cluster.job(
        0, ["/usr/bin/python3", "-c", PRODUCER, "24" if victims == "disk" else "5"]
    )
    pipes = dict.fromkeys(["stdin", "stdout"], subprocess.PIPE)
    with subprocess.Popen(command, cwd=work, text=True, **pipes) as job:
        relay = parent_of(int(job.stdout.readline()))
        wait_for((work / "stage.pid").exists, "the stage", TIMEOUT)
        stage = int((work / "stage.pid").read_text())
        pids = {"run": job.pid, "keeper": parent_of(relay), "relay": relay}
        pids |= {"daemon": cluster.daemon(0), "holder": holder_of(cluster.daemon(0))}
        if is_keeper_stopped:
            os.kill(pids["keeper"], signal.SIGSTOP)
        if victims == "disk":
            fail_the_disk(cluster, job)
        else:
            for number in (signal.SIGSTOP, signal.SIGKILL):
                for name in victims.split():
                    with contextlib.suppress(ProcessLookupError):
                        os.kill(pids[name], number)
        if is_keeper_stopped:
            try:
                wait_for(lambda: is_gone(stage), "the stage's end without the keeper", TIMEOUT / 4)
            finally:
                proc.signal_all([pids["keeper"]], signal.SIGCONT)
        assert job.wait(TIMEOUT) == (-signal.SIGKILL if "run" in victims else 125)
        # The command would exit by itself if its input were closed.
        wait_for(lambda: is_gone(stage), "the stage to be ended", TIMEOUT)
    assert not (work / "committed").exists(), "the stage saw its producer die"


@pytest.mark.usefixtures("named_indexes")
def test_nor_if_a_producer_with_a_paged_file_loses_daemon_and_holder(start_cluster, work):
    """The keeper is stopped, and so as late as it can be."""
    cluster = start_cluster(1, memory="16M", disk="none", restart_wait="5m")
    (work / "stage").write_text(STAGE)
    (work / "index").write_bytes(os.urandom(32 << 20))
    mapper = "import mmap, os; index = mmap.mmap(os.open('index', 0), 0, prot=1); index[0]"
    command = cluster.job(0, ["/usr/bin/python3", "-c", mapper + PRODUCER, "5"])
    pipes = dict.fromkeys(["stdin", "stdout"], subprocess.PIPE)
    with subprocess.Popen(command, cwd=work, text=True, **pipes) as job:
        keeper = parent_of(parent_of(int(job.stdout.readline())))
        wait_for((work / "stage.pid").exists, "the stage", TIMEOUT)
        daemon = cluster.daemon(0)
        holder = holder_of(daemon)
        try:
            for pid in (keeper, daemon):
                os.kill(pid, signal.SIGSTOP)
            for pid in (holder, daemon):
                os.kill(pid, signal.SIGKILL)
            with contextlib.suppress(TimeoutError):
                wait_for((work / "committed").exists, "the symptom", 4)
        finally:
            proc.signal_all([keeper], signal.SIGCONT)
        assert job.wait(TIMEOUT) == 125
    assert not (work / "committed").exists(), "the stage saw its producer die"


def test_a_suspended_job_prints_no_old_bytes_after_losing_daemon_and_holder(start_cluster, work):
    cluster = start_cluster(1, memory="16M", disk="none")
    (work / "table").write_bytes(b"old\n" * (8 << 20))
    script = """
import mmap, os
table = mmap.mmap(os.open("table", 0), 0, prot=1)
print(table[0] and os.getpid(), flush=True)
os.read(0, 1)
os.write(1, table[:4])
"""
    pipes = dict.fromkeys(["stdin", "stdout"], subprocess.PIPE)
    command = cluster.job(0, ["/usr/bin/python3", "-c", script])
    with subprocess.Popen(command, cwd=work, text=True, **pipes) as job:
        reader = int(job.stdout.readline())
        companions = [job.pid, parent_of(parent_of(reader)), parent_of(reader)]
        daemon = cluster.daemon(0)
        holder = holder_of(daemon)
        try:
            proc.signal_all([*companions, reader, daemon], signal.SIGSTOP)
            proc.signal_all([holder, daemon], signal.SIGKILL)
            wait_for(lambda: is_gone(holder) and is_gone(daemon), "their deaths", TIMEOUT)
            with open(work / "table", "r+") as table:
                table.write("new\n")
            job.stdin.close()
            proc.signal_all([reader], signal.SIGCONT)
            select.select([job.stdout], [], [], 2)
        finally:
            proc.signal_all(companions, signal.SIGCONT)
        assert job.wait(TIMEOUT) == 125
        assert job.stdout.read() != "old\n", "it printed old bytes"


@pytest.mark.parametrize("is_holder_killed", [False, True])
def test_nor_if_all_its_companions_die_with_the_daemon(start_cluster, work, is_holder_killed):
    """The holder ends the job. Without that too, nobody can end all of it, so nothing dies."""
    cluster = start_cluster(1, memory="16M", disk="none", restart_wait="5m")
    (work / "stage").write_text(STAGE)
    command = cluster.job(0, ["/usr/bin/python3", "-c", PRODUCER, "24"])
    pipes = dict.fromkeys(["stdin", "stdout"], subprocess.PIPE)
    with subprocess.Popen(command, cwd=work, text=True, start_new_session=True, **pipes) as job:
        producer = int(job.stdout.readline())
        wait_for((work / "stage.pid").exists, "the stage", TIMEOUT)
        processes, daemon = proc.family(producer), cluster.daemon(0)
        victims = [parent_of(producer), parent_of(parent_of(producer)), job.pid]
        victims += [holder_of(daemon)] * is_holder_killed + [daemon]
        try:
            proc.signal_all(victims, signal.SIGSTOP, signal.SIGKILL)
            if is_holder_killed:
                with contextlib.suppress(TimeoutError):
                    wait_for(lambda: is_gone(producer), "the symptom", 5)
                assert not is_gone(producer), "it died alone"
            else:
                wait_for(lambda: all(map(is_gone, processes)), "the job's end", TIMEOUT / 4)
        finally:
            proc.signal_all(processes[::-1], signal.SIGSTOP, signal.SIGKILL)
    assert not (work / "committed").exists(), "the stage saw its producer die"


# Shared memory is not paged, and this is more than its cgroup has.
OUTGROWS = """
import mmap
print("first half", flush=True)
mmap.mmap(-1, 256 << 20, mmap.MAP_SHARED | mmap.MAP_POPULATE)[:: 4096] = b"x" * (64 << 10)
"""


def test_a_job_fails_if_the_kernel_kills_a_stage_for_memory(in_cgroup, start_cluster, work):
    cluster = start_cluster(1, memory="512M", disk="none")
    script = ["sh", "-c", '/usr/bin/python3 -c "$0" | cat >tmp && mv tmp result', OUTGROWS]
    done = run([*in_cgroup, *cluster.job(0, script)], cwd=work)
    assert done.returncode == 125 and "for lack of memory" in done.stderr, done.stderr
