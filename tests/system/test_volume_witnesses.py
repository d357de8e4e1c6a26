"""Volumes whose node returns on an old copy of its disk."""

import gzip
import shutil

import nbd
import pytest
from test_volumes import FIXTURES, connect, listing, restart

from pagelend.cluster import wait_for


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(4, memory="16M", disk="none")


def save(uri, word):
    with connect(uri) as client:
        client.pwrite(word, 0, nbd.CMD_FLAG_FUA)


def read(uri):
    with connect(uri) as client:
        return client.pread(3, 0)


def copy_disk(cluster, name):
    return shutil.copytree(cluster.store_dir(0), cluster.dir.parent / name)


def return_on(cluster, copy):
    cluster.kill(0)
    shutil.copytree(copy, cluster.store_dir(0), dirs_exist_ok=True)
    cluster.restart(0)


def state(cluster, name="v"):
    return listing(cluster)[name]["state"].split(":")[0]


def assert_refused(cluster, uri):
    with pytest.raises(nbd.Error):
        read(uri)
    assert state(cluster) == "outdated"


def volume(cluster, verb):
    cluster.call("volume", verb, *cluster.target(0), "v")


@pytest.fixture
def history(cluster):
    """A volume that holds b"new", and a copy of the disk on which it held b"old"."""
    uri = cluster.create_volume(0, "v", "1M")
    save(uri, b"old")
    old = copy_disk(cluster, "old")
    save(uri, b"new")
    return uri, old


def test_an_old_disk_is_refused_until_the_loss_is_accepted(cluster, history):
    uri, old = history
    new = copy_disk(cluster, "new")
    return_on(cluster, old)
    assert_refused(cluster, uri)
    restart(cluster)
    assert_refused(cluster, uri)
    return_on(cluster, new)
    assert (read(uri), state(cluster)) == (b"new", "ok")

    return_on(cluster, old)
    volume(cluster, "accept-loss")
    restart(cluster)
    assert (read(uri), state(cluster)) == (b"old", "ok")
    accepted = copy_disk(cluster, "accepted")
    save(uri, b"end")
    for copy in (new, accepted):
        return_on(cluster, copy)
        assert_refused(cluster, uri)


@pytest.mark.parametrize("again", ["never", "after deleting", "on an empty disk"])
def test_a_volume_that_is_gone_does_not_come_back(cluster, history, again):
    uri, _ = history
    last = copy_disk(cluster, "last")
    if again == "on an empty disk":
        cluster.kill(0)
        cluster.wipe(0)
        cluster.restart(0)
    else:
        volume(cluster, "delete")
    if again != "never":
        save(cluster.create_volume(0, "v", "1M"), b"2nd")
        restart(cluster)
        assert (read(uri), state(cluster)) == (b"2nd", "ok")
    return_on(cluster, last)
    assert_refused(cluster, uri)


def test_a_volume_opens_without_witnesses_and_closes_when_they_object(cluster, history):
    uri, old = history
    cluster.pause(1, 2, 3)
    save(uri, b"own")
    restart(cluster)
    assert (read(uri), state(cluster)) == (b"own", "unverified")
    return_on(cluster, old)
    with connect(uri) as client:
        assert state(cluster) == "unverified"
        cluster.resume(1, 2, 3)
        wait_for(lambda: state(cluster) == "outdated", "the witnesses")
        with pytest.raises(nbd.Error):
            client.pread(3, 0)


def test_a_volume_of_the_first_release_is_witnessed_from_its_next_write(cluster):
    cluster.kill(0)
    stored = gzip.decompress((FIXTURES / "format-1.volume.gz").read_bytes())
    (cluster.store_dir(0) / "v.volume").write_bytes(stored)
    old = copy_disk(cluster, "old")
    cluster.restart(0)
    uri = listing(cluster)["v"]["uri"]
    save(uri, b"new")
    assert state(cluster) == "unverified"
    return_on(cluster, old)
    assert_refused(cluster, uri)
