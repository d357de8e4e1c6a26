"""Reads of strict volumes, names that change hands, and users' shares of the disk."""

import os
import re
import shutil
from contextlib import suppress

import nbd
import pytest
from test_moved_volumes import volume
from test_strict_changes import file_of
from test_strict_volumes import completes, create, nodes, witnesses, write_while_cut_off
from test_volume_folders import site, start_all, uri  # noqa: F401
from test_volume_refusals import run
from test_volume_witnesses import read
from test_volumes import MIB, PAGE, connect


def test_a_flush_after_a_restart_ends_a_clones_reads(start_cluster):
    cluster = nodes(start_cluster, 6)
    first = create(cluster)
    clone = min({1, 2, 3, 4, 5} - set(witnesses(cluster)))
    cluster.kill(clone)
    shutil.copy(file_of(cluster, 0), file_of(cluster, clone))
    writer, reader = nbd.NBD(), nbd.NBD()
    writer.connect_uri(first)
    cluster.partition([0])
    write_while_cut_off(cluster, writer, bytearray(b"new"))
    cluster.kill(0)
    cluster.restart(clone)
    reader.connect_uri(first.replace("/node0/", f"/node{clone}/"))
    cluster.heal()
    cluster.fault(clone, delay="100ms")
    assert reader.pread(3, 0) == b"old"
    read(first.replace("/node0/", f"/node{clone}/"))
    cluster.restart(0)
    with connect(first) as client:
        assert client.pread(3, 0) == b"new"
        client.flush()
        with pytest.raises(nbd.Error):
            pytest.fail(f"{reader.pread(3, 0).decode()} data is served")


def test_reads_that_came_together_share_an_answer_of_slow_witnesses(start_cluster):
    cluster = nodes(start_cluster, 4)
    with connect(create(cluster)) as client:
        cluster.fault(1, 2, 3, delay="600ms")
        client.pwrite(b"new", 0, nbd.CMD_FLAG_FUA)
        buffers = [nbd.Buffer(3) for _ in range(128)]
        cookies = [client.aio_pread(each, 0) for each in buffers]
        in_time = completes(client, cookies[-1], 30)
        cluster.fault(1, 2, 3)
        assert in_time, "each read waits for a round of its own"
        assert all(completes(client, each, 30) for each in cookies[:-1])
        assert all(each.to_bytearray() == b"new" for each in buffers)


def test_a_renamed_volume_keeps_its_writes_though_another_has_its_name(site, uri):  # noqa: F811
    volume(site, 0, "create", "next", "1M")
    site.daemons[0].terminate()
    site.daemons[0].wait(timeout=60)
    (site.dir / "store0/v.volume").rename(site.dir / "store0/w.volume")
    (site.dir / "store0/next.volume").rename(site.dir / "store0/v.volume")
    start_all(site)
    volume(site, 0, "accept-loss", "v")
    volume(site, 0, "replace-witnesses", "--force", "w")
    assert read(re.sub(r"@\w+", "", uri)) == bytes(3)
    assert read(uri.replace("///v@", "///w@")) == b"new", "answered writes are lost"


@pytest.mark.skipif(os.geteuid() != 0, reason="needs two users")
def test_one_users_rewrites_leave_room_for_anothers(small_disk, start_cluster, ordinary_user):
    cluster = start_cluster(1, folder=small_disk / "cluster", memory="16M", disk="none")
    modest = cluster.create_volume(0, "modest", "8M")
    words = [cluster.program, "volume", "create", *cluster.target(0), "large", "1G"]
    with connect(run(words, check=True, **ordinary_user).stdout.strip()) as client:
        with pytest.raises(nbd.Error):
            for end in range(0, 1024 * MIB, MIB):
                client.pwrite(b"x" * MIB, end)
        with suppress(nbd.Error):
            for at in range(0, end - MIB, 32 * PAGE):
                client.pwrite(b"y" * 11 * PAGE, at)
    with connect(modest) as client:
        try:
            client.pwrite(b"x" * MIB, 0, nbd.CMD_FLAG_FUA)
        except nbd.Error as error:
            pytest.fail(f"no room is left: {error}")
