"""Limits a round's jobs by a cgroup, and measures a node's memory from outside."""

import contextlib
import os
import time
from pathlib import Path

from pagelend.cluster import wait_for

GONE = (FileNotFoundError, ProcessLookupError)


@contextlib.contextmanager
def cgroup(name, mib):
    """Gives a prefix that runs a command in a new cgroup, below this process's own."""
    own = dict(line.split(":")[1:] for line in Path("/proc/self/cgroup").read_text().split())
    v1 = "memory" in own
    folder = Path("/sys/fs/cgroup" + ("/memory" + own["memory"] if v1 else own[""])) / name
    members = folder / "cgroup.procs"
    folder.mkdir()
    try:
        (folder / ("memory.limit_in_bytes" if v1 else "memory.max")).write_text(str(mib << 20))
        yield ["sh", "-c", f'echo $$ > {members} && exec "$@"', "sh"]
    finally:
        wait_for(lambda: not members.read_text(), "the cgroup's last process")
        folder.rmdir()


def family(pid):
    found = [pid]
    with contextlib.suppress(*GONE):
        for thread in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(*GONE):
                children = Path(f"/proc/{pid}/task/{thread}/children").read_text().split()
                found += [member for child in children for member in family(int(child))]
    return found


def proportional_bytes(pid):
    """Leaves out shared memory, whose files are counted whole."""
    with contextlib.suppress(*GONE):
        lines = Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines()[1:]
        kib = {name: int(size) for name, size, _ in map(str.split, lines)}
        return (kib.get("Pss:", 0) - kib.get("Pss_Shmem:", 0)) << 10
    return 0


def memory_files(pid):
    """The name and size of each, by inode."""
    files = {}
    with contextlib.suppress(*GONE):
        for link in Path(f"/proc/{pid}/fd").iterdir():
            with contextlib.suppress(*GONE):
                file = link.stat()
                if (name := os.readlink(link)).startswith("/memfd:") and link.stat() == file:
                    files[file.st_ino] = (name, file.st_blocks * 512)
    return files


def measure(roots):
    pids = [pid for root in roots for pid in family(root)]
    files = {inode: file for pid in pids for inode, file in memory_files(pid).items()}
    return {
        "processes": len(pids),
        "bytes": sum(map(proportional_bytes, pids)) + sum(size for _, size in files.values()),
        "index_bytes": sum(size for name, size in files.values() if "pagelend-image" in name),
    }


def note_memory(record, node, pids):
    """Processes are read one after another, so a page that moves between them can count twice.
    The least of three readings is recorded."""
    began = time.monotonic()
    least = min((measure(pids) for _ in range(3)), key=lambda reading: reading["bytes"])
    record.note("memory", node=node["id"], began=began, limit=node["memory_bytes"], **least)
