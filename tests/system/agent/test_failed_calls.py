"""What must fail changes nothing. More cases are in jobs/failure_scenarios.cc."""

import os
import re
import select
import signal

import pytest
from pager_kit import TIMEOUT, copy_job_program, run, run_job, start_job

JOINS = "overflow_fail_and_join_an_evicted_half"
MOVES = "overflow_move_and_fail_on_the_target"
STORES = "overflow_and_store_to_read_only_pages_in_a_pipe"


@pytest.fixture
def outcome(cluster, built_program, work, scenarios):
    def of(name):
        copy_job_program(built_program, work, "raw_library")
        assert run([scenarios, name], cwd=work).stdout == "passed\n"
        done, report = run_job(cluster, work, [scenarios, name])
        assert report["evictions"]["dirty"] > 0
        return done

    return of


@pytest.mark.parametrize(
    "name, reason", [(JOINS, None), (STORES, "read-only"), (MOVES, "may have failed")]
)
def test_no_byte_changes_in_silence(outcome, name, reason):
    done = outcome(name)
    is_ended = reason and done.returncode == 125 and reason in done.stderr
    assert is_ended or (done.returncode, done.stdout) == (0, "passed\n"), done.stderr


@pytest.mark.parametrize(
    "name",
    [
        "overflow_fail_join_and_lift_the_limit",
        "overflow_fail_beyond_a_limit_join_and_lift_it",
        "overflow_and_fail_during_an_eviction",
    ],
)
def test_a_failure_whose_signs_are_all_undone_leaves_no_zeros(outcome, name):
    done = outcome(name)
    assert (done.returncode, done.stdout) == (0, "passed\n"), done.stderr


@pytest.mark.parametrize(
    "name",
    [
        "overflow_fail_join_and_lift_the_limit_without_the_filter",
        "overflow_and_fail_during_an_eviction_without_the_filter",
        "overflow_fail_and_join_in_a_raw_child",
    ],
)
def test_where_a_mapping_may_grow_unseen_such_a_failure_ends_the_job(outcome, name):
    done = outcome(name)
    assert (done.returncode, done.stdout) == (125, "") and "may have failed" in done.stderr
    assert "does not hold" not in done.stderr


ENDED = pytest.mark.open_bug(
    "store-passes-read-only-page", "the job was ended: .*read-only", race=True
)


@pytest.mark.parametrize(
    "name",
    [
        "overflow_and_fail_to_replace_by_a_raw_call",
        "overflow_unmap_and_fail_to_replace_by_a_raw_call",
        "overflow_and_fail_on_an_evicted_half",
        "overflow_and_fail_again_and_again",
        "overflow_and_fail_around_an_unmap_of_a_part",
        "overflow_fail_move_away_and_grow_over_the_place",
        "overflow_and_fail_beside_raw_discards",
        "overflow_fail_and_join_a_half_with_a_resident_page",
        "overflow_and_fail_from_an_untouched_half",
        "overflow_and_meet_a_seal_by_a_raw_call",
        "overflow_and_shrink_grow_and_protect_by_raw_calls",
        "overflow_and_fork_while_calls_fail",
        "overflow_and_fork_while_raw_calls_fail",
        "overflow_and_grow_back_in_part_by_raw_calls",
        "overflow_and_grow_over_what_another_thread_unmaps",
        "overflow_and_grow_over_what_a_raw_call_has_unmapped",
        pytest.param(STORES, marks=ENDED),
    ],
)
def test_the_job_goes_on(outcome, name):
    done = outcome(name)
    assert (done.returncode, done.stdout) == (0, "passed\n"), done.stderr


# The kernel tells of no unmap that SHM_REMAP makes. Nothing here may fault while the node is away.
LOSES_BOTH_ENDS = r"""
#define _GNU_SOURCE
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/shm.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>
enum { kPage = 4096, kBytes = 1 << 20, kHeap = 64 << 20, kMseal = 462 };
static long raw(long number, long a, long b, long c) {
  asm volatile("syscall" : "+a"(number) : "D"(a), "S"(b), "d"(c) : "rcx", "r11", "memory");
  return number;
}
static volatile int unmapper;
static void* unmap(void* table) {
  char byte = raw(SYS_getpid, 0, 0, 0);
  unmapper = gettid();
  raw(SYS_read, 0, (long)&byte, 1);
  return (void*)raw(SYS_munmap, (long)table, kBytes + kPage, 0);
}
int main(int count, char** words) {
  const int segment = shmget(IPC_PRIVATE, kPage, 0600);
  shmat(segment, 0, 0), shmctl(segment, IPC_RMID, 0);
  char* table = memset(mmap(0, kHeap, 3, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 7, kHeap);
  munmap(table + kBytes + kPage, kHeap - kBytes - kPage);
  mmap(table + kBytes, kPage, PROT_READ, MAP_SHARED | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
  if (raw(kMseal, (long)table + kBytes, kPage, 0) != 0) return 2;
  for (unsigned char is_present = 1; is_present & 1; usleep(1000))
    madvise(table, kBytes, MADV_PAGEOUT), mincore(table + kBytes / 2, kPage, &is_present);
  pthread_t thread;
  for (pthread_create(&thread, 0, unmap, table); !unmapper;) usleep(1000);
  char path[64], place[16] = {};
  sprintf(path, "/proc/self/task/%d/wchan", unmapper);
  dprintf(1, "ready %d\n", getpid());
  while (memcmp(place, "userfaultfd_even", sizeof place) != 0) {
    const long file = raw(SYS_open, (long)path, 0, 0);
    raw(SYS_read, file, (long)place, sizeof place), raw(SYS_close, file, 0, 0);
  }
  raw(SYS_shmat, segment, (long)table, SHM_REMAP);
  raw(SYS_shmat, segment, (long)table + kBytes - kPage, SHM_REMAP);
  raw(SYS_write, 1, (long)"replaced\n", 9);
  void* result;
  pthread_join(thread, &result);
  munmap(mmap(0, kBytes, 3, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), kBytes);
  dprintf(1, "%s\n", result ? "failed" : "unmapped");
  read(0, place, 1);
  if (strcmp(words[1], "in a child") == 0 && fork() != 0) return wait(0) < 0;
  dprintf(1, "it holds %d\n", table[kBytes / 2]);
}
"""


@pytest.mark.skipif(
    tuple(map(int, re.findall(r"\d+", os.uname().release)[:2])) < (6, 12),
    reason="needs Linux 6.12",
)
@pytest.mark.parametrize("when", ["at once", "in a child", "after a restart"])
def test_a_failure_that_loses_both_ends_leaves_no_zeros(start_cluster, work, when):
    """The node looks only after other calls have replaced the first and the last page."""
    build = ["cc", "-O1", "-w", "-pthread", "-Wl,-z,now", "-xc", "-", "-o", work / "ends"]
    run(build, input=LOSES_BOTH_ENDS, check=True)
    cluster = start_cluster(1, memory="16M", disk="none", restart_wait="5m")
    job, _ = start_job(cluster, [work / "ends", when])
    os.kill(daemon := cluster.daemon(0), signal.SIGSTOP)
    try:
        print(file=job.stdin, flush=True)
        assert select.select([job.stdout], [], [], TIMEOUT)[0]
        assert job.stdout.readline() == "replaced\n"
    finally:
        os.kill(daemon, signal.SIGCONT)
    assert job.stdout.readline() == "failed\n"
    if when == "after a restart":
        cluster.kill_daemon(0)
        cluster.restart(0)
    output, errors = job.communicate("\n", TIMEOUT)
    assert (job.returncode, output) == (125, "") and "needs memory where an unmap" in errors
