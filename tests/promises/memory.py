"""Limits a round's jobs by a cgroup, and measures a node's memory from outside."""

import contextlib
import time
from pathlib import Path

from harness import proc
from pagelend.cluster import wait_for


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


def measure(roots):
    """Shared memory is counted by its files, since nobody need have it mapped."""
    pids = [pid for root in roots for pid in proc.family(root)]
    files = proc.memory_files(pids)
    sizes = [proc.sizes(pid, "smaps_rollup") for pid in pids]
    unshared = sum(each["Pss"] - each["Pss_Shmem"] for each in sizes)
    return {
        "processes": max(1, len(pids)),
        "bytes": unshared + sum(size for _, size in files),
        "index_bytes": sum(size for name, size in files if "pagelend-image" in name),
    }


def note_memory(record, node, pids):
    """Processes are read one after another, so a page that moves between them can count twice.
    The least of three readings is recorded."""
    began = time.monotonic()
    least = min((measure(pids) for _ in range(3)), key=lambda reading: reading["bytes"])
    record.note("memory", node=node["id"], began=began, limit=node["memory_bytes"], **least)
