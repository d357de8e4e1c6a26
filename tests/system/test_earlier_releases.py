"""What earlier releases stored opens whole. Each release wrote its own files in fixtures/."""

import gzip
import json
import os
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
from test_volumes import FIXTURES, connect, listing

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
    content = volume_content()
    for word in (b"more", b"last"):
        site.start_all()
        for name in VOLUMES:
            wait_for_state(site, name, "ok")
            assert site.listing()[name]["strict"] == (name == "strict")
            with connect(site.listing()[name]["uri"]) as client:
                assert client.pread(VOLUME_BYTES, 0) == content
                client.pwrite(word, 0, nbd.CMD_FLAG_FUA)
        content[:4] = word
        site.kill()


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


def test_a_pin_is_loaded_and_can_be_removed(site, program, work):
    """Nothing but the pin reads the index."""

    def is_pinned(each):  # Lenders do not host what stays on the pinning node.
        is_whole = each["in_memory_bytes"] >= index.stat().st_size
        return is_whole and each["pinned_bytes"] == each["hosted_bytes"]

    def indexes():
        return json.loads(site.call(0, "status", "--json"))["shared"]

    index = write_index(work / "index")
    subprocess.run([program, "seal", index], check=True)
    unpack(site, "0.4.0")
    for node in NODES:
        site.configure(node, lend_when_busy=True)
    site.start_all()
    wait_for(lambda: any(map(is_pinned, indexes())), "all of it to be pinned", 120)
    site.call(1, "preload", "--unpin", index)
    assert (site.dir / "store0/pins").read_bytes() == b""
