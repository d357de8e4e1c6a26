"""Old copies of a strict volume that are still served. Each is an open bug."""

import shutil
from contextlib import suppress

import nbd
import pytest
from test_strict_volumes import completes, create, snapshot, witnesses
from test_volume_witnesses import read, save, volume

bug = pytest.mark.open_bug


def assert_is_new_or_refused(uri):
    with suppress(nbd.Error):
        assert (data := read(uri)) != b"old", "old data is served"
        assert data == b"new"


@bug("strict-volume-with-two-old-witnesses", "old data is served", race=True)
def test_two_witnesses_go_back_to_old_disks_with_the_volume(cluster):
    uri = create(cluster)
    snapshots = [snapshot(cluster, node) for node in (0, 1, 2)]
    cluster.kill(3)
    save(uri, b"new")
    cluster.kill(0, 1, 2)
    for put_back in snapshots:
        put_back()
    cluster.restart(0, 1, 2, 3)
    assert_is_new_or_refused(uri)


@bug("snapshot-revives-a-namesake", "old data is served", race=True)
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
