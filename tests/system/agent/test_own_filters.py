"""A program's own seccomp filter binds the agent's hooks too."""

import sys

import pytest
from pager_kit import copy_job_program, run, run_briefly, run_job, was_paged

pytestmark = pytest.mark.usefixtures("named_indexes")

OPEN_BUG = pytest.mark.open_bug("own-seccomp-filter", r"assert \(-31, ")


@pytest.mark.parametrize(
    "calls", ["opening_files", pytest.param("masking_or_advising", marks=OPEN_BUG)]
)
def test_a_program_overflows_its_node_under_a_filter_against(start_cluster, work, scenarios, calls):
    """The node is large enough to leave its memory with the kernel at first."""
    cluster = start_cluster(4, memory="64M", disk="none", net_delay=0)
    command = [scenarios, f"overflow_without_{calls}"]
    assert run(command).stdout == "passed\n"
    done, report = run_job(cluster, work, command)
    assert (done.returncode, done.stdout, done.stderr) == (0, "passed\n", "")
    assert was_paged(report)


FORBIDS_STATX = """
import ctypes, mmap, os, struct, sys, zlib
index = open("index", "rb")
rules = [(0x20, 0, 0, 0), (0x15, 0, 1, 332), (6, 0, 0, 0x80000000), (6, 0, 0, 0x7FFF0000)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *rule) for rule in rules))
prctl = ctypes.CDLL(None).prctl
assert prctl(38, 1, 0, 0, 0) == 0
assert prctl(22, 2, struct.pack("HP", len(rules), ctypes.addressof(code)), 0, 0) == 0
"""


@pytest.mark.parametrize(
    "then",
    [
        "assert mmap.mmap(index.fileno(), 0, prot=mmap.PROT_READ).find(b'b') == -1",
        "os.execvp('cmp', ['cmp', 'index', 'index'])",
    ],
    ids=["maps", "execs"],
)
def test_a_program_whose_filter_forbids_statx(cluster, work, then):
    (work / "index").write_bytes(b"a" * (32 << 20))
    done, report = run_job(cluster, work, [sys.executable, "-c", FORBIDS_STATX + then])
    assert (done.returncode, done.stderr) == (0, "")
    assert "execvp" in then or report["evictions"]["clean"] > 0


@pytest.mark.parametrize(
    "number, then",
    [
        (98, f"os.execl('{sys.executable}', 'python3', '-c', 'heap = b\"a\" * (32 << 20)')"),
        (302, "os._exit(os.wait()[1] if os.fork() else 0)"),
    ],
    ids=["getrusage_and_evicts", "prlimit_and_forks"],
)
def test_a_program_whose_filter_forbids_a_call_that_it_never_makes(cluster, work, number, then):
    (work / "index").touch()
    script = FORBIDS_STATX.replace("332", str(number)) + then
    done, report = run_job(cluster, work, [sys.executable, "-c", script])
    assert (done.returncode, done.stderr) == (0, "")
    assert report["processes"] == 2 and (number != 98 or report["evictions"]["dirty"] > 0)


# It takes what to do, and a heap's MiB. Unless that says otherwise, madvise gives EPERM.
FILTERED = """
#define _GNU_SOURCE
#include <assert.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>
enum { kMiB = 1 << 20, kStep = 256 << 10, kFlags = MAP_PRIVATE | MAP_ANONYMOUS };
long raw_call(long number, long a, long b, long c, long d, long e);
static void forbid(int call, unsigned action) {
  struct sock_filter rules[] = {{0x20}, {0x15, 0, 1, call}, {6, 0, 0, action},
                                {6, 0, 0, SECCOMP_RET_ALLOW}};
  assert(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0);
  assert(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, rules}) == 0);
}
static char* filled(long bytes) {
  char* memory = mmap(0, bytes, PROT_READ | PROT_WRITE, kFlags, -1, 0);
  for (long at = 0; at < bytes; at += 512) memory[at] = at / 4096 % 251 + 1;
  return memory;
}
static void check(char* memory, long bytes) {
  for (long at = 0; at < bytes; at += 512) assert(memory[at] == (char)(at / 4096 % 251 + 1));
}
static void use(long bytes) {
  char* memory = mremap(filled(bytes), bytes, bytes + kMiB, MREMAP_MAYMOVE);
  check(memory, bytes);
  assert(munmap(memory, bytes + kMiB) == 0);
}
int main(int count, char** arguments) {
  const char* what = arguments[1];
  const long bytes = atol(arguments[2]) * kMiB;
  char* heap = filled(bytes);
  char* locked = filled(kStep);
  int status;
  if (strcmp(what, "locks") == 0) {
    assert(raw_call(SYS_mlock, (long)locked, kStep, 0, 0, 0) == 0);
    forbid(SYS_getppid, SECCOMP_RET_KILL_PROCESS);
    check(mremap(locked, kStep, 4 * kMiB, MREMAP_MAYMOVE), kStep);
  } else if (strcmp(what, "grows") == 0) {
    forbid(SYS_msync, SECCOMP_RET_KILL_PROCESS);
  } else if (strcmp(what, "places") == 0) {
    forbid(SYS_msync, SECCOMP_RET_KILL_PROCESS);
    check(mremap(locked, kStep, kStep, MREMAP_MAYMOVE | MREMAP_FIXED, filled(kStep)), kStep);
  } else if (strcmp(what, "lists") == 0) {
    struct sock_filter rules[] = {{0x20}, {0x15, 0, 3, SYS_madvise}, {0x20, 0, 0, 32},
                                  {0x15, 1, 0, MADV_DONTNEED}, {6, 0, 0, SECCOMP_RET_KILL_PROCESS},
                                  {6, 0, 0, SECCOMP_RET_ALLOW}};
    forbid(SYS_getppid, SECCOMP_RET_KILL_PROCESS);
    assert(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){6, rules}) == 0);
  } else {
    forbid(SYS_madvise, SECCOMP_RET_ERRNO | 1);
  }
  if (strcmp(what, "execs") == 0) execl(arguments[0], "filtered", "forks", arguments[2], NULL);
  for (int round = 0; round < 8 && strcmp(what, "breaks") == 0; ++round) {
    sbrk(-(long)sbrk(0) & 4095);
    char* fresh = sbrk(kStep);
    for (long at = 0; at < kStep; ++at) assert(fresh[at]++ == 0);
    sbrk(-kStep);
  }
  for (int generation = 0; generation < 2 && strcmp(what, "forks") == 0; ++generation) {
    if (fork() == 0) continue;
    use(kMiB);
    assert(wait(&status) > 0 && status == 0);
    break;
  }
  use(bytes);
  check(heap, bytes);
}
"""


@pytest.fixture
def filtered(built_program, work):
    library = copy_job_program(built_program, work, "raw_library")
    build = ["gcc", "-xc", "-", "-xnone", library, "-o", work / "filtered"]
    assert run(build, input=FILTERED).returncode == 0
    return work / "filtered"


@pytest.mark.parametrize("what", ["maps", "breaks", "locks", "grows", "lists", "places"])
def test_a_paged_program_changes_its_memory_under_a_filter(cluster, work, filtered, what):
    assert run([filtered, what, 32]).returncode == 0
    done, report = run_job(cluster, work, [filtered, what, 32])
    assert (done.returncode, done.stderr) == (0, "")
    assert was_paged(report)


@pytest.mark.parametrize("what", ["breaks", "forks"])
def test_a_program_that_fits_under_a_filter_that_fails_madvise(start_cluster, work, filtered, what):
    cluster = start_cluster(1, memory="256M", disk="none")
    done, report = run_job(cluster, work, [filtered, what, 8])
    assert (done.returncode, done.stderr) == (0, "")
    assert report["processes"] == (3 if what == "forks" else 1)


@pytest.mark.parametrize("old_kernel", ["0", "1"])
def test_a_program_that_starts_under_such_a_filter_runs_with_a_warning(
    request, monkeypatch, work, filtered, old_kernel
):
    """On an old kernel it also inherits the filter against raw moves."""
    monkeypatch.setenv("PAGELEND_OLD_KERNEL", old_kernel)
    cluster = request.getfixturevalue("cluster")
    done, _ = run_job(cluster, work, [filtered, "execs", 8])
    assert done.returncode == 0, done.stderr
    assert done.stderr.count("\n") == 1 and "refuses madvise" in done.stderr


def test_so_does_one_that_may_not_change_its_code(cluster, work):
    script = """
import ctypes, os
if ctypes.CDLL(None).prctl(65, 1, 0, 0, 0) == 0: os.execlp("echo", "echo", "1")
"""
    command = [sys.executable, "-c", script]
    if run(command).stdout != "1\n":
        pytest.skip("PR_SET_MDWE needs Linux 6.3")
    done, _ = run_job(cluster, work, command)
    assert (done.returncode, done.stdout) == (0, "1\n"), done.stderr
    assert done.stderr.count("\n") == 1 and "MemoryDenyWriteExecute" in done.stderr


@pytest.mark.open_bug("own-seccomp-filter", r"TimeoutExpired: .*'run'|assert \(125, ")
def test_a_child_is_paged_under_a_filter_that_fails_madvise(cluster, filtered):
    assert run_briefly(cluster.job(0, [filtered, "forks", 32])) == (0, "")
