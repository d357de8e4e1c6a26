"""Jobs that wait for what they do not need. Each is an open bug."""

import os
import signal
import sys
from select import select

import pytest
from mapper_kit import start_peeker
from pager_kit import MIB, TIMEOUT, run, start_job

bug = pytest.mark.open_bug

READS = """
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
int main(void) {
  char* buffer = mmap(0, 4 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  madvise(buffer, 4096, 21);  // MADV_PAGEOUT has the node page it.
  memset(buffer, 1, 4 << 20);
  const int file = open("plain", O_RDONLY);
  dprintf(1, "ready %d\\n", getpid());
  for (size_t bytes = 4096; read(0, buffer, 1) == 1; bytes = 2 << 20)
    write(1, pread(file, buffer, bytes, 0) == bytes ? "1\\n" : "0\\n", 2);
}
"""


@bug("long-read-waits-for-stalled-daemon", "the long read waits")
def test_a_long_read_into_resident_memory_does_not_wait_for_the_daemon(start_cluster, work):
    assert run(["cc", "-w", "-xc", "-", "-o", work / "reads"], input=READS).returncode == 0
    (work / "plain").write_bytes(b"a" * 4 * MIB)
    cluster = start_cluster(1, memory="64M", disk="none")
    job, _ = start_job(cluster, [work / "reads"], cwd=work)
    os.kill(daemon := cluster.daemon(0), signal.SIGSTOP)
    try:
        print(file=job.stdin, flush=True)
        assert select([job.stdout], [], [], TIMEOUT)[0] and job.stdout.readline() == "1\n"
        print(file=job.stdin, flush=True)
        has_read = select([job.stdout], [], [], 5)[0]
    finally:
        os.kill(daemon, signal.SIGCONT)
    assert job.communicate(timeout=TIMEOUT) == ("1\n", "")
    assert has_read, "the long read waits"


@bug("full-disk-holds-up-other-jobs", "the reader was held up", race=True)
def test_many_jobs_that_wait_for_a_full_disk_hold_up_no_reader(start_cluster, work):
    (index := work / "index").write_bytes(b"a" * 48 * MIB)
    cluster = start_cluster(1, memory="32M", disk="none", full_disk_wait="5m")
    reader, _ = start_peeker(cluster, index)
    script = "import os; print('ready 0', flush=True); input(); os.urandom(64 << 20)"
    writers = [start_job(cluster, [sys.executable, "-c", script])[0] for _ in range(6)]
    cluster.fault(0, disk_full=True)
    for writer in writers:
        print(file=writer.stdin, flush=True)
    assert select([writer.stderr for writer in writers], [], [], TIMEOUT)[0]
    print("data.find(b'b')", file=reader.stdin, flush=True)
    has_read = select([reader.stdout], [], [], 10)[0]
    cluster.fault(0)
    assert reader.communicate(timeout=TIMEOUT)[0] == "97\n"
    assert all(writer.communicate(timeout=TIMEOUT) and writer.returncode == 0 for writer in writers)
    assert has_read, "the reader was held up"
