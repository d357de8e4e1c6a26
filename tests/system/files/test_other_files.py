"""A mapped file that is no index stays the kernel's. And jobs with very many files."""

import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path
from select import select

import pytest
from mapper_kit import PEEKER, is_the_kernels, paused, peek
from pager_kit import MIB, TIMEOUT, open_files, run, run_job, start_job, was_paged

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


@pytest.fixture
def index(work):
    (work / "index").write_bytes(b"a" * SIZE)
    return work / "index"


def start_peeker(cluster, index, prefix=()):
    job, pid = start_job(cluster, [*prefix, sys.executable, "-c", PEEKER, index])
    assert peek(job, "None") == "97\n"
    return job, pid


def write_at_once(path):
    """It fails if it would have to wait."""
    writer = os.open(path, os.O_WRONLY | os.O_NONBLOCK)
    os.write(writer, b"b")
    os.close(writer)


def assert_ends_well(job):
    output, errors = job.communicate("", TIMEOUT)
    assert (job.returncode, output) == (0, ""), errors


@pytest.mark.parametrize("daemon", ["runs", "is stopped", "is away"])
def test_a_writer_waits_for_nobody_and_the_job_sees_its_change(start_cluster, index, daemon):
    cluster = start_cluster(1, memory="16M", disk="none", restart_wait="5m")
    job, pid = start_peeker(cluster, index)
    assert is_the_kernels(pid, index)
    os.kill(pid, signal.SIGSTOP)
    if daemon == "is away":
        cluster.kill_daemon(0)
    with paused(cluster) if daemon == "is stopped" else contextlib.nullcontext():
        write_at_once(index)
    if daemon == "is away":
        cluster.restart(0)
    os.kill(pid, signal.SIGCONT)
    assert peek(job, "None") == "98\n"
    assert_ends_well(job)


def test_a_process_that_outlives_its_command_sees_it_too(cluster, index):
    job, _ = start_peeker(cluster, index, ["sh", "-c", 'exec 3<&0; "$@" <&3 &', "sh"])
    assert job.wait(TIMEOUT) == 0
    write_at_once(index)
    assert job.communicate("None\n", TIMEOUT)[0] == "98\n"


def test_the_node_keeps_neither_a_lease_nor_a_descriptor(cluster, index):
    job, _ = start_peeker(cluster, index)
    assert str(index) not in [name for _, name, _ in open_files(f"/proc/{cluster.daemon(0)}")]
    assert f":{index.stat().st_ino} " not in Path("/proc/locks").read_text()
    assert_ends_well(job)


def test_emptying_it_gives_sigbus_as_in_a_plain_run(cluster, index):
    job, _ = start_peeker(cluster, index)
    with paused(cluster):
        os.close(os.open(index, os.O_RDONLY | os.O_TRUNC))
    assert job.communicate("None\n", TIMEOUT)[0] == "" and job.returncode == -signal.SIGBUS


def test_a_job_that_overflows_by_it_is_told_the_cure_at_once(cluster, index):
    job, _ = start_peeker(cluster, index)
    assert select([job.stderr], [], [], TIMEOUT)[0]
    warning = job.stderr.readline()
    assert f"'pagelend seal {index}'" in warning and f"'pagelend run --index {index}'" in warning
    assert peek(job, "data.find(b'b'), mmap.mmap(fd, 0, prot=mmap.PROT_READ)") == "97\n"
    wait_for(lambda: cluster.nodes()[0]["excess_bytes"] > 8 * MIB, "the excess to show")
    assert job.communicate("", TIMEOUT)[1].count("has it paged") == 0


@pytest.mark.parametrize("cure", ["seal", "--index", "a larger node"])
def test_the_cure_works(start_cluster, work, index, cure):
    cluster = start_cluster(1, memory="128M" if cure == "a larger node" else "16M", disk="none")
    if cure == "seal":
        cluster.call("seal", index)
    cluster.indexes = [index] if cure == "--index" else []
    command = [sys.executable, "-c", PEEKER, index]
    done, report = run_job(cluster, work, command, input="data.find(b'b')\n")
    assert (done.returncode, done.stderr) == (0, "") and done.stdout.endswith("\n97\n")
    assert was_paged(report) == (cure != "a larger node")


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
    "no_index": "",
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
import json, mmap, os, subprocess, sys, zlib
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
        (work / "many" / str(name)).write_bytes(bytes(1 << 13))
    cluster = start_cluster(2, memory="16M", disk="none")
    cluster.indexes = [work / "many", index]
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
    cluster.indexes = [work / "many"]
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
