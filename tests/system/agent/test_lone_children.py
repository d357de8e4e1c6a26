"""A forked child that cannot have the agent's thread goes on without it."""

import select
import sys
import time

import pytest
from pager_kit import MIB, TIMEOUT, run, run_briefly, run_job, start_job, was_paged
from tracer import Tracer

# Each child checks and changes a part of the heap, and then makes memory calls or starts `true`.
FORKER = """
#define _GNU_SOURCE
#include <assert.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>
enum { kMiB = 1 << 20, kFlags = MAP_PRIVATE | MAP_ANONYMOUS };
static char* heap;
static long bytes;
static void check(long from, long to) {
  for (long at = from; at < to; at += 8) assert(heap[at] == (char)(at / 4096 % 251 + 1));
}
static void limit(int resource, long most) {
  assert(setrlimit(resource, &(struct rlimit){most, most}) == 0);
}
int main(int count, char** arguments) {
  const char* obstacle = arguments[1];
  const long share = atol(arguments[3]) << 10;
  const int children = atoi(arguments[4]);
  int gate[2], status;
  heap = mmap(0, bytes = atol(arguments[2]) * kMiB, PROT_READ | PROT_WRITE, kFlags, -1, 0);
  // Every word is written, since a sparse page would stay on its node as a patch.
  for (long at = 0; at < bytes; at += 8) heap[at] = at / 4096 % 251 + 1;
  assert(pipe(gate) == 0);
  if (strcmp(obstacle, "root") == 0) assert(chroot(".") == 0);
  if (strcmp(obstacle, "addresses") == 0) limit(RLIMIT_AS, bytes);
  if (strcmp(obstacle, "data") == 0) limit(RLIMIT_DATA, kMiB);
  if (strcmp(obstacle, "descriptors") == 0) limit(RLIMIT_NOFILE, 4);
  if (strcmp(obstacle, "threads") == 0) {
    assert(setuid(61874) == 0);
    limit(RLIMIT_NPROC, 3);
  }
  for (int child = 0; child < children; ++child) {
    const pid_t pid = fork();
    assert(pid >= 0);
    if (pid != 0) continue;
    const long from = child * share % bytes;
    check(from, from + share);
    heap[from] = 0;
    char* last = heap + bytes - 4096;
    assert(madvise(last, 4096, MADV_DONTNEED) == 0 && *last == 0 && munmap(last, 4096) == 0);
    char* fresh = calloc(4, kMiB);
    assert(fresh == 0 || (fresh[kMiB]++ == 0 && realloc(fresh, 8 * kMiB) != 0));
    _exit(close(gate[1]) + read(gate[0], heap, 1));
  }
  check(0, bytes);
  for (close(gate[1]); wait(&status) > 0;) assert(status == 0);
  check(0, bytes);
  return write(1, "passed\\n", 7) != 7;
}
"""


@pytest.fixture
def forker(work):
    """It takes the obstacle, the heap's MiB, each child's KiB and the number of children."""
    assert run(["gcc", "-xc", "-", "-o", work / "forker"], input=FORKER).returncode == 0
    return work / "forker"


@pytest.mark.parametrize(
    "obstacle, reason",
    [
        ("root", "has no /proc"),
        ("addresses", "ulimit -v"),
        ("descriptors", "ulimit -n"),
        ("threads", "ulimit -u"),
    ],
)
def test_it_reads_evicted_pages_and_changes_its_mappings(cluster, work, forker, obstacle, reason):
    done, report = run_job(cluster, work, [forker, obstacle, "32", "512", "1"])
    assert (done.returncode, done.stdout) == (0, "passed\n"), done.stderr
    assert done.stderr.count("\n") == 1 and reason in done.stderr
    assert was_paged(report)


@pytest.mark.open_bug("child-in-chroot", "TimeoutExpired: .*'run'|assert 125 == 0")
def test_one_at_a_ulimit_reads_more_than_fits(cluster, forker):
    command = cluster.job(0, [forker, "descriptors", 32, 32 << 10, 1])
    assert run_briefly(command)[0] == 0


GROWER = """
#define _GNU_SOURCE
#include <assert.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
enum { kBytes = 1 << 20, kLarge = 32 << 20, kFlags = MAP_PRIVATE | MAP_ANONYMOUS };
int main(int count, char** arguments) {
  const int kept = atoi(arguments[1]) * 4096;
  int status;
  char* memory = memset(mmap(0, kBytes, PROT_READ | PROT_WRITE, kFlags, -1, 0), 1, kBytes);
  assert(madvise(memory + kept, kBytes - kept, MADV_DONTFORK) == 0);
  memset(mmap(0, kLarge, PROT_READ | PROT_WRITE, kFlags, -1, 0), 1, kLarge);
  assert(chroot(".") == 0);
  if (fork() != 0) return wait(&status), status != 0;
  assert(mremap(memory, kept, kBytes, 0) == memory);
  for (int at = 0; at < kBytes; ++at) assert(memory[at] == (at < kept));
}
"""


@pytest.mark.parametrize("halves", [64, 65])
def test_it_finds_zeros_where_it_grows_into_what_its_parent_has_kept(cluster, work, halves):
    assert run(["gcc", "-xc", "-", "-o", work / "grower"], input=GROWER).returncode == 0
    done, report = run_job(cluster, work, [work / "grower", halves])
    assert done.returncode == 0, done.stderr
    assert was_paged(report)


def test_one_beyond_its_limit_of_data_has_the_thread(cluster, work, forker):
    done, report = run_job(cluster, work, [forker, "data", "32", "24576", "1"])
    assert (done.returncode, done.stdout, done.stderr) == (0, "passed\n", "")
    assert was_paged(report)


@pytest.mark.parametrize("memory", ["16M", "512M"], ids=["paged", "fitting"])
def test_many_of_them_leave_their_parent_room(start_cluster, work, forker, memory):
    cluster = start_cluster(4, memory=memory, disk="none", net_delay=0)
    done, report = run_job(cluster, work, [forker, "root", "32", "256", "12"])
    assert (done.returncode, done.stdout) == (0, "passed\n"), done.stderr
    assert was_paged(report) == (memory == "16M")


def test_a_shell_beyond_its_limit_of_addresses_starts_a_pipeline(cluster):
    script = f"heap=$(head -c {8 * MIB} /dev/zero | tr '\\0' a); ulimit -v 40000; /bin/echo a | cat"
    status, output = run_briefly(cluster.job(0, ["bash", "-c", script]), 120)
    assert (status, output.splitlines()[-1]) == (0, "a"), output


def test_those_that_take_the_whole_node_end_their_job_and_no_other(cluster, work, forker):
    status, output = run_briefly(cluster.job(0, [forker, "root", 32, 1024, 20]), 120, cwd=work)
    assert status == 125 and "a child needs memory, and cannot evict" in output
    done, _ = run_job(cluster, work, [forker, "none", 32, 1024, 2])
    assert (done.returncode, done.stdout) == (0, "passed\n"), done.stderr


def test_one_that_grows_where_it_cannot_warn_is_named(cluster, work):
    script = """
import os
os.close(2)
os.chroot(".")
if os.fork() == 0:
    heap = b"x" * (40 << 20)
    input()
    os._exit(0)
print("ready", 0, flush=True)
os.wait()
"""
    job, _ = start_job(cluster, [sys.executable, "-c", script], cwd=work)
    is_named = select.select([job.stderr], [], [], TIMEOUT)[0]
    errors = job.communicate("\n", TIMEOUT)[1]
    assert is_named and "its memory is outside the node's memory limit" in errors
    assert job.returncode == 0


@pytest.mark.parametrize("limit", [5, 6])
def test_one_with_just_enough_descriptors_attaches_to_the_next_daemon(start_cluster, limit):
    """The first dies when it has just given the child its Control block."""
    script = f"""
import os, resource
heap = b"x" * (8 << 20)
resource.setrlimit(resource.RLIMIT_NOFILE, ({limit}, {limit}))
print("ready", 0, flush=True)
input()
print(os.wait()[1]) if os.fork() else os._exit(0)
"""
    cluster = start_cluster(1, memory="64M", disk="none", restart_wait="5m")
    job, _ = start_job(cluster, [sys.executable, "-c", script])
    daemon = Tracer(cluster.daemon(0))
    print(file=job.stdin, flush=True)
    memfd_create, sendmsg = 319, 46
    for call in memfd_create, sendmsg, sendmsg:  # The last is that call's end.
        assert daemon.run_to(lambda number, _, call=call: number == call)
    time.sleep(0.2)  # The agent goes as far as it can.
    daemon.kill()
    cluster.restart(0)
    assert job.communicate(timeout=TIMEOUT) == ("0\n", "")


def test_a_file_that_it_has_mapped_gets_a_writer(cluster, work):
    script = """
import mmap, os
index = mmap.mmap(os.open("index", os.O_RDONLY), 0, prot=mmap.PROT_READ)
written, end = os.pipe()
os.chroot(".")
if os.fork() == 0:
    os._exit(os.read(written, 1) != index[:1])
os.write(os.open("index", os.O_WRONLY), b"b")
os.write(end, b"b")
os._exit(os.wait()[1] != 0)
"""
    (work / "index").write_bytes(b"a" * 32 * MIB)
    assert run_briefly(cluster.job(0, [sys.executable, "-c", script]), 4, cwd=work)[0] == 0
