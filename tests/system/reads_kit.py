"""What the tests of reading indexes share."""

import os
import random

CONTENT = random.Random(7).randbytes(6 * 2**20 + 1234)


def uncache(path):
    """A job reads a local file itself if the machine has all of it in memory."""
    with open(path, "rb") as file:
        os.fsync(file)
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def served(cluster, node=0):
    return cluster.nodes()[node]["index_read_bytes"]


def overwrite(path, offset=0):
    with open(path, "r+b") as file:
        file.seek(offset)
        file.write(b"new bytes")


def overwrite_behind_old_mtime(path, offset=0):
    before = path.stat()
    overwrite(path, offset)
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


def damage(cluster, index, offset):
    """One file's header on another's digests is what silent damage looks like."""
    other = index.with_name("other")
    other.write_bytes(CONTENT[:offset] + bytes(9) + CONTENT[offset + 9 :])
    cluster.call("seal", other)
    seal, others = (path.with_name(f".{path.name}.pagelend-seal") for path in (index, other))
    seal.write_bytes(seal.read_bytes()[:48] + others.read_bytes()[48:])
