"""What the cases about indexes, mounts and pins share. They need root, FUSE and loop devices."""
import json
import os
import signal
import subprocess
from pathlib import Path
from typing import Any

import kit
from kit import MIB, PAGELEND, at_end, must, sh, wait_for

USER = 4321
AS_USER = f"setpriv --reuid {USER} --regid {USER} --clear-groups"
PRELOAD = f"{PAGELEND} preload --dir c --node 0"


def cluster(options: str = "--nodes 4 --memory 64M --disk none") -> None:
    at_end.enter_context(kit.cluster(options))


def status() -> dict[str, Any]:
    return json.loads(must(f"{PAGELEND} status --dir c --json"))


def shared(field: str, name: str = "") -> float:
    """The sum of that field of `status`, in MiB, over the indexes whose names end so."""
    return (
        sum(each[field] for each in status()["shared"] if (each.get("name") or "").endswith(name))
        / MIB
    )


def write(path: str, content: bytes | int) -> bytes:
    """Writes those bytes, or so many MiB of random ones, and drops them from the page cache."""
    if isinstance(content, int):
        content = os.urandom(content * MIB)
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    Path(path).write_bytes(content)
    uncache(path)
    return content


def uncache(path: str) -> None:
    with open(path, "rb") as file:
        os.fsync(file)
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def mounted(command: str, folder: str) -> None:
    Path(folder).mkdir(parents=True, exist_ok=True)
    must(f"{command} {folder}")
    at_end.callback(sh, f"umount -c -l {os.path.abspath(folder)}")


def mount(source: str = "source", target: str = "mount", node: int = 0) -> None:
    mounted(f"{PAGELEND} mount --dir c --node {node} {source}", target)


def image(name: str, options: str = "", size: str = "32M") -> None:
    must(f"mkfs.ext4 -q -F -b 4096 {options} {name} {size}")


def server(folder: str, at: str, options: str = "") -> subprocess.Popen:
    """A file server: bindfs shows `folder` at `at`. SIGSTOP makes it hang."""
    for each in folder, at:
        Path(each).mkdir(parents=True, exist_ok=True)
    process = subprocess.Popen(
        ["bindfs", "-f", *options.split(), os.path.abspath(folder), os.path.abspath(at)]
    )
    at_end.callback(sh, f"umount -c -l {os.path.abspath(at)}")
    at_end.callback(process.wait)
    at_end.callback(process.kill)
    wait_for(lambda: os.path.ismount(at), "the file server")
    return process


def stop(pid: int) -> None:
    """Stops the process until the case is over."""
    os.kill(pid, signal.SIGSTOP)
    at_end.callback(os.kill, pid, signal.SIGCONT)
