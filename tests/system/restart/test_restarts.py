"""Jobs wait while their daemon is away, and go on under the next one."""

import contextlib
import json
import mmap
import os
import random
import resource
import signal
import socket
import struct
import subprocess
import time
from pathlib import Path
from select import select
from subprocess import PIPE

import pytest
from harness import proc
from heap_job import heap_command, heap_job
from pager_kit import (
    MIB,
    PROTOCOL_VERSION,
    TIMEOUT,
    copy_job_program,
    is_gone,
    open_files,
    parent_of,
    run,
    start_job,
)

from pagelend.cluster import holder_of, wait_for

PYTHON = "/usr/bin/python3"
# Each line of input makes it check all that it has, and say so.
CHECKER = """
import hashlib, mmap, os, random, sys
how, path = sys.argv[1:]
with open(path, "rb", buffering=0) as file:
    if how == "map":
        data = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
    else:
        data = mmap.mmap(-1, os.path.getsize(path), flags=mmap.MAP_PRIVATE)
        file.readinto(data)
def digest():
    pages = random.Random(1).sample(range(0, len(data), 8192), len(data) // 8192)
    return hashlib.sha256(b"".join(hashlib.md5(data[at : at + 8192]).digest() for at in pages))
first = digest().hexdigest()
with open(path, "rb") as file:
    assert all(file.read(8192) == data[at : at + 8192] for at in range(0, len(data), 8192))
print("ready", os.getpid(), flush=True)
for line in sys.stdin:
    print("same" if digest().hexdigest() == first else "DIFFERENT", flush=True)
"""
MAPPER = """
import mmap, os, sys
maps = [mmap.mmap(os.open(path, os.O_RDONLY), 0, prot=mmap.PROT_READ) for path in sys.argv[1:]]
print("ready", os.getpid(), flush=True)
input()
"""
RAW_FORK = """
import ctypes
code = mmap.mmap(-1, 4096, prot=7)
code.write(bytes.fromhex("b839000000 0f05 85c0 7507 b822000000 0f05 c3"))  # fork() or pause()
fork = ctypes.CFUNCTYPE(ctypes.c_int)(ctypes.addressof(ctypes.c_char.from_buffer(code)))
print(fork(), flush=True)
input()
"""
# Its pages are mostly zeros, so that they leave as patches.
PATCHED = """
import mmap, os
data = mmap.mmap(-1, 256 << 20, flags=mmap.MAP_PRIVATE)
def content(at): return at.to_bytes(8, "little") * 75
for at in range(0, len(data), 8192): data[at : at + 600] = content(at)
print("ready", os.getpid(), flush=True)
input()
assert all(data[at : at + 601] == content(at) + bytes(1) for at in range(0, len(data), 8192))
"""
POOL = """
import os, sys
reader, writer = os.pipe()
data = bytearray(b"x") * 8192
for _ in range(int(sys.argv[1])):
    if os.fork() == 0:
        os.close(writer)
        os.write(1, b".")
        os._exit(os.read(reader, 1) != b"" or data != b"x" * 8192)
input()
os.close(writer)
sys.exit(any(os.wait()[1] for _ in range(int(sys.argv[1]))))
"""


@pytest.fixture
def cluster(start_cluster):
    """Its jobs wait for as long as a busy machine may need to start a daemon."""
    return start_cluster(4, memory="32M", disk="none", net_delay=0, restart_wait="5m")


@pytest.fixture
def index(work):
    path = work / "index"
    path.write_bytes(random.Random(1).randbytes(48 * MIB))
    return path


def replace_daemon(cluster, number=signal.SIGKILL):
    cluster.kill_daemon(0, number)
    cluster.restart(0)


def start_checker(cluster, how, index):
    cluster.indexes = [index] if how == "map" else []
    return start_job(cluster, [PYTHON, "-c", CHECKER, how, index])[0]


def check(job):
    print(file=job.stdin, flush=True)
    return job.stdout.readline()


def has_said_finish(job, keeper):
    """`pagelend run` unblocks signals once it has the status, and wakes the keeper before."""
    return "SigBlk:\t0000000000000000" in Path(f"/proc/{job.pid}/status").read_text() and (
        "State:\tS" in Path(f"/proc/{keeper}/status").read_text()
    )


def finish(job):
    output, errors = job.communicate(timeout=TIMEOUT)
    assert (job.returncode, output, errors) == (0, "", "")


def test_a_job_that_was_never_paged_out_runs_on_without_a_daemon(cluster):
    job, _ = start_job(
        cluster, ["sh", "-c", "echo ready $$; read a; echo $a; read b; /bin/echo $b"]
    )
    cluster.kill_daemon(0)
    print("away", file=job.stdin, flush=True)
    assert job.stdout.readline() == "away\n"
    print("back", file=job.stdin, flush=True)
    cluster.restart(0)
    assert job.communicate(timeout=TIMEOUT) == ("back\n", "") and job.returncode == 0


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL, signal.SIGSEGV])
def test_a_job_keeps_its_lent_pages(start_cluster, index, number):
    # Leases last two and a half epochs.
    options = {"memory": "32M", "disk": "none", "epoch": "5s", "restart_wait": "5m"}
    cluster = start_cluster(4, **options)
    job = start_checker(cluster, "read", index)
    assert check(job) == "same\n"
    for _ in range(2):
        lent = cluster.nodes()[0]["lent_bytes"]
        replace_daemon(cluster, number)
        assert cluster.nodes()[0]["lent_bytes"] > lent * 4 / 5
        assert check(job) == "same\n"
        # Faults also go to the disk when a lender is late, as on a busy machine.
        node = cluster.nodes()[0]
        assert node["faults"]["remote"] > 2000
        assert node["owner"]["wasted_fetches"] == node["owner"]["rejected"] == 0
    finish(job)


def test_jobs_go_on_sharing_a_sealed_index(cluster, index):
    cluster.call("seal", index)
    jobs = [start_checker(cluster, "map", index) for _ in range(2)]

    def both_map_an_image():
        assert [check(job) for job in jobs] == ["same\n"] * 2
        links = run(["readlink", *Path(f"/proc/{cluster.daemon(0)}/fd").iterdir()]).stdout
        return "pagelend-image" in links

    wait_for(both_map_an_image, "an image", TIMEOUT)
    index.rename(index.with_name("renamed"))
    for _ in range(2):
        replace_daemon(cluster, signal.SIGTERM)
        assert both_map_an_image()
    for job in jobs:
        finish(job)


@pytest.mark.parametrize("how", ["read", "map"])
def test_a_kill_while_a_job_begins_to_share_an_index(cluster, index, how):
    """The daemon traces a process while its mappings are replaced, one after another."""
    cluster.call("seal", index)
    first, pauses = start_checker(cluster, how, index), random.Random(1)
    command = cluster.job(0, [PYTHON, "-c", "import os; print(os.getpid(), flush=True)" + CHECKER])
    for _ in range(6):
        assert check(first) == "same\n"
        daemon, pipes = cluster.daemon(0), dict.fromkeys(["stdin", "stdout", "stderr"], PIPE)
        job = subprocess.Popen([*command, how, index], text=True, **pipes)
        status = Path(f"/proc/{int(job.stdout.readline())}/status")
        while "TracerPid:\t0" in status.read_text() and not select([job.stdout], [], [], 0)[0]:
            pass
        time.sleep(pauses.uniform(0, 0.004))
        os.kill(daemon, signal.SIGKILL)
        wait_for(lambda: is_gone(daemon), "the daemon to die")
        cluster.restart(0)
        assert job.stdout.readline().startswith("ready") and check(job) == "same\n"
        finish(job)
    finish(first)


@pytest.mark.parametrize("seed", [1, 2])
def test_random_memory_calls_through_kills(cluster, built_program, work, ordinary_user, seed):
    command = [copy_job_program(built_program, work, "memory_model"), seed, 2 * seed, 1000 // seed]
    plain = run(command, **ordinary_user)
    cluster.indexes = [work]
    pipes = {"stdout": PIPE, "stderr": PIPE, "text": True}
    job = subprocess.Popen(cluster.job(0, command, work / "report"), **pipes, **ordinary_user)
    wait_for(lambda: cluster.nodes()[0]["faults"]["remote"], "the job to be paged", TIMEOUT)
    pauses = random.Random(seed)
    for _ in range(30):
        replace_daemon(cluster)
        with contextlib.suppress(subprocess.TimeoutExpired):
            job.wait(pauses.uniform(0, 0.1))
    assert job.communicate(timeout=TIMEOUT) == (plain.stdout, "") and job.returncode == 0
    assert json.loads((work / "report").read_text())["takeovers"] > 0


def test_a_file_that_fits_keeps_its_memory_beside_a_later_job(start_cluster, index, work):
    cluster = start_cluster(4, memory="96M", disk="none", net_delay=0, restart_wait="5m")
    job, pid = start_job(cluster, [PYTHON, "-c", CHECKER, "map", index])

    def is_kernels():
        lines = Path(f"/proc/{pid}/maps").read_text().splitlines()
        ranges = (line.split()[0].split("-") for line in lines if line.endswith(str(index)))
        return sum(int(end, 16) - int(start, 16) for start, end in ranges) >= 48 * MIB

    for _ in range(2):
        replace_daemon(cluster)
    assert check(job) == "same\n" and is_kernels()
    later = cluster.job(0, [PYTHON, "-c", "b'x' * (120 << 20)"], work / "report")
    assert run(later).returncode == 0
    assert json.loads((work / "report").read_text())["peak_resident_bytes"] <= (96 - 48) * MIB
    assert check(job) == "same\n" and is_kernels()
    finish(job)


def test_a_stopped_job_is_taken_over(cluster, index):
    job, pid = start_job(cluster, [PYTHON, "-c", CHECKER, "read", index])
    os.kill(pid, signal.SIGSTOP)
    for _ in range(2):
        replace_daemon(cluster)
    os.kill(pid, signal.SIGCONT)
    assert check(job) == "same\n"
    finish(job)


def test_a_job_ends_if_no_daemon_comes_in_time(start_cluster, scenarios):
    cluster = start_cluster(2, memory="16M", disk="none", restart_wait="2s")
    job, _ = start_job(cluster, [scenarios, "keep_checking"])
    holder, killed = holder_of(cluster.daemon(0)), time.monotonic()
    cluster.kill_daemon(0)
    assert job.wait(TIMEOUT) == 125 and time.monotonic() - killed >= 2
    errors = job.stderr.read()
    assert "daemon has stopped" in errors and "does not hold" not in errors
    wait_for(lambda: is_gone(holder), "the holder to leave")


@pytest.mark.parametrize("way", ["no wait", "no holder"])
def test_a_job_that_nobody_holds_ends_at_once(start_cluster, scenarios, way):
    wait = "0" if way == "no wait" else "1h"
    cluster = start_cluster(2, memory="16M", disk="none", restart_wait=wait)
    job, _ = start_job(cluster, [scenarios, "keep_checking"])
    if way == "no holder":
        os.kill(cluster.daemon(0), signal.SIGSTOP)
        os.kill(holder_of(cluster.daemon(0)), signal.SIGKILL)
    cluster.kill_daemon(0)
    assert job.wait(TIMEOUT) == 125 and "daemon has stopped" in job.stderr.read()
    cluster.restart(0)


def test_a_killed_holder_is_replaced(cluster, index):
    job = start_checker(cluster, "read", index)
    for turn in (1, 2):
        os.kill(holder_of(cluster.daemon(0)), signal.SIGKILL)
        wait_for(lambda: cluster.log(0).count("started another holder") >= turn, "a new holder")
    replace_daemon(cluster)
    assert check(job) == "same\n"
    os.kill(holder_of(cluster.daemon(0)), signal.SIGKILL)
    wait_for(lambda: cluster.log(0).count("holder has been killed") >= 3, "the daemon to notice")
    replace_daemon(cluster, signal.SIGTERM)
    assert check(job) == "same\n"
    finish(job)


@pytest.fixture
def restart_with(cluster, built_program, work, monkeypatch):
    """Starts node 0 again with a library of tests/jobs, whose switch is `work / library`.on."""

    def restart(library):
        with monkeypatch.context() as daemon:
            daemon.setenv("LD_PRELOAD", str(copy_job_program(built_program, work, library)))
            daemon.setenv(library.upper(), str(work / f"{library}.on"))
            replace_daemon(cluster, signal.SIGTERM)

    return restart


@pytest.mark.parametrize("stop", ["at once, in order", "killed later"])
def test_a_new_holder_that_hangs_loses_no_job(cluster, index, work, restart_with, stop):
    job, switch = start_checker(cluster, "read", index), work / "stuck_holder.on"
    restart_with("stuck_holder")
    wait_for(lambda: holder_of(cluster.daemon(0)), "the holder")
    switch.touch()
    os.kill(holder_of(cluster.daemon(0)), signal.SIGKILL)
    wait_for(lambda: not switch.exists(), "the next holder to hang")
    if stop == "killed later":
        wait_for(lambda: "started another holder" in cluster.log(0), "a new holder")
    replace_daemon(cluster, signal.SIGKILL if stop == "killed later" else signal.SIGTERM)
    assert check(job) == "same\n"
    finish(job)


def test_jobs_that_share_a_copy_are_taken_over_without_threads(cluster, index, work, restart_with):
    cluster.call("seal", index)
    jobs = [start_checker(cluster, "map", index) for _ in range(2)]

    def share_a_copy():
        assert [check(job) for job in jobs] == ["same\n"] * 2
        return "pagelend-image" in run(["ls", "-l", f"/proc/{cluster.daemon(0)}/fd"]).stdout

    wait_for(share_a_copy, "a shared copy", TIMEOUT)
    (work / "no_threads.on").touch()
    restart_with("no_threads")
    wait_for(lambda: "no thread could be started" in cluster.log(0), "the take-over")
    (work / "no_threads.on").unlink()
    for job in jobs:
        assert check(job) == "same\n"
        finish(job)


def test_a_command_that_finishes_while_the_daemon_is_away_keeps_its_status(start_cluster):
    cluster = start_cluster(2, memory="32M", disk="none", restart_wait="1s")
    job, pid = start_job(cluster, ["sh", "-c", "echo ready $$; read line; exit 7"])
    holder, keeper = holder_of(cluster.daemon(0)), parent_of(parent_of(pid))
    # The holder's time starts once it is continued.
    os.kill(holder, signal.SIGSTOP)
    cluster.kill_daemon(0)
    print(file=job.stdin, flush=True)
    wait_for(lambda: has_said_finish(job, keeper), "the command's end to be told", TIMEOUT)
    os.kill(holder, signal.SIGCONT)
    assert job.communicate(timeout=TIMEOUT) == ("", "") and job.returncode == 7


def make_it_another_releases(daemon, pid):
    """Changes the version in the job's record, which comes just before its token."""
    token = Path(f"/proc/{pid}/environ").read_text().partition("PAGELEND_JOB=")[2][:16]
    link = next(link for link, name, _ in open_files(f"/proc/{daemon}") if "-records" in name)
    with open(link, "r+b") as file, mmap.mmap(file.fileno(), 0) as records:
        at = records.find(struct.pack("=IQ", PROTOCOL_VERSION, int(token, 16)))
        assert at > 0
        records[at] -= 1


@pytest.mark.usefixtures("named_indexes")
def test_a_command_that_has_finished_need_not_be_taken_over(cluster, index):
    job, pid = start_job(cluster, [PYTHON, "-c", MAPPER, index])
    keeper = parent_of(parent_of(pid))
    make_it_another_releases(cluster.daemon(0), pid)
    cluster.kill_daemon(0)
    os.kill(pid, signal.SIGUSR1)
    wait_for(lambda: has_said_finish(job, keeper), "the command's end to be told", TIMEOUT)
    cluster.restart(0)
    assert job.communicate(timeout=TIMEOUT) == ("", "") and job.returncode == -signal.SIGUSR1
    wait_for(lambda: "cannot take it over" in cluster.log(0), "the refusal to be logged")


def test_a_daemon_leaves_the_jobs_of_another_release_to_their_own(make_site, work):
    """A stand-in for their holder gives the first format. `make test-upgrade` has the real one."""
    site = make_site(1, restart_wait="5m")
    with heap_job(site.job(0, heap_command(24))) as job:
        site.daemons[0].terminate()
        site.daemons[0].wait(TIMEOUT)
        (path,) = site.dir.rglob("holder.sock")
        # The true holder does not look at its socket's name while it is handing over.
        visit = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        visit.connect(str(path))
        assert visit.recv(8)
        path.rename(work / "aside")
        with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as holder:
            holder.settimeout(TIMEOUT)
            holder.bind(str(path))
            holder.listen()
            before = path.stat().st_ino
            with subprocess.Popen(site.command(0, "node"), stderr=subprocess.PIPE) as daemon:
                with holder.accept()[0] as connection:
                    connection.send(struct.pack("=II1000x", 1, 0))
                assert b"jobs of another release are waiting" in daemon.communicate()[1]
        assert daemon.returncode == 1 and path.stat().st_ino == before
        (work / "aside").rename(path)
        visit.close()
        site.start(0)
        job.check()


def test_a_job_outlives_a_daemon_that_dies_of_an_exception(cluster, index):
    """Whatever the daemon needs next for the second job's tables, it cannot have it."""
    job, daemon = start_checker(cluster, "read", index), cluster.daemon(0)
    grow = "m = mmap.mmap(-1, 1 << 36, 0x4002); m[:: 1 << 20] = bytes(1 << 16)"
    other, _ = start_job(cluster, [PYTHON, "-c", MAPPER + grow, index])
    resource.prlimit(daemon, resource.RLIMIT_CORE, (0, 0))
    resource.prlimit(daemon, resource.RLIMIT_AS, (MIB, MIB))
    print(file=other.stdin, flush=True)
    wait_for(lambda: is_gone(daemon), "the daemon to fail", TIMEOUT)
    other.kill()
    cluster.restart(0)
    assert check(job) == "same\n" and "bad_alloc" in cluster.log(0)
    finish(job)


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
def test_a_report_covers_what_came_before_a_restart(cluster, index, work, number):
    script = "b'x' * (96 << 20)" + MAPPER
    command = cluster.job(0, [PYTHON, "-c", script, index], work / "report")
    job = subprocess.Popen(command, stdin=PIPE, stdout=PIPE, stderr=PIPE, text=True)
    assert "is not paged" in job.stderr.readline()
    assert job.stdout.readline().startswith("ready")

    def age():
        return cluster.nodes()[0]["job_list"][0]["wall_us"]

    ready = age()
    wait_for(lambda: age() > ready + 500_000, "the job's figures to be saved")
    before = age()
    replace_daemon(cluster, number)
    assert age() > before
    assert job.communicate("\n", TIMEOUT) == ("", "") and job.returncode == 0
    report = json.loads((work / "report").read_text())
    assert report["takeovers"] == 1 and report["peak_touched_bytes"] >= 96 * MIB
    assert report["evictions"]["dirty"] >= 64 * MIB // 8192
    assert any("it is no index" in note for note in report["notes"])


def test_a_smaller_node_writes_out_the_patches_that_it_cannot_keep(start_cluster):
    cluster = start_cluster(3, memory="128M", disk="none", net_delay=0, restart_wait="5m")
    job, _ = start_job(cluster, [PYTHON, "-c", PATCHED])
    cluster.kill_daemon(0, signal.SIGTERM)
    settings = cluster.dir / "cluster.json"
    settings.write_text(json.dumps(json.loads(settings.read_text()) | {"memory_bytes": 12 * MIB}))
    cluster.restart(0)
    assert job.communicate("\n", TIMEOUT) == ("", "") and job.returncode == 0
    assert cluster.nodes()[0]["memory_bytes"] == 12 * MIB


def test_a_restart_does_not_need_a_seal_that_has_been_replaced(cluster, index):
    cluster.call("seal", index)
    job = start_checker(cluster, "read", index)
    wait_for(lambda: cluster.nodes()[0]["shared"], "the node to find the seal", TIMEOUT)
    for path in (index, index.with_name(".index.pagelend-seal")):
        path.chmod(0o644)
        path.write_bytes(b"new")
    replace_daemon(cluster, signal.SIGTERM)
    assert check(job) == "same\n"
    finish(job)


def test_a_job_of_many_processes_is_taken_over(start_cluster):
    """They are more than a socket holds messages."""
    cluster = start_cluster(2, memory="2G", disk="none", restart_wait="5m")
    command = cluster.job(0, [PYTHON, "-S", "-c", POOL, 300])
    job = subprocess.Popen(command, stdin=PIPE, stdout=PIPE, stderr=PIPE, text=True)
    assert job.stdout.read(300) == "." * 300
    for _ in range(2):
        replace_daemon(cluster, signal.SIGTERM)
    assert job.communicate("\n", TIMEOUT) == ("", "") and job.returncode == 0


@contextlib.contextmanager
def suspended(job, pid):
    """Its keeper is stopped too, and so ends nothing."""
    processes = [job.pid, parent_of(parent_of(pid)), parent_of(pid), pid]
    for each in processes:
        os.kill(each, signal.SIGSTOP)
    try:
        yield
    finally:
        proc.signal_all(processes, signal.SIGCONT)


@pytest.mark.parametrize(
    ("wait", "number"), [("1s", signal.SIGKILL), ("0", signal.SIGKILL), ("0", signal.SIGTERM)]
)
@pytest.mark.usefixtures("named_indexes")
def test_a_suspended_job_with_a_paged_file_is_killed_when_no_daemon_comes(
    start_cluster, index, wait, number
):
    cluster = start_cluster(2, memory="32M", disk="none", restart_wait=wait)
    job, pid = start_job(cluster, [PYTHON, "-c", MAPPER, index])
    with suspended(job, pid):
        cluster.kill_daemon(0, number)
        wait_for(lambda: is_gone(pid), "the job's end")
    assert job.wait(TIMEOUT) == 125 and "daemon has stopped" in job.stderr.read()


def kill_daemon_and_holder(cluster):
    daemon = cluster.daemon(0)
    holder = holder_of(daemon)
    os.kill(daemon, signal.SIGSTOP)
    os.kill(holder, signal.SIGKILL)
    os.kill(daemon, signal.SIGKILL)
    wait_for(lambda: is_gone(holder) and is_gone(daemon), "both to die")


@pytest.mark.usefixtures("named_indexes")
def test_a_suspended_child_without_an_agent_fails_the_job_when_both_are_killed(cluster, index):
    job, pid = start_job(cluster, [PYTHON, "-c", MAPPER.replace("input()", RAW_FORK), index])
    child = int(job.stdout.readline())
    with suspended(job, pid):
        kill_daemon_and_holder(cluster)
    assert job.wait(TIMEOUT) == 125 and "daemon has stopped" in job.stderr.read()
    assert is_gone(child)


def test_a_failed_start_leaves_the_jobs_waiting(cluster, index):
    job = start_checker(cluster, "read", index)
    cluster.kill_daemon(0)
    (cluster.dir / "key").rename(cluster.dir / "away")
    with pytest.raises(RuntimeError, match="did not start"):
        cluster.restart(0)
    (cluster.dir / "away").rename(cluster.dir / "key")
    cluster.restart(0)
    assert check(job) == "same\n"
    finish(job)


def test_the_holder_leaves_with_a_daemon_that_has_no_jobs(cluster):
    for number in (signal.SIGTERM, signal.SIGKILL):
        holder = holder_of(cluster.daemon(0))
        cluster.kill_daemon(0, number)
        wait_for(lambda: is_gone(holder), "the holder to leave")
        cluster.restart(0)


def test_the_holder_leaves_with_the_last_job(cluster, scenarios):
    job, _ = start_job(cluster, [scenarios, "keep_checking"])
    holder = holder_of(cluster.daemon(0))
    cluster.kill_daemon(0, signal.SIGTERM)
    job.kill()
    wait_for(lambda: is_gone(holder), "the holder to leave")
    assert "does not hold" not in job.communicate(timeout=TIMEOUT)[1]


def test_users_cannot_reach_the_holder(cluster, index, ordinary_user):
    if os.geteuid() != 0:
        pytest.skip("it takes two users")
    job = start_checker(cluster, "read", index)
    holder, socket = holder_of(cluster.daemon(0)), cluster.dir / "node0" / "run" / "holder.sock"
    cluster.kill_daemon(0)
    connect = "import socket, sys; socket.socket(1, socket.SOCK_SEQPACKET).connect(sys.argv[1])"
    assert "PermissionError" in run([PYTHON, "-c", connect, socket], **ordinary_user).stderr
    assert run(["ls", f"/proc/{holder}/fd"], **ordinary_user).returncode != 0
    cluster.restart(0)
    assert check(job) == "same\n"
    finish(job)
