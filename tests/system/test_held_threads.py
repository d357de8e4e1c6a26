"""A program does not notice that the node holds its threads, and a process may die at any time."""

import ctypes
import os
import select
import signal
import socket
import subprocess
import time
from contextlib import suppress
from functools import partial
from pathlib import Path
from threading import Thread

import pytest
from pager_kit import MIB, TIMEOUT, copy_job_program, is_gone, run, run_job, start_job
from test_neighbours import JOIN
from test_pager_raw_races import write_under_a_debugger
from tracer import Tracer

from pagelend.cluster import wait_for


@pytest.fixture
def holds(built_program, work):
    with open(work / "index", "wb") as index:
        index.truncate(32 * MIB)
    copy_job_program(built_program, work, "raw_library")
    return copy_job_program(built_program, work, "holds")


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(4, memory="24M", disk="none", net_delay=0, restart_wait="5m")


RAW_CODE = ["env", "RAW_CODE=1"]
ANY_HOLD = [
    "forks_during_holds",
    "traced_sharer",
    "undumpable_sharer",
    "sharers_die_during_holds",
    "spawned_child_opens_paged_files",
]
AT_THE_GATE = [
    "sleepers_are_left_alone",
    "socket_that_is_held_late",
    "hooks_change_a_file_that_goes_back",
    "file_goes_back_with_its_marks",
    "file_goes_back_without_descriptors",
]
BY_PTRACE = [
    "blocked_transfers",
    "busy_transfers",
    "begun_transfers_end_as_usual",
    "timed_waits",
    "waits_that_are_held_late",
    "timed_waits_are_the_librarys",
    "signals_still_end_calls",
    "execs_during_holds",
    "stops_during_holds",
]


@pytest.fixture
def passes_as_plainly(cluster, work, ordinary_user):
    def check(*command):
        plain = run(command, **ordinary_user)
        assert (plain.returncode, plain.stderr) == (0, "")
        done, _ = run_job(cluster, work, command, **ordinary_user)
        assert (done.returncode, done.stdout, done.stderr) == (0, "passed\n", "")

    return check


@pytest.mark.parametrize("name", ANY_HOLD + AT_THE_GATE)
def test_a_process_whose_hooks_are_held(passes_as_plainly, holds, name):
    passes_as_plainly(holds, name)


def test_the_raw_calls_of_liburing_get_no_thread_stopped(passes_as_plainly, holds):
    preload = 'LD_PRELOAD="$LD_PRELOAD liburing.so.2" exec "$@"'
    passes_as_plainly("sh", "-c", preload, "sh", holds, "sleepers_are_left_alone")


def build_large_library(work, last_instruction):
    """It has more code than the node searches in memory. 11 is the number of munmap."""
    if not os.access(next(Path("/proc/self/map_files").iterdir()), os.R_OK):
        pytest.skip("the node cannot open a process's files")
    code = f".fill 20 << 20, 1, 0xcc; mov $11, %eax; {last_instruction}; .section .note.GNU-stack\n"
    assert (
        run(["cc", "-shared", "-xassembler", "-", "-o", work / "large.so"], input=code).returncode
        == 0
    )


def test_large_code_gets_no_thread_stopped(passes_as_plainly, holds, work):
    build_large_library(work, "ret")
    preload = 'LD_PRELOAD="$LD_PRELOAD ./large.so" exec "$@"'
    passes_as_plainly("sh", "-c", preload, "sh", holds, "sleepers_are_left_alone")


@pytest.mark.parametrize(("last_instruction", "status"), [("ret", 0), ("syscall", 125)])
def test_large_code_is_searched_to_its_end(cluster, work, last_instruction, status):
    """A debugger shows whether the node needs to stop the threads."""
    build_large_library(work, last_instruction)
    job, pid = write_under_a_debugger(cluster, work, "./large.so")
    os.waitpid(pid, 0)
    job.communicate(timeout=TIMEOUT)
    assert job.returncode == status


SWAPS_A_PLUGIN = """
import _ctypes, ctypes, mmap, os, sys
def map_file(name):
    return mmap.mmap(os.open(name, os.O_RDONLY), 0, prot=mmap.PROT_READ)
def code():
    return [line.split()[0] for line in open("/proc/self/maps") if " r-xp " in line]
first, second = map_file("first"), map_file("second")
plugin = ctypes.CDLL("./ret.so")
open("first", "r+b")
before = code()
_ctypes.dlclose(plugin._handle)
plugin = ctypes.CDLL(sys.argv[1])
assert code() == before
print("ready", os.getpid(), flush=True)
input()
open("second", "r+b")
"""


@pytest.mark.parametrize(("instruction", "status"), [("nop", 0), ("syscall", 125)])
def test_a_plugin_in_anothers_place_is_searched(cluster, work, instruction, status):
    """A debugger shows whether the node needs to stop the threads."""
    ptrace_seize = 0x4206
    for last in ["ret", instruction]:
        code = f"mov $11, %eax; {last}; .balign 16; .section .note.GNU-stack\n"
        build = ["cc", "-shared", "-xassembler", "-", "-o", work / f"{last}.so"]
        assert run(build, input=code).returncode == 0
    for name in ["first", "second"]:
        (work / name).write_bytes(b"x" * 32 * MIB)
    command = ["/usr/bin/python3", "-c", SWAPS_A_PLUGIN, f"./{instruction}.so"]
    job, pid = start_job(cluster, command, cwd=work)
    assert ctypes.CDLL(None).ptrace(ptrace_seize, pid, None, None) == 0
    print(file=job.stdin, flush=True)
    os.waitpid(pid, 0)
    errors = job.communicate(timeout=TIMEOUT)[1]
    assert job.returncode == status and ("debugger" in errors) == bool(status)


@pytest.mark.parametrize("name", ANY_HOLD + BY_PTRACE)
def test_a_process_whose_threads_are_stopped(passes_as_plainly, holds, name):
    passes_as_plainly(*RAW_CODE, holds, name)


@pytest.mark.xfail(strict=False, reason="a stop ends some calls in a way that cannot be mended")
@pytest.mark.parametrize("name", ["sleepers_are_left_alone", "socket_that_is_held_late"])
def test_a_stop_disturbs_no_call(passes_as_plainly, holds, name):
    passes_as_plainly(*RAW_CODE, holds, name)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change its user")
def test_a_worker_that_is_forked_as_another_user_is_still_the_jobs(cluster, work, holds):
    done, _ = run_job(cluster, work, [holds, "worker_is_forked_as_another_user"], cwd=work)
    assert (done.returncode, done.stdout, done.stderr) == (0, "passed\n", "")


def test_a_child_that_starts_its_program_during_a_hold(cluster, built_program, work, holds):
    copy_job_program(built_program, work, "static")
    # The race is wider if the daemon must share its core with the job.
    core = min(os.sched_getaffinity(0))
    for thread in os.listdir(f"/proc/{cluster.daemon(0)}/task"):
        with suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread), [core])
    command = ["taskset", "-c", core, *RAW_CODE, holds, "spawns_during_holds"]
    done, _ = run_job(cluster, work, command, cwd=work)
    assert (done.returncode, done.stdout) == (0, "passed\n"), done.stderr


def is_traced(pid):
    return "TracerPid:\t0\n" not in Path(f"/proc/{pid}/status").read_text()


UNMENDED = pytest.mark.xfail(strict=False, reason="the daemon dies between a stop and its mending")


@pytest.mark.parametrize("number", [signal.SIGTERM, pytest.param(signal.SIGKILL, marks=UNMENDED)])
def test_a_daemon_that_goes_during_a_stop_cuts_no_write_short(cluster, work, holds, number):
    job, pid = start_job(cluster, [*RAW_CODE, holds, "writes_during_holds"], cwd=work)
    for _ in range(5):
        daemon, end = cluster.daemon(0), time.monotonic() + 1
        with suppress(FileNotFoundError, ProcessLookupError):
            while is_traced(pid) and time.monotonic() < end:
                continue
            while not is_traced(pid) and time.monotonic() < end:
                continue
        os.kill(daemon, number)
        wait_for(partial(is_gone, daemon), "the daemon to go", TIMEOUT)
        cluster.restart(0)
    assert job.communicate(timeout=TIMEOUT) == ("passed\n", "")


MANY_WINDOWS = """
import mmap, os
secret = mmap.mmap(-1, 4096)
secret.madvise(mmap.MADV_DONTDUMP)
file = os.open("index", os.O_RDONLY)
windows = [mmap.mmap(file, 0, prot=mmap.PROT_READ) for _ in range(100)]
open("index", "r+b")
assert open("/proc/self/maps").read().count("/index") >= len(windows)
agent = next(each for each in os.listdir("/proc/self/task") if int(each) != os.getpid())
read = int(open(f"/proc/self/task/{agent}/io").read().split()[1])
readings = read / len(open("/proc/self/smaps").read())
assert 0.1 < readings < 5, readings
"""


def test_one_look_at_the_marks_serves_a_whole_hold(cluster, work, holds):
    done, _ = run_job(cluster, work, ["/usr/bin/python3", "-c", MANY_WINDOWS], cwd=work)
    assert (done.returncode, done.stderr) == (0, "")


WAITS_TO_UNMAP = """
import mmap, os
mapped = mmap.mmap(os.open("index", os.O_RDONLY), 0, prot=mmap.PROT_READ)
print("ready", os.getpid(), flush=True)
input()
mapped.close()
print("index" not in "".join(m for m in open("/proc/self/maps") if " r--s " in m), flush=True)
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="it traces another process")
def test_a_hook_waits_while_its_mapping_is_replaced(cluster, work, holds):
    mmap, futex = 9, 202
    job, pid = start_job(cluster, ["/usr/bin/python3", "-c", WAITS_TO_UNMAP], cwd=work)
    tasks = Path(f"/proc/{pid}/task").iterdir()
    agent = Tracer(next(int(t.name) for t in tasks if (t / "comm").read_text() == "pagelend\n"))
    with subprocess.Popen(["touch", work / "index"]):
        assert agent.run_to(lambda number, _: number == mmap)
        print(file=job.stdin, flush=True)
        call = Path(f"/proc/{pid}/syscall")
        try:
            wait_for(lambda: call.read_text().startswith(f"{futex} "), "the hook to wait", 10)
        finally:
            agent.let_go()
    assert job.communicate(timeout=TIMEOUT) == ("True\n", "")


GENERATES_A_RAW_CALL = """
import ctypes, mmap, os
mapped = mmap.mmap(os.open("index", os.O_RDONLY), 0, prot=mmap.PROT_READ)
start = ctypes.c_long.from_address(id(mapped) + object.__basicsize__).value
code = mmap.mmap(-1, 4096, mmap.MAP_PRIVATE, 7)
code.write(bytes.fromhex("4989ca b809000000 0f05 c3"))
raw = ctypes.CFUNCTYPE(*[ctypes.c_long] * 7)(ctypes.addressof(ctypes.c_char.from_buffer(code)))
print("ready", os.getpid(), flush=True)
input()
assert raw(start, len(mapped), 3, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | 0x10, -1, 0) == start
open("replaced", "w")
input()
print(mapped[0])
"""


@pytest.mark.xfail(strict=False, reason="nothing holds a raw call of generated code")
@pytest.mark.skipif(os.geteuid() != 0, reason="it traces another process")
def test_generated_code_waits_while_its_mapping_is_replaced(cluster, work):
    """It puts fresh zeros in the file's place."""
    mmap = 9
    (work / "index").write_bytes(b"x" * 32 * MIB)
    job, pid = start_job(cluster, ["/usr/bin/python3", "-c", GENERATES_A_RAW_CALL], cwd=work)
    tasks = Path(f"/proc/{pid}/task").iterdir()
    agent = Tracer(next(int(t.name) for t in tasks if (t / "comm").read_text() == "pagelend\n"))
    with subprocess.Popen(["touch", work / "index"]):
        try:
            assert agent.run_to(lambda number, _: number == mmap)
            print(file=job.stdin, flush=True)
            with suppress(TimeoutError):
                wait_for((work / "replaced").exists, "the raw call", 2)
        finally:
            agent.let_go()
    assert job.communicate("\n", timeout=TIMEOUT) == ("0\n", "")


def test_a_process_that_is_slow_to_die_ends_no_job(cluster, work, holds, built_program):
    """Without io_uring, memory that outlives its agent ends the job if anybody uses it."""
    without_io_uring = copy_job_program(built_program, work, "without_io_uring")
    done, _ = run_job(cluster, work, [holds, "worker_is_slow_to_die"], prefix=[without_io_uring])
    assert (done.returncode, done.stdout, done.stderr) == (0, "passed\n", "")


def test_memory_outlives_a_process_that_dies_between_daemons(cluster, holds):
    job, parent = start_job(cluster, [holds, "child_outlives_parent"])
    cluster.kill_daemon(0)
    os.kill(parent, signal.SIGKILL)
    wait_for(lambda: is_gone(parent), "the parent to die", TIMEOUT)
    cluster.restart(0)
    assert job.communicate(timeout=TIMEOUT) == ("passed\n", "")


def connect_as_one_user_and_become_another(connection, path, user):
    def connect():
        os.seteuid(user)
        connection.connect(path)
        os.seteuid(0)
        os.setresuid(user - 1, user - 1, user - 1)

    pipe = subprocess.PIPE
    other = subprocess.Popen(["cat"], stdin=pipe, preexec_fn=connect, close_fds=False)
    wait_for(lambda: "(sleeping)" in Path(f"/proc/{other.pid}/status").read_text(), "cat to wait")
    return other


def relay(job, path, for_agent):
    """Passes one connection on. That of the agent's thread goes by `for_agent`."""
    node = None
    with suppress(OSError), job, socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as own:
        while source := select.select([job, node] if node else [job], [], [])[0][0]:
            message, files, _, _ = socket.recv_fds(source, 65536, 1)
            if not message:
                return
            if source is job and message[0] == JOIN:
                node = for_agent
            elif node is None:
                (node := own).connect(path)
            socket.send_fds(node if source is job else job, [message], files)
            for file in files:
                os.close(file)


@pytest.mark.skipif(os.geteuid() != 0, reason="needs two users")
def test_the_node_stops_no_process_of_another_user(cluster, work, holds, ordinary_user):
    """That process has the pid which once connected for the job, as if it had been used again."""
    path = str(cluster.dir / "node0" / "run" / "jobs.sock")
    for_agent, listener = (socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) for _ in range(2))
    listener.bind(str(work / "jobs.sock"))
    (work / "jobs.sock").chmod(0o666)
    listener.listen()

    def serve():
        with suppress(OSError):
            while job := listener.accept()[0]:
                Thread(target=relay, args=(job, path, for_agent), daemon=True).start()

    other = connect_as_one_user_and_become_another(for_agent, path, ordinary_user["user"])
    with other, for_agent, listener:
        Thread(target=serve, daemon=True).start()
        command = [*RAW_CODE, f"PAGELEND_RUN_DIR={work}", holds, "one_hold"]
        done, report = run_job(cluster, work, command, **ordinary_user)
        listener.shutdown(socket.SHUT_RDWR)
        assert other.poll() is None
    assert done.returncode == 125 and "cannot trace the threads" in report["error"]
