"""A process that has as many mappings as the kernel allows."""

import signal
from pathlib import Path

import pytest
from pager_kit import run, run_job

SOURCE = r"""
#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>
int main() {
  enum { kBytes = 32 << 20, kFlags = MAP_PRIVATE | MAP_ANONYMOUS };
  char* heap = mmap(0, kBytes, PROT_READ | PROT_WRITE, kFlags, -1, 0);
  char* table = heap + (1 << 20);
  memset(heap, 7, 2 << 20);
  mprotect(table, 16384, PROT_READ);
  for (int file = open("maps", O_RDONLY); mmap(0, 1, 0, MAP_PRIVATE, file, 0) != MAP_FAILED;) {}
  memset(heap + (2 << 20), 7, kBytes - (2 << 20));
  return table[0] != 7 || heap[0] != 7;
}
"""

pytestmark = pytest.mark.skipif(
    int(Path("/proc/sys/vm/max_map_count").read_text()) > 100_000,
    reason="needs a kernel with the usual limit of mappings",
)


def test_a_read_only_page_ends_no_job_at_the_limit_of_mappings(cluster, work):
    run(["gcc", "-xc", "-", "-o", work / "maps"], input=SOURCE, check=True)
    done, report = run_job(cluster, work, [work / "maps"])
    assert done.returncode == 0 and report["evictions"]["dirty"] > 1000, done.stderr


MOSTLY_READ_ONLY = r"""
#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
int main() {
  enum { kBytes = 48 << 20, kFlags = MAP_PRIVATE | MAP_ANONYMOUS };
  char* table = mmap(0, kBytes, PROT_READ | PROT_WRITE, kFlags, -1, 0);
  memset(table, 7, kBytes);
  int status = mprotect(table, kBytes, PROT_READ);
  for (int file = open("maps", O_RDONLY); mmap(0, 1, 0, MAP_PRIVATE, file, 0) != MAP_FAILED;) {}
  alarm(5);  // The job would be ended only after minutes.
  for (int at = 0; at < kBytes; at += 4096) status |= table[at] != 7;
  return status;
}
"""


@pytest.mark.open_bug("last-mapping-ends-job", "it crawls|cannot leave", race=True)
def test_a_read_only_table_is_paged_at_the_limit_of_mappings(cluster, work):
    run(["gcc", "-xc", "-", "-o", work / "maps"], input=MOSTLY_READ_ONLY, check=True)
    done, _ = run_job(cluster, work, [work / "maps"])
    assert done.returncode != -signal.SIGALRM, "it crawls"
    assert done.returncode == 0, done.stderr
