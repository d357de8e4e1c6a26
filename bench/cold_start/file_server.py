"""file_server.py FOLDER MOUNT BYTES_A_SECOND: stands for one file server, through FUSE.

MOUNT/N is FOLDER as client N sees it. All reads share one queue, of 100 µs a request and that
speed. MOUNT/served-ANYTHING has the bytes read so far as its size.
"""

import os
import sys
import threading
import time

import fusepy

FOLDER, MOUNT, SPEED = sys.argv[1:]


def real(path: str) -> str:
    return os.path.join(FOLDER, *path.split("/")[2:])


class Server(fusepy.Operations):
    use_ns = True
    turn, free_at, served = threading.Lock(), 0.0, 0

    def init(self, path: str) -> None:
        print("ready", flush=True)

    def getattr(self, path: str, handle: int | None = None) -> dict[str, int]:
        if path.startswith("/served-"):
            return {"st_mode": 0o100444, "st_size": self.served, "st_ino": 1}
        status = os.lstat(real(path))
        names = ("st_mode", "st_ino", "st_size", "st_uid", "st_gid", "st_nlink")
        times = {"st_ctime": status.st_ctime_ns, "st_mtime": status.st_mtime_ns}
        return {name: getattr(status, name) for name in names} | times

    def open(self, path: str, flags: int) -> int:
        return os.open(real(path), os.O_RDONLY)

    def release(self, path: str, handle: int) -> None:
        os.close(handle)

    def read(self, path: str, size: int, offset: int, handle: int) -> bytes:
        data = os.pread(handle, size, offset)
        with self.turn:
            self.served += len(data)
            due = max(self.free_at, time.monotonic()) + 100e-6 + len(data) / float(SPEED)
            self.free_at = due
        time.sleep(max(0, due - time.monotonic()))
        return data


fusepy.FUSE(Server(), MOUNT, foreground=True, use_ino=True, suid=True, ro=True, direct_io=True)
