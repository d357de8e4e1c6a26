"""Kernel swap needs only space of its backing store's file system, and harms nothing there."""

import contextlib
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest
from guest import BUILD, MB, attempt, shell
from heap_job import heap_job
from swap_kit import NODE_MB, areas, hold, run_alone, status, swap

from pagelend.cluster import Cluster, wait_for

MAKE = {"ext4": "mkfs.ext4 -q -F -b 4096 -E nodiscard", "xfs": "mkfs.xfs -q -f -K"}


@contextlib.contextmanager
def cluster_on(device, kind="ext4"):
    """One node, whose folder is on a file system of its own. That must be whole afterwards."""
    top = Path(tempfile.mkdtemp())
    shell(f"mount -t {kind} {device} {top}; chmod 755 {top}")
    options = {"memory": f"{NODE_MB}M", "disk": "none", "net_delay": 0}
    cluster = Cluster(shutil.which("pagelend"), top / "cluster", 1, **options)
    try:
        cluster.up()
        yield cluster
    finally:
        attempt(f"fsfreeze --unfreeze {top}")
        cluster.down()
        wait_for(lambda: attempt(f"umount {top}").returncode == 0, "the file system's users")
        top.rmdir()


@pytest.fixture
def disk():
    shell("modprobe null_blk gb=1 memory_backed=1")
    yield "/dev/nullb0"
    wait_for(lambda: attempt("rmmod null_blk").returncode == 0, "the disk's users")


def reserved_mb(cluster):
    system = os.statvfs(cluster.dir)
    return (system.f_blocks - system.f_bfree) * system.f_frsize // MB


def test_jobs_swap_while_the_journal_stands_still(disk, work):
    """A frozen file system is as stuck as one whose journal waits for a task that is swapping."""
    shell(f"{MAKE['ext4']} {disk}")
    with cluster_on(disk) as cluster:
        swap(cluster, "on")
        with hold(cluster, work, "holder_static", "heap", 2 * NODE_MB) as job:
            shell(f"fsfreeze --freeze {cluster.dir.parent}")
            before = status(cluster)["written"]
            # Each pass rewrites a third of its pages, and half of them fit.
            print("\n\n", file=job.process.stdin, flush=True)
            wait_for(lambda: status(cluster)["written"] > before + 2000, "pages to be written", 100)
            assert [job.process.stdout.readline() for _ in range(3)] == ["right\n"] * 3
            shell(f"fsfreeze --unfreeze {cluster.dir.parent}")


def test_writes_are_refused_and_no_page_lost_while_no_space_can_be_had(disk, work):
    shell(f"{MAKE['ext4']} {disk}; dmesg --clear")
    shutil.copy(BUILD / "job_holder_static", work)
    with cluster_on(disk) as cluster:
        swap(cluster, "on")
        thaw = f"fsfreeze --unfreeze {cluster.dir.parent}"
        shell(f"fsfreeze --freeze {cluster.dir.parent}")
        refused = "timeout 200 sh -c 'until dmesg | grep -q Write-error; do sleep 1; done'"
        with subprocess.Popen(f"{refused}; {thaw}", shell=True):
            with heap_job(cluster.job(0, [work / "job_holder_static", "heap", "100"])) as job:
                job.check()
        assert "Write-error on swap-device" in shell("dmesg") and job.process.returncode == 0


@pytest.mark.parametrize("kind", MAKE)
def test_other_files_stay_whole_and_the_space_comes_back(disk, work, kind):
    """The files leave holes of 256 KiB, so that what is reserved is in many pieces."""
    shell(
        f"{MAKE[kind]} {'-d size=300m' if kind == 'xfs' else ''} {disk} "
        + "300M" * (kind == "ext4")
    )
    with cluster_on(disk, kind) as cluster:
        top = cluster.dir.parent
        shell(
            """
            fallocate -l $(($(stat -f -c '%a * %S' .) - 8000000)) comb
            python3 -c 'if 1:
                import ctypes, os
                comb, libc = os.open("comb", os.O_RDWR), ctypes.CDLL(None)
                for at in range(0, os.fstat(comb).st_size, 320 << 10):
                    libc.fallocate(comb, 3, ctypes.c_long(at), ctypes.c_long(256 << 10))
                    os.pwrite(comb, os.urandom(64 << 10), at + (256 << 10))'
            sync
            """,
            cwd=top,
        )
        read = f"dd if={top}/comb iflag=direct bs=4M status=none | cksum"
        content, before = shell(read), reserved_mb(cluster)
        swap(cluster, "on")
        with hold(cluster, work, "holder_static", "heap", 3 * NODE_MB) as job:
            job.check()
            assert reserved_mb(cluster) > before + 64
        swap(cluster, "off", "--force")
        wait_for(lambda: reserved_mb(cluster) <= before + 1, "the space")
        assert shell(read) == content
    shell(f"{'xfs_repair' if kind == 'xfs' else 'e2fsck -f'} -n {disk}")


def test_a_full_disk_ends_the_job_with_a_message(disk, work):
    shell(f"{MAKE['ext4']} {disk} 16M")
    with cluster_on(disk) as cluster:
        swap(cluster, "on", "--size=1G")
        done = run_alone(cluster, work, f"heap {3 * NODE_MB}")
        assert done.returncode == 125 and "No space left" in done.stderr
        wait_for(lambda: areas() == [], "swap to go off")


@pytest.mark.parametrize("kind", ["tmpfs", "ext4"], ids=["tmpfs", "loop"])
def test_a_store_that_could_deadlock_is_refused(work, kind):
    shell(f"{MAKE['ext4']} {work}/image 100M")
    with cluster_on(work / "image", kind) as cluster:
        done = attempt(f"pagelend swap on {' '.join(cluster.target(0))}")
        assert done.returncode == 1 and "Put store_dir on ext4 or XFS" in done.stderr
        assert areas() == []
