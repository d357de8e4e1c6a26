"""strace reads the buffers of a job's calls, and lets no thread go on while it waits for them."""

import subprocess
import sys
from pathlib import Path

import pytest
from pager_kit import TIMEOUT, run_job, start_job, was_paged

from pagelend.cluster import wait_for

WRITER = """
import os, random, zlib
heap = bytearray(random.Random(1).randbytes(1 << 20)) * 40
print("ready", os.getpid(), flush=True)
input()
null, view = os.open(os.devnull, os.O_WRONLY), memoryview(heap)
for at in random.sample(range(0, len(heap), 8192), 4000):
    os.write(null, view[at : at + 32])
print(zlib.crc32(heap))
"""


@pytest.fixture(scope="module")
def plain():
    return subprocess.check_output([sys.executable, "-c", WRITER], input="\n", text=True).split()[
        -1
    ]


def test_a_job_goes_on_under_strace(cluster, work, plain):
    command = ["strace", "-f", "-o", "calls", sys.executable, "-c", WRITER]
    done, report = run_job(cluster, work, command, input="\n")
    assert (done.returncode, done.stdout.split()[-1]) == (0, plain), done.stderr
    assert was_paged(report) and (work / "calls").read_text().count('", 32) = 32') > 3000


@pytest.mark.xfail(strict=False, reason="strace takes the agent's thread too")
def test_a_job_goes_on_when_strace_attaches_to_all_its_threads(cluster, work, plain):
    job, pid = start_job(cluster, [sys.executable, "-c", WRITER])
    tracer = subprocess.Popen(["strace", "-qf", "-o", work / "calls", "-p", str(pid)])
    try:
        status = Path(f"/proc/{pid}/status")
        wait_for(lambda: "TracerPid:\t0" not in status.read_text(), "strace", TIMEOUT)
        assert job.communicate("\n", 15)[0].strip() == plain
    finally:
        tracer.kill()
        tracer.wait()
        job.kill()
        job.wait()
