"""What /proc says of processes: the view from outside, which trusts no report."""

import contextlib
import ctypes
import glob
import os
import time
from collections import Counter
from collections.abc import Iterable, Sequence
from pathlib import Path

CODE_AND_TABLES = 10_000_000  # What a process may hold beside page data, in bytes.


def read(path: Path) -> str:
    """Empty if the process has ended."""
    try:
        return path.read_text(errors="replace")  # Any process can give itself any name.
    except (FileNotFoundError, ProcessLookupError):
        return ""


def threads(pid: int) -> list[int]:
    """None if the process has gone."""
    try:
        return [int(thread) for thread in os.listdir(f"/proc/{pid}/task")]
    except (FileNotFoundError, ProcessLookupError):
        return []


def children(pid: int) -> list[int]:
    lists = (read(Path(f"/proc/{pid}/task/{thread}/children")) for thread in threads(pid))
    return [int(child) for child in " ".join(lists).split()]


def family(pid: int) -> list[int]:
    """A process and all its descendants."""
    if not threads(pid):
        return []
    return [pid, *(member for child in children(pid) for member in family(child))]


def signal_all(pids: Sequence[int], *numbers: int) -> None:
    """Each signal in turn, to those that are left: one's death or waking can end the others."""
    for number in numbers:
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)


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


def sizes(pid: int, file: str) -> Counter[str]:
    """The fields of `status` or `smaps_rollup` that are sizes, in bytes."""
    rows = (line.split() for line in read(Path(f"/proc/{pid}/{file}")).splitlines())
    return Counter({row[0][:-1]: int(row[1]) << 10 for row in rows if row[2:] == ["kB"]})


def memory_files(pids: Iterable[int]) -> list[tuple[str, int]]:
    """The name and bytes of each memfd that the processes have open."""
    files = {}
    for pid in pids:
        for link in glob.glob(f"/proc/{pid}/fd/*"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                file = os.stat(link)
                if (name := os.readlink(link)).startswith("/memfd:") and os.stat(link) == file:
                    files[file.st_ino] = (name, file.st_blocks * 512)
    return list(files.values())


def page_data_bytes(pids: Iterable[int]) -> int:
    """What the processes have resident, beyond each one's allowance for code and tables. Files
    and shared memory count in proportion, and the pages of a memfd that nobody maps count once."""
    spaces = address_spaces(pids)
    total = mapped = 0
    for pid in spaces:
        has = sizes(pid, "smaps_rollup")
        total += max(0, has["Anonymous"] + has["Pss_File"] + has["Pss_Shmem"] - CODE_AND_TABLES)
        mapped += has["Pss_Shmem"]
    return total + max(0, sum(size for _, size in memory_files(spaces)) - mapped)


def _sum_of_times(pids: Iterable[int], columns: slice) -> float:
    stats = (read(Path(f"/proc/{pid}/stat")).rpartition(")")[2].split() for pid in pids)
    return sum(int(tick) for fields in stats for tick in fields[columns]) / os.sysconf("SC_CLK_TCK")


def cpu_s(pids: Iterable[int]) -> float:
    """User and system time so far, of those that still live and the children that they reaped."""
    return _sum_of_times(pids, slice(11, 15))


def own_cpu_s(pids: Iterable[int]) -> float:
    """User and system time so far, without that of children."""
    return _sum_of_times(pids, slice(11, 13))


def main_thread_cpu_s(pid: int) -> float:
    """User and system time so far, of the process's first thread alone."""
    return int(read(Path(f"/proc/{pid}/schedstat")).split()[0]) / 1e9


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
