"""A mount of NFS, whose server replaces a file that a program has open."""

import errno
import os
import time

import pytest
import test_nfs_mounts_and_seals as kit
from guest import MB
from test_nfs import EXPORT

server, nfs, cluster, mount = kit.server, kit.nfs, kit.cluster, kit.mount


# Linux comes to cache an unchanged file's attributes for that long by itself.
@kit.only("3,acregmin=60")
@pytest.mark.parametrize("reuses_number", [True, False])
def test_a_reader_gets_nothing_of_the_file_that_has_taken_its_name(nfs, mount, reuses_number):
    index = EXPORT / "release/index"
    index.parent.mkdir()
    index.write_bytes(b"o" * MB)
    shown = mount(nfs) / "release/index"
    with open(shown, "rb", buffering=0) as earlier:
        assert earlier.read(1) == b"o"
        time.sleep(3)  # A read makes the client ask for the attributes again.
        with open(os.devnull if reuses_number else index):
            index.unlink()
            time.sleep(1)  # The NFS server lets go of it.
            index.write_bytes(b"n" * MB)
        assert shown.read_bytes().count(b"n") == MB
        try:
            assert earlier.read().count(b"n") == 0, "the reader has the next file's bytes"
        except OSError as error:
            assert error.errno in (errno.EIO, errno.ESTALE)
