"""Starts commands in containers as an ordinary user would, with nothing of pagelend's in them."""

import shutil
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from pagelend.cluster import Word

TOOLS = Path("/opt/pagelend-tests")  # scripts/install-containers.sh fills it.
APPTAINER = TOOLS / "apptainer/bin/apptainer"

# A user namespace, and then a new root by mount(8) and chroot, without any container runtime.
BY_HAND = """
root=$0 && mount --rbind /proc $root/proc && mount --rbind /dev $root/dev
while [ $1 != -- ]; do mount --bind $1 $root$2; shift 2; done; shift
exec unshare --root $root --wd $PWD "$@"
"""


@dataclass(frozen=True)
class Image:
    """A root folder. Its programs are mounted at /usr, since copying them would take long."""

    root: Path
    programs: Path

    @staticmethod
    def make(root: Path, glibc: str | None = None) -> "Image":
        """It has this machine's programs, or conda-forge's with an old C library."""
        for folder in ("usr", "proc", "dev", "etc", "tmp"):
            (root / folder).mkdir(parents=True)
        if glibc is None:
            for folder in ("bin", "lib", "lib64"):
                (root / folder).symlink_to(f"usr/{folder}")
            return Image(root, Path("/usr"))
        libraries = TOOLS / f"glibc-{glibc}/x86_64-conda-linux-gnu/sysroot/lib64"
        for folder in ("bin", "lib64"):
            (root / folder).mkdir()
        (root / "bin/sh").symlink_to("/usr/bin/bash")
        for library in libraries.glob("*.so*"):
            shutil.copy(library, root / "lib64", follow_symlinks=False)
        return Image(root, TOOLS / "programs")

    def launch(self, launcher: str, folders: Sequence[Path]) -> list[Word]:
        """What comes before the command. `folders` keep their paths, and the first is its own."""
        runtime, *options = launcher.split()
        if launcher == "unshare -r":
            return [runtime, *options]
        binds = [(self.programs, Path("/usr")), *((folder, folder) for folder in folders)]
        if runtime == "apptainer":
            pairs = ",".join(f"{source}:{target}" for source, target in binds)
            where: list[Word] = ["--no-home", "--bind", pairs, "--pwd", folders[0], self.root]
            return [APPTAINER, "--silent", "exec", *options, *where]
        for folder in folders:
            (self.root / folder.relative_to("/")).mkdir(parents=True, exist_ok=True)
        if runtime == "bwrap":
            mounts = [word for bind in binds for word in ("--bind", *map(str, bind))]
            system = ["--proc", "/proc", "--dev", "/dev", "--chdir", str(folders[0])]
            return [runtime, *options, "--ro-bind", self.root, "/", *mounts, *system]
        paths = [path for bind in binds for path in bind]
        return [runtime, *options, "sh", "-ec", BY_HAND, self.root, *paths, "--"]
