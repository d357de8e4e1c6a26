"""The agent's look for a raw `setuid` must not show in the program."""

import os
import sys

import pytest
from heap_job import heap_job
from pager_kit import TIMEOUT, copy_job_program, run, run_job
from test_ahead import status_of
from test_own_filters import FORBIDS_STATX

from pagelend.cluster import wait_for

DROPS_ROOT = """
import ctypes, os
heap = b"x" * (32 << 20)
prctl, get_dumpable, set_dumpable = ctypes.CDLL(None).prctl, 3, 4
assert ctypes.CDLL("./job_raw_library").raw_call(105, 65534) == 0
assert prctl(set_dumpable, %d) == 0
chosen = prctl(get_dumpable)
print("ready", os.getpid(), flush=True)
os.read(0, 1)
assert heap.count(b"x") == len(heap)
print(prctl(get_dumpable) == chosen)
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="needs two users")
@pytest.mark.parametrize("dumpable", [0, 1])
def test_a_program_stays_as_dumpable_as_it_has_chosen(cluster, built_program, work, dumpable):
    copy_job_program(built_program, work, "raw_library")
    with heap_job(cluster.job(0, [sys.executable, "-c", DROPS_ROOT % dumpable]), cwd=work) as job:

        def has_followed():
            tasks = os.listdir(f"/proc/{job.pid}/task")
            return all(status_of(task).get("Uid") == ["65534"] * 4 for task in tasks)

        wait_for(has_followed, "the agent's thread to follow", TIMEOUT)
        output, _ = job.process.communicate(timeout=TIMEOUT)
    assert job.process.returncode == 0
    assert output == "True\n", "its choice was undone"


@pytest.mark.skipif(os.geteuid() != 0, reason="needs two users")
def test_the_agents_thread_gets_no_group_that_the_program_lacks(cluster, built_program, work):
    copy_job_program(built_program, work, "raw_library")
    command = cluster.job(0, [sys.executable, "-c", DROPS_ROOT % 0])
    with heap_job(command, cwd=work, extra_groups=[]) as job:
        tasks = os.listdir(f"/proc/{job.pid}/task")

        def has_followed():
            return all(status_of(task).get("Uid") in (None, ["65534"] * 4) for task in tasks)

        wait_for(has_followed, "the agent's thread to follow", TIMEOUT)
        assert len(tasks) > 1 and not any(status_of(task).get("Groups") for task in tasks)


@pytest.mark.parametrize("number", [125, 228], ids=["capget", "clock_gettime"])
def test_a_program_starts_under_a_filter_against(cluster, work, number):
    (work / "index").touch()
    then = "os.execlp('dd', 'dd', 'if=/dev/urandom', 'of=out', 'bs=32M', 'count=1', 'status=none')"
    command = [sys.executable, "-c", FORBIDS_STATX.replace("332", str(number)) + then]
    assert run(command, cwd=work).returncode == 0
    done, report = run_job(cluster, work, command)
    assert (done.returncode, done.stderr) == (0, "")
    assert report["evictions"]["dirty"] > 0
