"""pagelend's warnings go to the job's standard error, and change no result."""

import os
import select
import subprocess
import sys

import pytest
from pager_kit import TIMEOUT, copy_job_program, run, run_job

from pagelend.cluster import wait_for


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


@pytest.fixture
def as_in_former_job(cluster, work):
    """What starts a command with the environment of a job that is over."""
    variables = run_job(cluster, work, ["env", "-0"])[0].stdout.rstrip("\0").split("\0")
    wait_for(lambda: cluster.nodes()[0].get("jobs") == 0, "the job to be over", TIMEOUT)
    return ["env", *variables]


@pytest.mark.parametrize("way", ['exec "$@" 2>data', 'printf %s "$("$@" 2>&1)" >data'])
def test_a_former_jobs_environment_puts_no_message_in_a_data_file(as_in_former_job, work, way):
    script = "import os; heap = b'x' * (8 << 20); os.write(2, b'result')"
    command = ["sh", "-c", way, "sh", *as_in_former_job, sys.executable, "-c", script]
    run(command, cwd=work, check=True)
    assert (work / "data").read_text() == "result"


@pytest.mark.parametrize("way", ['exec "$@"', 'stty tostop; set -m; "$@" 2>log & wait $!'])
def test_a_former_jobs_environment_is_named_at_a_terminal(as_in_former_job, work, way):
    command = ["setsid", "--ctty", "--wait", "bash", "-c", way, "sh", *as_in_former_job, "true"]
    screen, terminal = os.openpty()
    with open(screen, "rb") as shown, open(terminal, "r+b", 0) as errors:
        subprocess.run(command, stdin=errors, stderr=errors, cwd=work, check=True, timeout=TIMEOUT)
        assert select.select([shown], [], [], TIMEOUT)[0] and b"is not paged" in shown.readline()


@pytest.mark.open_bug("warning-changes-results", "it was not told")
def test_a_former_jobs_environment_is_named_without_a_terminal(as_in_former_job, work):
    command = ["sh", "-c", '"$@" 2>log && cat log', "sh", *as_in_former_job, "true"]
    done = run(command, cwd=work, check=True, start_new_session=True)
    assert "is not paged" in done.stdout + done.stderr, "it was not told"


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
