"""mirror_fs.py FOLDER MOUNT [OPERATION]: shows FOLDER, owners and times included, through FUSE.

It says "ready" once mounted. When pagelend asks for OPERATION, which may end in -FILE, it says
"hung" and never answers.
If SQUASH_ROOT is set, root can open nothing, and attributes are cached for an hour, much as on NFS.
If DIRECT_IO is set, reads bypass the kernel's cache.
If MISREADS_ONCE is an offset, the first read of it gives a question mark.
If NO_CTIME is set, the mtime stands for the ctime, as on sshfs.
If WHOLE_SECONDS is set, the ctime has no fraction of a second.
If NFS4_LISTS is set, NAME.acl is the NFSv4 access list of NAME, and inherited.acl that of others.
If NAME.reads exists, each read of NAME adds its size to that, and waits while it is locked.
If NAME.misread exists, every read of the offset that it has gives a question mark.
If NAME.next exists, it replaces NAME as that is opened, and another program looks at it.
If NAME.errno exists, looking at NAME fails with the number that it has.
"""

import errno
import fcntl
import os
import subprocess
import sys
import threading
from pathlib import Path

import fusepy

FOLDER, MOUNT, *HANGS = sys.argv[1:]
SQUASH_ROOT = "SQUASH_ROOT" in os.environ


class Mirror(fusepy.Operations):
    use_ns = True

    def __call__(self, operation, path, *arguments):
        if operation in HANGS or f"{operation}-{path[1:]}" in HANGS:
            thread = fusepy.fuse_get_context()[2]
            if Path(f"/proc/{thread}/comm").read_text().startswith("pagelend"):
                os.write(sys.stdout.fileno(), b"hung\n")  # Threads would mix their prints.
                threading.Event().wait()
        if operation == "open" and SQUASH_ROOT and fusepy.fuse_get_context()[0] == 0:
            raise fusepy.FuseOSError(errno.EACCES)
        return super().__call__(operation, FOLDER + path, *arguments)

    def init(self, path):
        print("ready", flush=True)

    def getattr(self, path, handle=None):
        if (error := Path(f"{path}.errno")).exists():
            raise fusepy.FuseOSError(int(error.read_text()))
        status = os.lstat(path)
        names = ("mode", "ino", "size", "uid", "gid")
        plain = {f"st_{name}": getattr(status, f"st_{name}") for name in names}
        ctime = status.st_mtime_ns if "NO_CTIME" in os.environ else status.st_ctime_ns
        return {
            **plain,
            "st_nlink": 1,
            "st_ctime": ctime - ctime % 10**9 * ("WHOLE_SECONDS" in os.environ),
            "st_mtime": status.st_mtime_ns,
        }

    def getxattr(self, path, name):
        if name != "system.nfs4_acl" or "NFS4_LISTS" not in os.environ:
            raise fusepy.FuseOSError(errno.ENOTSUP)
        own = Path(f"{path}.acl")
        return (own if own.exists() else own.with_name("inherited.acl")).read_bytes()

    def open(self, path, flags):
        handle = os.open(path, flags)
        if os.path.exists(f"{path}.next"):
            os.rename(f"{path}.next", path)
            look = ["stat", "--cached=never", MOUNT + path.removeprefix(FOLDER)]
            subprocess.run(look, check=True, stdout=subprocess.DEVNULL)
        return handle

    def create(self, path, mode):
        handle = os.open(path, os.O_RDWR | os.O_CREAT | os.O_EXCL, mode)
        os.fchown(handle, *fusepy.fuse_get_context()[:2])
        return handle

    def release(self, path, handle):
        os.close(handle)

    def read(self, path, size, offset, handle):
        if os.path.exists(f"{path}.reads"):
            with open(f"{path}.reads", "ab", 0) as reads:
                reads.write(b"%d\n" % size)
                fcntl.flock(reads, fcntl.LOCK_SH)
        data = os.pread(handle, size, offset)
        always = Path(f"{path}.misread")
        place = always.read_text() if always.exists() else os.environ.get("MISREADS_ONCE", -1)
        at = int(place) - offset
        if 0 <= at < len(data):
            os.environ["MISREADS_ONCE"] = "-1"
            return data[:at] + b"?" + data[at + 1 :]
        return data

    def write(self, path, data, offset, handle):
        return os.pwrite(handle, data, offset)

    def rename(self, path, new):
        os.rename(path, FOLDER + new)

    chmod, chown, unlink = map(staticmethod, (os.chmod, os.chown, os.unlink))


options = {"suid": True, "default_permissions": True, "attr_timeout": 3600} if SQUASH_ROOT else {}
options["direct_io"] = "DIRECT_IO" in os.environ
fusepy.FUSE(Mirror(), MOUNT, foreground=True, use_ino=True, allow_other=True, **options)
