"""Status 0 of `preload` means that all is in memory, and its readers keep the node usable."""

import ctypes
import os
import subprocess
import sys
import time
from pathlib import Path

import pytest
from pager_kit import MIB, TIMEOUT

from pagelend.cluster import wait_for

SHORT_READS = """
import os, random, sys
file = os.open(sys.argv[1], os.O_RDONLY)
pages = list(range(os.fstat(file).st_size // 8192))
random.Random(1).shuffle(pages)
for page in pages:
    assert os.pread(file, 8, 8192 * page) == page.to_bytes(8, "little")
"""


def sealed_index(cluster, work, size):
    index = work / "index"
    with open(index, "wb", 0) as file:
        file.writelines(1024 * page.to_bytes(8, "little") for page in range(size // 8192))
        os.fsync(file)
    cluster.call("seal", index)
    return index


def total(cluster, field):
    return sum(each[field] for each in cluster.status()["shared"])


def test_a_dead_lenders_part_is_loaded_again(start_cluster, work):
    cluster = start_cluster(6, memory="64M", disk="none", epoch="1s")
    index = sealed_index(cluster, work, 24 * MIB)
    cluster.call("preload", *cluster.target(0), index)
    status = cluster.status()
    lenders = [node for node in status["nodes"] if node["id"] not in (0, status["coordinator"])]
    cluster.kill(max(lenders, key=lambda node: node["hosted_bytes"])["id"])
    cluster.call("preload", *cluster.target(0), index)
    assert cluster.nodes()[0]["directory"]["loaded"] * 8192 > 24 * MIB, "it has loaded nothing"
    wait_for(lambda: total(cluster, "hosted_bytes") >= 24 * MIB, "the others to show all of it")


def reclaim(pid):
    process_madvise, madv_pageout = 440, 21
    process = os.pidfd_open(pid)
    for words in map(str.split, Path(f"/proc/{pid}/maps").read_text().splitlines()):
        if len(words) == 5 and words[1] == "rw-p":
            start, end = (int(address, 16) for address in words[0].split("-"))
            area = (ctypes.c_size_t * 2)(start, end - start)
            ctypes.CDLL(None).syscall(process_madvise, process, area, 1, madv_pageout, 0)
    os.close(process)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root pins")
def test_pinned_pages_that_a_kernel_takes_are_loaded_again(start_cluster, work):
    def has_loaded_again():
        reclaim(cluster.daemon(1))
        return cluster.nodes()[0]["directory"]["loaded"] * 8192 > 72 * MIB

    cluster = start_cluster(2, memory="128M", disk="none")
    cluster.call("preload", *cluster.target(0), "--pin", sealed_index(cluster, work, 48 * MIB))
    wait_for(has_loaded_again, "the loss to be mended")
    wait_for(lambda: total(cluster, "pinned_bytes") == 48 * MIB, "all of it to be pinned")


@pytest.mark.skipif(os.geteuid() != 0, reason="only root pins")
@pytest.mark.open_bug("kernel-takes-pinned-pages-unnoticed", "it has loaded nothing", race=True)
def test_a_preload_loads_what_a_kernel_has_just_taken(start_cluster, work):
    def resident():
        return int(Path(f"/proc/{cluster.daemon(1)}/statm").read_text().split()[1]) * 4096

    cluster = start_cluster(2, memory="128M", disk="none")
    index = sealed_index(cluster, work, 48 * MIB)
    cluster.call("preload", *cluster.target(0), "--pin", index)
    whole = resident()
    reclaim(cluster.daemon(1))
    if resident() > whole - 16 * MIB:
        pytest.skip("the kernel has taken too little")
    cluster.call("preload", *cluster.target(0), index)
    assert cluster.nodes()[0]["directory"]["loaded"] * 8192 > 56 * MIB, "it has loaded nothing"


def test_short_reads_at_random_places_do_not_fill_the_node(start_cluster, work):
    cluster = start_cluster(5, memory="32M", disk="none")
    index = sealed_index(cluster, work, 32 * MIB)
    cluster.call("preload", *cluster.target(0), index)
    with open(index, "rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    most = 0
    with subprocess.Popen(cluster.job(0, [sys.executable, "-c", SHORT_READS, index])) as job:

        def has_ended():
            nonlocal most
            most = max(most, cluster.nodes()[0].get("own_bytes") or 0)
            return job.poll() is not None or most > 22 * MIB

        try:
            wait_for(has_ended, "the job's end", TIMEOUT)
        finally:
            job.kill()
    assert most <= 22 * MIB, "its pages have filled the node"
    assert job.returncode == 0
    assert cluster.nodes()[0]["index_read_bytes"] > 0


def test_a_lender_counts_that_only_the_others_can_reach(start_cluster, work):
    cluster = start_cluster(6, memory="64M", disk="none", epoch="500ms")
    index = sealed_index(cluster, work, 8 * MIB)
    cluster.call("preload", *cluster.target(0), index)
    lender = max(cluster.nodes()[1:], key=lambda node: node.get("hosted_bytes") or 0)
    cluster.partition([0], [lender["id"]])
    cluster.call("preload", *cluster.target(0), index)


def test_idle_indexes_give_way_on_lenders_that_are_nearly_full(start_cluster, work):
    def preload(size):
        (work / str(size)).write_bytes(os.urandom(size * MIB))
        cluster.call("preload", *cluster.target(0), work / str(size))

    cluster = start_cluster(3, memory="64M", disk="none", epoch="500ms")
    preload(118)
    time.sleep(3)  # It is idle after four epochs.
    preload(16)


@pytest.mark.open_bug("hopeless-preload-evicts-idle-indexes", "the idle index is gone", race=True)
def test_a_preload_that_cannot_fit_leaves_an_idle_index_alone(start_cluster, work):
    def preload(size):
        (work / str(size)).write_bytes(os.urandom(size * MIB))
        cluster.call("preload", *cluster.target(0), work / str(size))

    cluster = start_cluster(3, memory="32M", disk="none", epoch="500ms")
    preload(16)
    epoch = cluster.status()["epoch"]
    wait_for(lambda: cluster.status()["epoch"] > epoch + 6, "it to be idle")
    with pytest.raises(RuntimeError, match="cannot preload"):
        preload(128)
    shared = cluster.status()["shared"]
    left = sum(each["in_memory_bytes"] for each in shared if each["bytes"] == 16 * MIB)
    assert left >= 16 * MIB, f"the idle index is gone, but for {left} bytes"
