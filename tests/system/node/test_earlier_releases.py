"""What earlier releases stored opens whole. Each release wrote its own files in fixtures/."""

import errno
import gzip
import json
import os
import re
import shutil
import struct
import subprocess

import nbd
import pytest
from stored_site import (
    NODES,
    VOLUME_BYTES,
    VOLUMES,
    fixed_site,
    unpack,
    volume_content,
    write_index,
)
from test_sharing import read_on, seal_of, shared
from test_volumes import FIXTURES, PAGE, connect, error_of, listing

from pagelend.cluster import wait_for

RELEASES = ("0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0")
# The first is the commit that brought strict volumes, and with them format version 2.
SITES = ("cb768de3", "0.4.0", "0.5.0")


@pytest.mark.parametrize("release", RELEASES)
def test_a_volume_opens_whole_and_takes_writes(cluster, release):
    content = volume_content()
    cluster.kill(0)
    stored = gzip.decompress((FIXTURES / f"{release}.volume.gz").read_bytes())
    (cluster.store_dir(0) / "v.volume").write_bytes(stored)
    cluster.restart(0)
    if release >= "0.3.0":  # Its volumes record their file, and this is a copy.
        wait_for(lambda: listing(cluster)["v"]["state"].startswith("unconfirmed"), "a refusal", 120)
        cluster.call("volume", "accept-loss", *cluster.target(0), "v")
    with connect(listing(cluster)["v"]["uri"]) as client:
        assert client.get_size() == VOLUME_BYTES
        assert client.pread(VOLUME_BYTES, 0) == content
        client.pwrite(b"more", 0, nbd.CMD_FLAG_FUA)
    cluster.power_loss(0)
    cluster.restart(0)
    with connect(listing(cluster)["v"]["uri"]) as client:
        assert client.pread(VOLUME_BYTES, 0) == b"more" + content[4:]


@pytest.mark.parametrize("is_moved", [False, True])
@pytest.mark.parametrize("is_cut", [False, True])
def test_answered_writes_that_a_daemon_has_left_are_saved_or_missed(cluster, is_cut, is_moved):
    """Only the note in its run_dir has the length of a file of 0.5.0, and that stays in a move."""
    cluster.kill_daemon(0)
    node = cluster.store_dir(0).parent
    subprocess.run(["tar", "-xf", FIXTURES / "0.5.0.unsaved.tar.xz", "-C", node], check=True)
    (file,) = node.glob("run/unsaved/*")
    if is_cut:
        os.truncate(file, file.stat().st_size - 1)
    if is_moved:
        (node / "run/promises").unlink()
    cluster.restart(0)
    cluster.call("volume", "accept-loss", *cluster.target(0), "v")  # The file is a copy.
    cluster.power_loss(0)
    cluster.restart(0)
    with connect(listing(cluster)["v"]["uri"]) as client:
        assert client.pread(5, 0) + client.pread(8, PAGE) == b"savedanswered"
        assert client.pread(4, 2 * PAGE) == (bytes(4) if is_cut else b"last")
    assert ("has lost writes" in cluster.log(0)) == (is_cut and not is_moved)
    assert ("cannot tell if it lacks answered writes" in cluster.log(0)) == is_moved


@pytest.mark.parametrize("release", RELEASES)
def test_a_seal_is_used_for_every_page(start_cluster, work, release):
    """Only the fields that name the file's inode and times are new."""
    cluster = start_cluster(6, memory="24M", disk="nvme", always_borrow=True)
    index = write_index(work / "index")
    file = os.stat(index)
    seal = bytearray(gzip.decompress((FIXTURES / f"{release}.seal.gz").read_bytes()))
    struct.pack_into("<Qqq", seal, 24, file.st_ino, file.st_ctime_ns, file.st_mtime_ns)
    seal_of(index).write_bytes(seal)
    wait_for(
        lambda: read_on(cluster, 0, index) and shared(cluster, "in_memory_bytes") >= file.st_size,
        "all of the index to be shared",
        120,
    )


@pytest.fixture
def site(program, work):
    with fixed_site(program, work) as site:
        yield site


def wait_for_state(site, name, state):
    def has_it():
        return site.listing()[name]["state"].startswith(state)

    wait_for(has_it, f"volume {name} to be {state}", 120)


def assert_refused(site, name):
    wait_for_state(site, name, "outdated")
    with pytest.raises(nbd.Error), connect(site.listing()[name]["uri"]):
        pass


@pytest.mark.parametrize("release", SITES)
def test_a_sites_volumes_open_whole_on_the_word_of_their_witnesses(site, release):
    """The files are copies, so both would be refused if the witnesses' notes were not read."""
    unpack(site, release)
    content, uris = volume_content(), {}
    for word in (b"more", b"last"):
        site.start_all()
        for name in VOLUMES:
            wait_for_state(site, name, "ok")
            uri = site.listing()[name]["uri"]
            assert uris.setdefault(name, uri) == uri and f"{name}@" in uri
            with connect(re.sub(r"@\w+", "", uri)) as client:  # As that release printed it.
                client.flush()
            assert site.listing()[name]["strict"] == (name == "strict")
            with connect(site.listing()[name]["uri"]) as client:
                assert client.pread(VOLUME_BYTES, 0) == content
                client.pwrite(word, 0, nbd.CMD_FLAG_FUA)
        content[:4] = word
        site.kill()


@pytest.mark.parametrize("release", ["0.4.0", "0.5.0"])
def test_a_moved_file_confirms_no_flush_if_its_release_could_hide_a_loss(site, release):
    """0.4.0 left no word of unsaved writes in the file, so this one may be from after a crash."""
    unpack(site, release)
    shutil.move(site.dir / "store0/strict.volume", site.dir / "store1")
    site.start_all()
    uri = site.listing(1)["strict"]["uri"]
    if release == "0.4.0":
        with connect(uri) as client:
            assert error_of(client.flush) == errno.EIO
        assert site.listing(1)["strict"]["state"].startswith("incomplete")
        site.volume("accept-loss", "strict", node=1)
    with connect(uri) as client:
        client.flush()
        assert client.pread(VOLUME_BYTES, 0) == volume_content()


@pytest.mark.parametrize("release", SITES)
@pytest.mark.parametrize(
    "name, forgotten",
    [
        ("ordinary", ["run0/last-commits"]),
        ("ordinary", ["store*/witnessed"]),
        ("strict", ["run0/last-commits", "store*/witnessed"]),
    ],
    ids=["witnessed", "last-commits", "witnessed-strictly"],
)
def test_each_kind_of_note_alone_has_an_older_copy_refused(site, release, name, forgotten):
    unpack(site, release)
    shutil.copy(site.dir / "older" / f"{name}.volume", site.dir / "store0")
    for notes in [file for pattern in forgotten for file in site.dir.glob(pattern)]:
        notes.unlink()
    site.start_all()
    assert_refused(site, name)


@pytest.mark.parametrize("release", ["0.4.0", "0.5.0"])
def test_a_pin_is_loaded_and_can_be_removed(site, program, work, release):
    """Nothing but the pin reads the index."""

    def is_pinned(each):  # Lenders do not host what stays on the pinning node.
        is_whole = each["in_memory_bytes"] >= index.stat().st_size
        return is_whole and each["pinned_bytes"] == each["hosted_bytes"]

    def indexes():
        return json.loads(site.call(0, "status", "--json"))["shared"]

    index = write_index(work / "index")
    subprocess.run([program, "seal", index], check=True)
    unpack(site, release)
    for node in NODES:
        site.configure(node, lend_when_busy=True)
    site.start_all()
    wait_for(lambda: any(map(is_pinned, indexes())), "all of it to be pinned", 120)
    site.call(1, "preload", "--unpin", index)
    assert (site.dir / "store0/pins").read_bytes() == b""
