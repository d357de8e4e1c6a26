"""Volumes with unsaved writes whose store moves, or whose run_dir is tidied."""

import fcntl
import os
import shutil
import subprocess

import nbd
import pytest
from test_moved_volumes import volume
from test_volume_reserve import leave_free
from test_volume_upkeep import listed
from test_volume_witnesses import read, save

from pagelend.cluster import wait_for

WITNESSES = range(1, 5)


@pytest.fixture
def site(make_site):
    return make_site(5)


@pytest.fixture
def uri(site):
    """A strict volume with an answered write that it cannot save, as its witnesses have stopped."""
    uri = volume(site, 0, "create", "--strict", "v", "1M").strip()
    save(uri, b"one")
    client = nbd.NBD()
    client.connect_uri(uri)
    for node in WITNESSES:
        site.daemons[node].terminate()
        site.daemons[node].wait(timeout=60)
    client.pwrite(b"old", 0)
    wait_for(lambda: not unsaved_files(site), "a commit that awaits the witnesses")
    client.pwrite(b"new", 0)
    assert unsaved_files(site)
    return uri


def unsaved_files(site):
    return list(site.dir.glob("run0/*/*.unsaved"))


def start_all(site):
    log = site.dir / "log"
    with log.open("w") as file:
        site.start(0, stderr=file)
    for node in WITNESSES:
        site.start(node)
    ask = [site.program, "volume", "list", "--config", site.config(0)]
    wait_for(lambda: site.daemons[0].poll() or subprocess.call(ask) == 0, "the node to start")
    assert site.daemons[0].poll() is None, log.read_text()
    site.wait_until_joined()


def test_a_new_store_takes_a_volume_with_its_unsaved_writes(site, uri):
    site.daemons[0].terminate()
    site.daemons[0].wait(timeout=60)
    store = site.dir / "new"
    store.mkdir()
    for file in (site.dir / "store0/v.volume", *site.dir.glob("store0/*.unsaved")):
        shutil.copy(file, store)
    site.configure(0, store_dir=str(store))
    start_all(site)
    assert read(uri) == b"new"


def test_a_renamed_volume_keeps_its_unsaved_writes(site, uri):
    site.daemons[0].terminate()
    site.daemons[0].wait(timeout=60)
    (site.dir / "store0/v.volume").rename(site.dir / "store0/w.volume")
    start_all(site)
    volume(site, 0, "replace-witnesses", "--force", "w")
    assert read(listed(site, 0)["uri"]) == b"new"


@pytest.mark.parametrize("emptied", ["file", "folder"])
def test_no_flush_confirms_writes_that_run_dir_has_lost(site, uri, emptied):
    site.daemons[0].kill()
    site.daemons[0].wait()
    with open(site.dir / "run0/node.lock", "a") as lock:
        fcntl.lockf(lock, fcntl.LOCK_EX)  # The holder keeps it until the port is free.
    if emptied == "file":
        os.truncate(*unsaved_files(site), 0)
    else:
        (site.dir / "run0").rename(site.dir / "gone")
    start_all(site)
    client = nbd.NBD()
    client.connect_uri(uri)
    if (data := client.pread(3, 0)) != b"new":
        with pytest.raises(nbd.Error):
            client.flush()
            pytest.fail(f"FLUSH has confirmed {data.decode()} data as {listed(site, 0)['state']}")


def test_nor_does_one_on_a_store_that_is_too_full_to_note_them(small_disk, make_site):
    site = make_site(1, started=False)
    site.configure(0, store_dir=str(small_disk / "store"))
    ask = [site.program, "volume", "list", "--config", site.config(0)]
    site.start(0)
    wait_for(lambda: subprocess.call(ask) == 0, "the node to start")
    uri, client = volume(site, 0, "create", "v", "1M").strip(), nbd.NBD()
    client.connect_uri(uri)
    client.pwrite(b"old", 0, nbd.CMD_FLAG_FUA)
    leave_free(small_disk, 0)
    client.zero(1 << 20, 0)
    site.daemons[0].kill()
    site.daemons[0].wait()
    with open(site.dir / "run0/node.lock", "a") as lock:
        fcntl.lockf(lock, fcntl.LOCK_EX)
    (site.dir / "run0").rename(site.dir / "gone")
    (small_disk / "other").unlink()
    site.start(0)
    wait_for(lambda: subprocess.call(ask) == 0, "the node to start")
    assert read(uri) == bytes(3), "an answered write is lost"


def test_a_node_starts_although_run_dir_was_removed_under_a_writer(site):
    uri, client = volume(site, 0, "create", "v", "1M").strip(), nbd.NBD()
    client.connect_uri(uri)
    (site.dir / "run0").rename(site.dir / "gone")
    client.pwrite(b"new", 0)
    for daemon in site.daemons.values():
        daemon.terminate()
        daemon.wait(timeout=60)
    start_all(site)
    assert read(uri) == b"new"
