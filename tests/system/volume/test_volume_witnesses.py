"""Volumes whose node returns on an old copy of its disk."""

import gzip
import shutil
import signal
import subprocess
import time

import nbd
import pytest
from test_volumes import FIXTURES, PAGE, connect, listing, restart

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


def notes(cluster):
    """The file in which node 0 notes its volumes' last commits."""
    return cluster.store_dir(0).with_name("state") / "last-commits"


def return_on(cluster, copy, new_file=False, noted=None):
    """Writes the disk back in place, unless `new_file`, and with `noted` the whole machine."""
    cluster.kill(0)
    if new_file:
        cluster.wipe(0)
    if noted is not None:
        notes(cluster).parent.mkdir(exist_ok=True)
        notes(cluster).write_bytes(noted)
    shutil.copytree(copy, cluster.store_dir(0), dirs_exist_ok=True)
    cluster.restart(0)


def settle_witnesses(cluster):
    """Waits until all other nodes have on their disks the commit that node 0's root has."""
    at = 64 * PAGE + 4120
    commit = (cluster.store_dir(0) / "v.volume").read_bytes()[at : at + 16]
    for file in (cluster.store_dir(node) / "witnessed" for node in (1, 2, 3)):
        wait_for(lambda file=file: file.exists() and commit in file.read_bytes(), "a witness")


def state(cluster, name="v"):
    return listing(cluster)[name]["state"].split(":")[0]


def wait_for_state(cluster, wanted):
    wait_for(lambda: state(cluster) == wanted, f"the volume to be {wanted}")


def assert_refused(cluster, uri, why="outdated"):
    with pytest.raises(nbd.Error):
        read(uri)
    wait_for_state(cluster, why)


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
    assert read(uri) == b"new"
    wait_for_state(cluster, "ok")

    return_on(cluster, old)
    volume(cluster, "accept-loss")
    restart(cluster)
    assert read(uri) == b"old"
    wait_for_state(cluster, "ok")
    accepted = copy_disk(cluster, "accepted")
    save(uri, b"end")
    for copy in (new, accepted):
        return_on(cluster, copy)
        assert_refused(cluster, uri)


def fail_to_accept_loss(cluster):
    cluster.fault(0, disk_full=True)
    with pytest.raises(RuntimeError, match="No space"):
        volume(cluster, "accept-loss")
    cluster.fault(0)


def test_a_loss_that_could_not_be_accepted_leaves_the_newest_disk_good(cluster, history):
    uri, old = history
    new = copy_disk(cluster, "new")
    return_on(cluster, old)
    fail_to_accept_loss(cluster)
    time.sleep(2.5)  # A failed write is tried again after a second, and witnesses soon hear.
    assert_refused(cluster, uri)
    return_on(cluster, new)
    assert read(uri) == b"new"
    wait_for_state(cluster, "ok")


def test_a_loss_that_could_not_be_accepted_under_a_client_is_accepted_later(cluster, history):
    uri, old = history
    cluster.kill(1, 2, 3)
    return_on(cluster, old, noted=b"")
    with connect(uri):
        assert state(cluster) == "unverified"
        fail_to_accept_loss(cluster)
        wait_for_state(cluster, "ok")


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
        save(later := cluster.create_volume(0, "v", "1M"), b"2nd")
        restart(cluster)
        assert read(later) == b"2nd"
        with pytest.raises(nbd.Error, match="no export named"):
            read(uri)
        wait_for_state(cluster, "ok")
    return_on(cluster, last)
    assert_refused(cluster, uri)


def test_a_volume_opens_without_witnesses_and_closes_when_they_object(cluster, history):
    uri, old = history
    cluster.pause(1, 2, 3)
    save(uri, b"own")
    restart(cluster)
    assert (read(uri), state(cluster)) == (b"own", "unverified")
    return_on(cluster, old, noted=b"")
    with connect(uri) as client:
        assert state(cluster) == "unverified"
        cluster.resume(1, 2, 3)
        wait_for(lambda: state(cluster) == "outdated", "the witnesses")
        with pytest.raises(nbd.Error):
            client.pread(3, 0)


def test_a_disk_that_is_written_back_in_place_is_refused_without_witnesses(cluster, history):
    uri, old = history
    cluster.kill(1, 2, 3)
    cluster.kill_daemon(0, signal.SIGTERM)
    return_on(cluster, old)
    assert_refused(cluster, uri)


def test_a_copy_is_served_only_once_witnesses_or_its_user_confirm_it(cluster, history):
    uri, old = history
    new = copy_disk(cluster, "new")
    settle_witnesses(cluster)
    cluster.pause(1, 2, 3)
    return_on(cluster, new, new_file=True)
    assert_refused(cluster, uri, "unconfirmed")
    cluster.resume(1, 2, 3)
    wait_for_state(cluster, "ok")
    cluster.kill(1, 2, 3)
    cluster.kill_daemon(0, signal.SIGTERM)
    cluster.restart(0)
    assert read(uri) == b"new"

    return_on(cluster, old, new_file=True, noted=b"")
    assert_refused(cluster, uri, "unconfirmed")
    volume(cluster, "accept-loss")
    restart(cluster)
    assert read(uri) == b"old"


def test_witnesses_remember_through_a_restart_of_all_nodes(cluster, history):
    uri, old = history
    settle_witnesses(cluster)
    cluster.kill(0, 1, 2, 3)
    cluster.restart(1, 2, 3)
    return_on(cluster, old, noted=b"")
    wait_for_state(cluster, "outdated")
    assert_refused(cluster, uri)


def test_a_snapshot_of_the_machine_is_found_out_however_far_it_has_counted(cluster, history):
    uri, old = history
    settle_witnesses(cluster)
    cluster.kill(1, 2, 3)
    return_on(cluster, old, noted=b"")
    for _ in range(3):
        save(uri, b"own")
    restart(cluster)
    assert (read(uri), state(cluster)) == (b"own", "unverified")
    cluster.kill(0)
    cluster.restart(1, 2, 3, 0)
    wait_for_state(cluster, "outdated")


@pytest.mark.parametrize("restarts", [0, 1])
def test_a_disk_that_lacks_the_writes_to_a_snapshot_is_refused(cluster, history, restarts):
    uri, old = history
    for _ in range(6):  # Each run skips some numbers, so this disk counts further.
        restart(cluster)
        save(uri, b"new")
    new = copy_disk(cluster, "new")
    settle_witnesses(cluster)
    cluster.pause(1, 2, 3)
    return_on(cluster, old, noted=b"")
    save(uri, b"own")
    if restarts:
        restart(cluster)
    cluster.resume(1, 2, 3)
    wait_for_state(cluster, "outdated")
    cluster.kill_daemon(0, signal.SIGTERM)
    return_on(cluster, new)
    assert_refused(cluster, uri)


def test_a_volume_that_is_only_read_makes_no_commit(start_cluster):
    """On a snapshot, that would get the newest disk refused."""
    cluster = start_cluster(1, memory="16M", disk="none")
    uri = cluster.create_volume(0, "v", "64M")
    with connect(uri) as client:
        for at in range(0, 64 << 20, 1 << 20):
            client.pwrite(b"o" * (1 << 20), at)
        client.flush()
    restart(cluster)
    with connect(uri) as client:
        cluster.fault(0, fail_reads=True)  # So that the cleaner is left with work.
        for at in range(0, 64 << 20, 1 << 20):
            client.trim((1 << 20) - PAGE, at + PAGE)
        client.flush()
    cluster.kill_daemon(0)
    cluster.fault(0)
    cluster.restart(0)
    file = cluster.store_dir(0) / "v.volume"
    before = file.read_bytes()
    with connect(uri) as client:
        assert client.pread(3, 0) == b"ooo"
        time.sleep(2)
        is_unchanged = file.read_bytes() == before
        assert is_unchanged


def test_the_loss_of_a_damaged_volume_is_accepted_for_good(cluster, history):
    uri, old = history
    new = copy_disk(cluster, "new")
    with open(old / "v.volume", "r+b") as file:
        file.truncate(128 * PAGE)
    return_on(cluster, old)
    assert_refused(cluster, uri)
    fail_to_accept_loss(cluster)
    assert_refused(cluster, uri)
    volume(cluster, "accept-loss")
    settle_witnesses(cluster)
    restart(cluster)
    with connect(uri) as client:
        assert client.is_read_only()
        with pytest.raises(nbd.Error, match="Input/output error"):
            client.pread(3, 0)
    return_on(cluster, new)
    assert_refused(cluster, uri)


def overwrite(file, slot, content):
    with open(file, "r+b") as opened:
        opened.seek(slot * PAGE)
        opened.write(content)


def test_an_unfinished_commit_never_replaces_a_main_root_that_was_misread(cluster):
    """Earlier releases wrote the spare root before its map was on the disk."""
    uri = cluster.create_volume(0, "v", "1M")
    file = cluster.store_dir(0) / "v.volume"
    save(uri, b"old")
    settle_witnesses(cluster)
    cluster.kill(1, 2, 3)
    saved, noted = file.read_bytes(), notes(cluster).read_bytes()
    save(uri, b"new")
    cluster.kill(0)
    file.write_bytes(file.read_bytes()[:PAGE] + saved[PAGE:])
    notes(cluster).write_bytes(noted)
    overwrite(file, 64, b"misread")
    misread = file.read_bytes()
    cluster.restart(0, 1, 2, 3)
    with connect(uri) as client:
        assert client.is_read_only()
    command = [cluster.program, "volume", "accept-loss", *cluster.target(0), "v"]
    said = subprocess.run(command, check=True, capture_output=True, text=True, timeout=60).stderr
    assert "until the node restarts" in said
    cluster.kill_daemon(0, signal.SIGTERM)
    is_unchanged = file.read_bytes() == misread
    assert is_unchanged
    overwrite(file, 64, saved[64 * PAGE : 65 * PAGE])
    cluster.restart(0)
    assert read(uri) == b"old"


@pytest.mark.open_bug("failed-accept-loss", "no export named")
def test_the_loss_of_a_volume_with_a_damaged_map_and_root_is_accepted_for_good(cluster, history):
    uri, old = history
    with open(old / "v.volume", "r+b") as file:
        file.truncate(64 * PAGE)
    settle_witnesses(cluster)
    return_on(cluster, old)
    volume(cluster, "accept-loss")
    restart(cluster)
    with connect(uri) as client:
        assert client.is_read_only()


def move_in(cluster, elsewhere):
    """The machine of the other cluster takes the address of node 0."""
    elsewhere.kill_daemon(0, signal.SIGTERM)
    cluster.kill(0)
    notes(cluster).parent.mkdir(exist_ok=True)
    for moved in (cluster.store_dir(0) / "v.volume", notes(cluster)):
        (elsewhere.dir / moved.relative_to(cluster.dir)).rename(moved)
    cluster.restart(0)


@pytest.fixture
def elsewhere(start_cluster):
    other = start_cluster(1, memory="16M", disk="none")
    save(other.create_volume(0, "v", "1M"), b"own")
    return other


@pytest.mark.parametrize("since", ["write", "accept-loss", "delete", "new disk", "new machine"])
def test_a_snapshot_from_before_a_change_of_address_is_refused(cluster, elsewhere, since):
    move_in(cluster, elsewhere)
    uri = listing(cluster)["v"]["uri"]
    assert read(uri) == b"own"
    old, noted = copy_disk(cluster, "old"), notes(cluster).read_bytes()
    if since == "write":
        save(uri, b"new")
    elif since.startswith("new"):
        cluster.kill_daemon(0, signal.SIGTERM)
        (cluster.store_dir(0) / "v.volume").unlink()
        if since == "new machine":
            notes(cluster).unlink()
        cluster.restart(0)
    else:
        volume(cluster, since)
    if "v" not in listing(cluster):
        cluster.create_volume(0, "v", "1M")
    settle_witnesses(cluster)
    return_on(cluster, old, noted=noted)
    wait_for_state(cluster, "outdated")


@pytest.fixture
def newcomer(cluster, elsewhere):
    """A machine with a volume of its own takes the address of node 0, which had a namesake."""
    cluster.create_volume(0, "v", "1M")
    settle_witnesses(cluster)
    move_in(cluster, elsewhere)
    return listing(cluster)["v"]["uri"]


@pytest.mark.open_bug("volume-at-reused-address", "no export named", race=True)
def test_a_volume_is_not_taken_for_a_namesake_that_had_its_address(cluster, newcomer):
    assert read(newcomer) == b"own"


def test_a_refusal_says_that_a_namesake_may_be_its_cause(cluster, newcomer):
    wait_for_state(cluster, "outdated")
    assert "another machine" in listing(cluster)["v"]["state"]
    volume(cluster, "accept-loss")
    restart(cluster)
    assert read(newcomer) == b"own"


def test_an_accepted_loss_is_not_told_as_a_commit_that_was_never_made(cluster, history):
    uri, old = history
    return_on(cluster, old)
    assert_refused(cluster, uri)
    cluster.partition([1, 2, 3], [0], one_way=True)
    volume(cluster, "accept-loss")
    cluster.kill(0)
    cluster.heal()
    cluster.restart(0)
    assert read(uri) == b"old"
    wait_for_state(cluster, "ok")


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


@pytest.mark.parametrize("who_knows", ["node", "witnesses"])
def test_a_backup_that_was_accepted_under_another_name_is_still_an_old_copy(cluster, who_knows):
    uri, file = cluster.create_volume(0, "v", "1M"), cluster.store_dir(0) / "v.volume"
    save(uri, b"old")
    cluster.kill(0)
    backup = shutil.copy(file, file.with_stem("check"))
    cluster.restart(0)
    cluster.call("volume", "accept-loss", *cluster.target(0), "check")
    save(uri, b"new")
    settle_witnesses(cluster)
    cluster.kill_daemon(0, signal.SIGTERM)
    newest = file.rename(file.with_name("newest"))
    backup.rename(file)
    if who_knows == "witnesses":
        notes(cluster).unlink()
    cluster.restart(0)
    wait_for_state(cluster, "outdated")
    assert_refused(cluster, uri)
    cluster.kill_daemon(0, signal.SIGTERM)
    newest.rename(file)
    cluster.restart(0)
    wait_for_state(cluster, "ok")
    assert read(uri) == b"new"
