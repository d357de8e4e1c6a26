"""pagelend's warnings go to the job's standard error, and change no result."""

import os
import select
import subprocess
import sys

import pytest
from pager_kit import TIMEOUT, copy_job_program, run_job


@pytest.fixture
def static(built_program, work):
    """A program that the agent warns of, and that prints nothing."""
    return copy_job_program(built_program, work, "static")


def test_captured_output_has_none(cluster, work, static):
    done, _ = run_job(cluster, work, ["sh", "-c", f'echo "[$({static} 2>&1)]"'])
    assert (done.returncode, done.stdout) == (0, "[]\n")
    assert done.stderr.count(f"{static} runs outside") == 1


def test_a_file_in_the_place_of_standard_error_gets_none(cluster, work, static):
    script = f"""
import os
os.close(2)
assert os.open("data", os.O_WRONLY | os.O_CREAT) == 2
os.execv("{static}", ["static"])
"""
    done, _ = run_job(cluster, work, [sys.executable, "-c", script])
    assert (done.stdout, (work / "data").read_text()) == ("", "")
    assert f"{static} runs outside" in done.stderr


KEEPS_SHARED = """
import ctypes, mmap, sys, tempfile
kind, size = sys.argv[1], int(sys.argv[2]) << 20
if kind == "System V":
    libc = ctypes.CDLL(None)
    libc.shmat.restype = ctypes.c_void_p
    number = libc.shmget(0, size, 0o600)
    start = libc.shmat(number, None, 0)
    libc.shmctl(number, 0, None)
else:
    file = tempfile.TemporaryFile(dir="/dev/shm")
    file.truncate(size)
    memory = mmap.mmap(file.fileno() if kind == "/dev/shm" else -1, size)
    start = ctypes.addressof(ctypes.c_char.from_buffer(memory))
ctypes.memset(start, 1, 24 << 20)
sys.stdin.read()
"""


@pytest.mark.parametrize("kind", ["anonymous", "System V", "/dev/shm"])
def test_too_much_shared_memory_is_named_while_the_job_runs(cluster, kind):
    command = cluster.job(0, [sys.executable, "-c", KEEPS_SHARED, kind, "400"])
    with subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as job:
        assert select.select([job.stderr], [], [], TIMEOUT)[0]
        line = job.stderr.readline()
        job.communicate(timeout=TIMEOUT)
    assert job.returncode == 0
    assert "has mapped 400" in line and "of shared memory" in line and "run --swap" in line


SHARED = "import mmap, time; m = mmap.mmap(-1, 40 << 20); m.write(bytes(40 << 20)); time.sleep(0.5)"


@pytest.mark.parametrize("errors", ["no_reader", "full_disk", "over_the_limit"])
def test_one_that_cannot_be_written_changes_no_status(cluster, work, static, errors):
    reader, fd = os.pipe()
    os.close(reader)
    if errors != "no_reader":
        os.close(fd)
        fd = os.open(
            "/dev/full" if errors == "full_disk" else work / "log", os.O_WRONLY | os.O_CREAT
        )
        os.lseek(fd, 1 << 30, os.SEEK_SET)
    script = f'{static} && {static} 2>&1 && "$@"'
    job = cluster.job(0, ["sh", "-c", script, "sh", sys.executable, "-c", SHARED], work / "report")
    limited = ["sh", "-c", 'ulimit -f 65536 && exec "$@"', "sh", *job]
    done = subprocess.run(limited, stdout=subprocess.PIPE, stderr=fd, text=True, timeout=TIMEOUT)
    os.close(fd)
    assert (done.returncode, done.stdout) == (0, "")
    assert "runs outside" in (work / "report").read_text()
