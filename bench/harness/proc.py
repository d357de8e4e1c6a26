"""What /proc says of processes: the view from outside, which trusts no report."""

import ctypes
import os
import time
from collections.abc import Iterable
from pathlib import Path

CODE_AND_TABLES = 10_000_000  # What a process may hold beside page data, in bytes.


def read(path: Path) -> str:
    """Empty if the process has ended."""
    try:
        return path.read_text()
    except (FileNotFoundError, ProcessLookupError):
        return ""


def family(pid: int) -> list[int]:
    """A process and all its descendants."""
    try:
        threads = os.listdir(f"/proc/{pid}/task")
    except (FileNotFoundError, ProcessLookupError):
        return []
    children = " ".join(read(Path(f"/proc/{pid}/task/{thread}/children")) for thread in threads)
    return [pid, *(member for child in children.split() for member in family(int(child)))]


def share_memory(one: int, other: int) -> bool:
    """True of a vfork child and its parent, until the child starts a program. Never of a fork."""
    sys_kcmp, kcmp_vm = 312, 1
    return bool(ctypes.CDLL(None).syscall(sys_kcmp, one, other, kcmp_vm, 0, 0) == 0)


def address_spaces(pids: Iterable[int]) -> list[int]:
    """One process for each address space. List parents first, since it is the child that leaves."""
    kept: list[int] = []
    for pid in dict.fromkeys(pids):
        if not any(share_memory(earlier, pid) for earlier in kept):
            kept.append(pid)
    return kept


def _resident_bytes(pid: int) -> int:
    """Shared memory is divided among those that have it. Code counts in full for each."""
    rows = (line.split() for line in read(Path(f"/proc/{pid}/smaps_rollup")).splitlines()[1:])
    kib = {row[0]: int(row[1]) for row in rows}
    status = (line.split() for line in read(Path(f"/proc/{pid}/status")).splitlines())
    unshared = sum(int(row[1]) for row in status if row[0] in ("RssAnon:", "RssFile:"))
    return (unshared + kib.get("Pss_Shmem:", 0)) << 10


def page_data_bytes(pids: Iterable[int]) -> int:
    """What the processes have resident, beyond each one's allowance for code and tables."""
    return sum(max(0, _resident_bytes(pid) - CODE_AND_TABLES) for pid in address_spaces(pids))


def _sum_of_times(pids: Iterable[int], columns: slice) -> float:
    stats = (read(Path(f"/proc/{pid}/stat")).rpartition(")")[2].split() for pid in pids)
    return sum(int(tick) for fields in stats for tick in fields[columns]) / os.sysconf("SC_CLK_TCK")


def cpu_s(pids: Iterable[int]) -> float:
    """User and system time so far, of those that still live and the children that they reaped."""
    return _sum_of_times(pids, slice(11, 15))


def own_cpu_s(pids: Iterable[int]) -> float:
    """User and system time so far, without that of children."""
    return _sum_of_times(pids, slice(11, 13))


def user_cpu_s(pids: Iterable[int]) -> float:
    """User time so far, with that of reaped children."""
    return _sum_of_times(pids, slice(11, 14, 2))


def machine_cpu_s() -> float:
    """A clock of the time that all cores have worked. It subtracts the idle time, which the kernel
    measures exactly, whereas it only samples the busy time."""
    ticks = [int(word) for word in Path("/proc/stat").read_text().partition("\n")[0].split()[1:]]
    idle, waiting, stolen = ticks[3], ticks[4], ticks[7]
    unused_s = (idle + waiting + stolen) / os.sysconf("SC_CLK_TCK")
    return time.monotonic() * os.sysconf("SC_NPROCESSORS_ONLN") - unused_s
