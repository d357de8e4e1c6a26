"""Volumes whose tables do not all fit in their node's memory at once."""

import contextlib
import errno
import fcntl
import signal
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest
from test_neighbours import peak_bytes
from test_volumes import MIB, connect, error_of, restart

from pagelend.cluster import wait_for


def create_wide(cluster, count, regions):
    """Each is written in a run of its own."""
    uris = []
    for number in range(count):
        uris.append(cluster.create_volume(0, f"v{number}", f"{regions * 8}M"))
        with connect(uris[-1]) as client:
            for region in range(regions):
                client.pwrite(b"x", region * 8 * MIB)
            client.flush()
        restart(cluster)
    return uris


def test_a_refusal_for_room_does_not_forget_a_failed_sync(start_cluster):
    cluster = start_cluster(1, memory="16M", disk="none")
    used, other = create_wide(cluster, 2, 200)
    with connect(used):
        cluster.fault(0, fail_syncs=True)
        with pytest.raises(nbd.Error):
            nbd.NBD().connect_uri(other)
        cluster.fault(0)
    with connect(other) as client:
        assert error_of(client.flush) == errno.EIO


def test_clients_that_come_at_once_have_one_map_read_at_a_time(start_cluster):
    def visit(uri):
        with contextlib.suppress(nbd.Error), connect(uri) as client:
            return client.pread(1, 0)

    cluster = start_cluster(1, memory="16M", disk="none")
    uris = create_wide(cluster, 32, 250)
    with ThreadPoolExecutor(len(uris)) as clients:
        assert b"x" in list(clients.map(visit, uris))
    assert peak_bytes(cluster.nodes()[0]["pid"]) < (16 + 20) * MIB


def test_a_small_volume_does_not_wait_for_the_map_of_a_large_one(start_cluster):
    """A lease holds the large one up."""
    cluster = start_cluster(1, memory="16M", disk="none")
    (large,) = create_wide(cluster, 1, 250)
    small = cluster.create_volume(0, "small", "1M")
    with ThreadPoolExecutor() as clients, open(cluster.store_dir(0) / "v0.volume") as file:
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK)
        opening = clients.submit(nbd.NBD().connect_uri, large)
        wait_for(lambda: fcntl.fcntl(file, fcntl.F_GETLEASE) == fcntl.F_UNLCK, "the node's open")
        with connect(small):
            assert not opening.done()
    opening.result()


def test_a_volume_without_clients_gives_its_tables_up_to_one_that_is_written(start_cluster):
    cluster = start_cluster(1, memory="16M", disk="none")
    uris = {name: cluster.create_volume(0, name, "4G") for name in ("idle", "busy")}
    places = range(0, 256 * 8 * MIB, 8 * MIB)
    for name, uri in uris.items():
        with connect(uri) as client:
            for at in places:
                client.pwrite(name.encode(), at)
            assert error_of(client.pwrite, b"more", 3 << 30) == errno.ENOSPC
    for name, uri in uris.items():
        with connect(uri) as client:
            assert all(client.pread(4, at) == name.encode() for at in places)
            client.flush()
