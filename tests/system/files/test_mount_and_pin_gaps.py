"""Mounts and pins, where a change of the source meets a bind mount, a take-over or an unpinning."""

import os
import subprocess

import pytest
import test_mount
import test_mount_changes as changes
import test_pins as pins
from pager_kit import MIB
from reads_kit import CONTENT

from pagelend.cluster import wait_for

pytestmark = test_mount.pytestmark
cluster, source = test_mount.cluster, test_mount.source
unsealed, on_server, site = changes.unsealed, changes.on_server, pins.site


def sent_from(path):
    """As busybox's `cat` does it, with no look at the size."""
    file = os.open(path, os.O_RDONLY)
    with open(os.memfd_create("copy"), "rb") as copy:
        try:
            while os.sendfile(copy.fileno(), file, None, MIB):
                continue
        finally:
            os.close(file)
        copy.seek(0)
        return copy.read()


@pytest.mark.parametrize("is_bound", [True, False])
@pytest.mark.parametrize("size", [9000, 8193, 1])
def test_sendfile_gives_all_of_a_file_that_has_grown(source, unsealed, work, is_bound, size):
    """The kernel takes a page that has only the last byte for whole once that is stored."""
    (source / "list").write_bytes(CONTENT[:5000])
    path = work / "bound" if is_bound else unsealed / "list"
    (work / "bound").touch()
    subprocess.run(["mount", "--bind", unsealed / "list", work / "bound"], check=True)
    try:
        (source / "list").write_bytes(CONTENT[:size])
        got = sent_from(path)
        assert len(got) == size, "it is cut short"
        assert got == CONTENT[:size]
    finally:
        subprocess.run(["umount", "--lazy", work / "bound"], check=True)


@pytest.mark.parametrize("is_killed", [True, False])
def test_an_opening_from_after_a_take_over_outlasts_a_new_mode(
    cluster, source, on_server, unsealed, is_killed
):
    (on_server / "index").write_bytes(4 * CONTENT)
    cluster.call("seal", on_server / "index")
    index = unsealed / "served/index"
    with open(index, "rb", buffering=0) as earlier:
        if is_killed:
            changes.kill_server(source)
        assert earlier.read(1) == CONTENT[:1]
        with open(index, "rb", buffering=0) as later:
            (source / "served/index").chmod(0o664)
            assert later.read() == 4 * CONTENT


@pytest.mark.parametrize("is_at_once", [True, False])
def test_a_links_pin_outlasts_that_of_its_old_target(site, work, is_at_once):
    def await_pinned(size):
        wait_for(lambda: pins.total(site, "pinned_bytes") == size, "the pin to follow")

    (work / "old").write_bytes(os.urandom(MIB))
    (work / "new").write_bytes(os.urandom(2 * MIB))
    (work / "current").symlink_to("old")
    pins.pin(site, work / "old")
    pins.pin(site, work / "current")
    changes.shell("ln -sfn new current", work)
    if not is_at_once:
        await_pinned(3 * MIB)
    said = site.call(0, "preload", "--unpin", work / "old")
    assert "removed 1 pin" in said, said
    await_pinned(2 * MIB)
