"""mirror_fs.py FOLDER MOUNT [OPERATION]: shows FOLDER, owners and times included, through FUSE.

It says "ready" once mounted. When pagelend asks for OPERATION, it says "hung" and never answers.
"""

import os
import sys
import threading
from pathlib import Path

import fusepy

FOLDER, MOUNT, *HANGS = sys.argv[1:]


class Mirror(fusepy.Operations):
    use_ns = True

    def __call__(self, operation, path, *arguments):
        if operation in HANGS:
            thread = fusepy.fuse_get_context()[2]
            if Path(f"/proc/{thread}/comm").read_text().startswith("pagelend"):
                print("hung", flush=True)
                threading.Event().wait()
        return super().__call__(operation, FOLDER + path, *arguments)

    def init(self, path):
        print("ready", flush=True)

    def getattr(self, path, handle=None):
        status = os.lstat(path)
        plain = {f"st_{name}": getattr(status, f"st_{name}") for name in ("mode", "ino", "size")}
        return {
            **plain,
            "st_nlink": 1,
            "st_ctime": status.st_ctime_ns,
            "st_mtime": status.st_mtime_ns,
        }

    def read(self, path, size, offset, handle):
        with open(path, "rb") as file:
            return os.pread(file.fileno(), size, offset)


fusepy.FUSE(Mirror(), MOUNT, foreground=True, use_ino=True, allow_other=True)
