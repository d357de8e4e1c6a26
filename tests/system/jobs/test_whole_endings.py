"""Whoever ends a job, no process of it sees another die and takes that for the end of its input."""

import contextlib
import os
import select
import signal
import subprocess
from pathlib import Path

import pytest
from harness import proc
from pager_kit import TIMEOUT, UNPAGED, is_gone, parent_of, run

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


def stop_keeper(keeper):
    """`pagelend run` would hear of that and have it continued, so it is stopped first."""
    for pid in (parent_of(keeper), keeper):
        os.kill(pid, signal.SIGSTOP)
        stat = Path(f"/proc/{pid}/stat")
        wait_for(lambda stat=stat: ") T " in stat.read_text(), "its stop", TIMEOUT)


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
            stop_keeper(pids["keeper"])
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
                proc.signal_all([pids["keeper"], job.pid], signal.SIGCONT)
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
            stop_keeper(keeper)
            os.kill(daemon, signal.SIGSTOP)
            for pid in (holder, daemon):
                os.kill(pid, signal.SIGKILL)
            with contextlib.suppress(TimeoutError):
                wait_for((work / "committed").exists, "the symptom", 4)
        finally:
            proc.signal_all([keeper, job.pid], signal.SIGCONT)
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


OUTGROWS = r"""
#include <sys/mman.h>
#include <unistd.h>
int main() {
  write(1, "first half\n", 11);
  mmap(0, 256 << 20, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
}
"""


@pytest.fixture
def outgrows(work):
    """This program is not paged, and takes more than its cgroup has. Shared memory
    would outlast its process for a moment, in which the kernel may kill another."""
    build = ["cc", *UNPAGED, "-xc", "-", "-o", work / "outgrows"]
    assert run(build, input=OUTGROWS).returncode == 0
    return work / "outgrows"


def test_a_job_fails_if_the_kernel_kills_a_stage_for_memory(
    in_cgroup, outgrows, start_cluster, work
):
    cluster = start_cluster(1, memory="512M", disk="none")
    script = ["sh", "-c", f"{outgrows} | cat >tmp && mv tmp result"]
    done = run([*in_cgroup, *cluster.job(0, script)], cwd=work)
    assert done.returncode == 125 and "for lack of memory" in done.stderr, done.stderr


@pytest.mark.parametrize("is_daemon_replaced", [False, True])
@pytest.mark.parametrize("shell", ["sh", "bash"])
@pytest.mark.parametrize("commit", ["cat >tmp && : >result", "(cat >tmp && mv tmp result)"])
def test_nor_does_its_script_commit(
    in_cgroup, outgrows, start_cluster, work, commit, shell, is_daemon_replaced
):
    """The keeper is stopped, and so as late as it can be."""
    cluster = start_cluster(1, memory="512M", disk="none", restart_wait="5m")
    command = [
        *in_cgroup,
        *cluster.job(0, [shell, "-c", f"echo $$; read go; {outgrows} | {commit}"]),
    ]
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    with subprocess.Popen(command, cwd=work, text=True, **pipes) as job:
        script = int(job.stdout.readline())
        keeper = parent_of(parent_of(script))
        try:
            stop_keeper(keeper)
            if is_daemon_replaced:
                cluster.kill_daemon(0)
                cluster.restart(0)
            print(file=job.stdin, flush=True)
            wait_for(lambda: is_gone(script), "the script's end", TIMEOUT)
        finally:
            proc.signal_all([keeper, job.pid], signal.SIGCONT)
        assert job.wait(TIMEOUT) == 125 and "for lack of memory" in job.stderr.read()
    assert not (work / "result").exists(), "it committed half a result"


# It has no agent, and so asks the node nothing when its child dies. It removes the cgroup at once.
SUPERVISES = r"""
#include <sys/wait.h>
#include <unistd.h>
int main(int count, char** words) {
  if (!fork()) execvp(words[2], words + 2);
  wait(0);
  while (*words[1] && rmdir(words[1])) usleep(1000);
}
"""


@pytest.mark.parametrize("case", ["shell", "restart", "static", "removed", "harmless"])
def test_nor_if_the_stage_has_moved_to_a_cgroup_of_its_own(
    in_cgroup, outgrows, start_cluster, work, case
):
    cluster = start_cluster(1, memory="512M", disk="none", restart_wait="5m")
    folder = Path(in_cgroup[2].split()[3]).parent
    last = "kill -9 $$" if case == "harmless" else f"exec {outgrows}"
    stage = [*in_cgroup, "sh", "-c", f"echo ready >&2; read go; {last}"]
    if case in ("static", "removed"):
        build = ["cc", *UNPAGED, "-xc", "-", "-o", work / "supervises"]
        assert run(build, input=SUPERVISES).returncode == 0
        stage = [work / "supervises", folder if case == "removed" else "", *stage]
    command = cluster.job(0, ["sh", "-c", '"$@" | cat >tmp && : >result', "sh", *stage])
    pipes = dict.fromkeys(["stdin", "stderr"], subprocess.PIPE)
    with subprocess.Popen(command, cwd=work, text=True, **pipes) as job:
        assert "ready\n" in job.stderr
        if case == "restart":
            cluster.kill_daemon(0)
            cluster.restart(0)
        errors = job.communicate("\n", TIMEOUT)[1]
    folder.mkdir(exist_ok=True)
    if case == "harmless":
        assert job.returncode == 0, errors
    else:
        assert job.returncode == 125 and "for lack of memory" in errors, errors
        assert case in ("static", "removed") or not (work / "result").exists()


def test_a_child_that_the_program_kills_ends_no_job(in_cgroup, outgrows, start_cluster, work):
    """The kernel has killed in the cgroup before the job began."""
    cluster = start_cluster(1, memory="512M", disk="none")
    assert run([*in_cgroup, "sh", "-c", f"{outgrows}; echo $?"]).stdout.endswith("137\n")
    script = ["sh", "-c", "sleep 100 & kill -9 $!; wait $!; /bin/echo $?"]
    done = run([*in_cgroup, *cluster.job(0, script)], cwd=work)
    assert (done.returncode, done.stdout) == (0, "137\n"), done.stderr
