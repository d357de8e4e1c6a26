"""Volumes that have data but no reserve, as after an upgrade from 0.4.0 or a restore."""

import errno
import shutil
import subprocess

import nbd
import pytest
from test_moved_volumes import volume
from test_pins import stopped
from test_volume_upkeep import start_with_stores_on
from test_volume_witnesses import save
from test_volumes import MIB, connect


@pytest.mark.open_bug("late-reserves-take-the-jobs-share", r"are left for jobs", race=True)
def test_refused_writes_to_restored_volumes_leave_jobs_their_share(small_disk, make_site, work):
    site = make_site(1, started=False, memory="16M")
    start_with_stores_on(small_disk, site, 0)
    uris = [volume(site, 0, "create", f"v{each}", "1G").strip() for each in range(16)]
    for uri in uris:
        save(uri, b"old")
    with stopped(site, 0):
        for file in small_disk.glob("store0/*.volume"):
            subprocess.run(["cp", file, work / "backup"], check=True)
            subprocess.run(["cp", "--sparse=always", work / "backup", file], check=True)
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
