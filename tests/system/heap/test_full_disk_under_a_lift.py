"""A job whose limit is lifted outlasts a full disk."""

import contextlib
import subprocess
import sys

import test_lifted_limits as lifted
from pager_kit import MIB, TIMEOUT, run
from test_allocations import start, v1_cgroup

from pagelend.cluster import wait_for

pytestmark = lifted.pytestmark

SHARES = """
import mmap, os
heap = os.urandom(110 << 20)
print("ready", flush=True)
input()
shared = mmap.mmap(-1, 100 << 20)
shared[::4096] = bytes(100 << 8)
input()
"""


def test_a_job_must_make_room_for_its_shared_memory(small_disk, in_cgroup, make_site, work):
    cgroup = v1_cgroup(work)
    site = make_site(1, started=False, memory="170M", lift_cgroups=[str(cgroup)])
    site.configure(0, store_dir=str(small_disk / "store"))
    site.start(0)
    site.wait_until_joined()
    with start([*in_cgroup, *site.job(0, [sys.executable, "-c", SHARES])]) as job:
        assert job.stdout.readline() == "ready\n"
        wait_for(lambda: lifted.limit_of(cgroup) > lifted.LIMIT + 90 * MIB, "the lift", 60)
        run(["dd", "if=/dev/zero", f"of={small_disk}/filler", "bs=1M"])
        print(file=job.stdin, flush=True)
        with contextlib.suppress(subprocess.TimeoutExpired):
            job.wait(10)
        (small_disk / "filler").unlink(missing_ok=True)
        errors = job.communicate("\n", TIMEOUT)[1]
    assert job.returncode == 0, errors


def test_the_limit_stays_lifted_while_the_job_waits_for_the_disk(
    small_disk, in_cgroup, make_site, work
):
    cgroup = v1_cgroup(work)
    site = make_site(1, started=False, memory="170M", lift_cgroups=[str(cgroup)])
    site.configure(0, store_dir=str(small_disk / "store"))
    site.start(0)
    site.wait_until_joined()
    with start([*in_cgroup, *site.job(0, [sys.executable, "-c", SHARES])]) as job:
        assert job.stdout.readline() == "ready\n"
        wait_for(lambda: lifted.limit_of(cgroup) > lifted.LIMIT + 90 * MIB, "the lift", 60)
        run(["dd", "if=/dev/zero", f"of={small_disk}/filler", "bs=1M"])
        print(file=job.stdin, flush=True)
        assert "store is full" in job.stderr.readline()
        with contextlib.suppress(subprocess.TimeoutExpired):
            job.wait(3)
        limit = lifted.limit_of(cgroup)
        (small_disk / "filler").unlink(missing_ok=True)
        errors = job.communicate("\n", TIMEOUT)[1]
    assert limit > lifted.LIMIT + 20 * MIB
    assert job.returncode == 0, errors
