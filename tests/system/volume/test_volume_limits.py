"""Volumes that meet the end of the node's disk and of its memory."""

import errno
import random
import shutil
import time

import nbd
import pytest
from test_neighbours import peak_bytes
from test_volumes import MIB, PAGE, connect, error_of, listing, restart

from pagelend.cluster import wait_for

HALF_TRIMMED = bytes(PAGE // 2) + b"x" * (PAGE // 2)


@pytest.mark.parametrize("piece", [PAGE, 4 * MIB])
def test_a_volume_that_has_filled_the_disk_can_be_rewritten_and_trimmed(
    small_disk, start_cluster, piece
):
    cluster = start_cluster(2, folder=small_disk / "cluster", memory="16M", disk="none")
    uri = cluster.create_volume(0, "v", "1G")
    rng = random.Random(1)
    model = bytearray()
    with connect(uri) as client:
        with pytest.raises(nbd.Error, match="ENOSPC"):
            while True:
                client.pwrite(data := rng.randbytes(MIB), len(model))
                model += data
        client.flush()
    assert len(model) > 90 * MIB
    restart(cluster)
    with connect(uri) as client:
        model[:] = rng.randbytes(len(model))
        for at in range(0, len(model), MIB):
            client.pwrite(model[at : at + MIB], at)
        assert error_of(client.pwrite, b"x" * 16 * MIB, 512 * MIB) == errno.ENOSPC
        for at in range(0, 88 * MIB, 2 * piece):
            client.trim(piece, at)
            model[at : at + piece] = bytes(piece)
        client.flush()
        client.pwrite(b"more" * 4 * MIB, 600 * MIB, nbd.CMD_FLAG_FUA)
        assert client.pread(16 * MIB, 600 * MIB) == b"more" * 4 * MIB
        assert all(
            client.pread(MIB, at) == model[at : at + MIB] for at in range(0, len(model), MIB)
        )


def test_a_trim_that_covers_pages_in_part_works_on_a_full_disk(small_disk, start_cluster):
    cluster = start_cluster(1, folder=small_disk / "cluster", memory="16M", disk="none")
    with connect(cluster.create_volume(0, "v", "16M")) as client:
        client.pwrite(b"x" * 16 * MIB, 0, nbd.CMD_FLAG_FUA)
        (small_disk / "other").write_bytes(bytes(shutil.disk_usage(small_disk).free - 8 * MIB))
        with pytest.raises(nbd.Error, match="ENOSPC"):
            for _ in range(100):
                client.pwrite(b"x", 0, nbd.CMD_FLAG_FUA)
        client.trim(16 * MIB - PAGE, PAGE // 2, nbd.CMD_FLAG_FUA)
        edge = b"x" * (PAGE // 2)
        assert client.pread(16 * MIB, 0) == edge + bytes(16 * MIB - PAGE) + edge


def test_trims_of_half_pages_leave_room_to_flush_and_to_trim_all(small_disk, start_cluster):
    """Each writes a page anew, and empties no segment."""
    cluster = start_cluster(1, folder=small_disk / "cluster", memory="16M", disk="none")
    size = 80 * MIB
    uri = cluster.create_volume(0, "v", "80M")
    with connect(uri) as client:
        for at in range(0, size, 16 * MIB):
            client.pwrite(b"x" * 16 * MIB, at, nbd.CMD_FLAG_FUA)
        (small_disk / "other").write_bytes(bytes(shutil.disk_usage(small_disk).free - 24 * MIB))
        for page in random.Random(1).sample(range(size // PAGE), size // PAGE):
            client.trim(PAGE // 2, page * PAGE)
        client.flush()
        assert shutil.disk_usage(small_disk).free > 16 * MIB
    restart(cluster)
    with connect(uri) as client:
        for at in range(0, size, MIB):
            assert client.pread(MIB, at) == HALF_TRIMMED * (MIB // PAGE)
        client.trim(size, 0, nbd.CMD_FLAG_FUA)


def test_a_small_trim_works_on_a_full_disk(small_disk, start_cluster):
    cluster = start_cluster(1, folder=small_disk / "cluster", memory="16M", disk="none")
    with connect(cluster.create_volume(0, "v", "16M")) as client:
        client.pwrite(b"x" * 16 * MIB, 0, nbd.CMD_FLAG_FUA)
        (small_disk / "other").write_bytes(bytes(shutil.disk_usage(small_disk).free - 8 * MIB))
        for page in range(200):
            client.trim(PAGE // 2, page * PAGE, nbd.CMD_FLAG_FUA)
        assert client.pread(200 * PAGE, 0) == HALF_TRIMMED * 200


@pytest.mark.parametrize("flags", [0, nbd.CMD_FLAG_FUA])
def test_small_trims_leave_the_last_of_the_disk_to_large_ones(small_disk, start_cluster, flags):
    cluster = start_cluster(1, folder=small_disk / "cluster", memory="16M", disk="none")
    with connect(cluster.create_volume(0, "v", "16M")) as client:
        client.pwrite(b"x" * 16 * MIB, 0, nbd.CMD_FLAG_FUA)
        (small_disk / "other").write_bytes(bytes(shutil.disk_usage(small_disk).free - 2 * MIB))
        with pytest.raises(nbd.Error, match="ENOSPC"):
            for page in range(2000):
                client.trim(PAGE // 2, page * PAGE, flags)
        client.flush()
        assert shutil.disk_usage(small_disk).free > 1.5 * MIB
        client.trim(16 * MIB - PAGE // 2, PAGE // 2, nbd.CMD_FLAG_FUA)


def test_space_comes_back_after_reads_have_failed_for_a_while(start_cluster):
    def stored():
        return (cluster.store_dir(0) / "v.volume").stat().st_blocks * 512

    cluster = start_cluster(1, memory="16M", disk="none")
    size, kept = 200 * MIB, 4 * PAGE
    with connect(cluster.create_volume(0, "v", "200M")) as client:
        for at in range(0, size, MIB):
            client.pwrite(b"x" * MIB, at)
        client.flush()
        cluster.fault(0, fail_reads=True)
        assert error_of(client.pread, PAGE, 0) == errno.EIO
        for at in range(0, size, MIB):
            client.trim(MIB - kept, at + kept)
        client.flush()
        time.sleep(1)
        assert stored() > 128 * MIB
        cluster.fault(0)
        wait_for(lambda: stored() <= 2 * 200 * kept + 64 * MIB, "the space to come back", 90)
        assert all(client.pread(kept, at) == b"x" * kept for at in range(0, size, MIB))


def test_writing_and_trimming_all_over_a_volume_leaves_no_tables(start_cluster):
    cluster = start_cluster(1, memory="16M", disk="none")
    with connect(cluster.create_volume(0, "ring", "4T")) as client:
        for region in range(4000):
            client.pwrite(b"x", region * 8 * MIB)
            client.trim(PAGE, region * 8 * MIB, nbd.CMD_FLAG_FUA if region % 100 == 0 else 0)
    assert peak_bytes(cluster.nodes()[0]["pid"]) < (16 + 16) * MIB


def test_a_region_that_was_just_trimmed_makes_room_for_another(start_cluster):
    cluster = start_cluster(1, memory="16M", disk="none")
    with connect(cluster.create_volume(0, "ring", "4G")) as client:
        for region in range(256 + 20):
            if region >= 256:
                assert error_of(client.pwrite, b"x", region * 8 * MIB) == errno.ENOSPC
                client.trim(PAGE, (region - 256) * 8 * MIB)
            client.pwrite(b"x", region * 8 * MIB)


def test_so_does_a_region_of_another_volume(start_cluster):
    cluster = start_cluster(1, memory="16M", disk="none")
    first, second = (cluster.create_volume(0, name, "2G") for name in ("first", "second"))
    with connect(first) as trimmer, connect(second) as writer:
        for region in range(256):
            trimmer.pwrite(b"x", region * 8 * MIB)
        trimmer.flush()
        assert error_of(writer.pwrite, b"x", 0) == errno.ENOSPC
        trimmer.trim(PAGE, 0)
        writer.pwrite(b"x", 0)


def test_tables_count_as_the_nodes_memory_until_the_volume_is_deleted(start_cluster):
    cluster = start_cluster(1, memory="64M", disk="none")
    with connect(cluster.create_volume(0, "wide", "8G")) as client:
        for region in range(1024):
            client.pwrite(b"x" * 16 * PAGE, region * 8 * MIB)
    assert peak_bytes(cluster.nodes()[0]["pid"]) < (64 + 16) * MIB
    cluster.call("volume", "delete", *cluster.target(0), "wide")
    wait_for(lambda: cluster.nodes()[0]["own_bytes"] == 0, "the volume's memory")


def test_volumes_of_different_runs_take_turns_in_the_nodes_memory(start_cluster):
    """Each has nearly all the regions that the node has tables for."""
    cluster = start_cluster(1, memory="16M", disk="none")
    places = range(0, 250 * 8 * MIB, 8 * MIB)
    uris = []
    for number in range(6):
        uris.append(cluster.create_volume(0, f"v{number}", "2G"))
        with connect(uris[-1]) as client:
            for at in places:
                client.pwrite(b"old%d" % number, at)
        restart(cluster)
    for old, new in [(b"old%d", b"new%d"), (b"new%d", b"end%d")]:
        for number, uri in enumerate(uris):
            with connect(uri) as client:
                assert all(client.pread(4, at) == old % number for at in places)
                for at in places:
                    client.pwrite(new % number, at)
                client.flush()
    assert peak_bytes(cluster.nodes()[0]["pid"]) < (16 + 20) * MIB
    with connect(uris[0]) as client:
        with pytest.raises(nbd.Error):
            nbd.NBD().connect_uri(uris[1])
        assert "disconnect" in listing(cluster)["v1"]["state"]
        assert client.pread(4, 0) == b"end0"
    with connect(uris[1]) as client:
        assert client.pread(4, 0) == b"end1"


def test_a_volume_of_a_larger_node_opens_and_its_tables_show_as_an_excess(start_cluster):
    large, small = (start_cluster(1, memory=size, disk="none") for size in ("64M", "8M"))
    places = range(0, 1000 * 8 * MIB, 8 * MIB)
    with connect(large.create_volume(0, "v", "8G")) as client:
        for at in places:
            client.pwrite(b"x", at)
    small.kill(0)
    shutil.copy(large.store_dir(0) / "v.volume", small.store_dir(0))
    small.restart(0)
    small.call("volume", "accept-loss", *small.target(0), "v")
    with connect(listing(small)["v"]["uri"]) as client:
        assert all(client.pread(1, at) == b"x" for at in places)
    assert small.nodes()[0]["excess_bytes"] > 16 * MIB
    small.call("volume", "delete", *small.target(0), "v")
    wait_for(lambda: small.nodes()[0]["excess_bytes"] == 0, "the end of the excess")


def test_short_writes_in_order_do_not_wait_for_the_disk_page_by_page(start_cluster):
    cluster = start_cluster(1, memory="16M", disk="nvme")
    uri = cluster.create_volume(0, "v", "8M")
    model = bytearray(random.Random(2).randbytes(8 * MIB))
    with connect(uri) as client:
        client.pwrite(model, 0, nbd.CMD_FLAG_FUA)
    restart(cluster)
    with connect(uri) as client:
        for at in range(100, 6_000_000, 3000):
            model[at : at + 3000] = at.to_bytes(4, "big") * 750
            client.pwrite(model[at : at + 3000], at)
        assert cluster.nodes()[0]["disk"]["reads"] < 100
        assert client.pread(8 * MIB, 0) == model
