"""A paged process's core file has its evicted pages, or else is said to be incomplete."""

import array
import contextlib
import fcntl
import json
import os
import re
import resource
import shutil
import signal
import struct
import subprocess
import sys
import time
from pathlib import Path

import pytest
from pager_kit import MIB, TIMEOUT, copy_job_program, is_gone, parent_of, run, run_job, start_job
from tracer import Tracer

from pagelend.cluster import wait_for

pytestmark = pytest.mark.skipif(
    Path("/proc/sys/kernel/core_pattern").read_text() != "core\n"
    or resource.getrlimit(resource.RLIMIT_CORE)[1] != resource.RLIM_INFINITY,
    reason="needs plain core files",
)
INCOMPLETE = "pagelend: a core file of this job is incomplete"
KERNEL = tuple(int(part) for part in re.findall(r"\d+", os.uname().release)[:2])
UNNOTED = pytest.mark.xfail(strict=False, reason="a raw exec leaves no note")
WORDS = 32 * MIB // 8


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(4, memory="16M", disk="none", net_delay=0, restart_wait="5m")


def dump_core(cluster, work, scenarios, name, script="exec {}", limit="unlimited", **options):
    script = f"ulimit -c {limit} && " + script.format(f"{scenarios} {name}")
    done, report = run_job(cluster, work, ["sh", "-c", script], **options)
    assert report["evictions"]["dirty"] > 0
    return done


def table_in_core(work, done):
    """The words that a debugger finds in the file at the address that the job has printed."""
    start, table = int(done.stdout.split()[0], 16), bytearray(8 * WORDS)
    (path,) = work.glob("core*")
    with path.open("rb") as core:
        headers, count = struct.unpack("32xQ16xH", core.read(58))
        core.seek(headers)
        for kind, offset, address, size in struct.iter_unpack("I4xQQ8xQ16x", core.read(56 * count)):
            first, end = max(start, address), min(start + len(table), address + size)
            if kind == 1 and first < end:
                core.seek(offset + first - address)
                table[first - start : end - start] = core.read(end - first)
    return array.array("Q", table)


def page_at(word):
    return array.array("Q", range(word + (2 << 32), word + (2 << 32) + 512))


def count_wrong_pages(work, done):
    table = table_in_core(work, done)
    return sum(table[word : word + 512] != page_at(word) for word in range(0, WORDS, 512))


def assert_is_whole(work, done):
    assert count_wrong_pages(work, done) == 0
    assert "pagelend" not in done.stderr


@pytest.mark.parametrize(
    "name",
    [
        "dump_core",
        "dump_core_slowly",
        "dump_core_in_a_forked_child",
        "dump_core_during_an_eviction",
        "dump_core_with_a_mapped_file",
    ],
)
def test_a_core_file_has_the_evicted_pages(cluster, work, scenarios, name):
    assert_is_whole(work, dump_core(cluster, work, scenarios, name))


def test_an_ordinary_users_child_in_another_folder_gets_a_whole_core(
    cluster, work, scenarios, ordinary_user
):
    script = "mkdir '[a]' && cd '[a]' && {}; true"
    done = dump_core(cluster, work, scenarios, "dump_core", script, **ordinary_user)
    assert done.returncode == 0
    assert_is_whole(work / "[a]", done)


def test_a_core_file_has_the_pages_that_arrive_during_the_dump(start_cluster, work, scenarios):
    cluster = start_cluster(4, memory="16M", disk="none", net_delay="4ms")
    assert_is_whole(work, dump_core(cluster, work, scenarios, "dump_core_while_pages_arrive"))


def test_what_the_program_keeps_out_of_its_core_stays_out(cluster, work, scenarios):
    done = dump_core(cluster, work, scenarios, "dump_core_without_the_table")
    assert not any(table_in_core(work, done)) and "pagelend" not in done.stderr
    assert page_at(512).tobytes() not in next(work.glob("core*")).read_bytes()


@pytest.mark.parametrize("script", ["exec {}", "{}; true"], ids=["command", "child"])
def test_a_core_file_stays_within_its_limit_and_is_said_to_be_incomplete(
    cluster, work, scenarios, script
):
    done = dump_core(cluster, work, scenarios, "dump_core", script, limit=28 * MIB // 512)
    assert INCOMPLETE in done.stderr
    assert 27 * MIB < 512 * next(work.glob("core*")).stat().st_blocks < 29 * MIB


@pytest.mark.xfail(KERNEL < (6, 15), strict=False, reason="a reaped process shows no status")
def test_a_childs_quick_dump_is_reported(cluster, work, scenarios):
    done = dump_core(cluster, work, scenarios, "allow_a_core_and_dump_it", "{}; true", "-S 0")
    assert list(work.glob("core*")) and INCOMPLETE in done.stderr


@pytest.mark.skipif(os.geteuid() != 0, reason="it traces another process")
@pytest.mark.parametrize(
    "name",
    ["start_a_program_that_dumps_core", pytest.param("start_it_by_a_raw_call", marks=UNNOTED)],
)
def test_the_core_of_the_next_program_is_not_taken_for_its_own(
    built_program, cluster, work, scenarios, name
):
    """That one is static, so it crashes without a word to the node."""
    copy_job_program(built_program, work, "raw_library")
    source = "int main() { __builtin_trap(); }"
    assert run(["gcc", "-static", "-xc", "-", "-o", work / "crash"], input=source).returncode == 0
    script = f"ulimit -c unlimited; {scenarios} {name}; true"
    job, pid = start_job(cluster, ["sh", "-c", script], cwd=work)
    execve, daemon, tracer = 59, cluster.daemon(0), Tracer(pid)
    print(file=job.stdin, flush=True)
    assert tracer.run_to(lambda number, _: number == execve)
    os.kill(daemon, signal.SIGSTOP)
    try:
        tracer.let_go()
        wait_for(lambda: is_gone(pid), "the crash", 30)
    finally:
        os.kill(daemon, signal.SIGCONT)
    assert INCOMPLETE not in job.communicate(timeout=TIMEOUT)[1] and list(work.glob("core*"))


@contextlib.contextmanager
def dump_with_keeper_stopped(cluster, work, scenarios, times=1):
    """The file is as the kernel has left it. Afterwards the job has its outputs."""
    dumps = f"{scenarios} dump_core; " * times
    script = f"echo ready $$; read _; {dumps} : >gone; read _"
    job, shell = start_job(cluster, ["sh", "-c", f"ulimit -c unlimited; {script}"], cwd=work)
    keeper = Tracer(parent_of(parent_of(shell)))
    try:
        print(file=job.stdin, flush=True)
        wait_for(lambda: (work / "gone").exists() or is_gone(shell), "the dump", TIMEOUT)
        yield job
    finally:
        keeper.let_go()
        job.stdout, job.stderr = job.communicate("\n", TIMEOUT)


def test_another_processes_core_in_its_place_is_left_alone(cluster, work, scenarios):
    dump_core(cluster, work, scenarios, "dump_core", limit=28 * MIB // 512)
    other = next(work.glob("core*")).rename(work / "other")
    before = other.read_bytes()
    with dump_with_keeper_stopped(cluster, work, scenarios) as job:
        path = other.rename(next(work.glob("core*")))
    assert INCOMPLETE in job.stderr and path.read_bytes() == before


def test_other_jobs_have_the_memory_while_a_core_waits(cluster, work, scenarios):
    with dump_with_keeper_stopped(cluster, work, scenarios) as job:
        assert run(cluster.job(0, [scenarios, "make_a_table"])).stdout == "passed\n"
    assert_is_whole(work, job)


def test_cores_that_wait_give_way_when_the_store_is_full(
    small_disk, start_cluster, work, scenarios
):
    cluster = start_cluster(2, folder=small_disk / "cluster", memory="16M", disk="none")
    with dump_with_keeper_stopped(cluster, work, scenarios, times=8) as job:
        pass
    assert job.returncode == 0 and INCOMPLETE in job.stderr


def test_a_core_whose_pages_went_with_the_daemon_is_said_to_be_incomplete(cluster, work, scenarios):
    with dump_with_keeper_stopped(cluster, work, scenarios) as job:
        cluster.kill_daemon(0)
        cluster.restart(0)
    is_whole = count_wrong_pages(work, job) == 0
    assert is_whole != (INCOMPLETE in job.stderr)


def test_so_is_one_that_was_dumped_while_no_daemon_was_there(cluster, work, scenarios):
    script = f"ulimit -c unlimited; {scenarios} wait_to_dump_core; read _"
    job, pid = start_job(cluster, ["sh", "-c", script], cwd=work)
    cluster.kill_daemon(0)
    os.kill(pid, signal.SIGABRT)
    wait_for(lambda: is_gone(pid), "the dump", TIMEOUT)
    cluster.restart(0)
    assert INCOMPLETE in job.communicate("\n", TIMEOUT)[1] and job.returncode == 0


def test_the_last_process_that_a_command_has_left_gets_a_whole_core(cluster, work, scenarios):
    script = f"ulimit -c unlimited; {scenarios} wait_to_dump_core & read _"
    job, pid = start_job(cluster, ["sh", "-c", script], cwd=work)
    address = job.stdout.readline()
    print(file=job.stdin, flush=True)
    assert job.wait(TIMEOUT) == 0
    keeper = parent_of(pid)
    os.kill(cluster.daemon(0), signal.SIGSTOP)
    os.kill(pid, signal.SIGABRT)
    wait_for(lambda: is_gone(pid), "the dump", TIMEOUT)
    time.sleep(0.3)
    os.kill(cluster.daemon(0), signal.SIGCONT)
    wait_for(lambda: is_gone(keeper), "the keeper to go", TIMEOUT)
    job.stdout, job.stderr = address, job.communicate(timeout=TIMEOUT)[1]
    assert_is_whole(work, job)


def test_a_signal_that_ends_the_wait_for_a_core_does_not_hide_that(cluster, work, scenarios):
    """A lease on the file keeps the keeper's child waiting."""
    command = ["sh", "-c", f"ulimit -c unlimited; exec {scenarios} wait_to_dump_core"]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True, "cwd": work}
    job = subprocess.Popen(cluster.job(0, command, work / "report"), **pipes)
    pid, address = int(job.stdout.readline().split()[1]), job.stdout.readline()
    keeper = parent_of(parent_of(pid))
    tracer = Tracer(keeper)
    os.kill(pid, signal.SIGABRT)
    wait_for(lambda: is_gone(pid), "the dump", TIMEOUT)
    with next(work.glob("core*")).open() as core:
        fcntl.fcntl(core, fcntl.F_SETLEASE, fcntl.F_RDLCK)
        fcntl.fcntl(core, fcntl.F_SETOWN, 0)
        tracer.let_go()
        status = Path(f"/proc/{job.pid}/status")
        wait_for(lambda: "SigBlk:\t0000000000000000" in status.read_text(), "the status", TIMEOUT)
        job.terminate()
        assert job.wait(TIMEOUT) == -signal.SIGABRT
    wait_for(lambda: is_gone(keeper), "the keeper to go", TIMEOUT)
    job.stdout, errors = address, job.communicate(timeout=TIMEOUT)[1]
    assert INCOMPLETE in errors and count_wrong_pages(work, job) == 0
    assert json.loads((work / "report").read_text())["evictions"]["dirty"] > 0


def test_a_process_whose_memory_was_only_read_is_not_said_to_have_dumped(cluster, work, scenarios):
    done = dump_core(cluster, work, scenarios, "read_all_shared_memory")
    assert (done.returncode, done.stderr) == (0, "")


def test_children_that_left_no_core_do_not_pile_up_for_a_stopped_keeper(cluster):
    script = """
import os
heap = bytearray(b"x") * (24 << 20)
del heap
print("ready", os.getpid(), flush=True)
input()
for _ in range(600):
    if not os.fork(): os._exit(0)
    os.wait()
print("forked", flush=True)
input()
"""
    command = ["sh", "-c", 'ulimit -c unlimited && exec "$@"', "sh", sys.executable, "-c", script]
    job, pid = start_job(cluster, command)
    keeper, held = parent_of(parent_of(pid)), f"/proc/{cluster.nodes()[0]['pid']}/fd"
    most = len(os.listdir(held)) + 100
    job.send_signal(signal.SIGSTOP)
    os.kill(keeper, signal.SIGSTOP)
    try:
        print(file=job.stdin, flush=True)
        assert job.stdout.readline() == "forked\n"
        wait_for(lambda: len(os.listdir(held)) < most, "the children's descriptors to go")
    finally:
        os.kill(keeper, signal.SIGCONT)
        job.send_signal(signal.SIGCONT)
    assert (job.communicate("\n", timeout=TIMEOUT)[1], job.returncode) == ("", 0)


@pytest.mark.xfail(strict=True, reason="nothing holds the parent until the file is complete")
def test_a_core_file_is_whole_when_the_parent_hears_of_the_crash(cluster, work, scenarios):
    with dump_with_keeper_stopped(cluster, work, scenarios) as job:
        (work / "copy").mkdir()
        shutil.copy(next(work.glob("core*")), work / "copy")
    assert_is_whole(work / "copy", job)
