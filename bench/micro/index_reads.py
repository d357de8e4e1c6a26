"""Reads a sealed index that is not in the machine's page cache, in a job and through a mount."""

import os
import subprocess
import sys
import tempfile
import time
from argparse import Namespace
from pathlib import Path

from pagelend.cluster import Cluster

from harness.cluster import local_cluster

from .figure import Figures

INDEX_MIB = 1024
READER = """
import os, sys, threading, time
fd, piece, count = os.open(sys.argv[1], os.O_RDONLY), int(sys.argv[2]), int(sys.argv[3])
share, right = os.fstat(fd).st_size // count, []
def read(start):
    buffer = bytearray(piece)
    for at in range(start, start + share, piece):
        assert os.preadv(fd, [buffer], at) == piece
        assert at % 2**20 or int.from_bytes(buffer[:8], "little") == at
    right.append(start)
threads = [threading.Thread(target=read, args=[share * each]) for each in range(count)]
began = time.monotonic()
[thread.start() for thread in threads], [thread.join() for thread in threads]
print(share * count / (time.monotonic() - began) / 1e6)
assert len(right) == count
"""
# Bytes of each read, and threads.
WARM = ((1 << 20, 1), (1 << 20, 8), (1 << 16, 1), (1 << 12, 1))


def uncache(path: Path) -> None:
    with open(path, "rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def speed(cluster: Cluster | None, path: Path, piece: int, threads: int) -> float:
    uncache(path)
    command = [sys.executable, "-c", READER, str(path), str(piece), str(threads)]
    return float(subprocess.check_output(cluster.job(0, command) if cluster else command))


def cold_and_warm(options: Namespace) -> Figures:
    with tempfile.TemporaryDirectory() as source, tempfile.TemporaryDirectory() as target:
        index = Path(source, "index")
        with open(index, "wb") as file:
            for at in range(0, INDEX_MIB << 20, 1 << 20):
                file.write(at.to_bytes(8, "little") + os.urandom((1 << 20) - 8))
            os.fsync(file.fileno())
        for way in ("run", "mount"):
            with local_cluster(options.pagelend, 9, memory="512M") as cluster:
                cluster.call("seal", index)
                uncache(index)
                if way == "mount":
                    cluster.call("mount", *cluster.target(0), source, target)
                where = (cluster, index) if way == "run" else (None, Path(target, index.name))
                yield f"{way}, cold, MB/s", speed(*where, *WARM[0])
                time.sleep(3)  # Lenders make their second copies meanwhile.
                for piece, threads in WARM:
                    name = f"{way}, warm, {threads} x {piece >> 10} KiB, MB/s"
                    yield name, speed(*where, piece, threads)
