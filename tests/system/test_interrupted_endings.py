"""What else happens in the moment in which a job is ended."""

import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest
from pager_kit import MIB, TIMEOUT, is_gone, parent_of

SLEEPERS = "for each in $(seq {}); do sleep 600 >&- & done; "
READS_ITS_CHILD = SLEEPERS.format(64) + "x=$(echo $$ >&3; exec sleep 600); : >committed"
FEEDS_ITS_CHILD = "exec 4> >(echo $$ >&3; read x; : >committed); exec sleep 600"

FAULTS = """
import os, select, time
heap = bytearray(os.urandom(1 << 20)) * 24
print(flush=True)
input()
longest = place = 0
while not select.select([0], [], [], 0)[0]:
    place = (place + 8192 * 613) % len(heap)
    start = time.monotonic()
    heap[place]
    longest = max(longest, time.monotonic() - start)
print(longest)
"""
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


@pytest.mark.open_bug("orphaned-group-goes-on", symptom="the script went on", race=True)
def test_a_job_ends_as_a_whole_though_the_script_that_started_it_exits(start_cluster, work):
    cluster = start_cluster(1, memory="32M", disk="none")
    wrapper = ["env", "--ignore-signal=HUP", "bash", "-c", '"$@"; exit', "wrapper"]
    for _ in range(20):
        with script_job(cluster, work, READS_ITS_CHILD, wrapper) as (run, _, _):
            os.kill(run, signal.SIGKILL)
        assert not (work / "committed").exists(), "the script went on"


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


@pytest.mark.open_bug("command-dies-alone-with-its-companions", symptom="went on", race=True)
def test_a_job_ends_as_a_whole_if_run_keeper_and_relay_are_killed(start_cluster, work):
    cluster = start_cluster(1, memory="32M", disk="none")
    with script_job(cluster, work, FEEDS_ITS_CHILD, ["setsid", "-w"]) as companions:
        for pid in companions:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
    assert not (work / "committed").exists(), "the stage went on"


@pytest.mark.open_bug("ending-a-job-stalls-the-node", symptom="a fault took", race=True)
def test_other_jobs_go_on_while_one_of_many_processes_is_ended(start_cluster, work):
    def start(options, script, code):
        command = cluster.job(0, ["sh", "-c", script + '/usr/bin/python3 -c "$0"', code])
        command[2:2] = options.split()
        pipes = dict.fromkeys(["stdin", "stdout"], subprocess.PIPE)
        job = subprocess.Popen(command, cwd=work, bufsize=0, **pipes)
        assert job.stdout.readline()
        return job

    cluster = start_cluster(2, memory="128M", disk="none")
    (work / "index").write_bytes(os.urandom(32 * MIB))
    with (
        start("--memory 8M", "", FAULTS) as other,
        start("--memory 24M --index index", SLEEPERS.format(1000), REWRITES_ITS_INDEX) as ended,
    ):
        for job in (other, ended):
            job.stdin.write(b"\n")
        assert ended.wait(TIMEOUT) == 125
        longest = float(other.communicate(b"\n", TIMEOUT)[0])
    assert longest < 0.05, f"a fault took {longest} s"
