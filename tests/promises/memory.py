"""Limits or freezes a round's jobs by a cgroup, and measures a node's memory from outside."""

import contextlib
import re
import time
from collections import Counter
from pathlib import Path

from harness import proc
from pagelend.cluster import wait_for

# Its start, its access, its path and its proportional set size in KiB.
MAPPING = re.compile(r"^(\w+)-\w+ (\S+) \S+ \S+ \d+ *([^\n]*)\n.*?^Pss: *(\d+)", re.M | re.S)


def own_cgroups():
    return dict(line.split(":")[1:] for line in Path("/proc/self/cgroup").read_text().split())


@contextlib.contextmanager
def cgroup(name, mib):
    """Gives a prefix that runs a command in a new cgroup, below this process's own."""
    own = own_cgroups()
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


@contextlib.contextmanager
def frozen(name, pids):
    """The processes are in a frozen cgroup meanwhile. Gives how many it has."""
    own = own_cgroups()
    v1 = "freezer" in own
    home = Path("/sys/fs/cgroup" + ("/freezer" + own["freezer"] if v1 else own[""]))
    folder = home / name
    members, state = folder / "cgroup.procs", folder / ("freezer.state" if v1 else "cgroup.freeze")

    def move(some, to):
        for pid in some:
            with contextlib.suppress(ProcessLookupError):
                (to / members.name).write_text(str(pid))

    def all_have_left():
        move(members.read_text().split(), home)
        return not members.read_text()

    folder.mkdir()
    try:
        move(pids, folder)
        state.write_text("FROZEN" if v1 else "1")
        yield len(members.read_text().split())
    finally:
        state.write_text("THAWED" if v1 else "0")
        wait_for(all_have_left, "the freezer's last process")
        folder.rmdir()


def mappings_in(smaps):
    """A mapping that has merged with the next while the file was read comes again, and replaces
    all that were listed from its start on."""
    listed = []
    for start, *facts in MAPPING.findall(smaps):
        while listed and listed[-1][0] >= int(start, 16):
            listed.pop()
        listed.append((int(start, 16), facts))
    return [facts for _, facts in listed]


def data_bytes(pid):
    """Its share of all that it maps, but for programs, libraries and memfds."""
    mappings = mappings_in(proc.read(Path(f"/proc/{pid}/smaps")))
    code = {path for access, path, _ in mappings if "x" in access and path}
    data = (kib for _, path, kib in mappings if path not in code and "/memfd:" not in path)
    return sum(map(int, data)) << 10


def measure(roots):
    """Shared memory is counted by its files, since nobody need have it mapped."""
    pids = proc.address_spaces(pid for root in roots for pid in proc.family(root))
    parts = Counter({pid: data_bytes(pid) for pid in pids})
    for name, size in proc.memory_files(pids):
        parts[name] += size
    return parts


def threads_named(wanted, pid):
    with contextlib.suppress(OSError):  # It may be killed meanwhile.
        names = Path(f"/proc/{pid}/task").glob("*/comm")
        return sum(proc.read(name) == f"{wanted}\n" for name in names)
    return 0


def note_memory(record, node, jobs):
    """Parts are read one after another, so a page that moves between them can count twice.
    The least of three readings of each part is recorded."""
    began = time.monotonic()
    first, second, third = (measure([node["pid"], *jobs]) for _ in range(3))
    least = first & second & third
    files = {name: least.pop(name) for name in list(least) if isinstance(name, str)}
    sizes = {"daemon": least.pop(node["pid"], 0), "others": list(least.values()), "files": files}
    facts = {"limit": node["memory_bytes"]}
    processes = (pid for job in jobs for pid in proc.family(job))
    facts["evictors"] = sum(threads_named("pagelend-evict", pid) for pid in processes)
    record.note("memory", node=node["id"], began=began, **facts, **sizes)
