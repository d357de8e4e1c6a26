"""Where a job's time goes, seen from outside: what its threads do, and how busy its node is."""

import math
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path

from . import proc

BETWEEN_LOOKS_S = 0.2
OUR_THREADS = ("pagelend", "pagelend-evict", "pagelend-runner")
COMPUTING, FOR_CORE = "computing", "waiting for a core"
FOR_PAGE, FOR_NODE, FOR_OTHERS = "waiting for a page", "waiting for the node", "idle"
THREADS_DO = (COMPUTING, FOR_CORE, FOR_PAGE, FOR_NODE, FOR_OTHERS)

Look = tuple[float, Mapping[str, float]]  # The Unix time, and what has been used since the last.


def agent_code(pid: int) -> list[range]:
    lines = proc.read(Path(f"/proc/{pid}/maps")).splitlines()
    bounds = (line.split()[0].split("-") for line in lines if "libpagelend-agent" in line)
    return [range(int(start, 16), int(end, 16)) for start, end in bounds]


class TimeUse:
    """Looks at the programs below `pids` until it is left. `node_clocks` gives totals that only
    grow, such as the seconds for which the disk has been busy.

    The kernel counts computing and waits for a core exactly, and a thread that spins for a line
    computes. The rest of a thread's time goes to what it was last seen to sleep for."""

    def __init__(self, pids: Sequence[int], node_clocks: Callable[[], Mapping[str, float]]):
        self.looks: list[Look] = []
        self._pids = pids
        self._node_clocks = node_clocks
        self._counted: dict[int, tuple[float, float]] = {}
        self._slept_for: dict[int, str] = {}
        self._agents: dict[int, list[range]] = {}
        self._over = threading.Event()
        self._watcher = threading.Thread(target=self._watch)

    def __enter__(self) -> "TimeUse":
        self._watcher.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._over.set()
        self._watcher.join()

    def _watch(self) -> None:
        then, clocks = time.time(), self._node_clocks()
        while not self._over.wait(BETWEEN_LOOKS_S):
            now, earlier, clocks = time.time(), clocks, self._node_clocks()
            used = {name: clocks[name] - earlier[name] for name in clocks}
            used.update(dict.fromkeys(THREADS_DO, 0.0), wall=now - then)
            for pid in (member for root in self._pids for member in proc.family(root)):
                for thread in proc.threads(pid):
                    self._count(pid, thread, used)
            self.looks.append((now, {name: round(value, 4) for name, value in used.items()}))
            then = now

    def _count(self, pid: int, thread: int, used: dict[str, float]) -> None:
        folder = Path(f"/proc/{pid}/task/{thread}")
        name, times = proc.read(folder / "comm").strip(), proc.read(folder / "schedstat").split()
        if name in OUR_THREADS or name.startswith("page-") or not times:
            return
        counted = int(times[0]) / 1e9, int(times[1]) / 1e9
        ran, queued = (new - old for new, old in zip(counted, self._counted.get(thread, (0, 0))))
        self._counted[thread] = counted
        if reason := self._sleeps_for(pid, folder):
            self._slept_for[thread] = reason
        used[COMPUTING] += ran
        used[FOR_CORE] += queued
        used[self._slept_for.get(thread, FOR_OTHERS)] += max(used["wall"] - ran - queued, 0)

    def _sleeps_for(self, pid: int, folder: Path) -> str | None:
        if "userfault" in proc.read(folder / "wchan"):
            return FOR_PAGE
        call = proc.read(folder / "syscall").split()
        if len(call) < 2:
            return None
        self._agents[pid] = self._agents.get(pid) or agent_code(pid)
        in_agent = any(int(call[-1], 16) in code for code in self._agents[pid])
        return FOR_NODE if in_agent else FOR_OTHERS


def used_until(looks: Iterable[Look], moment: float = math.inf) -> Counter[str]:
    total: Counter[str] = Counter()
    for at, used in looks:
        if at <= moment:
            total.update(used)
    return total


def shares(used: Mapping[str, float]) -> dict[str, float]:
    """What threads do is a share of the time of those that are not idle. All else is per second."""
    active = sum(used[name] for name in THREADS_DO if name != FOR_OTHERS)
    of_threads = {name: used[name] / active for name in THREADS_DO if name != FOR_OTHERS}
    of_node = {
        name: used[name] / used["wall"] for name in used if name not in (*THREADS_DO, "wall")
    }
    return {"active threads": active / used["wall"], **of_threads, **of_node}


def table(rows: Mapping[str, Mapping[str, float]]) -> str:
    """In Markdown."""
    columns = list(next(iter(rows.values())))
    lines = [["", *columns], ["---"] * (len(columns) + 1)]
    lines += [[name, *(f"{row[each]:.3g}" for each in columns)] for name, row in rows.items()]
    return "\n".join(f"|{'|'.join(line)}|" for line in lines)


def half_most_all(moments: Iterable[float]) -> dict[str, float]:
    """When half of them, 90% and all had come."""
    ordered = sorted(moments)
    parts = {"half": 0.5, "90%": 0.9, "last": 1}
    return {name: ordered[math.ceil(part * len(ordered)) - 1] for name, part in parts.items()}
