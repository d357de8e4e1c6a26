"""A private mapping of /dev/zero is the older way to get anonymous memory."""

import sys

import pytest
from pager_kit import run_job

UNPAGED = pytest.mark.open_bug("dev-zero-is-not-paged", symptom="all of it is resident")

SCRIPT = """
import mmap, os, re, sys
fd = os.open(sys.argv[1], os.O_RDWR) if sys.argv[1] else -1
heap = mmap.mmap(fd, 96 << 20, mmap.MAP_PRIVATE)
for _ in range(96):
    heap.write(b"x" * (1 << 20))
print(re.search(r"RssAnon:\\s*(\\d+)", open("/proc/self/status").read())[1])
"""


@pytest.mark.parametrize("device", ["", pytest.param("/dev/zero", marks=UNPAGED)])
def test_anonymous_memory_stays_within_the_limit(start_cluster, work, device):
    cluster = start_cluster(1, memory="32M", disk="none")
    done, _ = run_job(cluster, work, [sys.executable, "-c", SCRIPT, device])
    assert done.returncode == 0, done.stderr
    assert int(done.stdout) < 64 * 1024, "all of it is resident"
