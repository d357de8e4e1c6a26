"""What else happens in the moment in which a job is ended."""

import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest
from harness import proc
from pager_kit import MIB, TIMEOUT, is_gone, parent_of

from pagelend.cluster import wait_for

pytestmark = pytest.mark.usefixtures("named_indexes")

SLEEPERS = "for each in $(seq {}); do sleep 600 >&- & done; "
READS_ITS_CHILD = SLEEPERS.format(64) + "x=$(echo $$ >&3; exec sleep 600); : >committed"
FEEDS_ITS_CHILD = "exec 4> >(echo $$ >&3; read x; : >committed); exec sleep 600"

REWRITES_ITS_INDEX = """
import mmap, os
print(flush=True)
input()
index = mmap.mmap(os.open("index", 0), 0, prot=1)
index[0]
os.write(os.open("index", os.O_WRONLY), os.urandom(len(index)))
sum(index[::4096])
"""


@contextlib.contextmanager
def script_job(cluster, work, script, wrapper=()):
    """Yields the ids of run, keeper and relay. Afterwards it waits until the script has gone."""
    command = [*wrapper, *cluster.job(0, ["bash", "-c", f"exec 3>&1; {script}"])]
    with subprocess.Popen(command, cwd=work, process_group=0, stdout=subprocess.PIPE) as job:
        relay = parent_of(int(job.stdout.readline()))
        keeper = parent_of(relay)
        try:
            yield parent_of(keeper), keeper, relay
            job.communicate(timeout=TIMEOUT)
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(job.pid, signal.SIGKILL)


def is_stopped(pid):
    with contextlib.suppress(OSError):
        return "State:\tT" in Path(f"/proc/{pid}/status").read_text()


def test_a_job_ends_as_a_whole_though_the_script_that_started_it_exits(start_cluster, work):
    cluster = start_cluster(1, memory="32M", disk="none")
    wrapper = ["env", "--ignore-signal=HUP", "bash", "-c", '"$@"; exit', "wrapper"]
    for _ in range(20):
        with script_job(cluster, work, READS_ITS_CHILD, wrapper) as (run, _, _):
            os.kill(run, signal.SIGKILL)
        assert not (work / "committed").exists(), "the script went on"


def test_ending_a_job_hangs_up_on_nobody_in_an_orphaned_group(start_cluster, work):
    """The kernel does that if the group is orphaned anew, and has a stopped member."""
    cluster = start_cluster(1, memory="32M", disk="none")
    caller = """sleep 600 >&- & other=$!; kill -STOP $other
        "$@" | cat; kill -KILL $other; : >survived"""
    wrapper = ["setsid", "-w", "bash", "-c", caller, "caller"]
    with script_job(cluster, work, READS_ITS_CHILD, wrapper) as (run, _, _):
        os.kill(run, signal.SIGKILL)
    assert (work / "survived").exists() and not (work / "committed").exists()


def test_no_relay_stays_if_the_keeper_is_killed_as_it_ends_the_job(start_cluster, work):
    cluster = start_cluster(1, memory="32M", disk="none")
    with script_job(cluster, work, READS_ITS_CHILD, ["setsid", "-w"]) as (run, keeper, relay):
        os.kill(run, signal.SIGKILL)
        give_up = time.monotonic() + TIMEOUT
        while not is_stopped(relay) and not is_gone(relay):
            assert time.monotonic() < give_up
        with contextlib.suppress(ProcessLookupError):
            os.kill(keeper, signal.SIGKILL)
    give_up = time.monotonic() + 5
    while is_stopped(relay) and time.monotonic() < give_up:
        time.sleep(0.05)
    if is_stopped(relay):
        os.kill(relay, signal.SIGKILL)
        pytest.fail("the relay stays")


@pytest.mark.parametrize("is_taken_over", [False, True])
def test_a_job_ends_as_a_whole_if_run_keeper_and_relay_are_killed(
    start_cluster, work, is_taken_over
):
    cluster = start_cluster(1, memory="32M", disk="none", restart_wait="5m")
    with script_job(cluster, work, FEEDS_ITS_CHILD, ["setsid", "-w"]) as companions:
        if is_taken_over:
            cluster.kill_daemon(0)
            cluster.restart(0)
            wait_for(lambda: cluster.nodes()[0]["jobs"] == 1, "the take-over", 30)
        daemon = cluster.daemon(0)
        os.kill(daemon, signal.SIGSTOP)  # The node is as late as it can be.
        try:
            for pid in companions:
                os.kill(pid, signal.SIGSTOP)
            wait_for(lambda: all(map(is_stopped, companions)), "the three to stop", TIMEOUT)
            for pid in reversed(companions):
                os.kill(pid, signal.SIGKILL)
            wait_for(lambda: all(map(is_gone, companions)), "the three to die", TIMEOUT)
            time.sleep(0.3)
        finally:
            os.kill(daemon, signal.SIGCONT)
    assert not (work / "committed").exists(), "the stage went on"


def test_so_it_does_if_they_are_killed_while_no_daemon_runs(start_cluster, work):
    cluster = start_cluster(1, memory="32M", disk="none", restart_wait="5m")
    with script_job(cluster, work, FEEDS_ITS_CHILD, ["setsid", "-w"]) as companions:
        cluster.kill_daemon(0)
        proc.signal_all(companions, signal.SIGSTOP)
        wait_for(lambda: all(map(is_stopped, companions)), "the three to stop", TIMEOUT)
        proc.signal_all(reversed(companions), signal.SIGKILL)
        with contextlib.suppress(TimeoutError):
            wait_for((work / "committed").exists, "the symptom", 2)
        cluster.restart(0)
    assert not (work / "committed").exists(), "the stage went on"


def test_the_nodes_loop_does_not_go_through_a_job_of_many_processes(start_cluster, work):
    """No fault is served while it reads /proc, which takes some calls for each process."""

    def reads_of_loop():
        return int(Path(f"/proc/{daemon}/task/{daemon}/io").read_text().split()[5])

    processes = 3000  # The job's faults take about 1,000 reads, however many processes it has.
    cluster = start_cluster(1, memory="128M", disk="none")
    daemon = cluster.daemon(0)
    (work / "index").write_bytes(os.urandom(32 * MIB))
    stages = 'echo $$; /usr/bin/python3 -c "$0" | { cat; : >committed; }'
    command = cluster.job(0, ["sh", "-c", SLEEPERS.format(processes) + stages, REWRITES_ITS_INDEX])
    command[2:2] = ["--memory", "24M", "--index", "index"]
    pipes = dict.fromkeys(["stdin", "stdout"], subprocess.PIPE)
    with subprocess.Popen(command, cwd=work, bufsize=0, **pipes) as job:
        shell = int(job.stdout.readline())
        keeper = parent_of(parent_of(shell))
        assert job.stdout.readline()
        before = reads_of_loop()
        os.kill(keeper, signal.SIGSTOP)
        try:
            job.stdin.write(b"\n")
            wait_for(lambda: is_gone(shell), "the node to end the job", TIMEOUT)
            reads = reads_of_loop() - before
        finally:
            proc.signal_all([keeper], signal.SIGCONT)
        assert job.wait(TIMEOUT) == 125
    assert 0 < reads < processes
    assert not (work / "committed").exists()
