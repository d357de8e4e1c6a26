"""How long a small job waits while a large one on its node forks, unmaps, stops and exits."""

import json
import mmap
import os
import select
import signal
import subprocess
import sys
import time
from argparse import Namespace
from collections.abc import Callable, Iterator
from pathlib import Path

MADV_PAGEOUT = 21
SETTLE_S = 1.5


def small_job() -> None:
    """Touches and discards a page until its input ends. Then prints when that was slow."""
    page, waits = mmap.mmap(-1, 8192, flags=mmap.MAP_PRIVATE), []
    while not select.select([sys.stdin], [], [], 0.0002)[0]:
        began = time.monotonic()
        page[0] = 1
        page.madvise(mmap.MADV_DONTNEED)
        if (wait := time.monotonic() - began) > 0.0002:
            waits.append((began, wait))
    print(json.dumps(waits))


def step(name: str, act: Callable[[], object] = int) -> None:
    """A step lasts until the next one."""
    print(json.dumps([name, time.monotonic(), os.getpid()]), flush=True)
    act()
    time.sleep(SETTLE_S)


def fill(heap: mmap.mmap) -> None:
    for at in range(0, len(heap), 8192):
        heap[at] = 1


def fork_and_exit() -> None:
    if os.fork() == 0:
        time.sleep(SETTLE_S)
        step("the child's exit", lambda: os._exit(0))
    os.wait()


def large_job(size: int) -> None:
    def page_out_and_stop() -> None:
        heap.madvise(MADV_PAGEOUT)
        os.kill(os.getpid(), signal.SIGSTOP)

    heap = mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE)
    step("first touches", lambda: fill(heap))
    step("fork", fork_and_exit)
    step("mremap", lambda: heap.resize(4 * size))
    heap.resize(size)
    step("discard", lambda: heap.madvise(mmap.MADV_DONTNEED))
    step("first touches", lambda: fill(heap))
    step("munmap", heap.close)
    heap = mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE)
    step("first touches", lambda: fill(heap))
    step("page-out, stop, continue", page_out_and_stop)
    step("exit", lambda: os._exit(0))


def killed_job(size: int) -> None:
    heap = mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE)
    step("first touches", lambda: fill(heap))
    run = os.getppid()
    for _ in ("relay", "keeper"):
        run = int(Path(f"/proc/{run}/stat").read_text().split()[3])
    step("pagelend run killed", lambda: os.kill(run, signal.SIGKILL))


def follow(command: list[str], status: int) -> Iterator[tuple[float, str]]:
    """Runs a job, and gives when each of its steps began."""
    with subprocess.Popen(command, stdout=subprocess.PIPE) as job:
        for name, began, pid in map(json.loads, job.stdout or ()):
            yield began, name
            if "stop" in name:
                while "(stopped)" not in Path(f"/proc/{pid}/status").read_text():
                    time.sleep(0.1)
                time.sleep(SETTLE_S)
                os.kill(pid, signal.SIGCONT)
    if job.returncode != status:
        raise RuntimeError(f"the job exited with {job.returncode}")
    time.sleep(SETTLE_S)


def measure(run: list[str], size: int) -> dict[str, float]:
    pipe = subprocess.PIPE
    with subprocess.Popen([*run, "small"], stdin=pipe, stdout=pipe) as neighbour:
        steps = list(follow([*run, "large", str(size)], 0))
        steps += follow([*run, "killed", str(size)], -signal.SIGKILL)
        waits = json.loads(neighbour.communicate()[0])
    longest = {name: 0.0 for _, name in steps}
    for began, wait in waits:
        _, name = max((each for each in steps if each[0] < began + wait), default=steps[0])
        longest[name] = max(longest[name], wait)
    return longest


def main(options: Namespace) -> None:
    """The node has room for the large job twice, so a fork evicts nothing."""
    from harness.cluster import local_cluster  # The jobs run this file without the harness.

    for mib in options.mib:
        with local_cluster(options.pagelend, 1, memory=f"{mib * 9 // 4 + 64}M") as cluster:
            longest = measure(cluster.job(0, [sys.executable, __file__]), mib << 20)
        print(f"The longest wait beside a job of {mib} MiB, during its")
        for name, wait in longest.items():
            print(f"  {name}: {1000 * wait:.1f} ms", flush=True)


if __name__ == "__main__":
    jobs: dict[str, Callable[..., None]] = {
        "small": small_job,
        "large": large_job,
        "killed": killed_job,
    }
    jobs[sys.argv[1]](*map(int, sys.argv[2:]))
