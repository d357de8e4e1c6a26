"""The space that a volume holds for its next commit, on a disk that others can fill."""

import errno
import os
import shutil
import signal

import nbd
import pytest
from test_strict_volumes import completes, nodes
from test_volumes import MIB, PAGE, connect, restart

from pagelend.cluster import wait_for

SIZE = 80 * MIB


def move_store(cluster, node, disk):
    cluster.kill(node)
    shutil.rmtree(cluster.store_dir(node))
    (disk / "store").mkdir(0o700)
    cluster.store_dir(node).symlink_to(disk / "store")
    cluster.restart(node)


@pytest.fixture
def cluster(small_disk, start_cluster):
    cluster = nodes(start_cluster, 4)
    move_store(cluster, 0, small_disk)
    return cluster


def half_dead_volume(cluster, *options):
    uri = cluster.call("volume", "create", *cluster.target(0), *options, "v", "80M").strip()
    with connect(uri) as client:
        for at in range(0, SIZE, 16 * MIB):
            client.pwrite(b"x" * 16 * MIB, at)
        for at in range(0, SIZE, 2 * PAGE):
            client.aio_trim(PAGE, at)
        while client.aio_in_flight():
            client.poll(-1)
        client.flush()
    return uri


def leave_free(disk, size):
    """A node may take some of the space after the look at it."""
    with open(disk / "other", "wb") as other:
        while (free := shutil.disk_usage(disk).free) > size:
            try:
                os.posix_fallocate(other.fileno(), other.seek(0, os.SEEK_END), free - size)
            except OSError as error:
                assert error.errno == errno.ENOSPC


def test_cleaning_takes_little_of_a_tight_disk_while_a_commit_waits(cluster, small_disk):
    uri = half_dead_volume(cluster, "--strict")
    with connect(uri) as client:
        cluster.partition([0], [1, 2, 3])
        client.pwrite(b"one", PAGE)
        assert not completes(client, client.aio_flush(), 0.2)
        client.pwrite(b"two", PAGE)
        leave_free(small_disk, 24 * MIB)
        for page in (3, 5, 7):  # Each lets the volume see how full the disk is.
            completes(client, client.aio_trim(PAGE, page * PAGE), 0.5)
            assert not completes(client, client.aio_flush(), 0.5)
        least = shutil.disk_usage(small_disk).free
        cluster.heal()
        assert least > 16 * MIB
        client.flush()
        wait_for(lambda: shutil.disk_usage(small_disk).free > 48 * MIB, "the cleaner")
    restart(cluster)
    with connect(uri) as client:
        assert client.pread(3, PAGE) == b"two"


@pytest.mark.parametrize(("free", "restarts"), [(3 * MIB, False), (0, False), (0, True)])
def test_trims_work_on_a_disk_that_something_else_has_filled(cluster, small_disk, free, restarts):
    uri = half_dead_volume(cluster)
    leave_free(small_disk, free)
    if restarts:
        restart(cluster)
    with connect(uri) as client:
        for page in range(1, 400, 2):
            client.trim(PAGE, page * PAGE, nbd.CMD_FLAG_FUA)
        assert client.pread(2 * PAGE, SIZE - 2 * PAGE) == bytes(PAGE) + b"x" * PAGE
        client.trim(SIZE, 0, nbd.CMD_FLAG_FUA)
    wait_for(lambda: shutil.disk_usage(small_disk).free > 48 * MIB, "the space to come back")


def test_many_volumes_on_a_full_disk_leave_the_node_memory_to_answer(start_cluster):
    cluster = start_cluster(1, memory="8M", disk="hdd")
    uris = [cluster.create_volume(0, f"v{number}", "1M") for number in range(36)]
    with connect(uris[0]) as reader:
        reader.pwrite(b"saved", 0, nbd.CMD_FLAG_FUA)
        cluster.fault(0, disk_full=True)
        errors = []
        for uri in uris[1:]:
            client = nbd.NBD()
            client.connect_uri(uri)
            client.aio_pwrite(b"x" * 32 * PAGE, 0, lambda error: errors.append(error.value))
            while client.aio_in_flight():
                assert client.poll(30_000), "a write gets no answer"
        assert set(errors) - {0} == {errno.ENOSPC}
        assert reader.pread(5, 0) == b"saved"
    cluster.fault(0)
    for uri, error in zip(uris[1:], errors, strict=True):
        with connect(uri) as client:
            client.flush()
            assert error or client.pread(32 * PAGE, 0) == b"x" * 32 * PAGE


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
def test_trimmed_space_comes_back_though_the_daemon_ends(start_cluster, number):
    def is_small():
        return (cluster.store_dir(0) / "v.volume").stat().st_blocks * 512 <= 65 * MIB

    cluster = nodes(start_cluster, 1)
    uri, daemon = cluster.create_volume(0, "v", "160M"), cluster.daemon(0)
    client = nbd.NBD()
    client.connect_uri(uri)
    for at in range(0, 160 * MIB, 32 * MIB):
        client.pwrite(b"x" * 32 * MIB, at)
    client.trim(160 * MIB, 0, nbd.CMD_FLAG_FUA)
    os.kill(daemon, number)
    wait_for(lambda: not cluster.daemon(0), "the daemon's end")
    if number == signal.SIGKILL:
        cluster.restart(0)
        with connect(uri) as client:
            assert client.pread(1, 0) == bytes(1)
    wait_for(is_small, "the space to come back")
