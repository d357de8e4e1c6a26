"""Moves of volumes that their witnesses miss, forget or tell too late."""

import gzip
import shutil

import nbd
import pytest
from test_moved_volumes import volume
from test_pins import stopped, wait_for_epochs
from test_volume_upkeep import file_on, listed
from test_volume_witnesses import read, save
from test_volumes import FIXTURES

from pagelend.cluster import wait_for


def move_and_write(site, backup):
    """Takes the volume from node 0 to node 1, and leaves its old file at `backup`."""
    wait_for_epochs(site, 3)
    with stopped(site, 0):
        file_on(site, 0).rename(backup)
    with stopped(site, 1):
        shutil.copy(backup, file_on(site, 1))
    volume(site, 1, "accept-loss", "v")
    save(listed(site, 1)["uri"], b"new")
    notes = site.dir / "store3/witnessed"
    wait_for(lambda: notes.exists() and b"moved@" in notes.read_bytes(), "a witness of the move")
    wait_for_epochs(site, 6)


def bystander(site):
    """The one of six nodes that neither has nor witnesses the strict volume."""
    witnesses = {each["address"].split(":")[0] for each in listed(site, 0)["witnesses"]}
    return max(node for node, host in enumerate(site.hosts) if host not in witnesses)


def assert_refused(site, uri):
    with pytest.raises(nbd.Error):
        pytest.fail(f"{read(uri).decode()} data is served as {listed(site, 0)['state']}")


def test_deleting_what_a_second_move_has_left_spares_the_strict_volume(make_site, work):
    site = make_site(6)
    uri = volume(site, 0, "create", "--strict", "v", "1M").strip()
    save(uri, b"one")
    spare = bystander(site)
    for old, new, data in ((0, spare, b"two"), (spare, 0, b"new")):
        with stopped(site, old):
            file_on(site, old).rename(work / "left")
        with stopped(site, new):
            shutil.copy(work / "left", file_on(site, new))
        wait_for(lambda: listed(site, new)["state"] == "ok", "the moved volume")
        save(listed(site, new)["uri"], data)
    wait_for_epochs(site, 6)
    with stopped(site, spare):
        (work / "left").rename(file_on(site, spare))
    wait_for(lambda: listed(site, spare)["state"].startswith("outdated"), "the old file's refusal")
    volume(site, spare, "delete", "v")
    try:
        assert read(uri) == b"new"
    except nbd.Error:
        pytest.fail(f"the moved volume is {listed(site, 0)['state']}")


@pytest.mark.parametrize("restarts", [False, True])
def test_a_file_from_before_a_move_is_refused_once_its_witnesses_start(make_site, work, restarts):
    site = make_site(5)
    uri = volume(site, 0, "create", "v", "1M").strip()
    save(uri, b"old")
    move_and_write(site, work / "backup")
    for daemon in site.daemons.values():
        daemon.terminate()
        daemon.wait(timeout=60)
    file_on(site, 1).unlink()
    (work / "backup").rename(file_on(site, 0))
    site.start(0)
    wait_for_epochs(site, 6)
    if restarts:
        save(uri, b"old")
        site.daemons[0].terminate()
        site.daemons[0].wait(timeout=60)
        site.start(0)
    for node in range(1, 5):
        site.start(node)
    site.wait_until_joined()
    wait_for(lambda: listed(site, 0)["state"].startswith(("ok", "unconfirmed")), "the verdict")
    assert_refused(site, uri)


def test_a_backup_from_before_a_move_is_refused_beside_an_older_clone(make_site, work):
    site = make_site(5)
    uri = volume(site, 0, "create", "v", "1M").strip()
    save(uri, b"one")
    with stopped(site, 0):
        shutil.copy(file_on(site, 0), work / "first")
    with stopped(site, 2):
        shutil.copy(work / "first", file_on(site, 2, "trial"))
    volume(site, 2, "accept-loss", "trial")
    save(uri, b"old")
    move_and_write(site, work / "backup")
    with stopped(site, 1):
        file_on(site, 1).unlink()
    wait_for_epochs(site, 6)
    with stopped(site, 0):
        shutil.copy(work / "backup", file_on(site, 0))
    assert_refused(site, uri)


def test_deleting_a_backup_on_another_node_spares_the_strict_volume(make_site, work):
    site = make_site(6)
    uri = volume(site, 0, "create", "--strict", "v", "1M").strip()
    save(uri, b"old")
    spare = bystander(site)
    with stopped(site, 0):
        shutil.copy(file_on(site, 0), work / "backup")
    save(uri, b"new")
    with stopped(site, spare):
        shutil.copy(work / "backup", file_on(site, spare))
    wait_for(lambda: listed(site, spare)["state"].startswith("outdated"), "the backup's refusal")
    volume(site, spare, "delete", "v")
    try:
        assert read(uri) == b"new"
    except nbd.Error:
        pytest.fail(f"the live volume is {listed(site, 0)['state']}")


def test_a_backup_from_before_a_move_is_refused_though_its_root_had_no_origin(make_site, work):
    site = make_site(5)
    with stopped(site, 0):
        file_on(site, 0).write_bytes(gzip.decompress((FIXTURES / "0.2.0.volume.gz").read_bytes()))
    save(uri := listed(site, 0)["uri"], b"old")
    assert listed(site, 0)["state"].startswith("unverified")  # So that commit has added none.
    move_and_write(site, work / "backup")
    with stopped(site, 0):
        shutil.copy(work / "backup", file_on(site, 0))
    assert_refused(site, uri)


def test_deleting_a_backup_spares_a_moved_strict_volume_that_has_saved_nothing(make_site, work):
    site = make_site(6)
    uri = volume(site, 0, "create", "--strict", "v", "1M").strip()
    spare = bystander(site)
    shutil.copy(file_on(site, 0), work / "backup")
    save(uri, b"new")
    with stopped(site, 0):
        file_on(site, 0).rename(work / "newest")
        shutil.copy(work / "backup", file_on(site, 0))
    with stopped(site, spare):
        shutil.copy(work / "newest", file_on(site, spare))
    assert read(moved := listed(site, spare)["uri"]) == b"new"
    assert listed(site, 0)["state"].startswith("outdated")
    volume(site, 0, "delete", "v")
    assert read(moved) == b"new"
