"""Volumes that have data but no reserve, as after an upgrade from 0.4.0 or a restore."""

import errno
import shutil
import subprocess

import nbd
import pytest
from test_moved_volumes import volume
from test_pins import stopped
from test_volume_reserve import leave_free
from test_volume_upkeep import start_with_stores_on
from test_volume_witnesses import save
from test_volumes import MIB, connect


def restore_sparsely(site, small_disk, work):
    with stopped(site, 0):
        for file in small_disk.glob("store0/*.volume"):
            subprocess.run(["cp", file, work / "backup"], check=True)
            subprocess.run(["cp", "--sparse=always", work / "backup", file], check=True)


def test_refused_writes_to_restored_volumes_leave_jobs_their_share(small_disk, make_site, work):
    site = make_site(1, started=False, memory="16M")
    start_with_stores_on(small_disk, site, 0)
    uris = [volume(site, 0, "create", f"v{each}", "1G").strip() for each in range(16)]
    for uri in uris:
        save(uri, b"old")
    restore_sparsely(site, small_disk, work)
    large = volume(site, 0, "create", "large", "1G").strip()
    with connect(large) as client, pytest.raises(nbd.Error, match="ENOSPC"):
        for at in range(0, 160 * MIB, MIB):
            client.pwrite(b"x" * MIB, at)
    for uri in uris:
        with connect(uri) as client:
            try:
                client.pwrite(b"x", MIB)
            except nbd.Error as error:
                assert error.errnum == errno.ENOSPC
    free = shutil.disk_usage(small_disk).free // MIB
    assert free >= 48, f"{free} of 64 MiB are left for jobs"


def test_a_restored_volume_can_be_trimmed_on_a_full_disk(small_disk, make_site, work):
    site = make_site(1, started=False, memory="16M")
    start_with_stores_on(small_disk, site, 0)
    uri = volume(site, 0, "create", "v", "1G").strip()
    save(uri, b"x" * 8 * MIB)
    restore_sparsely(site, small_disk, work)
    leave_free(small_disk, MIB // 2)
    client = nbd.NBD()
    client.connect_uri(uri)
    client.trim(4 * MIB, 0)
    client.flush()
    assert client.pread(2, 4 * MIB - 1) == b"\0x"
