"""Writes that were answered, and not yet saved when their daemon ended."""

import ctypes
import errno
import os
import random
import signal
import subprocess
import threading

import nbd
import pytest
from test_strict_volumes import create, nodes, write_while_cut_off
from test_volume_witnesses import read, save, state
from test_volumes import MIB, PAGE, connect, error_of, restart, restart_daemon, run

from pagelend.cluster import wait_for

MAIN_ROOT = 64 * PAGE


@pytest.fixture
def cluster(start_cluster):
    return nodes(start_cluster, 3)


def kept_files(cluster):
    return sorted(cluster.store_dir(0).with_name("run").glob("unsaved/*"))


def leave_unsaved(cluster, uri, number=signal.SIGKILL):
    """Ends the daemon after it has answered a write. The disk stays full."""
    client = nbd.NBD()
    client.connect_uri(uri)
    cluster.fault(0, disk_full=True)  # So that the write is not saved, however slow this is.
    client.pwrite(b"new", 0)
    cluster.kill_daemon(0, number)


def change_under_next_daemon(cluster, uri, change):
    """On a full disk it takes changes only until its first commit fails, which may come first."""
    for _ in range(20):
        cluster.restart(0)
        client = nbd.NBD()
        client.connect_uri(uri)
        try:
            change(client)
            return client
        except nbd.Error as error:
            assert error.errnum == errno.ENOSPC
        cluster.kill_daemon(0)
    raise AssertionError("no daemon took the change")


def lose_a_write(cluster, uri):
    """Leaves what a daemon of 0.4.0 does: its note, without the write."""
    leave_unsaved(cluster, uri)
    for file in kept_files(cluster):
        file.unlink()
    cluster.fault(0)
    cluster.restart(0)


def promise_as_0_4_0(file):
    """Rewrites the note of volume v, as if such a daemon had answered a further write."""
    size = 17
    record = file.read_bytes()
    assert record[8:11] == b"\x01\0v"
    body = (b"\x01\0v" + bytes([size, 0]) + record[13 : 13 + size]).ljust(len(record) - 8, b"\0")
    checksum = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    checksum.restype = ctypes.c_uint64
    file.write_bytes(checksum(body, ctypes.c_size_t(len(body))).to_bytes(8, "little") + body)


def accept_loss(cluster):
    cluster.call("volume", "accept-loss", *cluster.target(0), "v")


def test_a_write_outlives_its_daemon_whoever_connects_first(cluster):
    uri = cluster.create_volume(0, "v", "1M")
    save(uri, b"old")
    leave_unsaved(cluster, uri)
    cluster.fault(0)
    cluster.restart(0)
    run("qemu-io", "-f", "raw", "-c", "read 0 4k", uri)
    with connect(uri) as client:
        client.flush()
    restart(cluster)
    assert read(uri) == b"new"


def test_the_next_daemon_saves_it_without_a_client(cluster):
    uri = cluster.create_volume(0, "v", "1M")
    leave_unsaved(cluster, uri)
    assert [file.stat().st_mode & 0o777 for file in kept_files(cluster)] == [0o600]
    cluster.fault(0)
    cluster.restart(0)
    wait_for(lambda: not kept_files(cluster), "the write to be saved")
    restart(cluster)
    assert read(uri) == b"new"


def test_changes_outlive_several_daemons_on_a_full_disk(cluster):
    def change(client):
        client.trim(2 * PAGE, 2)
        client.pwrite(b"later", PAGE)

    uri = cluster.create_volume(0, "v", "1M")
    save(uri, b"o" * 4 * PAGE)
    leave_unsaved(cluster, uri)
    client = change_under_next_daemon(cluster, uri, change)
    assert error_of(client.flush) == errno.ENOSPC
    assert state(cluster) == "failing"
    restart_daemon(cluster)
    cluster.fault(0)
    with connect(uri) as client:
        client.flush()
        expected = b"ne".ljust(PAGE, b"\0") + b"later".ljust(PAGE + 2, b"\0")
        assert client.pread(4 * PAGE, 0) == expected.ljust(4 * PAGE, b"o")
    assert state(cluster) != "failing"


@pytest.mark.parametrize("disk", ["none", "hdd"])
def test_no_answered_change_is_lost_wherever_the_daemon_is_killed(start_cluster, disk):
    cluster = start_cluster(1, memory="16M", disk=disk)
    uri, model, rng = cluster.create_volume(0, "v", "20M"), bytearray(20 * MIB), random.Random(1)
    left_unsaved = []
    while sum(left_unsaved) < 6:
        assert len(left_unsaved) < 200
        kill = threading.Timer(rng.uniform(0, 0.4), cluster.kill_daemon, [0])
        with connect(uri) as client, pytest.raises(nbd.Error):
            kill.start()
            while True:
                length = int(2 ** rng.uniform(0, 21.5))
                at = rng.randrange(len(model) - length)
                flags = nbd.CMD_FLAG_FUA if rng.random() < 0.03 else 0
                if rng.random() < 0.8:
                    client.pwrite(data := rng.randbytes(length), at, flags)
                else:
                    client.trim(len(data := bytes(length)), at, flags)
                model[at : at + length] = data
        kill.join()
        left_unsaved.append(bool(kept_files(cluster)))
        cluster.restart(0)
        with connect(uri) as client:
            model[at : at + length] = client.pread(length, at)  # It had no answer.
            is_whole = client.pread(len(model), 0) == model
            assert is_whole
            client.flush()


def test_a_write_is_saved_before_its_answer_if_it_cannot_be_kept(cluster):
    uri = cluster.create_volume(0, "v", "1M")
    obstacle = cluster.store_dir(0).with_name("run") / "unsaved"
    obstacle.touch()
    with connect(uri) as client:
        client.pwrite(b"new", 0)
        restart(cluster)
    assert read(uri) == b"new"


def test_a_root_that_is_misread_at_the_start_loses_no_write(cluster):
    """The daemon has died between the two roots. Only the first look sees the newer, spare one."""
    uri, file = cluster.create_volume(0, "v", "1M"), cluster.store_dir(0) / "v.volume"
    save(uri, b"old")
    cluster.kill(1, 2)
    leave_unsaved(cluster, uri)
    places = [file.parents[1] / name for name in ("run/promises", "state/last-commits")]
    notes = {place: place.read_bytes() for place in places + kept_files(cluster)}
    main = file.read_bytes()[MAIN_ROOT : MAIN_ROOT + PAGE]
    cluster.fault(0)
    cluster.restart(0)
    with connect(uri) as client:
        client.pwrite(b"new", 0, nbd.CMD_FLAG_FUA)
    cluster.kill_daemon(0)
    for place, content in notes.items():
        place.write_bytes(content)
    with open(file, "r+b") as opened:
        os.pwrite(opened.fileno(), main, MAIN_ROOT)
    calls = file.parents[1] / "calls"
    trace = ["strace", "-fo", calls, "-P", file, "-epread64", "-einject=pread64:error=EIO:when=1"]
    command = [*trace, cluster.program, "cluster", "restart", *cluster.target(0)[:2], "0"]
    listing = [cluster.program, "volume", "list", *cluster.target(0)]
    with subprocess.Popen(command) as tracer:
        try:
            wait_for(lambda: not subprocess.run(listing, capture_output=True).returncode, "a start")
        finally:
            tracer.kill()
    assert "INJECTED" in calls.read_text()
    with connect(uri) as client:
        client.flush()
        assert client.pread(3, 0) == b"new"


@pytest.mark.parametrize("missing", [None, 0, 1, "cut"])
def test_some_files_of_writes_do_not_pass_for_all_in_a_new_run_dir(cluster, missing):
    def change(client):
        for page in range(1, 5):
            client.pwrite(b"later", page * PAGE)

    uri = cluster.create_volume(0, "v", "1M")
    leave_unsaved(cluster, uri)
    client = change_under_next_daemon(cluster, uri, change)
    cluster.kill_daemon(0, signal.SIGKILL)
    files = kept_files(cluster)
    run_dir = files[0].parents[1]
    (run_dir / "promises").unlink()
    (run_dir / "node.lock").touch()  # Its time tells one run_dir from another.
    if missing == "cut":
        os.truncate(files[-1], 2 * PAGE)
    elif missing is not None:
        files[missing].unlink()
    cluster.fault(0)
    cluster.restart(0)
    with connect(uri) as client:
        if missing is None:
            client.flush()
            assert client.pread(3, 0) + client.pread(5, 4 * PAGE) == b"newlater"
        else:
            assert error_of(client.flush) == errno.EIO


@pytest.mark.parametrize("is_missing", [False, True])
def test_nor_do_they_where_the_volume_has_left_a_promise_before(cluster, is_missing):
    def rename(old, new):
        (cluster.store_dir(0) / f"{old}.volume").rename(cluster.store_dir(0) / f"{new}.volume")

    uri = cluster.create_volume(0, "v", "1M")
    leave_unsaved(cluster, uri)
    rename("v", "w")
    there = uri.replace("///v@", "///w@")
    client = change_under_next_daemon(cluster, there, lambda each: each.pwrite(b"later", PAGE))
    cluster.kill_daemon(0)
    if is_missing:
        kept_files(cluster)[-1].unlink()
    rename("w", "v")
    cluster.fault(0)
    cluster.restart(0)
    with connect(uri) as client:
        if is_missing:
            assert error_of(client.flush) == errno.EIO
        else:
            client.flush()
            assert client.pread(3, 0) + client.pread(5, PAGE) == b"newlater"


@pytest.mark.parametrize("length", [0, 15, 16, 17, PAGE + 31])
def test_a_file_of_writes_that_is_cut_anywhere_is_a_loss(cluster, length):
    uri = cluster.create_volume(0, "v", "1M")
    leave_unsaved(cluster, uri)
    (file,) = kept_files(cluster)
    assert file.stat().st_size == PAGE + 32
    os.truncate(file, length)
    cluster.fault(0)
    cluster.restart(0)
    with connect(uri) as client:
        assert error_of(client.flush) == errno.EIO


def test_what_a_stopping_node_cannot_save_outlives_a_reboot(cluster):
    uri = cluster.create_volume(0, "v", "1M")
    leave_unsaved(cluster, uri, signal.SIGTERM)
    cluster.fault(0)
    restart(cluster)
    assert read(uri) == b"new"
    wait_for(lambda: not list(cluster.store_dir(0).glob("*.unsaved")), "the write to be saved")


def test_so_do_the_writes_of_a_strict_volume_whose_witnesses_stopped_first(start_cluster):
    cluster = nodes(start_cluster, 4)
    uri = create(cluster)
    client = nbd.NBD()
    client.connect_uri(uri)
    cluster.kill(1, 2, 3)
    write_while_cut_off(cluster, client, bytearray(b"one"))
    client.pwrite(b"two", 0)
    cluster.kill_daemon(0, signal.SIGTERM)
    cluster.kill(0)
    cluster.restart(0, 1, 2, 3)
    assert read(uri) == b"two"


@pytest.mark.parametrize("how", ["missing", "damaged", "of 0.4.0"])
def test_every_connection_is_told_of_lost_writes_until_the_loss_is_accepted(cluster, how):
    uri = cluster.create_volume(0, "v", "1M")
    if how == "missing":
        lose_a_write(cluster, uri)
    else:
        leave_unsaved(cluster, uri)
        (file,) = kept_files(cluster)
        if how == "damaged":
            file.write_bytes(file.read_bytes().replace(b"new", b"bad"))
        else:
            promise_as_0_4_0(file.parents[1] / "promises")
        cluster.fault(0)
        cluster.restart(0)
    with connect(uri) as client:
        assert client.pread(3, 0) == (b"new" if how == "of 0.4.0" else bytes(3))
        client.pwrite(b"later", PAGE, nbd.CMD_FLAG_FUA)
    restart_daemon(cluster)
    for _ in range(3):
        with connect(uri) as client:
            assert error_of(client.flush) == errno.EIO
            client.flush()
    assert state(cluster) == "incomplete"
    accept_loss(cluster)
    with connect(uri) as client:
        client.flush()
        assert client.pread(5, PAGE) == b"later"


def test_a_flush_that_fails_anyway_does_not_stand_for_word_of_lost_writes(cluster):
    uri = cluster.create_volume(0, "v", "1M")
    lose_a_write(cluster, uri)
    with connect(uri) as client:
        cluster.fault(0, disk_full=True)
        client.pwrite(b"later", PAGE)
        assert error_of(client.flush) == errno.ENOSPC
        cluster.fault(0)
        assert client.pread(4, 0) == bytes(4)
        assert error_of(client.flush) == errno.EIO
        client.flush()


def test_a_volume_that_opens_read_only_confirms_nothing_and_keeps_the_writes(cluster):
    uri, file = cluster.create_volume(0, "v", "16M"), cluster.store_dir(0) / "v.volume"
    save(uri, b"old")
    leave_unsaved(cluster, uri)
    cluster.fault(0)
    sound = file.read_bytes()
    leaf = sound.index(b"old") + PAGE
    file.write_bytes(sound[:leaf] + b"damage" + sound[leaf + 6 :])
    cluster.restart(0)
    with connect(uri) as client:
        assert state(cluster) == "read-only"
        assert error_of(client.flush) == errno.EIO
    cluster.kill_daemon(0)
    file.write_bytes(sound)
    cluster.restart(0)
    with connect(uri) as client:
        client.flush()
        assert client.pread(3, 0) == b"new"


@pytest.mark.parametrize("has_unsaved", [False, True])
def test_a_restored_backup_gets_no_later_write_and_fails_no_flush(cluster, has_unsaved):
    uri, file = cluster.create_volume(0, "v", "1M"), cluster.store_dir(0) / "v.volume"
    backup = file.read_bytes()
    save(uri, b"old")
    leave_unsaved(cluster, uri) if has_unsaved else cluster.kill_daemon(0, signal.SIGTERM)
    cluster.fault(0)
    file.write_bytes(backup)
    cluster.restart(0)
    accept_loss(cluster)
    with connect(uri) as client:
        client.flush()
        assert client.pread(3, 0) == bytes(3)
    wait_for(lambda: not kept_files(cluster), "the end of the kept writes")
