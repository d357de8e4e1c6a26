"""Requests that a volume should serve, and still fails or holds. Each is an open bug."""

import os
import shutil

import nbd
import pytest
from pager_kit import run
from test_strict_volumes import completes, create
from test_volume_witnesses import read, save
from test_volumes import MIB, connect, listing

bug = pytest.mark.open_bug


@pytest.mark.skipif(os.geteuid() != 0, reason="needs two users")
def test_one_users_volume_leaves_room_for_anothers(small_disk, start_cluster, ordinary_user):
    cluster = start_cluster(1, folder=small_disk / "cluster", memory="16M", disk="none")
    modest = cluster.create_volume(0, "modest", "8M")
    words = [cluster.program, "volume", "create", *cluster.target(0), "large", "1G"]
    with connect(run(words, check=True, **ordinary_user).stdout.strip()) as client:
        with pytest.raises(nbd.Error):
            for at in range(0, 1024 * MIB, MIB):
                client.pwrite(b"x" * MIB, at)
    with connect(modest) as client:
        client.pwrite(b"x" * 8 * MIB, 0, nbd.CMD_FLAG_FUA)


@bug("rewrite-gets-enospc", "the rewrite failed: .*ENOSPC", race=True)
def test_allocated_data_is_rewritten_on_a_full_disk(small_disk, start_cluster):
    cluster = start_cluster(1, folder=small_disk / "cluster", memory="16M", disk="none")
    with connect(cluster.create_volume(0, "v", "16M")) as client:
        client.pwrite(b"x" * 16 * MIB, 0, nbd.CMD_FLAG_FUA)
        run(["dd", "if=/dev/zero", f"of={small_disk}/other", "bs=1M"])
        try:
            for byte in (b"a", b"b", b"c"):
                client.pwrite(byte * 16 * MIB, 0, nbd.CMD_FLAG_FUA)
        except nbd.Error as error:
            pytest.fail(f"the rewrite failed: {error}")


@bug("strict-flush-waits-for-witnesses", "the flush got no answer")
def test_a_strict_volume_answers_a_flush_without_its_witnesses(cluster):
    client = nbd.NBD()
    client.connect_uri(create(cluster))
    cluster.kill(1, 2, 3)
    client.pwrite(b"new", 0)
    try:
        assert completes(client, client.aio_flush(), 8), "the flush got no answer"
    except nbd.Error:
        pass  # A refusal is an answer too.


@bug("moved-volume-waits-for-witnesses", "the newest data is refused")
def test_a_copied_volume_is_served_while_its_witnesses_are_silent(cluster, work):
    uri, file = cluster.create_volume(0, "v", "1M"), cluster.store_dir(0) / "v.volume"
    save(uri, b"new")
    cluster.kill(0, 1, 2, 3)
    os.rename(shutil.copy(file, work), file)
    cluster.restart(0)
    try:
        assert read(uri) == b"new"
    except nbd.Error:
        pytest.fail(f"the newest data is refused as {listing(cluster)['v']['state']}")


def test_a_volume_opens_though_nothing_is_left_of_a_torn_and_a_damaged_root(cluster):
    save(uri := cluster.create_volume(0, "v", "1M"), b"new")
    cluster.kill(0)
    with open(cluster.store_dir(0) / "v.volume", "r+b") as file:
        for slot in (0, 64):
            os.pwrite(file.fileno(), b"x" * 8192, slot * 8192)
    cluster.restart(0)
    assert not (state := listing(cluster)["v"]["state"]).startswith("unusable"), state
    assert read(uri) == b"new"
