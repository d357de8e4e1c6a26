"""A mount of NFS, on whose server a file is rewritten in place."""

import errno
import os

import test_nfs_mounts_and_seals as kit
from guest import MB
from test_nfs import EXPORT

server, nfs, cluster, mount = kit.server, kit.nfs, kit.cluster, kit.mount


@kit.only("4.2")
def test_a_reader_gets_no_half_written_file(nfs, mount):
    (EXPORT / "index").write_bytes(4 * MB * b"h" + 2 * MB * b"o")
    with open(mount(nfs) / "index", "rb", 0) as reader, open(EXPORT / "index", "r+b") as writer:
        got = reader.read(9)
        os.pwrite(writer.fileno(), MB * b"n", 4 * MB)
        try:
            while more := reader.read(MB):
                got += more
        except OSError as error:
            assert error.errno == errno.EIO
    assert set(got) != set(b"hno"), "it has bytes of two releases"
