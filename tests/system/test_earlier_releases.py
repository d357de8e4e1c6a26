"""What earlier releases stored opens whole. Each release wrote its own files in fixtures/."""

import gzip
import os
import random
import struct

import nbd
import pytest
from test_sharing import read_on, seal_of, shared
from test_volumes import FIXTURES, MIB, PAGE, connect, listing

from pagelend.cluster import wait_for

RELEASES = ("0.1.0", "0.2.0", "0.3.0")
VOLUME_BYTES = 20 * MIB + 512


def write_index(path):
    """It repeats itself, so that its seal packs small."""
    path.write_bytes(random.Random(1).randbytes(3 * PAGE) * 1000 + b"end")
    return path


def changes():
    """The offset and the bytes of each write that was saved, before the node lost power.
    Zeros were trimmed."""
    draw = random.Random(1)
    for number in range(300):
        size = draw.choice((1, 512, PAGE, 3 * PAGE + 7, 100_000))
        yield draw.randrange(VOLUME_BYTES - size), bytes([number % 16]) * size
    yield VOLUME_BYTES - 3, b"end"


@pytest.mark.parametrize("release", RELEASES)
def test_a_volume_opens_whole_and_takes_writes(cluster, release):
    content = bytearray(VOLUME_BYTES)
    for offset, data in changes():
        content[offset : offset + len(data)] = data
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
