"""Calls behind the agent's back give the right bytes, or end the job before it reads wrong ones."""

import ctypes
import os
import signal
import time
from pathlib import Path

import pytest
from harness import proc
from pager_kit import TIMEOUT, copy_job_program, is_gone, parent_of, run, run_job, start_job

from pagelend.cluster import holder_of, wait_for

pytestmark = pytest.mark.usefixtures("own_pages")


@pytest.fixture(autouse=True)
def library(built_program, work):
    copy_job_program(built_program, work, "raw_library")


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1, memory="16M", disk="none")


@pytest.fixture
def run_scenario(cluster, scenarios, work):
    def run_twice(name, **options):
        plain = run([scenarios, name], **options)
        assert (plain.returncode, plain.stderr) == (0, "")
        return run_job(cluster, work, [scenarios, name], **options)

    return run_twice


def assert_ended(done, report, reason):
    assert done.returncode == 125 and "does not hold" not in done.stderr, done.stderr
    assert reason in report["error"]


@pytest.mark.parametrize(
    "name",
    [
        "threads_wait_while_a_file_goes_back",
        "library_discards_and_then_forks",
    ],
)
def test_it_is_right(run_scenario, ordinary_user, name):
    done, _ = run_scenario(name, **ordinary_user)
    assert (done.returncode, done.stderr, done.stdout) == (0, "", "passed\n")


@pytest.mark.parametrize("then", ["", "_that_goes_back", "_and_unmaps_its_start"])
def test_what_a_raw_call_adds_to_a_paged_file_is_never_zeros(run_scenario, ordinary_user, then):
    assert_ended(*run_scenario(f"library_grows_a_file{then}", **ordinary_user), "grew a file")


@pytest.mark.skipif(os.geteuid() != 0, reason="only root's userfaultfd hears of forks")
@pytest.mark.parametrize("change", ["unmaps", "discards", "moves"])
def test_a_change_that_overtakes_a_fork_ends_only_a_child_that_needs_it(run_scenario, work, change):
    done, report = run_scenario(f"library_{change}_during_a_fork", cwd=work)
    assert_ended(done, report, "inside fork")
    assert done.stdout == "forked\n"


MAP_AND_WRITE = """
import ctypes, mmap, os, sys
with open("index", "rb") as file:
    mapped = mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE)
libraries = [ctypes.CDLL(name) for name in sys.argv[1:]]
print("ready", os.getpid(), flush=True)
input()
mapped[:3] = b"new"
print(mapped[:3].decode())
"""


@pytest.mark.parametrize("libraries", [[], ["./job_raw_library"]], ids=["plain", "raw_calls"])
def test_a_file_goes_back_under_a_debugger(cluster, work, libraries):
    ptrace_seize = 0x4206
    (work / "index").write_bytes(os.urandom(32 << 20))
    job, pid = start_job(cluster, ["/usr/bin/python3", "-c", MAP_AND_WRITE, *libraries], cwd=work)
    maps = Path(f"/proc/{pid}/maps").read_text().splitlines()
    assert not any(" rw-p " in line and line.endswith("/index") for line in maps)
    assert ctypes.CDLL(None).ptrace(ptrace_seize, pid, None, None) == 0
    print(file=job.stdin, flush=True)
    assert os.waitpid(pid, 0)[1] == 0
    assert job.communicate(timeout=TIMEOUT) == ("new\n", "") and job.returncode == 0


CHILDREN = ["wait_in_a_raw_child", "wait_in_a_child_that_shares_memory"]


def has_io_uring():
    switch = Path("/proc/sys/kernel/io_uring_disabled")
    return switch.exists() and switch.read_text() == "0\n"


@pytest.mark.skipif(not has_io_uring(), reason="needs io_uring")
@pytest.mark.parametrize("name", CHILDREN)
def test_a_child_without_an_agent_waits_when_nobody_is_left(
    cluster, scenarios, work, ordinary_user, name
):
    script = f"echo $$ > command; {scenarios} {name}; touch left; exec sleep 1000"
    job, child = start_job(cluster, ["sh", "-c", script], **ordinary_user)
    wait_for((work / "left").exists, "the child's parent to exit")
    command, daemon = int((work / "command").read_text()), cluster.daemon(0)
    # The relay would kill the child, if it saw the keeper die before `pagelend run`.
    relay = parent_of(command)
    everybody = [job.pid, parent_of(child), relay, command, holder_of(daemon), daemon]
    syscall = Path(f"/proc/{child}/syscall")
    try:
        proc.signal_all(everybody, signal.SIGSTOP, signal.SIGKILL)
        wait_for(lambda: all(map(is_gone, everybody)), "everybody to die")
        # The child now reads its evicted pages, and exits if they are wrong.
        job.stdin.close()
        wait_for(lambda: is_gone(child) or syscall.read_text().startswith("-1 "), "its fault")
        time.sleep(0.5)
        waited = not is_gone(child)
        if waited:
            call = syscall.read_text()
    finally:
        proc.signal_all([child], signal.SIGKILL)
    assert "does not hold" not in job.stderr.read()
    assert waited and call.startswith("-1 "), "it is not waiting for a page"


@pytest.mark.parametrize("name", CHILDREN)
def test_without_io_uring_such_a_child_ends_the_job(
    cluster, built_program, scenarios, work, ordinary_user, name
):
    forbid = copy_job_program(built_program, work, "without_io_uring")
    script = f"{scenarios} {name}; exec sleep 1000"
    reader, writer = os.pipe()
    command = [forbid, "sh", "-c", script]
    done, report = run_job(cluster, work, command, stdin=reader, **ordinary_user)
    os.close(reader)
    os.close(writer)
    assert_ended(done, report, "io_uring")


def test_a_librarys_raw_mprotect_is_not_undone(run_scenario, work):
    done, _ = run_scenario("overflow_and_protect_in_a_library", cwd=work)
    assert (done.returncode, done.stdout) == (0, "passed\n"), done.stderr


@pytest.mark.open_bug("rare-ends", "the job was ended: .*(raw|may have failed)", race=True)
def test_threads_that_take_each_others_addresses_are_not_ended(run_scenario, work):
    done, _ = run_scenario("library_moves_while_others_move", cwd=work)
    assert (done.returncode, done.stdout) == (0, "passed\n"), done.stderr
