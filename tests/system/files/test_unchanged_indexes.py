"""A job goes on reading a file whose bytes have not changed, and so do the file's other users."""

import os
import subprocess
import sys

import pytest
import test_index_reads as reads
from pager_kit import TIMEOUT
from reads_kit import CONTENT, overwrite
from test_index_reads import PAUSE, START

cluster = reads.cluster

SCATTERED = "for at in range(0, 20000 * 300, 300): os.pread(fd, 100, at)\n"
CHILD_GOES_ON = """
closed, closing = os.pipe()
if os.fork():
    os.close(fd), os.close(closing)
    sys.exit(os.wait()[1] != 0)
os.close(closing), os.read(closed, 1)
"""
INTO_ONE_BUFFER = """
buffer = bytearray(1 << 16)
def warm(first):
    for at in range(first << 16, len(content), 4 << 16):
        os.preadv(fd, [buffer], at)
threads = [threading.Thread(target=warm, args=[first]) for first in range(4)]
[thread.start() for thread in threads], [thread.join() for thread in threads]
"""
REST = PAUSE + "print(rest())"


@pytest.fixture
def file(work):
    (work / "index").write_bytes(CONTENT)
    return work / "index"


@pytest.fixture
def start(cluster, file):
    jobs = []

    def start_one(script, is_named=False, path=file):
        command = cluster.job(0, [sys.executable, "-c", script, path])
        command[2:2] = ["--index", file] if is_named else []
        pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
        jobs.append(subprocess.Popen(command, text=True, **pipes))
        assert jobs[-1].stdout.readline().startswith("ready")
        return jobs[-1]

    yield start_one
    for job in jobs:
        job.kill()
        job.wait()


def check_that_it_goes_on(job):
    out, errors = job.communicate("\n", TIMEOUT)
    assert (job.returncode, out) == (0, "True\n"), f"it has printed {out.strip()}: {errors}"


@pytest.mark.parametrize("event", ["restart", "fork"])
@pytest.mark.parametrize("before", ["", SCATTERED], ids=["in_order", "scattered"])
def test_a_reader_outlasts_a_new_release_of_a_sealed_index(cluster, file, start, before, event):
    cluster.call("seal", file)
    job = start(START + before + (CHILD_GOES_ON if event == "fork" else "") + REST)
    file.with_name("next").write_bytes(CONTENT[::-1])
    file.with_name("next").rename(file)
    cluster.call("seal", file)
    if event == "restart":
        cluster.kill_daemon(0)
        cluster.restart(0)
    check_that_it_goes_on(job)


def test_but_not_a_change_to_what_it_has_read_of_a_named_one(cluster, file, start):
    job = start(START + SCATTERED + REST, is_named=True)
    cluster.kill_daemon(0)
    overwrite(file, 19999 * 300)
    cluster.restart(0)
    assert reads.ended(job) == ""


def test_threads_may_read_into_one_buffer(file, start):
    job = start(START + INTO_ONE_BUFFER + REST, is_named=True)
    file.chmod(0o600)
    check_that_it_goes_on(job)


def test_a_descriptor_may_be_made_direct_later(start):
    direct = """
fcntl.fcntl(fd, fcntl.F_SETFL, os.O_DIRECT)
try:
    print(os.preadv(fd, [mmap.mmap(-1, 8 << 20)], 6 << 20) == len(content) - (6 << 20))
except OSError as error:
    print(errno.errorcode[error.errno])
"""
    check_that_it_goes_on(start(START + PAUSE + direct, is_named=True))


@pytest.mark.parametrize("is_away", [False, True])
def test_a_file_with_an_outdated_seal_may_grow(cluster, file, start, is_away):
    cluster.call("seal", file)
    os.utime(file)
    opens = "fd = os.open(sys.argv[1], os.O_RDONLY); os.read(fd, 9)\n"
    job = start("import os, sys\n" + PAUSE + opens + PAUSE + "print(len(os.read(fd, 9)) == 9)")
    if is_away:
        cluster.kill_daemon(0)
    print(file=job.stdin, flush=True)
    assert job.stdout.readline().startswith("ready")
    if is_away:
        cluster.restart(0)
    overwrite(file, len(CONTENT))
    check_that_it_goes_on(job)


def test_a_writer_that_does_not_wait_can_open_an_index(file, start):
    job = start(START + REST, is_named=True)
    for _ in range(20000):
        file.chmod(0o644)
        os.close(os.open(file, os.O_WRONLY | os.O_NONBLOCK))
    # Such an opener could have written through a mapping.
    out, errors = job.communicate("\n", TIMEOUT)
    assert (job.returncode, out) in [(0, "True\n"), (125, "")], errors
    assert job.returncode == 0 or "has changed" in errors, errors
