"""A job that waits for room on the disk still counts towards its node's memory."""

import sys
import time
from pathlib import Path

from pager_kit import MIB, TIMEOUT, start_job

from pagelend.cluster import wait_for

GROWS = """
import os, sys
print("ready", os.getpid(), flush=True)
input()
block = os.urandom(1 << 20)
heap = [bytearray(block) for _ in range(int(sys.argv[1]))]
input()
"""


def memory_of(pid):
    status = Path(f"/proc/{pid}/status").read_text()
    return sum(int(status.split(kind)[1].split()[0]) << 10 for kind in ("RssAnon:", "RssShmem:"))


def test_a_node_keeps_its_limit_while_its_disk_is_full(start_cluster):
    node = start_cluster(1, memory="192M", disk="none", full_disk_wait="5m")
    jobs = [start_job(node, [sys.executable, "-c", GROWS, mib]) for mib in ("220", "48")]
    (writer, _), (newcomer, _) = jobs
    daemon = node.daemon(0)
    node.fault(0, disk_full=True)
    print(file=writer.stdin, flush=True)
    assert "room" in writer.stderr.readline()
    print(file=newcomer.stdin, flush=True)
    wait_for(lambda: memory_of(daemon) > 48 * MIB, "a quarter of the node to wait", TIMEOUT)
    sizes = []
    for _ in range(30):
        time.sleep(0.1)
        sizes.append(memory_of(daemon) + sum(memory_of(pid) for _, pid in jobs))
    node.fault(0)
    for job, _ in jobs:
        errors = job.communicate("\n", TIMEOUT)[1]
        assert job.returncode == 0, errors
    assert min(sizes[-5:]) < (192 + 3 * 10) * MIB, "the node was over its limit"
