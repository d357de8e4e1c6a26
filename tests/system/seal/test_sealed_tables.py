"""What a node keeps about sealed files counts against their user's tables."""

import hashlib
import os
import struct
import sys

from pager_kit import MIB, run_job
from test_neighbours import peak_bytes

MAP_ALL = """
import mmap, sys
maps = [mmap.mmap(file.fileno(), 1 << 20, prot=mmap.PROT_READ) for file in map(open, sys.argv[1:])]
print(sum(each[0] for each in maps))
"""


def sha256(data):
    return hashlib.sha256(data).digest()


def sealed_zeros(path, size):
    """Hashing them would take minutes, so the seal is written here, whole only at the start."""
    path.touch()
    os.truncate(path, size)
    pages = sha256(bytes(8192)) * 128
    groups = sha256(pages) * (size // MIB)
    file = path.stat()
    header = struct.pack("<IIQQqq", 1, 8192, size, file.st_ino, file.st_ctime_ns, file.st_mtime_ns)
    fingerprint = sha256(struct.pack("<IQ", 1, size) + sha256(groups))
    seal = path.with_name(f".{path.name}.pagelend-seal")
    seal.write_bytes(b"PGLSEAL\n" + header + fingerprint + groups + pages * 16)
    os.truncate(seal, 80 + len(groups) * 129)
    return path


def test_many_huge_sealed_files_do_not_swell_the_daemon(start_cluster, work):
    cluster = start_cluster(1, memory="256M", disk="none")
    files = [sealed_zeros(work / f"index{number}", 64 << 30) for number in range(80)]
    done, report = run_job(cluster, work, [sys.executable, "-c", MAP_ALL, *files])
    assert (done.returncode, done.stdout) == (0, "0\n")
    assert peak_bytes(cluster.nodes()[0]["pid"]) < 96 * MIB
    assert any("can track" in note for note in report["notes"])
    assert cluster.nodes()[0]["directory"]["from_disk"] > 0
