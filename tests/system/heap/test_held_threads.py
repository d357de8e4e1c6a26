"""The node replaces a mapping without stopping a thread, and a process may die at any time."""

import os
import select
import signal
import socket
import subprocess
from contextlib import contextmanager, nullcontext, suppress
from functools import partial
from pathlib import Path
from threading import Thread

import pytest
from pager_kit import MIB, TIMEOUT, copy_job_program, is_gone, run, run_job, start_job
from test_neighbours import JOIN
from test_restart_moments import FREEZER
from tracer import WITH_TRACEABLE_AGENT, trace_agent

from pagelend.cluster import wait_for

pytestmark = pytest.mark.usefixtures("named_indexes")


@pytest.fixture
def holds(built_program, work):
    with open(work / "index", "wb") as index:
        index.truncate(32 * MIB)
    for library in ["raw_library", "array_library"]:
        copy_job_program(built_program, work, library)
    return copy_job_program(built_program, work, "holds")


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(4, memory="24M", disk="none", net_delay=0, restart_wait="5m")


RAW_CODE = ["env", "RAW_CODE=1"]
ANY_HOLD = [
    "forks_during_holds",
    "sleepers_are_left_alone",
    "socket_that_is_held_late",
]
WITHOUT_RAW_CODE = [
    "plugins_come_and_go_beside_realloc",
    "file_goes_back_with_its_marks",
    "file_stays_paged_without_descriptors",
]
WITH_RAW_CODE = [
    "blocked_transfers",
    "busy_transfers",
    "begun_transfers_end_as_usual",
    "timed_waits",
    "waits_that_are_held_late",
    "signals_still_end_calls",
    "execs_during_holds",
    "execs_fail_during_holds",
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


@pytest.mark.parametrize("name", ANY_HOLD + WITHOUT_RAW_CODE)
def test_a_process_whose_hooks_are_held(passes_as_plainly, holds, name):
    passes_as_plainly(holds, name)


JAVA = """
import java.nio.channels.FileChannel;
import java.nio.file.*;
public class Mapper {
  static boolean isPaged() throws Exception {
    var maps = Files.readAllLines(Path.of("/proc/self/maps"));
    return maps.stream().noneMatch(line -> line.contains(" r--s ") && line.endsWith("/index"));
  }
  public static void main(String[] words) throws Exception {
    var file = FileChannel.open(Path.of("index"));
    var index = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size());
    System.out.println(index.get(0) + " " + isPaged());
  }
}
"""


def test_java_has_its_index_paged(start_cluster, work, holds):
    """Its code is large, and it generates more."""
    cluster = start_cluster(1, memory="128M", disk="none")
    os.truncate(work / "index", 256 * MIB)
    (work / "Mapper.java").write_text(JAVA)
    assert run(["javac", work / "Mapper.java"]).returncode == 0
    done, _ = run_job(cluster, work, ["java", "-Xmx32m", "Mapper"])
    assert (done.returncode, done.stdout) == (0, "0 true\n"), done.stderr


@pytest.mark.parametrize("name", ANY_HOLD + WITH_RAW_CODE)
def test_a_process_with_raw_calls_notices_no_hold(passes_as_plainly, cluster, work, holds, name):
    cluster.call("seal", work / "index")
    passes_as_plainly(*RAW_CODE, holds, name)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change its user")
def test_a_worker_that_is_forked_as_another_user_is_still_the_jobs(cluster, work, holds):
    done, _ = run_job(cluster, work, [holds, "worker_is_forked_as_another_user"], cwd=work)
    assert (done.returncode, done.stdout, done.stderr) == (0, "passed\n", "")


MMAP, MUNMAP, FUTEX = 9, 11, 202
TRACED_PYTHON = [*WITH_TRACEABLE_AGENT, "/usr/bin/python3", "-c"]
traces = pytest.mark.skipif(os.geteuid() != 0, reason="it traces another process")


@traces
@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
def test_a_daemon_that_goes_during_a_hold_cuts_no_write_short(cluster, work, holds, number):
    cluster.call("seal", work / "index")
    job, pid = start_job(
        cluster, [*RAW_CODE, *WITH_TRACEABLE_AGENT, holds, "writes_during_holds"], cwd=work
    )
    for _ in range(5):
        wait_for(lambda: len(os.listdir(f"/proc/{pid}/task")) > 2, "its writers", TIMEOUT)
        daemon, agent = cluster.daemon(0), trace_agent(pid)
        # Only the kernel's mapping of a file has a fixed address.
        assert agent.run_to(lambda number, address: number == MMAP and address != 0)
        os.kill(daemon, number)
        wait_for(partial(is_gone, daemon), "the daemon to go", TIMEOUT)
        agent.let_go()
        cluster.restart(0)
    assert job.communicate(timeout=TIMEOUT) == ("passed\n", "")


WAITS_TO_UNMAP = """
import ctypes, mmap, os, threading, time
mapped = mmap.mmap(os.open("index", os.O_RDONLY), 0, mmap.MAP_PRIVATE)
def write():
    while not os.path.exists("now"):
        time.sleep(0.001)
    ctypes.CDLL(None).read(os.open("/dev/zero", os.O_RDONLY), start, 1)
start = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(mapped)))
threading.Thread(target=write).start()
print("ready", os.getpid(), flush=True)
input()
mapped.close()
print("index" not in "".join(m for m in open("/proc/self/maps") if " rw-p " in m), flush=True)
"""


@traces
def test_a_hook_waits_while_its_mapping_is_replaced(cluster, work, holds):
    job, pid = start_job(cluster, [*TRACED_PYTHON, WAITS_TO_UNMAP], cwd=work)
    agent = trace_agent(pid)
    with subprocess.Popen(["touch", work / "now"]):
        assert agent.run_to(lambda number, _: number == MMAP)
        print(file=job.stdin, flush=True)
        call = Path(f"/proc/{pid}/syscall")
        try:
            wait_for(lambda: call.read_text().startswith(f"{FUTEX} "), "the hook to wait", 10)
        finally:
            agent.let_go()
    assert job.communicate(timeout=TIMEOUT) == ("True\n", "")


@pytest.fixture
def call_during_a_replacement(cluster, work, holds):
    def play(code, call, has_begun=False, kills_daemon=False, delay=nullcontext):
        """The agent stands still just before its first `mmap`, or just after it."""
        (work / "index").write_bytes(b"x" * 32 * MIB)
        job, pid = start_job(cluster, [*WITH_TRACEABLE_AGENT, holds, f"{code}_call"], cwd=work)
        agent = trace_agent(pid)

        def waits_in_call():
            number = Path(f"/proc/{pid}/syscall").read_text().split()[0]
            sleeps = "(disk sleep)" in Path(f"/proc/{pid}/status").read_text()
            return number in (str(MMAP), str(MUNMAP)) and sleeps

        def has_called():
            return (work / "called").exists() or is_gone(pid)

        with subprocess.Popen(["touch", work / "now"]):
            for _ in range(1 + has_begun):
                assert agent.run_to(lambda number, _: number == MMAP)
            if kills_daemon:
                cluster.kill_daemon(0)
            print(call[0], end="", file=job.stdin, flush=True)
            wait_for(lambda: has_called() or waits_in_call(), "the raw call", TIMEOUT)
            with delay(pid):
                try:
                    agent.let_go()
                except ProcessLookupError:
                    agent.kill()
            if kills_daemon:
                cluster.restart(0)
        output, errors = job.communicate("", timeout=TIMEOUT)
        return job.returncode, output, errors

    return play


@traces
@pytest.mark.parametrize(
    ("code", "call", "options"),
    [
        ("generated", "fresh zeros", {}),
        ("divided", "fresh zeros", {"has_begun": True}),
        ("generated", "fresh zeros", {"kills_daemon": True}),
        ("loaded", "fresh zeros", {}),
        ("loaded", "unmap", {}),
        ("remnant", "fresh zeros", {}),
        ("remnant", "fresh zeros", {"kills_daemon": True}),
    ],
)
def test_a_raw_unmap_that_meets_a_replacement_ends_the_job(
    call_during_a_replacement, code, call, options
):
    status, output, errors = call_during_a_replacement(code, call, **options)
    assert (status, output) == (125, "") and "just as the node was replacing" in errors


@traces
@pytest.mark.skipif(not os.access(FREEZER, os.W_OK), reason="needs root and cgroup v1")
def test_so_it_does_if_nothing_shows_where_the_agent_sleeps(call_during_a_replacement, work):
    @contextmanager
    def sleep_unseen(pid):
        threads = Path(f"/proc/{pid}/task").iterdir()
        agent = next(each.name for each in threads if (each / "comm").read_text() == "pagelend\n")
        # This mount goes with the thread.
        assert run(["mount", "--bind", "/dev/null", f"/proc/{agent}/wchan"]).returncode == 0
        group = FREEZER / f"pagelend-{agent}"
        group.mkdir()
        try:
            (group / "tasks").write_text(agent)
            (group / "freezer.state").write_text("FROZEN")
            yield
            ended = Path(f"/proc/{pid}/exe")
            wait_for(lambda: (work / "called").exists() or not ended.exists(), "the node", TIMEOUT)
        finally:
            (group / "freezer.state").write_text("THAWED")
            with suppress(ProcessLookupError):
                (FREEZER / "tasks").write_text(agent)
            wait_for(lambda: not (group / "tasks").read_text(), "an empty group", TIMEOUT)
            group.rmdir()

    status, output, errors = call_during_a_replacement(
        "generated", "fresh zeros", delay=sleep_unseen
    )
    assert (status, output) == (125, "") and "wchan does not show" in errors, errors


@traces
@pytest.mark.parametrize("options", [{}, {"has_begun": True}, {"kills_daemon": True}])
def test_one_of_other_memory_does_not(call_during_a_replacement, options):
    assert call_during_a_replacement("generated", "other", **options) == (0, "passed\n", "")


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
def test_the_node_reads_no_process_of_another_user(cluster, work, holds, ordinary_user):
    """That process has the pid which once connected for the job, as if it had been used again.
    The report would name its program."""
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
        command = [*RAW_CODE, f"PAGELEND_RUN_DIR={work}", holds, "maps_a_large_file"]
        done, report = run_job(cluster, work, command, **ordinary_user)
        listener.shutdown(socket.SHUT_RDWR)
        assert other.poll() is None
    assert done.returncode == 0 and "cat" not in report["programs"], done.stderr
