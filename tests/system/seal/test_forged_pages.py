"""A limit that docs/limits.md states: root changes what its node serves of a sealed index."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest
from pager_kit import MIB, TIMEOUT, run

from pagelend.cluster import wait_for

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="it writes to a daemon's memory")

SEALED, FORGED = b"what was sealed!", b"what was forged!"
COUNTS_FORGED_PAGES = """
import mmap, os, sys
index = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)
print(sum(b"forged" in index[at : at + 16] for at in range(0, int(sys.argv[2]), 8192)), flush=True)
sys.stdin.read()
"""


def forge(daemon):
    """A node that has the index open keeps its part in the clear, and encrypts it as it serves."""
    pages = 0
    with open(f"/proc/{daemon}/mem", "r+b", 0) as memory:
        for words in map(str.split, Path(f"/proc/{daemon}/maps").read_text().splitlines()):
            start, end = (int(address, 16) for address in words[0].split("-"))
            if not words[1].startswith("rw") or end - start < 32 * MIB:
                continue
            try:
                content = os.pread(memory.fileno(), 16 * MIB, start)
            except OSError:
                continue
            for found in re.finditer(SEALED, content):
                pages += os.pwrite(memory.fileno(), FORGED, start + found.start()) > 0
    return pages


def test_a_holders_root_can_forge_shared_pages(start_cluster, work):
    cluster = start_cluster(3, memory="32M", disk="hdd")
    index, size = work / "index", 36 * MIB
    with open(index, "wb", 0) as file:
        file.writelines(SEALED + os.urandom(8192 - 16) for _ in range(size // 8192))
    cluster.call("seal", index)
    cluster.call("preload", *cluster.target(0), index)
    reader = [sys.executable, "-c", COUNTS_FORGED_PAGES, index]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(cluster.job(1, [*reader, "1"]), **pipes) as holder:
        holder.stdout.readline()
        wait_for(lambda: cluster.status()["shared"][0]["kept_bytes"] > MIB, "it to keep runs")
        assert forge(cluster.daemon(1)) > 0
        done = run(cluster.job(0, [*reader, str(size)]), input="")
        holder.communicate(timeout=TIMEOUT)
    assert done.returncode == 0, done.stderr
    assert int(done.stdout) > 0
