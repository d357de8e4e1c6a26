"""A daemon dies at a moment that chance would seldom hit."""

import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from pager_kit import MIB, TIMEOUT, copy_job_program, parent_of, start_job
from test_restarts import has_said_finish
from tracer import WITH_TRACEABLE_AGENT, Tracer, trace_agent

from pagelend.cluster import wait_for

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="it traces other processes")

FREEZER = Path("/sys/fs/cgroup/freezer")
PREADV2, MMAP, MREMAP, SENDMSG, CLONE = 327, 9, 25, 46, 56
WAITS = {7, 232, 271, 281, 441}
FORKS = """
import os
data = bytearray(b"x") * (48 << 20)
print("ready", os.getpid(), flush=True)
input()
if os.fork() == 0: os._exit(data.count(b"x") != len(data))
print("passed" if os.wait()[1] == 0 else "WRONG")
"""


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3, memory="32M", disk="none", net_delay=0, restart_wait="5m")


@pytest.fixture
def restarts(built_program, work):
    return copy_job_program(built_program, work, "restarts")


def threads(pid):
    return list(Path(f"/proc/{pid}/task").iterdir())


def passes(job, text=None):
    output, errors = job.communicate(text, TIMEOUT)
    assert (job.returncode, output, errors) == (0, "passed\n", "")


def test_a_fork_that_is_under_way_needs_no_io_uring(cluster, built_program, work):
    forbid = copy_job_program(built_program, work, "without_io_uring")
    for _ in range(20):
        job, pid = start_job(cluster, [forbid, sys.executable, "-c", FORKS])
        daemon, tracer, began = cluster.daemon(0), Tracer(pid), time.monotonic()
        print(file=job.stdin, flush=True)
        tracer.run_to(lambda number, _: number == CLONE)
        frozen = Tracer(daemon)
        # A daemon expects a fork for 2 s, and a busy machine may have taken longer.
        if time.monotonic() - began < 2:
            break
        frozen.let_go()
        tracer.kill()
        job.communicate(timeout=TIMEOUT)
    else:
        pytest.skip("the machine is too busy")
    frozen.kill()
    tracer.let_go()
    cluster.restart(0)
    passes(job)


def test_two_raw_moves_that_the_kernel_tells_out_of_order(cluster, restarts):
    """The daemon has applied both, and has not heard that the first has unmapped its source."""
    job, pid = start_job(cluster, [restarts, "one_move_follows_another"])
    daemon = Tracer(cluster.daemon(0))
    print(file=job.stdin, flush=True)

    def both_wait():
        calls = [(task / "syscall").read_text().split()[0] for task in threads(pid)]
        return calls.count(str(MREMAP)) == 2

    def reads_events(number, file):
        return number == PREADV2 and "userfaultfd" in os.readlink(
            f"/proc/{daemon.thread}/fd/{file}"
        )

    wait_for(both_wait, "both moves", TIMEOUT)
    daemon.run_to(reads_events)
    daemon.run_to(lambda number, _: number in WAITS)
    daemon.kill()
    cluster.restart(0)
    passes(job)


def test_a_thread_that_moves_memory_without_a_pause(cluster, restarts):
    job, _ = start_job(cluster, [restarts, "moves_without_a_pause"])
    cluster.kill_daemon(0)
    print(file=job.stdin, flush=True)
    cluster.restart(0)
    passes(job)


@pytest.mark.parametrize("has_mapped", [False, True])
def test_the_replacement_of_a_mapping(cluster, built_program, work, has_mapped):
    (work / "index").write_bytes(b"x" * 48 * MIB)
    cluster.call("seal", work / "index")
    command = [
        copy_job_program(built_program, work, "raw_scenarios"),
        "wait_while_a_file_goes_back",
    ]
    job, pid = start_job(cluster, WITH_TRACEABLE_AGENT + command, cwd=work)
    tracer = trace_agent(pid)
    with subprocess.Popen(["touch", work / "now"]):
        for _ in range(1 + has_mapped):
            assert tracer.run_to(lambda number, _: number == MMAP)
        cluster.kill_daemon(0)
        # A thread now forks, or maps other memory in the place that the agent is about to fill.
        print(file=job.stdin, flush=True)
        time.sleep(0.1)
        tracer.let_go()
        cluster.restart(0)
    passes(job, "\n")


MAPS_AND_FILLS = """
import mmap, os, sys
kept = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ) if sys.argv[1:] else (
    mmap.mmap(-1, 250 << 20, mmap.MAP_PRIVATE))
print("ready", os.getpid(), flush=True)
while line := sys.stdin.readline():
    heap = os.urandom(int(line) << 20)
    print("filled", flush=True)
print("passed")
"""


@pytest.mark.parametrize("what", ["file", "untouched"])
def test_a_take_over_reserves_nothing_that_a_later_job_has(start_cluster, work, what):
    """The first job has a file that is no index, or memory that is reserved as it is touched."""
    memory = {"file": 64, "untouched": 400}[what]
    cluster = start_cluster(1, memory=f"{memory}M", disk="none", restart_wait="5m")
    (work / "index").write_bytes(b"x" * 40 * MIB)
    command = [sys.executable, "-c", MAPS_AND_FILLS]
    first, _ = start_job(cluster, command + [work / "index"] * (what == "file"))
    second, _ = start_job(cluster, command)
    print(memory + 16, file=second.stdin, flush=True)
    assert second.stdout.readline() == "filled\n"
    for _ in range(3):
        cluster.kill_daemon(0)
        cluster.restart(0)
        node = cluster.nodes()[0]
        assert node["own_bytes"] <= node["memory_bytes"]
    passes(first)
    passes(second)


TOUCHES_A_PART = """
import mmap, os, sys
memory = mmap.mmap(-1, 2000 << 20, mmap.MAP_PRIVATE)
memory[: 340 << 20 : 4096] = b"x" * (340 << 8)
print("ready", os.getpid(), flush=True)
sys.stdin.readline()
print("passed")
"""


def test_a_process_that_is_reserved_by_blocks_is_charged_once(start_cluster, work):
    """What it has touched fits the next daemon, and what it has mapped does not."""
    cluster = start_cluster(1, memory="400M", disk="none", restart_wait="5m")
    command = cluster.job(0, [sys.executable, "-c", TOUCHES_A_PART], work / "report")
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    job = subprocess.Popen(command, text=True, **pipes)
    assert job.stdout.readline().startswith("ready")
    cluster.kill_daemon(0)
    cluster.restart(0)
    wait_for(lambda: cluster.nodes()[0]["own_bytes"] > 340 * MIB, "its pages to be charged")
    time.sleep(1)
    passes(job)
    report = json.loads((work / "report").read_text())
    assert report["peak_resident_bytes"] < 380 * MIB and report["peak_unpaged_bytes"] < 32 * MIB


@pytest.mark.parametrize("has_neighbour", [False, True], ids=["alone", "paged_for_a_neighbour"])
def test_so_is_one_that_was_frozen_meanwhile(start_cluster, work, has_neighbour):
    cluster = start_cluster(1, memory="400M", disk="none", restart_wait="5m")
    script = TOUCHES_A_PART.replace("340", "280")
    command = cluster.job(0, [sys.executable, "-c", script], work / "report")
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    job = subprocess.Popen(command, text=True, **pipes)
    tracers = [Tracer(int(task.name)) for task in threads(job.stdout.readline().split()[1])]
    try:
        cluster.kill_daemon(0)
        cluster.restart(0)
        if has_neighbour:
            neighbour = cluster.job(0, [sys.executable, "-c", "b'x' * (112 << 20)"])
            subprocess.run(neighbour, check=True, timeout=TIMEOUT)
        time.sleep(2)  # Its reservation lapses after a second.
    finally:
        for tracer in tracers:
            tracer.let_go()
    wait_for(lambda: cluster.nodes()[0]["own_bytes"] > 280 * MIB, "its pages to be charged", 10)
    time.sleep(1)
    passes(job)
    report = json.loads((work / "report").read_text())
    assert report["peak_resident_bytes"] + report["peak_excess_bytes"] < 320 * MIB


def test_a_forked_heap_that_fits_is_charged_once_after_a_restart(start_cluster, work):
    script = """
import os, sys
heap = b"x" * (100 << 20)
for _ in range(3):
    if os.fork() == 0:
        os._exit(len(sys.stdin.read()))
print("ready", 0, flush=True)
print("passed" if [os.wait()[1] for _ in range(3)] == [0] * 3 else "failed")
"""
    cluster = start_cluster(1, memory="256M", disk="none", restart_wait="5m")
    job = subprocess.Popen(
        cluster.job(0, [sys.executable, "-c", script], work / "report"),
        **dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE),
        text=True,
    )
    assert job.stdout.readline() == "ready 0\n"
    cluster.kill_daemon(0)
    cluster.restart(0)
    time.sleep(1)  # The node reviews each process ten times a second.
    passes(job, "")
    assert json.loads((work / "report").read_text())["peak_resident_bytes"] < 200 * MIB


@pytest.mark.skipif(not os.access(FREEZER, os.W_OK), reason="needs root and cgroup v1")
def test_a_frozen_job_with_a_forked_heap_leaves_room_after_a_restart(start_cluster):
    script = """
import os, sys, zlib
heap = bytearray(os.urandom(1 << 20)) * 70
right = zlib.crc32(heap)
def is_wrong(): return bool(sys.stdin.read()) or zlib.crc32(heap) != right
workers = [os.fork() or os._exit(is_wrong()) for _ in range(3)]
print(os.getpid(), *workers, flush=True)
sys.exit(any([is_wrong()] + [os.wait()[1] for _ in workers]))
"""
    cluster = start_cluster(3, memory="128M", disk="nvme", restart_wait="5m")
    pipes = dict.fromkeys(["stdin", "stdout"], subprocess.PIPE)
    group = FREEZER / f"pagelend-{os.getpid()}"
    state = group / "freezer.state"
    group.mkdir()
    try:
        with subprocess.Popen(cluster.job(0, [sys.executable, "-c", script]), **pipes) as job:
            for pid in job.stdout.readline().split():
                (group / "cgroup.procs").write_bytes(pid)
            time.sleep(0.5)  # The node reviews each process ten times a second.
            try:
                state.write_text("FROZEN")
                wait_for(lambda: state.read_text() == "FROZEN\n", "the freeze", TIMEOUT)
                cluster.kill_daemon(0, signal.SIGTERM)
                cluster.restart(0)
                other = cluster.job(0, [sys.executable, "-c", "b'x' * (30 << 20)"])
                assert subprocess.run(other, timeout=TIMEOUT).returncode == 0
            finally:
                state.write_text("THAWED")
    finally:
        wait_for(lambda: not (group / "cgroup.procs").read_text(), "the job to end", TIMEOUT)
        group.rmdir()
    assert job.returncode == 0


def test_a_finished_command_whose_report_was_about_to_be_sent(start_cluster):
    cluster = start_cluster(1, memory="32M", disk="none", restart_wait="1s")
    job, pid = start_job(cluster, ["sh", "-c", "echo ready $$; read line; echo passed"])
    keeper, daemon = parent_of(parent_of(pid)), Tracer(cluster.daemon(0))
    print(file=job.stdin, flush=True)
    wait_for(lambda: has_said_finish(job, keeper), "the command's end to be told", TIMEOUT)
    daemon.run_to(lambda number, _: number == SENDMSG)
    daemon.kill()
    passes(job)


def test_hundreds_of_children_without_an_agent(start_cluster, restarts):
    cluster = start_cluster(1, memory="256M", disk="none", restart_wait="5m")
    job, _pid = start_job(cluster, [restarts, "has_many_children_without_an_agent"])
    cluster.kill_daemon(0)
    cluster.restart(0)
    passes(job, "\n")
