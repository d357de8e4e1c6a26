"""Strict volumes that move, or lose witnesses, or wait for them."""

import json
import os
import shutil
import signal
import struct
import subprocess

import nbd
import pytest
from test_backing_disk import frozen, own_disk  # noqa: F401
from test_strict_volumes import completes, create, nodes, witnesses, write_while_cut_off
from test_volume_reserve import leave_free, move_store
from test_volume_witnesses import read, save, wait_for_state
from test_volumes import MIB, connect, listing, restart

from pagelend.cluster import wait_for

REGIONS = range(0, 1024 * MIB, 8 * MIB)


def volume(cluster, node, verb, *words):
    command = [cluster.program, "volume", verb, *cluster.target(node), *words]
    return subprocess.check_output(command, text=True, timeout=60)


def file_of(cluster, node):
    return cluster.store_dir(node) / "v.volume"


def copy_to(cluster, node):
    """Leaves node 0 stopped, and gives the copy's URI."""
    for each in (0, node):
        cluster.kill_daemon(each, signal.SIGTERM)
    shutil.copy(file_of(cluster, 0), file_of(cluster, node))
    cluster.restart(node)
    return json.loads(volume(cluster, node, "list", "--json"))[0]["uri"]


def test_witnesses_are_replaced_by_force_while_a_client_waits(start_cluster):
    cluster = nodes(start_cluster, 7)
    with connect(create(cluster)) as client:
        cluster.kill(*witnesses(cluster)[:2])
        write_while_cut_off(cluster, client, bytearray(b"one"))
        client.pwrite(b"two", 0)
        flush = client.aio_flush()
        try:
            volume(cluster, 0, "replace-witnesses", "--force", "v")
            assert completes(client, flush, 60)
        finally:
            cluster.restart(*(node["id"] for node in cluster.nodes() if node["state"] == "down"))


def test_a_backup_comes_back_though_two_witnesses_are_gone(start_cluster):
    cluster = nodes(start_cluster, 7)
    uri = create(cluster)
    backup = file_of(cluster, 0).read_bytes()
    save(uri, b"new")
    cluster.kill(0, *witnesses(cluster)[:2])
    file_of(cluster, 0).write_bytes(backup)
    cluster.restart(0)
    with pytest.raises(subprocess.CalledProcessError):
        volume(cluster, 0, "replace-witnesses", "--force", "v")
    volume(cluster, 0, "accept-loss", "v")
    restart(cluster)
    assert read(uri) == b"old"
    wait_for_state(cluster, "ok")


def test_deleting_what_a_move_has_left_does_not_stop_the_moved_volume(start_cluster):
    cluster = nodes(start_cluster, 6)
    create(cluster)
    (target,) = set(range(1, 6)) - set(witnesses(cluster))
    with connect(copy_to(cluster, target)) as client:
        client.pwrite(b"new", 0, nbd.CMD_FLAG_FUA)
        cluster.restart(0)
        volume(cluster, 0, "delete", "v")
        assert not file_of(cluster, 0).exists()
        client.pwrite(b"end", 0, nbd.CMD_FLAG_FUA)


def test_a_volume_moves_to_one_of_its_three_witnesses(start_cluster):
    cluster = nodes(start_cluster, 4)
    create(cluster)
    uri = copy_to(cluster, 1)
    file_of(cluster, 0).unlink()
    cluster.restart(0)
    assert "replace-witnesses" in volume(cluster, 1, "list")
    volume(cluster, 1, "replace-witnesses", "v")
    cluster.kill(1)
    cluster.restart(1)
    assert read(uri) == b"old"


def test_a_node_with_a_full_disk_is_not_chosen_as_a_witness(small_disk, start_cluster):
    cluster = nodes(start_cluster, 6)
    create(cluster)
    full = witnesses(cluster)[0]
    volume(cluster, 0, "delete", "v")
    move_store(cluster, full, small_disk)
    leave_free(small_disk, 0)
    create(cluster)
    assert set(witnesses(cluster)) == set(range(1, 6)) - {full}


def test_a_volume_gets_its_fourth_witness_once_there_is_a_fifth_node(start_cluster):
    cluster = nodes(start_cluster, 5)
    cluster.kill(4)
    uri = create(cluster)
    assert len(witnesses(cluster)) == 3
    cluster.restart(4)
    wait_for(lambda: len(witnesses(cluster)) == 4, "a fourth witness")
    for word in (b"one", b"two"):  # By then its root has dropped the former ones.
        save(uri, word)
    cluster.kill(1)
    restart(cluster)
    assert read(uri) == b"two"


def test_volumes_outlive_their_local_cluster(start_cluster):
    cluster = nodes(start_cluster, 4)
    uri = create(cluster)
    cluster.down()
    cluster.up()
    assert read(uri) == b"old"


def leave_writes_waiting(cluster, uri):
    """A client writes to more regions than may wait for one commit, and dies during a cut."""
    client = nbd.NBD()
    client.connect_uri(uri)
    cluster.partition([0], [1, 2, 3])
    write_while_cut_off(cluster, client, bytearray(b"one"))
    writes = (struct.pack(">IHHQQI3s", 0x25609513, 0, 1, 0, at, 3, b"new") for at in REGIONS)
    os.write(client.aio_get_fd(), b"".join(writes))
    volume(cluster, 0, "list")  # The node has read them by now.


def test_a_delete_that_fails_drops_no_write_of_a_client_that_has_gone(start_cluster):
    cluster = nodes(start_cluster, 4)
    uri = volume(cluster, 0, "create", "--strict", "v", "1G").strip()
    leave_writes_waiting(cluster, uri)
    with pytest.raises(subprocess.CalledProcessError):
        volume(cluster, 0, "delete", "v")
    cluster.heal()
    with connect(uri) as client:
        assert {bytes(client.pread(3, at)) for at in REGIONS} == {b"new"}


def test_a_dead_clients_write_does_not_land_on_that_of_one_that_dies_later(start_cluster):
    cluster = nodes(start_cluster, 4)
    uri, later = volume(cluster, 0, "create", "--strict", "v", "1G").strip(), nbd.NBD()
    later.connect_uri(uri)
    leave_writes_waiting(cluster, uri)
    assert listing(cluster)["v"]["clients"] == 1
    later.aio_pwrite(b"end", REGIONS[-1])
    del later
    cluster.heal()
    with connect(uri) as client:
        assert [client.pread(3, at) for at in REGIONS[-2:]] == [b"new", b"end"]


def test_a_long_simple_read_goes_on_while_a_flush_waits(own_disk, start_cluster):  # noqa: F811
    cluster = nodes(start_cluster, 4)
    move_store(cluster, 0, own_disk)
    with connect(create(cluster), structured=False) as client:
        client.pwrite(b"old", 0, nbd.CMD_FLAG_FUA)
        with frozen(own_disk):
            write = client.aio_pwrite(b"new", 0, flags=nbd.CMD_FLAG_FUA)
            was_read = completes(client, client.aio_pread(data := nbd.Buffer(MIB), 0), 20)
            assert not client.aio_command_completed(write)
        assert was_read and data.to_bytearray() == b"new".ljust(MIB, b"\0")
        assert completes(client, write, 60)


def test_a_read_waits_in_a_cut_and_is_answered_after_it(start_cluster):
    cluster = nodes(start_cluster, 4)
    client = nbd.NBD()
    client.connect_uri(create(cluster))
    cluster.partition([0], [1, 2, 3])
    write_while_cut_off(cluster, client, bytearray(b"new"))
    cookie = client.aio_pread(data := nbd.Buffer(3), 0)
    assert not completes(client, cookie, 0.5)
    cluster.heal()
    assert completes(client, cookie, 60) and data.to_bytearray() == b"new"


def test_a_command_ends_though_its_commit_waits(own_disk, start_cluster):  # noqa: F811
    cluster = nodes(start_cluster, 4)
    move_store(cluster, 0, own_disk)
    uri = create(cluster)
    words = [cluster.program, "volume", "accept-loss", *cluster.target(0), "v"]
    with frozen(own_disk):
        both = [subprocess.Popen(words, stderr=subprocess.PIPE, text=True) for _ in range(2)]
        wait_for(lambda: any(each.poll() for each in both), "one to find the other at its commit")
        cluster.partition([0], [1, 2, 3])
    try:
        assert "may yet take effect" in "".join(each.communicate(timeout=40)[1] for each in both)
    finally:
        for each in both:
            each.kill()
        cluster.heal()
    assert read(uri) == b"old"


def test_clients_that_die_while_they_wait_leave_their_connections_to_others(start_cluster):
    cluster = nodes(start_cluster, 4)
    uri, other = create(cluster), cluster.create_volume(0, "other", "1M")
    clients = [nbd.NBD() for _ in range(32)]
    for client in clients:
        client.connect_uri(uri)
    cluster.partition([0], [1, 2, 3])
    write_while_cut_off(cluster, client, bytearray(b"new"))
    with pytest.raises(nbd.Error):
        read(other)
    del client, clients
    volume(cluster, 0, "list")
    assert read(other) == bytes(3)
