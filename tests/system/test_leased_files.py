"""Changes that a read lease misses or cannot hold off, and jobs with very many files."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from pathlib import Path
from select import select

import pytest
from pager_kit import (
    MIB,
    is_gone,
    open_files,
    remove_gate,
    require_gate,
    run,
    run_job,
    set_gate,
    start_job,
    with_and_without_gate,
)
from test_restarts import await_writer

from pagelend.cluster import wait_for

SIZE = 32 * MIB
# It reads the file's first MiBs, and one byte at the offset that it is then given.
READER = """
import mmap, os, sys, zlib
data = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)
heap = os.urandom(20 << 20)
zlib.crc32(memoryview(data)[: 4 << 20])
print("ready", os.getpid(), flush=True)
print(data[int(input())])
"""
# Its threads read all over the file until its input ends.
PROBER = (
    READER.replace("print(data[int(input())])", "")
    + """
import random, threading
def probe():
    while not done:
        at = random.randrange(len(data) - 9000)
        assert zlib.crc32(memoryview(data)[at : at + 9000]) == zlib.crc32(b"a" * 9000)
done = False
[threading.Thread(target=probe).start() for _ in range(16)]
done = sys.stdin.read() == ""
"""
)


@pytest.fixture
def index(work):
    (work / "index").write_bytes(b"a" * SIZE)
    return work / "index"


@contextlib.contextmanager
def paused(cluster):
    daemon = cluster.daemon(0)
    os.kill(daemon, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(daemon, signal.SIGCONT)


def await_disk_reads(cluster):
    before = cluster.nodes()[0]["faults"]["disk"]
    wait_for(lambda: cluster.nodes()[0]["faults"]["disk"] > before + 300, "its reads")


def is_the_kernels(pid, path):
    with open(f"/proc/{pid}/maps") as maps:
        return any(str(path) in line and " r--s " in line for line in maps)


def is_ended_for_a_change(job, path, text=""):
    errors = job.communicate(text, 60)[1]
    assert (job.returncode, f"{path} may have changed unseen" in errors) == (125, True), errors
    return "Assertion" not in errors


@pytest.mark.parametrize("offset", [4 * MIB - 1, SIZE - 1])
def test_a_file_that_is_emptied_without_a_writer_goes_back(cluster, index, offset):
    require_gate(cluster)
    job, pid = start_job(cluster, [sys.executable, "-c", READER, index])
    assert not is_the_kernels(pid, index)
    os.close(os.open(index, os.O_RDONLY | os.O_TRUNC))
    wait_for(lambda: is_the_kernels(pid, index), "the file to go back")
    assert job.communicate(f"{offset}\n", 60)[0] == ""
    assert job.returncode == -signal.SIGBUS


@pytest.mark.parametrize("refill", [b"b", b"\0"])
def test_an_emptied_file_gets_no_new_bytes_before_the_job_is_dead(cluster, index, refill):
    remove_gate(cluster)
    job, pid = start_job(cluster, [sys.executable, "-c", READER, index])
    daemon = cluster.nodes()[0]["pid"]
    os.kill(daemon, signal.SIGSTOP)
    try:
        os.close(os.open(index, os.O_RDONLY | os.O_TRUNC))
        with pytest.raises(BlockingIOError):
            os.open(index, os.O_WRONLY | os.O_NONBLOCK)
    finally:
        os.kill(daemon, signal.SIGCONT)
    index.write_bytes(refill * SIZE) if refill == b"b" else os.truncate(index, SIZE)
    assert is_gone(pid) and is_ended_for_a_change(job, index)


@with_and_without_gate
def test_a_job_that_reads_on_while_its_file_is_emptied_gets_no_other_byte(cluster, index, gate):
    reader = READER.replace("print(data[int(input())])", "") + (
        "while True:\n"
        "    for at in range(0, len(data), 1 << 16):\n"
        "        assert data[at] == 97\n"
    )
    set_gate(cluster, gate)
    job, _ = start_job(cluster, [sys.executable, "-c", reader, index])
    wait_for(lambda: cluster.nodes()[0]["faults"]["remote"] > 100, "its pages to come and go")
    os.close(os.open(index, os.O_RDONLY | os.O_TRUNC))
    if gate:
        errors = job.communicate("", 60)[1]
        assert job.returncode == -signal.SIGBUS and "Assertion" not in errors, errors
    else:
        assert is_ended_for_a_change(job, index)


def test_a_read_that_finds_the_file_emptied_gives_no_other_byte(start_cluster, index):
    cluster = start_cluster(1, memory="16M", disk="hdd")
    remove_gate(cluster)
    job, _ = start_job(cluster, [sys.executable, "-c", PROBER, index])
    await_disk_reads(cluster)
    with paused(cluster):
        os.close(os.open(index, os.O_RDONLY | os.O_TRUNC))
    assert job.wait(60) == 125 and is_ended_for_a_change(job, index)


@with_and_without_gate
def test_touching_a_file_whose_pages_are_being_read_ends_no_job(start_cluster, index, gate):
    cluster = start_cluster(1, memory="16M", disk="hdd")
    set_gate(cluster, gate)
    job, pid = start_job(cluster, [sys.executable, "-c", PROBER, index])
    assert not is_the_kernels(pid, index)
    await_disk_reads(cluster)
    with paused(cluster):
        assert run(["touch", index]).returncode == 0
    wait_for(lambda: is_gone(pid) or is_the_kernels(pid, index), "the file to go back")
    errors = job.communicate("", 60)[1]
    assert job.returncode == 0 and "Error" not in errors, errors


def test_no_thread_without_the_daemons_descriptors_can_take_a_writers_signal(cluster):
    apart = []
    for thread in Path(f"/proc/{cluster.daemon(0)}/task").iterdir():
        with contextlib.suppress(OSError):
            apart += [thread] * (os.listdir(thread / "fd") == ["0", "1", "2"])
    assert apart
    for thread in apart:
        blocked = (thread / "status").read_text().partition("SigBlk:")[2].split()[0]
        assert int(blocked, 16) >> (signal.SIGIO - 1) & 1


# For each line it reads one byte, runs the line, and prints that byte again.
PEEKER = """
import fcntl, mmap, os, sys
fd = os.open(sys.argv[1], os.O_RDONLY)
data = mmap.mmap(fd, 0, prot=mmap.PROT_READ)
print("ready", os.getpid(), flush=True)
for line in sys.stdin:
    print((data[0], eval(line), data[0])[2], flush=True)
"""


def peek(job, line):
    print(line, file=job.stdin, flush=True)
    return job.stdout.readline()


def prepare_last_peek(job):
    """Gives a function that has it print its byte and exit with 0, for which it needs no daemon."""
    line = "print(flush=True), os.read(0, 1), os.write(1, data[:1]), os._exit(0)"
    assert peek(job, line) == "\n"

    def last_peek():
        print(file=job.stdin, flush=True)
        return job.stdout.read(1)

    return last_peek


@pytest.mark.parametrize("restart", [False, True])
def test_a_file_that_has_had_a_writer_is_an_excess_until_it_is_mapped_anew(cluster, index, restart):
    def read_all():
        assert peek(job, "print(data.find(b'b'), end=' ')") == f"{SIZE - 1} 97\n"

    os.truncate(index, 2 * SIZE)
    job, pid = start_job(cluster, [sys.executable, "-c", PEEKER, index])
    assert peek(job, "None") == "97\n" and not is_the_kernels(pid, index)
    with open(index, "r+b", buffering=0) as writer:
        os.pwrite(writer.fileno(), b"b", SIZE - 1)
        read_all()
        assert peek(job, "data.find(b'c')") == "97\n" and is_the_kernels(pid, index)
        if restart:
            cluster.kill_daemon(0)
            cluster.restart(0)
        wait_for(lambda: cluster.nodes()[0]["excess_bytes"] >= SIZE, "the excess to show")
    assert peek(job, "None") == "97\n" and is_the_kernels(pid, index)
    assert peek(job, "(old := data), (data := mmap.mmap(fd, 0, prot=mmap.PROT_READ)), old.close()")
    assert not is_the_kernels(pid, index)
    read_all()
    wait_for(lambda: cluster.nodes()[0]["excess_bytes"] == 0, "the excess to go")
    with open(index, "r+b", buffering=0) as writer:
        writer.write(b"c")
        assert peek(job, "None") == "99\n"
    job.communicate("", 60)
    assert job.returncode == 0


def test_the_report_has_all_the_excess_of_a_file_that_the_job_writes(cluster, work, index):
    script = f"""
import json, mmap, subprocess, sys, zlib
file = open(sys.argv[1], "r+b")
data = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
zlib.crc32(data)
while json.loads(subprocess.check_output(sys.argv[2:]))["nodes"][0]["excess_bytes"] < {SIZE}:
    pass
"""
    os.truncate(index, 2 * SIZE)
    status = [cluster.program, "status", "--dir", cluster.dir, "--json"]
    _, report = run_job(cluster, work, [sys.executable, "-c", script, index, *status])
    assert report["exit_status"] == 0 and report["peak_excess_bytes"] >= SIZE


LOSSES = {
    "writer": 'writer = open(sys.argv[1], "r+b")',
    "mprotect": """
start = ctypes.c_void_p()
ctypes.pythonapi.PyObject_AsReadBuffer(
    ctypes.py_object(data), ctypes.byref(start), ctypes.byref(ctypes.c_size_t())
)
assert ctypes.CDLL(None).mprotect(start, 4096, mmap.PROT_READ | mmap.PROT_EXEC) == 0""",
    "shared_memory": "data = mmap.mmap(-1, 48 << 20)",
}


@pytest.mark.parametrize("loss", LOSSES)
def test_the_report_has_the_excess_of_a_file_that_would_fit_but_for_a_neighbour(
    start_cluster, work, index, loss
):
    cluster = start_cluster(4, memory="64M", disk="none", net_delay=0)
    os.truncate(index, 3 * SIZE)
    heap = "import os; heap = os.urandom(80 << 20); print('ready', 0, flush=True); input()"
    neighbour, _ = start_job(cluster, [sys.executable, "-c", heap])
    script = f"""
import ctypes, json, mmap, os, subprocess, sys, zlib
data = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)
{LOSSES[loss]}
zlib.crc32(memoryview(data)[: 48 << 20])
while json.loads(subprocess.check_output(sys.argv[2:]))["nodes"][0]["excess_bytes"] < 16 << 20:
    pass
"""
    status = [cluster.program, "status", "--dir", cluster.dir, "--json"]
    _, report = run_job(cluster, work, [sys.executable, "-c", script, index, *status])
    neighbour.communicate("\n", 60)
    assert report["exit_status"] == 0
    assert 16 * MIB <= report["peak_excess_bytes"] <= report["peak_unpaged_bytes"]


@pytest.mark.parametrize(
    "first, flag",
    [("None", "0"), ("fcntl.lockf(fd, fcntl.LOCK_SH)", "0"), ("None", "os.O_NOATIME")],
)
@with_and_without_gate
def test_a_file_that_the_job_empties_has_gone_back_when_the_open_returns(
    cluster, index, first, flag, gate
):
    set_gate(cluster, gate)
    job, pid = start_job(cluster, [sys.executable, "-c", PEEKER, index])
    assert peek(job, first) == "97\n" and not is_the_kernels(pid, index)
    assert peek(job, f"os.open(sys.argv[1], os.O_RDONLY | os.O_TRUNC | {flag})") == ""
    job.communicate("", 60)
    assert job.returncode == -signal.SIGBUS


def test_a_file_that_is_emptied_where_there_is_no_gate_ends_the_job(cluster, index):
    remove_gate(cluster)
    job, pid = start_job(cluster, [sys.executable, "-c", PEEKER, index])
    last_peek = prepare_last_peek(job)
    with paused(cluster):
        os.close(os.open(index, os.O_RDONLY | os.O_TRUNC))
        assert last_peek() == "a"
        wait_for(lambda: is_gone(pid), "the command to exit")
    assert is_ended_for_a_change(job, index)


@pytest.mark.parametrize("flags", ["O_NOFOLLOW", "O_DIRECTORY", "O_CREAT | os.O_EXCL"])
def test_an_open_that_fails_empties_nothing(cluster, index, work, flags):
    (work / "link").symlink_to(index)
    script = f"import os; os.open('link', os.O_RDONLY | os.O_TRUNC | os.{flags})"
    done, _ = run_job(cluster, work, [sys.executable, "-c", script])
    assert "Errno" in done.stderr and index.stat().st_size == SIZE


@pytest.mark.skipif(os.geteuid() != 0, reason="it changes its user")
def test_nor_does_one_by_a_user_who_may_only_write(cluster, index, work):
    index.chmod(0o622)
    script = "import os; os.seteuid(65534); os.open('index', os.O_RDONLY | os.O_TRUNC)"
    done, _ = run_job(cluster, work, [sys.executable, "-c", script])
    assert "PermissionError" in done.stderr and index.stat().st_size == SIZE


REFUSED = pytest.mark.open_bug("opens-that-pass-a-lease", r"assert \(1, .truncate")


@pytest.mark.parametrize(
    ("where", "gate"),
    [
        ("job", False),
        ("job", True),
        ("outside", True),
        pytest.param("outside", False, marks=REFUSED),
    ],
)
def test_an_open_for_writing_that_does_not_block_succeeds(cluster, index, where, gate):
    set_gate(cluster, gate)
    job, pid = start_job(cluster, [sys.executable, "-c", READER, index])
    assert not is_the_kernels(pid, index)
    truncate = ["truncate", "-s", MIB, index]
    done = run(cluster.job(0, truncate) if where == "job" else truncate)
    job.communicate(f"{2 * MIB}\n", 60)
    assert (done.returncode, done.stderr, job.returncode) == (0, "", -signal.SIGBUS)


# Its handler does not restart calls, and ctypes does not try again.
INTERRUPTED = """
import ctypes, signal, sys
libc, path = ctypes.CDLL(None), sys.argv[1].encode()
signal.signal(signal.SIGALRM, lambda *_: None)
print("ready", 0, flush=True)
call = input()
signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
result = eval("libc." + call)
signal.setitimer(signal.ITIMER_REAL, 0)
print(result)
"""
NOT_HELD = pytest.mark.open_bug("opens-that-pass-a-lease", r"assert not \[<_io", race=True)


@pytest.mark.parametrize(
    ("where", "call", "failure"),
    [
        ("job", "open(path, 1)", -1),
        ("job", "fopen(path, b'r+')", 0),
        ("job", "truncate(path, ctypes.c_long(1))", -1),
        ("outside", "open(path, 1)", -1),
        ("outside", "creat(path, 0)", -1),
        pytest.param("outside", "truncate(path, ctypes.c_long(1))", -1, marks=NOT_HELD),
        pytest.param("without a gate", "open(path, 1)", -1, marks=NOT_HELD),
    ],
)
def test_no_signal_ends_a_writers_wait(cluster, index, where, call, failure):
    set_gate(cluster, where == "outside")
    job, _ = start_job(cluster, [sys.executable, "-c", PEEKER, index])
    command = [sys.executable, "-c", INTERRUPTED, index]
    pipes = dict.fromkeys(["stdin", "stdout"], subprocess.PIPE)
    writer = subprocess.Popen(
        cluster.job(1, command) if where == "job" else command, text=True, **pipes
    )
    writer.stdout.readline()
    with paused(cluster):
        print(call, file=writer.stdin, flush=True)
        await_writer(index)
        assert not select([writer.stdout], [], [], 0.3)[0]
    assert int(writer.communicate(timeout=60)[0]) != failure
    job.communicate("", 60)


def test_the_holder_ends_the_job_before_a_writer_gets_past_a_stalled_daemon(cluster, index):
    job, pid = start_job(cluster, [sys.executable, "-c", READER, index])
    daemon = cluster.nodes()[0]["pid"]
    os.kill(daemon, signal.SIGSTOP)
    try:
        writer = subprocess.Popen(["dd", f"of={index}", "if=/dev/zero", "count=1", "conv=notrunc"])
        while not is_gone(pid) and writer.poll() is None:
            time.sleep(0.05)
        assert writer.poll() is None
        output, errors = job.communicate("", 60)
    finally:
        os.kill(daemon, signal.SIGCONT)
    assert (job.returncode, output) == (125, "") and "is about to be written" in errors
    assert writer.wait(60) == 0


MAPPER = """
import ctypes, os, sys
libc = ctypes.CDLL(None)
heap = os.urandom(20 << 20)
for name in os.listdir(sys.argv[1]):
    file = os.open(f"{sys.argv[1]}/{name}", os.O_RDONLY)
    libc.mmap(None, 1 << 16, 1, 1, file, ctypes.c_long(0))
    os.close(file)
print("ready", os.getpid(), flush=True)
input()
"""


def test_one_jobs_many_files_leave_room_for_another_jobs_processes_and_index(
    start_cluster, program, work, index
):
    (work / "many").mkdir()
    for name in range(400):
        (work / "many" / str(name)).write_bytes(bytes(1 << 16))
    cluster = start_cluster(2, memory="16M", disk="none")
    cluster.kill(0)
    restart = [program, "cluster", "restart", "--dir", cluster.dir, 0]
    assert run(["prlimit", "--nofile=2048", *restart]).returncode == 0
    mapper, _ = start_job(cluster, [sys.executable, "-c", MAPPER, work / "many"])
    assert run(cluster.job(0, ["sh", "-c", "echo right | cat | cat"])).stdout == "right\n"
    reader, pid = start_job(cluster, [sys.executable, "-c", READER, index])
    assert not is_the_kernels(pid, index)
    assert reader.communicate("0\n", 60)[0] == "97\n"
    mapper.communicate("\n", 60)


def test_a_job_may_map_more_files_than_it_may_have_open(cluster, work):
    (work / "many").mkdir()
    for name in range(300):
        (work / "many" / str(name)).write_bytes(bytes(1 << 16))
    command = cluster.job(0, [sys.executable, "-c", MAPPER, work / "many"], work / "report")
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    job = subprocess.Popen(["prlimit", "--nofile=128", *map(str, command)], text=True, **pipes)
    assert job.stdout.readline().startswith("ready")
    assert (
        run(cluster.job(0, [sys.executable, "-c", "import os; os.urandom(20 << 20)"])).returncode
        == 0
    )
    assert len(os.listdir(f"/proc/{job.pid}/fd")) < 64
    held = {name for _, name, _ in open_files(f"/proc/{cluster.daemon(0)}") if "/many/" in name}
    assert len(held) > 128
    errors = job.communicate("\n", 60)[1]
    assert job.returncode == 0, errors
    assert "ulimit -n" not in (work / "report").read_text()


def test_no_lease_outlasts_the_job(cluster, index):
    remove_gate(cluster)
    reader = READER.replace("print(data[int(input())])", "os._exit(0)")
    for _ in range(10):
        subprocess.run(
            cluster.job(0, [sys.executable, "-c", reader, index]), check=True, timeout=60
        )
        os.close(os.open(index, os.O_WRONLY | os.O_NONBLOCK))
