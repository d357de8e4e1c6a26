"""A plain program takes nearly all memory of a machine whose node hosts as much as it will.

It needs a machine of its own. The owner is a second real node there, with little memory.
"""

import mmap
import os
import re
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from harness import proc
from pagelend.cluster import wait_for
from pagelend.site import Site

from .checker.jobs import ENTRY, entries, replay
from .checker.verdict import EVIDENCE, ONLY_SPEED, OWN_DEMAND
from .loads import is_client
from .rounds import PROGRAM
from .timing import CELLS_IN_MIB

TAKEN = 0.95  # Of the memory that is available while the node hosts nothing.
SLOWDOWN = 0.10
FULL = 0.9  # Of the node's memory.
FILL_S = 25
LEFT_COLD = 200 << 20  # So that warming presses on no lender.
# A host takes free memory back even while the program fills the rest. One part that is freed and
# taken again stays with the machine, and so shows what the program would take without a host.
PARTS = 8
OWNER, LENDER = 0, 1


TAKER = """
import ctypes, mmap, sys, time
seconds = 0
for _ in range(int(sys.argv[3])):
    began = time.monotonic()
    with mmap.mmap(-1, int(sys.argv[1]), mmap.MAP_PRIVATE) as memory:
        memory.madvise(mmap.MADV_HUGEPAGE if sys.argv[2] == "huge" else mmap.MADV_NOHUGEPAGE)
        ctypes.memset(ctypes.addressof(ctypes.c_char.from_buffer(memory)), 1, len(memory))
        seconds += time.monotonic() - began
print(seconds)
"""


def meminfo(name):
    return int(re.findall(rf"{name}: *(\d+)", Path("/proc/meminfo").read_text())[0]) << 10


def warm_free_memory(verdict):
    """A host takes back what a virtual machine leaves free, and is slow to return it."""
    take(max(meminfo("MemFree") - LEFT_COLD, mmap.PAGESIZE), "huge", verdict)


def hosted_mib(site):
    return site.nodes()[LENDER]["hosted_bytes"] >> 20


def take(size, pages, verdict, parts=1):
    """Returns how long a program takes to allocate and fill that much, a part at a time."""
    command = [sys.executable, "-c", TAKER, str(size // parts), pages, str(parts)]
    done = subprocess.run(command, stdout=subprocess.PIPE)
    verdict.require(done.returncode == 0, OWN_DEMAND, f"the program ended with {done.returncode}")
    return float(done.stdout or "inf")


def take_from_full(site, size, pages, stopped, verdict):
    """A job fills the lender, stands still meanwhile, and must then read the right bytes."""
    mib = site.nodes()[LENDER]["memory_bytes"] >> 20
    accesses = site.dir / "accesses"
    work = ["run", "--record", accesses, "--heap-mib", mib, "--seconds", FILL_S]
    job = subprocess.Popen(site.job(OWNER, [PROGRAM.parent / "promise_job", *work]))
    filled = mib * CELLS_IN_MIB * ENTRY.size
    wait_for(lambda: accesses.exists() and accesses.stat().st_size > filled, "the job", 600)
    wait_for(lambda: hosted_mib(site) >= (FULL + 0.01) * mib, "a full lender", FILL_S)
    (client,) = (pid for pid in proc.family(job.pid) if is_client(pid))
    os.kill(client, signal.SIGSTOP)
    time.sleep(2)
    hosted = hosted_mib(site)
    verdict.require(hosted >= FULL * mib, EVIDENCE, f"the lender kept only {hosted} MiB")
    site.daemons[LENDER].send_signal(signal.SIGSTOP)  # Or it would give way to the warming.
    warm_free_memory(verdict)
    site.daemons[LENDER].send_signal(signal.SIGSTOP if stopped else signal.SIGCONT)
    seconds = take(size, pages, verdict)
    print(f"{hosted} MiB hosted, stopped={stopped}: {seconds:.2f} s", flush=True)
    site.daemons[LENDER].send_signal(signal.SIGCONT)
    os.kill(client, signal.SIGCONT)
    verdict.require(job.wait() == 0, ONLY_SPEED, f"the job ended with {job.returncode}")
    verdict.require(site.daemons[LENDER].poll() is None, OWN_DEMAND, "the lender was killed")
    replay({"number": 0, "stamps": [0]}, entries(accesses), verdict)
    accesses.unlink()
    wait_for(lambda: hosted_mib(site) == 0, "an empty lender", 60)
    return seconds


def measure_demand(verdict, repeats, pages):
    times = {"empty": [], "empty, in parts": [], "full": [], "full and stopped": []}
    with tempfile.TemporaryDirectory(prefix="promises-") as folder:
        site = Site(PROGRAM, Path(folder) / "site", 2, memory="85%", epoch="2s")
        site.configure(OWNER, memory="64M")
        try:
            site.start(OWNER)
            site.start(LENDER)
            site.wait_until_joined()
            size = int(meminfo("MemAvailable") * TAKEN)
            for _ in range(repeats):
                for _ in range(2):
                    warm_free_memory(verdict)
                    times["empty"].append(take(size, pages, verdict))
                    times["empty, in parts"].append(take(size, pages, verdict, PARTS))
                print(f"{size >> 20} MiB, none hosted: {times['empty'][-1]:.2f} s", flush=True)
                times["full"].append(take_from_full(site, size, pages, False, verdict))
                times["full and stopped"].append(take_from_full(site, size, pages, True, verdict))
        finally:
            site.kill()
    for name, runs in times.items():
        slowdown = statistics.median(runs) / statistics.median(times["empty"]) - 1
        what = f"{name}: {', '.join(f'{seconds:.2f}' for seconds in runs)} s, {slowdown:+.1%}"
        print(what)
        verdict.require(slowdown <= SLOWDOWN, OWN_DEMAND, what)
