"""Old copies of a strict volume that its own witnesses cannot stop in time."""

import os
import shutil
import signal
import time
from contextlib import suppress

import nbd
import pytest
from harness import proc
from pager_kit import TIMEOUT, run
from test_interrupted_endings import is_stopped
from test_strict_volumes import completes, create, snapshot, witnesses
from test_volume_witnesses import read, save, volume

from pagelend.cluster import wait_for


def assert_is_new_or_refused(uri):
    with suppress(nbd.Error):
        assert (data := read(uri)) != b"old", "old data is served"
        assert data == b"new"


def test_a_snapshot_has_an_ordinary_volume_of_a_strict_ones_name(cluster, work):
    save(cluster.create_volume(0, "v", "1M"), b"old")
    put_back = snapshot(cluster)
    file = cluster.store_dir(0) / "v.volume"
    (work / "inode").hardlink_to(file)  # A snapshot has the same one.
    volume(cluster, "delete")
    save(uri := create(cluster), b"new")
    cluster.kill(0, 1, 2, 3)
    (work / "inode").rename(file)
    put_back()
    cluster.restart(0)
    assert_is_new_or_refused(uri)


def test_a_node_that_is_cut_off_serves_nothing_that_its_clone_has_overwritten(start_cluster):
    cluster = start_cluster(6, memory="16M", disk="none")
    client = nbd.NBD()
    client.connect_uri(uri := create(cluster))
    clone = min({1, 2, 3, 4, 5} - set(witnesses(cluster)))
    cluster.partition([0])
    cluster.kill(clone)
    shutil.copy(cluster.store_dir(0) / "v.volume", cluster.store_dir(clone))
    cluster.restart(clone)
    save(uri.replace("/node0/", f"/node{clone}/"), b"new")
    with suppress(nbd.Error):
        if completes(client, client.aio_pread(data := nbd.Buffer(3), 0), 5):
            assert data.to_bytearray() != b"old", "old data is served"


# The clock is behind by as many nanoseconds as the file has.
LATE_CLOCK = """
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long* lag;
__attribute__((constructor)) static void map_lag() {
  const int file = open(getenv("CLOCK_LAG"), O_RDONLY);
  lag = mmap(0, sizeof *lag, PROT_READ, MAP_SHARED, file, 0);
  close(file);
}
int clock_gettime(clockid_t clock, struct timespec* time) {
  if (syscall(SYS_clock_gettime, clock, time) != 0) return -1;
  if (!lag || (clock != CLOCK_MONOTONIC && clock != CLOCK_BOOTTIME)) return 0;
  const long now = time->tv_sec * 1000000000 + time->tv_nsec - *lag;
  *time = (struct timespec){now / 1000000000, now % 1000000000};
  return 0;
}
"""


@pytest.mark.parametrize("clock", ["goes on", "stands still"])
def test_nor_does_one_that_was_suspended_meanwhile(start_cluster, work, clock):
    cluster = start_cluster(6, memory="16M", disk="none")
    (work / "lag").write_bytes(bytes(8))
    run(["gcc", "-shared", "-fPIC", "-xc", "-", "-o", work / "clock"], input=LATE_CLOCK, check=True)
    uri = create(cluster)
    clone = min({1, 2, 3, 4, 5} - set(witnesses(cluster)))
    cluster.kill(0, clone)
    restart = [cluster.program, "cluster", "restart", "--dir", cluster.dir, 0]
    run(["env", f"LD_PRELOAD={work}/clock", f"CLOCK_LAG={work}/lag", *restart], check=True)
    client, daemon = nbd.NBD(), cluster.daemon(0)
    client.connect_uri(uri)
    client.pwrite(b"old", 0, nbd.CMD_FLAG_FUA)
    assert client.pread(3, 0) == b"old"
    os.kill(daemon, signal.SIGSTOP)
    try:
        wait_for(lambda: is_stopped(daemon), "the daemon to stop", TIMEOUT)
        suspended = time.monotonic_ns()
        shutil.copy(cluster.store_dir(0) / "v.volume", cluster.store_dir(clone))
        cluster.restart(clone)
        save(uri.replace("/node0/", f"/node{clone}/"), b"new")
        request = client.aio_pread(data := nbd.Buffer(3), 0)
        if clock == "stands still":
            with open(work / "lag", "r+b") as lag:
                lag.write((time.monotonic_ns() - suspended).to_bytes(8, "little"))
    finally:
        proc.signal_all([daemon], signal.SIGCONT)
    with suppress(nbd.Error):
        if completes(client, request, 2):
            assert data.to_bytearray() != b"old", "old data is served"
