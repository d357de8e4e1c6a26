"""An index without a seal is rewritten in place, and its writer is still at work."""

import errno
import os
import subprocess
import sys
import time

import pytest
import test_mount_changes as kit
from pager_kit import MIB, TIMEOUT
from test_mount import error_of

pytestmark = kit.pytestmark
cluster, source, unsealed, on_server = kit.cluster, kit.source, kit.unsealed, kit.on_server

OLD = 4 * MIB * b"h" + 2 * MIB * b"o"
READ = """
import sys
file = open(sys.argv[1], "rb", 0)
print(file.read(1).decode(), flush=True)
input()
print(bytes(sorted(set(file.read()))).decode())
"""


def write_half(writer):
    os.pwrite(writer.fileno(), MIB * b"n", 4 * MIB)


def test_a_mount_gives_no_half_written_file_of_a_server(source, on_server, unsealed):
    (on_server / "index").write_bytes(OLD)
    with open(unsealed / "served/index", "rb", 0) as reader:
        got = reader.read(9)
        with open(source / "served/index", "r+b") as writer:
            write_half(writer)
            try:
                while more := reader.read(MIB):
                    got += more
            except OSError as error:
                assert error.errno == errno.EIO
    assert set(got) != set(b"hno"), "it has bytes of two releases"


def test_nor_does_a_job_read_one(cluster, source, on_server):
    (on_server / "index").write_bytes(OLD)
    os.utime(on_server / "index", (10**9, 10**9))  # That shows its ctime.
    index = source / "served/index"
    command = cluster.job(0, [sys.executable, "-c", READ, index])
    command[2:2] = ["--index", index]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as job:
        try:
            assert job.stdout.readline() == b"h\n"
            with open(index, "r+b") as writer:
                write_half(writer)
                got, _ = job.communicate(b"\n", TIMEOUT)
        finally:
            job.kill()
    assert (job.returncode, got) != (0, b"hno\n"), "it has bytes of two releases"
    assert job.returncode == 125


def test_not_every_read_of_a_mount_waits_for_the_writer(source, unsealed):
    with open(unsealed / "index", "rb", 0) as reader:
        reader.read(9)
        with open(source / "index", "r+b") as writer:
            write_half(writer)
            for _ in range(20):
                began = time.monotonic()
                assert error_of(lambda: os.pread(reader.fileno(), 9, 4 * MIB)) == "EIO"
                if time.monotonic() - began < 0.25:
                    return
    pytest.fail("each read has waited")
