"""Volumes whose files an administrator moves between nodes."""

import json
import shutil
import subprocess

import nbd
import pytest
from test_pins import stopped, wait_for_epochs
from test_volume_witnesses import read, save

from pagelend.cluster import wait_for


def volume(site, node, verb, *words):
    command = [site.program, "volume", verb, "--config", site.config(node), *words]
    return subprocess.check_output(command, text=True, timeout=60)


def test_a_backup_from_before_a_move_is_refused(make_site, work):
    site = make_site(5)
    first = volume(site, 0, "create", "v", "1M").strip()
    save(first, b"old")
    wait_for_epochs(site, 3)
    with stopped(site, 0):
        shutil.move(site.dir / "store0/v.volume", work / "backup")
    with stopped(site, 1):
        shutil.copy(work / "backup", site.dir / "store1/v.volume")
    volume(site, 1, "accept-loss", "v")
    save(json.loads(volume(site, 1, "list", "--json"))[0]["uri"], b"new")
    wait_for_epochs(site, 3)

    with stopped(site, 1):
        (site.dir / "store1/v.volume").unlink()
    with stopped(site, 0):
        shutil.copy(work / "backup", site.dir / "store0/v.volume")
    with pytest.raises(nbd.Error):
        data = read(first).decode()
        state = json.loads(volume(site, 0, "list", "--json"))[0]["state"]
        pytest.fail(f"{data} data is served as {state}")


def test_a_volume_goes_on_though_a_copy_was_accepted_on_another_node(make_site):
    site = make_site(5)
    uri = volume(site, 0, "create", "v", "1M").strip()
    save(uri, b"old")
    with stopped(site, 1):
        shutil.copy(site.dir / "store0/v.volume", site.dir / "store1")
    volume(site, 1, "accept-loss", "v")
    notes = site.dir / "store2/witnessed"
    wait_for(lambda: notes.exists() and b"moved@" in notes.read_bytes(), "a witness of the move")
    with stopped(site, 0):
        pass
    assert read(uri) == b"old"
