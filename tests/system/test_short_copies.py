"""A call that does not block must not wait for far more of an index than it sends."""

import sys

import pytest
import test_unchecked_reads as unchecked
from pager_kit import MIB, run
from reads_kit import served, uncache

cluster = unchecked.cluster

SENDS = """
import os, socket, sys
ours, theirs = socket.socketpair()
ours.setblocking(False)
print(os.sendfile(ours.fileno(), os.open(sys.argv[1], os.O_RDONLY), 0, int(sys.argv[2])))
"""
READS_ALL = pytest.mark.open_bug("short-copy-reads-the-whole-index", "has read it all", race=True)


@pytest.mark.parametrize("asked", [MIB, pytest.param(1024 * MIB, marks=READS_ALL)])
def test_a_socket_takes_only_the_start_of_an_index(cluster, work, asked):
    file = work / "index"
    file.write_bytes(b"x" * 128 * MIB)
    uncache(file)
    job = [cluster.program, "run", "--index", file, *cluster.target(0), "--"]
    done = run([*job, sys.executable, "-c", SENDS, file, asked])
    assert done.returncode == 0 and int(done.stdout) > 0, done.stderr
    assert served(cluster) < 128 * MIB, "it has read it all"
