"""Memory that a node holds beyond its limit, or does not charge. Each is an open bug."""

import ctypes
import json
import os
import re
import signal
import struct
import sys
import time
from pathlib import Path

import pytest
from pager_kit import MIB, TIMEOUT, run, start_job
from promises.checker.cluster import OWN_BYTES
from promises.memory import frozen, measure
from test_restarts import PATCHED

bug = pytest.mark.open_bug
pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
FRAMES = "/memfd:pagelend-frames (deleted)"


@bug("smaller-node-hangs", "its patches pass its limit", race=True)
def test_a_smaller_node_has_no_more_patches_than_its_limit(start_cluster, work):
    """The job is frozen, so it adds nothing to the frames."""
    cluster = start_cluster(3, memory="128M", disk="none", net_delay=0, restart_wait="5m")
    job, pid = start_job(cluster, [sys.executable, "-c", PATCHED])
    cluster.kill_daemon(0, signal.SIGTERM)
    settings = cluster.dir / "cluster.json"
    settings.write_text(json.dumps(json.loads(settings.read_text()) | {"memory_bytes": 12 * MIB}))
    with frozen(work.name, [pid]):
        cluster.restart(0)
        frames = measure([cluster.daemon(0)])[FRAMES]
    assert job.communicate("\n", TIMEOUT) == ("", "") and job.returncode == 0
    assert frames <= 12 * MIB, "its patches pass its limit"


WAITS = """
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
int main(void) {
  char* memory = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  madvise(memory, 4096, 21);  // MADV_PAGEOUT has the node page it.
  dprintf(1, "ready %d\\n", getpid());
  return read(0, memory, 1) != 1;
}
"""


def staging_of(pid):
    """The size, the start and the resident bytes of the largest watched part of the agent."""
    pattern = r"^(\w+)-(\w+) .*?^Rss: *(\d+).*?^VmFlags:([^\n]*)"
    mappings = re.findall(pattern, Path(f"/proc/{pid}/smaps").read_text(), re.M | re.S)
    watched = [each for each in mappings if {"wf", "um"} <= set(each[3].split())]
    return max((int(b, 16) - int(a, 16), int(a, 16), int(kib) << 10) for a, b, kib, _ in watched)


@bug("unpaged-memory-misjudged", "it is resident and uncharged", race=True)
def test_a_staging_area_that_has_been_read_is_charged(start_cluster, work):
    assert run(["cc", "-xc", "-", "-o", work / "waits"], input=WAITS).returncode == 0
    cluster = start_cluster(1, memory="64M", disk="none")
    job, pid = start_job(cluster, [work / "waits"])
    size, start, _ = staging_of(pid)
    copy, one = ctypes.create_string_buffer(size), ctypes.c_long(1)
    to, source = (struct.pack("QQ", at, size) for at in (ctypes.addressof(copy), start))
    assert ctypes.CDLL(None).process_vm_readv(pid, to, one, source, one, None) == size
    time.sleep(1)  # The node looks at a process several times a second.
    resident, charged = staging_of(pid)[2], cluster.nodes()[0]["own_bytes"]
    assert job.communicate("\n", TIMEOUT) == ("", "") and job.returncode == 0
    assert resident <= charged + OWN_BYTES, "it is resident and uncharged"
