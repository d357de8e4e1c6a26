"""Volumes whose operator restarts, copies, shrinks and tidies up."""

import errno
import json
import os
import shutil
import subprocess

import nbd
import pytest
from test_moved_volumes import volume
from test_pins import stopped, wait_for_epochs
from test_volume_reserve import leave_free
from test_volume_witnesses import read, save
from test_volumes import MIB, connect

from pagelend.cluster import wait_for


def listed(site, node):
    return json.loads(volume(site, node, "list", "--json"))[0]


def file_on(site, node, name="v"):
    return site.dir / f"store{node}" / f"{name}.volume"


def start_with_stores_on(disk, site, *nodes):
    for node in nodes:
        site.configure(node, store_dir=str(disk / f"store{node}"))
    for node in range(len(site.hosts)):
        site.start(node)
    site.wait_until_joined()


def test_a_client_that_reconnects_gets_no_error_from_a_restart(make_site):
    site = make_site(1)
    volume(site, 0, "create", "v", "64M")
    image = f"driver=nbd,path={site.dir}/run0/nbd.sock,export=v,reconnect-delay=600"
    bench = ["qemu-img", "bench", "-w", "-c1000000000", "-d16", "-s8k", "--image-opts", image]
    with subprocess.Popen(bench, stderr=subprocess.PIPE, text=True) as qemu:
        try:
            wait_for(lambda: listed(site, 0)["stored_bytes"] > 8 * MIB, "QEMU's writes")
            for _ in range(3):
                with stopped(site, 0):
                    pass
                wait_for(lambda: qemu.poll() or listed(site, 0)["clients"], "QEMU to return")
                assert qemu.poll() is None, f"QEMU gave up: {qemu.stderr.read()}"
        finally:
            qemu.kill()


def test_a_restored_volume_goes_on_though_its_backup_was_accepted_elsewhere(make_site, work):
    site = make_site(5)
    uri = volume(site, 0, "create", "v", "1M").strip()
    save(uri, b"old")
    wait_for_epochs(site, 3)
    with stopped(site, 0):
        shutil.copy(file_on(site, 0).rename(work / "backup"), file_on(site, 0))
    wait_for(lambda: listed(site, 0)["state"] == "ok", "the copy to be confirmed")
    save(uri, b"new")
    with stopped(site, 1):
        shutil.copy(work / "backup", file_on(site, 1))
    volume(site, 1, "accept-loss", "v")
    notes = site.dir / "store2/witnessed"
    wait_for(lambda: notes.exists() and b"moved@" in notes.read_bytes(), "a witness of the clone")
    client = nbd.NBD()
    client.connect_uri(uri)
    client.pwrite(b"end", 0, nbd.CMD_FLAG_FUA)
    wait_for_epochs(site, 6)
    assert (state := listed(site, 0)["state"]) == "ok", f"the live volume is {state}"
    assert client.pread(3, 0) == b"end"


def test_refused_writes_leave_jobs_their_share_of_the_disk(small_disk, make_site):
    site = make_site(1, started=False, memory="16M")
    start_with_stores_on(small_disk, site, 0)
    first, *others = [volume(site, 0, "create", f"v{each}", "1G").strip() for each in range(24)]
    with connect(first) as client, pytest.raises(nbd.Error, match="ENOSPC"):
        for at in range(0, 160 * MIB, MIB):
            client.pwrite(b"x" * MIB, at)
    for uri in others:
        with connect(uri) as client:
            try:
                client.pwrite(b"x", 0)
            except nbd.Error as error:
                assert error.errnum == errno.ENOSPC
    free = shutil.disk_usage(small_disk).free // MIB
    assert free >= 48, f"{free} of 64 MiB are left for jobs"


def test_a_smaller_node_takes_over_scattered_writes(make_site):
    site, places = make_site(1, memory="1G"), range(0, 8000 * MIB, 8 * MIB)
    uri, client = volume(site, 0, "create", "v", "8G").strip(), nbd.NBD()
    client.connect_uri(uri)
    for at in places:
        client.aio_pwrite(b"new", at)
    while client.aio_in_flight():
        client.poll(-1)
    site.daemons[0].kill()
    site.daemons[0].wait()
    site.configure(0, memory="32M")
    site.start(0)
    site.wait_until_joined()
    subprocess.run(["qemu-io", "-f", "raw", "-c", "read 0 4k", uri], check=True, timeout=12)
    with connect(uri) as client:
        assert all(client.pread(3, at) == b"new" for at in places)


@pytest.mark.parametrize(("name", "put_back"), [("v", os.rename), ("w", shutil.copy)])
def test_a_backup_from_before_a_move_is_refused_despite_renaming(make_site, work, name, put_back):
    site = make_site(5)
    uri = volume(site, 0, "create", "v", "1M").strip()
    save(uri, b"old")
    wait_for_epochs(site, 3)
    with stopped(site, 0):
        file_on(site, 0).rename(work / "backup")
    with stopped(site, 1):
        shutil.copy(work / "backup", file_on(site, 1, name))
    volume(site, 1, "accept-loss", name)
    save(listed(site, 1)["uri"], b"new")
    wait_for_epochs(site, 6)
    with stopped(site, 1):
        file_on(site, 1, name).unlink()
    with stopped(site, 0):
        put_back(work / "backup", file_on(site, 0))
    with pytest.raises(nbd.Error):
        pytest.fail(f"{read(uri).decode()} data is served as {listed(site, 0)['state']}")


def test_deleting_an_older_backup_leaves_the_moved_strict_volume(make_site, work):
    site = make_site(6)
    uri = volume(site, 0, "create", "--strict", "v", "1M").strip()
    save(uri, b"one")
    with stopped(site, 0):
        shutil.copy(file_on(site, 0), work / "backup")
    save(uri, b"two")
    with stopped(site, 0):
        file_on(site, 0).rename(work / "newest")
    with stopped(site, 1):
        shutil.copy(work / "newest", file_on(site, 1))
    volume(site, 1, "replace-witnesses", "v")
    save(listed(site, 1)["uri"], b"new")
    with stopped(site, 0):
        shutil.copy(work / "backup", file_on(site, 0))
    assert listed(site, 0)["state"].startswith("outdated")
    volume(site, 0, "delete", "v")
    try:
        assert read(listed(site, 1)["uri"]) == b"new"
    except nbd.Error:
        pytest.fail(f"the moved volume is {listed(site, 1)['state']}")


def test_a_failed_create_leaves_other_strict_volumes_their_witnesses(small_disk, make_site):
    site = make_site(5, started=False)
    start_with_stores_on(small_disk, site, 3, 4)
    uris = [volume(site, 0, "create", "--strict", f"v{each}", "1M").strip() for each in range(32)]
    assert (small_disk / "store3/witnessed-strictly").stat().st_size == 4096
    leave_free(small_disk, 0)
    save(uris[0], b"one")
    with pytest.raises(subprocess.CalledProcessError):
        volume(site, 0, "create", "--strict", "x", "1M")
    wait_for_epochs(site, 4)
    assert (state := listed(site, 0)["state"]) == "ok", f"an earlier volume is {state}"
    save(uris[0], b"two")
