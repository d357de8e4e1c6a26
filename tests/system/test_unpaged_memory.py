"""What a process has outside the pager is judged by /proc: neither too much nor too little."""

import sys
from pathlib import Path
from subprocess import PIPE, Popen

from pager_kit import MIB, TIMEOUT, run, run_job, start_job, was_paged

from pagelend.cluster import wait_for

DISCARDS = """
import mmap, os, time
os.urandom(96 << 20).count(0)
memory, end = mmap.mmap(-1, 32 << 20, mmap.MAP_PRIVATE), time.monotonic() + 5
while time.monotonic() < end:
    memory[::4096] = b"x" * 8192
    memory.madvise(mmap.MADV_DONTNEED)
"""


def test_pages_that_are_being_discarded_are_not_outside(start_cluster, work):
    """The node hears of a discard before the kernel has emptied the memory."""
    cluster = start_cluster(1, memory="64M", disk="none")
    done, report = run_job(cluster, work, [sys.executable, "-c", DISCARDS])
    assert done.returncode == 0 and was_paged(report), done.stderr
    assert report["peak_unpaged_bytes"] < 14 * MIB and report["peak_excess_bytes"] == 0


def test_a_small_program_hides_none_of_a_file_that_has_gone_back(start_cluster, work, scenarios):
    """Its code takes only half of what a process may have uncharged."""
    cluster = start_cluster(1, memory="16M", disk="none")
    (work / "index").write_bytes(b"a" * 32 * MIB)
    job, _ = start_job(cluster, [scenarios, "wait_with_a_mapped_file"], cwd=work)
    with open(work / "index", "r+b"):
        print(file=job.stdin, flush=True)
        wait_for(lambda: cluster.nodes()[0]["excess_bytes"] > 15 * MIB, "all of the excess")
    assert job.communicate(timeout=TIMEOUT)[0] == "passed\n" and job.returncode == 0


GROWS_BESIDE_A_FILE = """
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
int main() {
  __asm__ volatile("xor %%esi, %%esi; mov $11, %%eax; syscall" ::: "rax", "rsi", "rcx", "r11");
  const volatile char* file = mmap(0, 12 << 20, PROT_READ, MAP_SHARED, open("index", O_RDONLY), 0);
  memset(malloc(96 << 20), 1, 96 << 20);
  for (int at = 0; at < 12 << 20; at += 4096) file[at];
  dprintf(1, "%d\\n", getpid());
  getchar();
}
"""


def test_a_small_program_hides_none_of_a_file_that_a_tracer_keeps_unpaged(start_cluster, work):
    def unreported_bytes():
        resident = Path(f"/proc/{pid}/status").read_text().partition("VmRSS:")[2].split()[0]
        return int(resident) * 1024 - 64 * MIB - cluster.nodes()[0]["excess_bytes"]

    cluster = start_cluster(1, memory="64M", disk="none")
    (work / "index").write_bytes(b"a" * 12 * MIB)
    build = ["gcc", "-xc", "-", "-o", work / "grows"]
    assert run(build, input=GROWS_BESIDE_A_FILE).returncode == 0
    command = cluster.job(0, ["strace", "-fo", "calls", work / "grows"], work / "report")
    with Popen(command, cwd=work, stdin=PIPE, stdout=PIPE) as job:
        pid = int(job.stdout.readline())
        wait_for(lambda: unreported_bytes() < 4 * MIB, "room for the file, or its excess", 60)
    assert "cannot trace the process" in (work / "report").read_text()
