"""Whatever an ordinary user's job does, the daemon and everybody else go on."""

import array
import ctypes
import itertools
import os
import pwd
import re
import signal
import socket
import struct
import sys
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest
from pager_kit import MIB, PROTOCOL_VERSION, TIMEOUT, run, run_job, start_job
from tracer import Tracer

from pagelend.cluster import wait_for

PROTOCOL = (Path(__file__).parents[3] / "src/abi/protocol.h").read_text()
KINDS = re.findall(r"^  (\w+),", PROTOCOL.partition("enum class Kind")[2], re.MULTILINE)
START, JOIN, OFFER_FILE, CONTROL, ACCEPTED = map(
    KINDS.index, ["start", "join", "offer_file", "control", "accepted"]
)
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs two users")


class Agent:
    """Starts a job and joins it, speaking the job socket's protocol by hand."""

    def __init__(self, cluster, user=None):
        self.path = str(cluster.dir / "node0" / "run" / "jobs.sock")
        self.user = os.geteuid() if user is None else user
        self.token, self.process = bytes(16), 0
        self.runner, _, self.token, _, _ = self.ask(START)
        self.link, kind, _, self.process, _ = self.ask(JOIN, [self.new_userfaultfd()])
        assert kind == CONTROL

    @staticmethod
    def new_userfaultfd():
        userfaultfd, user_mode_only = 323, 1
        return ctypes.CDLL(None).syscall(userfaultfd, os.O_NONBLOCK | user_mode_only)

    def ask(self, kind, files=()):
        connection = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        connection.settimeout(TIMEOUT)
        before = os.geteuid()
        os.seteuid(self.user)
        try:
            connection.connect(self.path)
        finally:
            os.seteuid(before)
        message = struct.pack("II16sQQ", kind, PROTOCOL_VERSION, self.token, self.process, 0)
        socket.send_fds(connection, [message], files)
        answer, received, _, _ = socket.recv_fds(connection, 4096, 1)
        kind, _, token, process, _ = struct.unpack_from("II16sQQ", answer)
        return connection, kind, token, process, received


def in_child(body):
    """The status of a child that runs `body`, which the daemon may kill."""
    if (child := os.fork()) == 0:
        status = 1
        try:
            body()
            status = 0
        finally:
            os._exit(status)
    return os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])


def peak_bytes(pid):
    status = Path(f"/proc/{pid}/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) * 1024


AWAITS_A_FAULT = """
import os
heap = b"x" * (24 << 20)
print("ready", os.getpid(), flush=True)
input()
heap.count(0)
"""
OLD_PREADV2 = """
#include <errno.h>
long preadv2() { return errno = EOPNOTSUPP, -1; }
long preadv64v2() { return preadv2(); }
"""
READV, TIMER_SETTIME = 19, 223


@needs_root
def test_a_read_that_may_block_has_a_timer_of_a_millisecond(cluster, work):
    """Before Linux 6.10 a job can take the event first, and make its userfaultfd block."""
    run(["gcc", "-shared", "-fPIC", "-xc", "-", "-o", work / "old"], input=OLD_PREADV2, check=True)
    cluster.kill(0)
    restart = [cluster.program, "cluster", "restart", "--dir", cluster.dir, 0]
    run(["env", f"LD_PRELOAD={work}/old", *restart], check=True)
    job, _ = start_job(cluster, [sys.executable, "-c", AWAITS_A_FAULT])
    daemon, timers = cluster.daemon(0), [None]

    def is_read(number, _):
        if number == TIMER_SETTIME:
            address = int(Path(f"/proc/{daemon}/syscall").read_text().split()[3], 16)
            with open(f"/proc/{daemon}/mem", "rb", buffering=0) as memory:
                timers.append(struct.unpack("4q", os.pread(memory.fileno(), 32, address)))
        return number == READV

    with ExitStack() as cleanup:
        cleanup.callback(job.communicate, timeout=TIMEOUT)
        cleanup.callback(job.kill)
        cleanup.callback((loop := Tracer(daemon)).let_go)
        print(file=job.stdin, flush=True)
        assert loop.run_to(is_read)
    assert timers[-1] == (0, 10**6, 0, 10**6)


@needs_root
def test_ending_a_job_kills_no_process_of_another_user(cluster):
    # The child connects as one user and then is another, as if its pid had been used again.
    def join_and_end_the_job():
        agent = Agent(cluster, pwd.getpwnam("nobody").pw_uid)
        agent.runner.close()
        while agent.link.recv(4096):
            pass

    assert in_child(join_and_end_the_job) == 0


def test_stopped_jobs_continue_together(start_cluster, scenarios):
    cluster = start_cluster(1, memory="16M", disk="hdd")
    jobs = []
    for _ in range(48):
        jobs.append(start_job(cluster, [scenarios, "wait_with_dirty_pages"]))
        os.kill(jobs[-1][1], signal.SIGSTOP)
    for _, pid in jobs:
        os.kill(pid, signal.SIGCONT)
    for job, _ in jobs:
        assert job.communicate(timeout=TIMEOUT) == ("passed\n", "")


def test_failing_forks_take_no_memory_from_others(cluster, work, scenarios, ordinary_user):
    job, _ = start_job(cluster, [scenarios, "keep_failing_to_fork"], **ordinary_user)
    own_bytes = cluster.nodes()[0]["own_bytes"]
    assert job.communicate(timeout=TIMEOUT) == ("passed\n", "")
    assert own_bytes < 4 * MIB


SPARSE_READER = """
import mmap, os
heap = os.urandom(32 << 20)
files, data = [], os.urandom(2 << 20)
for size in [4 << 40, 4 << 40, 40 << 30, 40 << 30]:
    with open(f"sparse{len(files)}", "wb") as file:
        file.seek(size - len(data))
        file.write(data)
    with open(file.name, "rb") as file:
        end = mmap.mmap(file.fileno(), len(data), prot=mmap.PROT_READ, offset=size - len(data))
    assert end[:] == data
    files.append(end)
assert all(end[:] == data for end in files)
"""


def test_huge_sparse_files_cost_the_daemon_little(cluster, work, ordinary_user):
    cluster.indexes = [work]
    done, report = run_job(cluster, work, [sys.executable, "-c", SPARSE_READER], **ordinary_user)
    assert done.returncode == 0, done.stderr
    assert any("too big for a node of this size" in note for note in report["notes"])
    assert peak_bytes(cluster.nodes()[0]["pid"]) < 96 * MIB


SPARSE_TOUCHER = """
import mmap, os, sys
heap = mmap.mmap(-1, int(sys.argv[1]) << 30, flags=mmap.MAP_PRIVATE | 0x4000)  # MAP_NORESERVE
assert not any(heap[:: 512 << 10])
print("ready", os.getpid(), flush=True)
sys.stdin.read()
"""


@needs_root
def test_one_users_page_tables_are_bounded_together(cluster, ordinary_user):
    """Each job is within the limit, and the user's largest goes for the sake of their last."""

    def start(gib, **user):
        return start_job(cluster, [sys.executable, "-c", SPARSE_TOUCHER, gib], **user)[0]

    largest, roots = start(36, **ordinary_user), start(36)
    last = start(28, **ordinary_user)
    assert "can track" in largest.communicate(timeout=TIMEOUT)[1] and largest.returncode == 125
    for job in (roots, last):
        assert job.communicate(timeout=TIMEOUT) == ("", "") and job.returncode == 0


def lingering_socket(deaf):
    """Its last close waits ten minutes for `deaf`, a server, to read."""
    lingering = socket.socket()
    lingering.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
    lingering.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 600))
    lingering.connect(deaf.getsockname())
    lingering.setblocking(False)
    with pytest.raises(BlockingIOError):
        while True:
            lingering.send(bytes(65536))
    return lingering


def has_urgent_data():
    """A kernel may be built without it for unix sockets."""
    sender, receiver = socket.socketpair()
    with sender, receiver, suppress(OSError):
        return sender.send(b"x", socket.MSG_OOB) == 1
    return False


@pytest.mark.parametrize(
    "name, before, flags",
    [
        *itertools.product(
            ["admin.sock", "nbd.sock", "jobs.sock", "agents.sock"], [b"", b"nonsense\n"], [0]
        ),
        ("admin.sock", b"", socket.MSG_OOB),
    ],
)
def test_descriptors_that_are_slow_to_close_stall_no_daemon(cluster, name, before, flags):
    """After nonsense, they are unread when the daemon hangs up. It must keep none of them."""
    if flags == socket.MSG_OOB and not has_urgent_data():
        pytest.skip("this kernel has no urgent data on unix sockets")
    kind = socket.SOCK_STREAM if name in ("admin.sock", "nbd.sock") else socket.SOCK_SEQPACKET
    daemon = cluster.nodes()[0]["pid"]
    open_files = Path(f"/proc/{daemon}/fd")
    usual = len(os.listdir(open_files))
    with ExitStack() as held, socket.create_server(("127.0.0.1", 0), backlog=1000) as deaf:
        deaf.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        cluster.pause(0)
        for _ in range(100):
            client = held.enter_context(socket.socket(socket.AF_UNIX, kind))
            client.connect(str(cluster.dir / "node0" / "run" / name))
            if before:
                client.send(before)
            with lingering_socket(deaf) as lingering, open(os.devnull) as harmless:
                files = array.array("i", [harmless.fileno(), lingering.fileno()])
                client.sendmsg([b"x"], [(socket.SOL_SOCKET, socket.SCM_RIGHTS, files)], flags)
        os.kill(daemon, signal.SIGCONT)
        assert cluster.nodes()[0]["up"]
        wait_for(lambda: len(os.listdir(open_files)) <= usual, "the daemon to close them", 5)
