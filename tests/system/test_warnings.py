"""pagelend's warnings go to the job's standard error, and change no result."""

import os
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
