"""Writes to an index that its reader's checks miss."""

import mmap
import os

import pytest
import test_unchecked_reads as unchecked
from pager_kit import TIMEOUT
from reads_kit import CONTENT, overwrite, uncache
from test_unchecked_reads import PLACE, assert_never_succeeds_with, start

cluster, index = unchecked.cluster, unchecked.index

PIPE = "r, w = os.pipe()"
SOCKET = "import socket; r, w = (end.detach() for end in socket.socketpair())"


@pytest.fixture
def file(cluster, work):
    file = work / "index"
    file.write_bytes(CONTENT)
    uncache(file)
    words = [cluster.program, "run", "--index", file]
    cluster.job = lambda node, command: [*words, *cluster.target(node), "--", *command]
    return file


@pytest.mark.parametrize("restarts", [False, True])
def test_a_job_overtakes_the_writer_of_a_local_index(cluster, file, restarts):
    job = start(cluster, file, then="os.pread(fd, 9, 1 << 20) + os.pread(fd, 9, at)")
    if restarts:
        cluster.kill_daemon(0)
        cluster.restart(0)
    with open(file, "r+b") as writer:
        os.pwrite(writer.fileno(), b"new bytes", 1 << 20)
        assert_never_succeeds_with(b"new bytes" + CONTENT[PLACE : PLACE + 9], job)


def go_through(steps, cluster, write):
    actions = {"kill": lambda: cluster.kill_daemon(0), "start": lambda: cluster.restart(0)}
    for step in steps.split():
        actions.get(step, write)()


STEPS = ["write", "kill start write", "kill write start", "write kill start kill start"]


@pytest.mark.parametrize("steps", STEPS)
def test_a_writer_closes_the_index_between_its_pieces(cluster, file, steps):
    job = start(cluster, file, then="os.pread(fd, 9, 1 << 20) + os.pread(fd, 9, at)")
    go_through(steps, cluster, lambda: overwrite(file, 1 << 20))
    assert_never_succeeds_with(b"new bytes" + CONTENT[PLACE : PLACE + 9], job)


def test_or_its_reader_has_opened_it_while_no_daemon_ran(cluster, file):
    opens = f"os.read(fd := os.open({str(file)!r}, 0), 9), print(flush=True), input()"
    then = f"[{opens}, os.pread(fd, 9, 1 << 20) + os.pread(fd, 9, at)][-1]"
    job = start(cluster, os.devnull, "", then)
    cluster.kill_daemon(0)
    print(file=job.stdin, flush=True)
    job.stdout.readline()
    cluster.restart(0)
    overwrite(file, 1 << 20)
    assert_never_succeeds_with(b"new bytes" + CONTENT[PLACE : PLACE + 9], job)


def test_or_its_reader_has_closed_all_other_descriptors(cluster, file):
    first = "os.read(fd, 5000); os.closerange(fd + 1, 1024)"
    job = start(cluster, file, first, "os.pread(fd, 9, 1 << 20) + os.pread(fd, 9, at)")
    overwrite(file, 1 << 20)
    assert_never_succeeds_with(b"new bytes" + CONTENT[PLACE : PLACE + 9], job)


@pytest.mark.parametrize("steps", STEPS[1:])
def test_but_with_a_seal_its_reader_outlasts_touch_and_restarts(cluster, file, steps):
    cluster.call("seal", file)
    job = start(cluster, file)
    go_through(steps, cluster, file.touch)
    output, errors = job.communicate("\n", TIMEOUT)
    assert (job.returncode, output) == (0, f"{CONTENT[PLACE : PLACE + 9].hex()}\n"), errors


@pytest.mark.parametrize("restarts", [False, True])
def test_a_mapper_sets_the_mtime_back_between_its_stores(cluster, file, restarts):
    read, before = "os.pread(fd, 9, at)", file.stat()
    job = start(cluster, file, read, f"[{read}, print(flush=True), input(), {read}][-1]")
    if restarts:
        cluster.kill_daemon(0)
        cluster.restart(0)
    with open(file, "r+b") as writer, mmap.mmap(writer.fileno(), 0) as content:
        content[PLACE] = CONTENT[PLACE]
        os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))
        print(file=job.stdin, flush=True)
        job.stdout.readline()
        content[PLACE : PLACE + 9] = b"new bytes"
        assert_never_succeeds_with(b"new bytes", job)


@pytest.mark.parametrize(
    "sends",
    [
        pytest.param(f"{PIPE}; os.write(w, os.pread(fd, 9, at))", id="write"),
        pytest.param(f"{PIPE}; os.splice(fd, w, 9, at)", id="splice"),
        pytest.param(f"{SOCKET}; os.sendfile(w, fd, at, 9)", id="sendfile"),
    ],
)
def test_a_sealed_index_is_written_before_its_receiver_reads(cluster, index, sends):
    job = start(cluster, index, sends, "os.read(r, 9)")
    overwrite(index, PLACE)
    assert_never_succeeds_with(b"new bytes", job)
