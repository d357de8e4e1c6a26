"""Lost writes and full stores of which clients and administrators must be told."""

import contextlib
import fcntl
import os
import shutil

import nbd
import pytest
from test_moved_volumes import volume
from test_pins import stopped, wait_for_epochs
from test_volume_upkeep import file_on, listed, start_with_stores_on
from test_volume_witnesses import save
from test_volumes_moved_again import bystander

from pagelend.cluster import wait_for


def unsaved_files(site):
    return list(site.dir.glob("run0/*/*.unsaved"))


def crash_with_an_answered_write(site, uri):
    """Leaves node 0 down. Its witnesses are away meanwhile, so that it cannot save by chance."""
    save(uri, b"one")
    client = nbd.NBD()
    client.connect_uri(uri)
    others = range(1, len(site.hosts))
    for node in others:
        site.daemons[node].terminate()
        site.daemons[node].wait(timeout=60)
    client.pwrite(b"old", 0)
    wait_for(lambda: not unsaved_files(site), "a commit that awaits the witnesses")
    client.pwrite(b"new", 0)
    site.daemons[0].kill()
    site.daemons[0].wait()
    with open(site.dir / "run0/node.lock", "a") as lock:
        fcntl.lockf(lock, fcntl.LOCK_EX)  # The holder keeps it until the port is free.
    return others


def start(site, *nodes):
    for node in nodes:
        site.start(node)
    wait_for(lambda: sum(node["up"] for node in site.nodes()) == len(nodes), "the nodes to start")


def assert_no_flush_hides_the_loss(site, node):
    client = nbd.NBD()
    client.connect_uri(listed(site, node)["uri"])
    if (data := client.pread(3, 0)) != b"new":
        with pytest.raises(nbd.Error):
            client.flush()
            pytest.fail(f"FLUSH has confirmed {data.decode()} data")


def test_a_strict_volume_that_is_moved_after_a_crash_confirms_no_lost_write(make_site):
    site = make_site(6)
    uri = volume(site, 0, "create", "--strict", "v", "1M").strip()
    spare = bystander(site)
    others = crash_with_an_answered_write(site, uri)
    for file in (file_on(site, 0), *site.dir.glob("store0/*.unsaved")):
        shutil.move(file, file_on(site, spare).parent)
    start(site, *others)
    assert_no_flush_hides_the_loss(site, spare)


@pytest.mark.parametrize("command", [None, "replace-witnesses", "accept-loss"])
def test_a_volume_stays_incomplete_in_a_new_run_dir(make_site, command):
    site = make_site(5)
    uri = volume(site, 0, "create", "--strict", "v", "1M").strip()
    others = crash_with_an_answered_write(site, uri)
    (site.dir / "run0").rename(site.dir / "first")
    start(site, 0, *others)
    wait_for(lambda: listed(site, 0)["state"].startswith("incomplete"), "word of the loss")
    save(uri, b"old")
    if command:
        volume(site, 0, command, "v")
    with stopped(site, 0):
        (site.dir / "run0").rename(site.dir / "second")
    if command == "accept-loss":
        client = nbd.NBD()
        client.connect_uri(uri)
        client.flush()
    else:
        assert_no_flush_hides_the_loss(site, 0)


def test_a_store_that_is_too_full_for_a_volume_counts_for_the_alert(small_disk, make_site):
    site = make_site(2, started=False)
    start_with_stores_on(small_disk, site, 0)
    uri = volume(site, 0, "create", "v", "64M").strip()
    save(uri, b"one")
    with contextlib.suppress(OSError):
        (small_disk / "filler").write_bytes(bytes(161 << 20))
    assert os.statvfs(small_disk).f_bavail == 0
    wait_for_epochs(site, 4)
    with pytest.raises(nbd.Error, match="No space"):
        save(uri, b"x" * (16 << 20))
    assert site.nodes()[0]["disk"]["errors"] > 0, "nothing is counted"
