"""A program on the NFS server builds an index through a mapping, whose stores move no time."""

import mmap
import os
import subprocess
import time

import pytest
import test_nfs_mounts_and_seals as kit
from guest import needs_the_agent
from test_nfs import EXPORT, OWNER, digest, read_as_named_index, user

pytestmark = [needs_the_agent, kit.only("3")]
server, nfs = kit.server, kit.nfs

INDEX = EXPORT / "index"
PLACE = 10_000


@pytest.fixture
def cluster(nfs, start_cluster):
    return start_cluster(3, "32M")


@pytest.fixture
def builder(cluster):
    kit.write_index(INDEX)
    with open(INDEX, "r+b") as file, mmap.mmap(file.fileno(), 0) as content:
        content[:] = b"1" * len(content)
        time.sleep(0.1)  # The next change gets a later ctime.
        yield content


@pytest.mark.parametrize("between", ["chmod", "utime"])
def test_a_later_job_gets_the_last_store(nfs, cluster, builder, between):
    INDEX.chmod(0o640) if between == "chmod" else os.utime(INDEX, (1, 1))
    assert read_as_named_index(cluster, nfs, 0) == digest(INDEX)
    builder[PLACE] = 2
    assert read_as_named_index(cluster, nfs, 1) == digest(INDEX), "it is half built"


def test_no_job_gets_what_was_sealed_before_the_last_store(nfs, cluster, builder):
    os.utime(INDEX, (1, 1))
    kit.seal(nfs / "index")
    assert read_as_named_index(cluster, nfs, 0) == digest(INDEX)
    builder[PLACE] = 2
    try:
        assert read_as_named_index(cluster, nfs, 1) == digest(INDEX), "it is half built"
    except subprocess.CalledProcessError as ended:
        assert ended.returncode == 125


def test_seal_waits_for_a_builder_that_has_set_the_mode(nfs, builder):
    INDEX.chmod(0o640)
    with pytest.raises(subprocess.TimeoutExpired):
        subprocess.run(["pagelend", "seal", nfs / "index"], timeout=15, **user(OWNER))
