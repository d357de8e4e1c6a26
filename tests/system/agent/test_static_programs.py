"""Static programs, and those with musl, get the agent as they are executed."""

import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from heap_job import heap_job
from pager_kit import MIB, TIMEOUT, run, run_job, was_paged

HOLDER = Path(__file__).parents[2] / "jobs/static_holder"
NODE_MIB = 16
COMPILERS = {
    "C++": ["g++", "-static", "-xc++"],
    "pie": ["gcc", "-static-pie", "-s", "-xc"],
    "one segment": ["gcc", "-static", "-Wl,-z,noseparate-code", "-xc"],
    "musl": ["musl-gcc", "-static", "-xc"],
    "dynamic musl": ["musl-gcc", "-xc"],
}
# Each row of its table is 16 KB.
AWK = """busybox awk -v rows=4096 '
function row(n) { return n ":" substr(noise, n + 1, 16384) }
function check(n) { for (n = 0; n < rows; n++) if (all[n] != row(n)) exit 1; print "right" }
BEGIN { while (length(noise) < 24000) noise = noise sprintf("%c", 33 + int(rand() * 90)) }
BEGIN { for (n = 0; n < rows; n++) all[n] = row(n); print "ready 0"; fflush() }
{ check(); fflush() }
END { check() }' | busybox cat"""

CORNERS = r"""
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>
#define EXPECT(fact) if (!(fact)) printf("not so: %s\n", #fact), exit(1)
enum { kBytes = 48 << 20 };
static char array[ARRAY], *heap, **words;
static pthread_mutex_t* mutex;
static pthread_barrier_t both;
static void overflow(void) { memset(heap = malloc(kBytes), 7, kBytes); }
static int check(void* unused) {
  for (long at = 0; at < kBytes; at += 512) EXPECT(heap[at] == 7);
  return 0;
}
static void evict(void* address) {
  for (unsigned char is_there = 1, *page = (void*)((long)address & -8192L); is_there & 1;) {
    check(0), madvise(page, 8192, MADV_PAGEOUT);
    mincore((void*)((long)address & -4096L), 1, &is_there);
  }
}
static void make_mutex(int is_robust, int protocol) {
  pthread_mutexattr_t kind;
  pthread_mutexattr_init(&kind), pthread_mutexattr_setprotocol(&kind, protocol);
  pthread_mutexattr_setrobust(&kind, is_robust);
  overflow(), mutex = malloc(1 << 20), mutex += 4096, pthread_mutex_init(mutex, &kind);
}
static void* die_as_owner(void* unused) { return pthread_mutex_lock(mutex), evict(mutex), NULL; }
static void* die_beside_waiter(void* unused) {
  return pthread_mutex_lock(mutex), pthread_barrier_wait(&both), check(0), NULL;
}
static void robust_mutex(void) {
  pthread_t thread;
  for (int protocol = PTHREAD_PRIO_NONE; protocol <= PTHREAD_PRIO_INHERIT; ++protocol) {
    make_mutex(1, protocol), pthread_create(&thread, 0, die_as_owner, 0);
    EXPECT(!pthread_join(thread, 0) && pthread_mutex_trylock(mutex) == EOWNERDEAD);
    evict(mutex), make_mutex(1, protocol), pthread_barrier_init(&both, 0, 2);
    pthread_create(&thread, 0, die_beside_waiter, 0), pthread_barrier_wait(&both);
    EXPECT(pthread_mutex_lock(mutex) == EOWNERDEAD);
  }
}
static void* contend(void* count) {
  for (int left = 3000; left--;) {
    EXPECT(!pthread_mutex_lock(mutex));
    ++*(long*)count, madvise((void*)((long)mutex & -8192L), 8192, MADV_PAGEOUT);
    EXPECT(!pthread_mutex_unlock(mutex));
  }
  return NULL;
}
static void inheriting_mutex(void) {
  pthread_t threads[4];
  long count = 0;
  make_mutex(0, PTHREAD_PRIO_INHERIT);
  for (int i = 0; i < 4; ++i) pthread_create(threads + i, 0, contend, &count);
  for (int i = 0; i < 4; ++i) pthread_join(threads[i], 0);
  EXPECT(count == 12000 && !check(0));
}
static void* meet(void* unused) { return pthread_barrier_wait(&both), NULL; }
static void detached_threads(void) {
  overflow(), pthread_barrier_init(&both, 0, 2);
  for (pthread_t thread, left = 0; (long)left < 200; left = (pthread_t)((long)left + 1))
    pthread_create(&thread, 0, meet, 0), pthread_detach(thread), meet(0);
  check(0);
}
static void* join_first(void* first) { EXPECT(!pthread_join((pthread_t)first, 0)); exit(check(0)); }
static void first_thread_ends_first(void) {
  pthread_t thread;
  overflow(), pthread_create(&thread, 0, join_first, (void*)pthread_self()), pthread_exit(0);
}
static void* wait_for_ever(void* unused) { return meet(0), pause(), NULL; }
static void cancelling(void) {
  pthread_t thread;
  void* result = 0;
  overflow(), pthread_barrier_init(&both, 0, 2), pthread_create(&thread, 0, wait_for_ever, 0);
  meet(0), check(0), pthread_cancel(thread), pthread_join(thread, &result);
  EXPECT(result == PTHREAD_CANCELED);
}
static int check_on_stack(void* stack) {
  EXPECT((unsigned long)((char*)&stack - (char*)stack) < 1 << 20);
  return check(0);
}
static void child_with_own_stack(void) {
  int status = 1;
  char* stack = malloc(1 << 20);
  overflow(), clone(check_on_stack, stack + (1 << 20), SIGCHLD, stack);
  EXPECT(wait(&status) > 0 && status == 0);
}
static void many_children(void) {
  char* again[] = {words[0], "nothing", 0};
  overflow();
  for (int left = 80, status, child; left--;) {
    const int error = posix_spawn(&child, left % 2 ? words[0] : "none", 0, 0, again, environ);
    EXPECT(left % 2 ? wait(&status) == child && status == 0 : error == ENOENT);
  }
  EXPECT(waitpid(-1, 0, __WALL) == -1 && !check(0));
}
static void static_array(void) {
  for (long at = 0; at < ARRAY; at += 512) ((volatile char*)array)[at] = 7;
  heap = array, check(0);
}
static void mapped_index(void) {
  heap = mmap(0, kBytes, PROT_READ, MAP_PRIVATE, open("index", O_RDONLY), 0), check(0), check(0);
}
static void nothing(void) {}
static void reading(void) {
  heap = mmap(0, kBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  memset(heap, 7, kBytes), check(0), check(0), check(0);
}
static void by_descriptor(void) {
  fexecve(open(words[0], O_PATH | O_CLOEXEC), (char*[]){words[0], "reading", 0}, environ), exit(1);
}
static void stopped_groups(void) {
  for (int left = 100, status, child; left--;) {
    if (!(child = fork())) execl(words[0], words[0], "nothing", NULL);
    for (setpgid(child, child);; kill(-child, SIGCONT)) {
      usleep(50 + rand() % 600), kill(-child, SIGSTOP);
      EXPECT(waitpid(child, &status, WUNTRACED) == child);
      if (!WIFSTOPPED(status)) break;
    }
    EXPECT(status == 0);
  }
  reading();
}
static void beside_thread(void) {
  pthread_t thread;
  pthread_barrier_init(&both, 0, 2), pthread_create(&thread, 0, meet, 0);
  memset(malloc(4 << 20), 7, 4 << 20), meet(0), pthread_join(thread, 0);
}
static void* evict_own_record(void* unused) { return check(0), check(0), NULL; }
static void own_stack_in_place_of_one(void) {
  pthread_t thread;
  pthread_attr_t kind;
  const int flags = MAP_PRIVATE | MAP_ANONYMOUS, access = PROT_READ | PROT_WRITE;
  char* stack = mmap(0, 1 << 20, access, flags | MAP_STACK, -1, 0);
  overflow(), mmap(stack, 1 << 20, access, flags | MAP_FIXED, -1, 0);
  pthread_attr_init(&kind), pthread_attr_setstack(&kind, stack, 1 << 20);
  EXPECT(!pthread_create(&thread, &kind, evict_own_record, 0) && !pthread_join(thread, 0));
}
static void on_trap(int unused) { _exit(7); }
static void trapping_filter(void) {
  // Loads the call's number, and traps if that is chroot's.
  long code[] = {0x20, 0x01000015 | (long)SYS_chroot << 32, 6 | 3L << 48, 6 | 0x7fffL << 48};
  signal(SIGSYS, on_trap), prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  prctl(PR_SET_SECCOMP, 2, (long[]){4, (long)code}), syscall(SYS_chroot, "/");
}
static void describe(void) {
  char path[256] = "";
  sigset_t waiting, blocked;
  readlink("/proc/self/exe", path, 255), sigpending(&waiting), sigprocmask(0, 0, &blocked);
  printf("%s %s %lx %lx %d %d\n", words[0], path, *(long*)&waiting, *(long*)&blocked, dup(0),
         waitpid(-1, 0, __WALL | WNOHANG));
  fflush(0), words[2] ? raise(atoi(words[2])) : 0, exit(7);
}
int main(int count, char** arguments) {
  words = arguments;
#define CASE(name) if (!strcmp(words[1], #name)) name();
  CASE(robust_mutex) CASE(inheriting_mutex) CASE(detached_threads) CASE(first_thread_ends_first)
  CASE(cancelling) CASE(child_with_own_stack) CASE(many_children) CASE(static_array)
  CASE(mapped_index) CASE(nothing) CASE(describe) CASE(reading)
  CASE(by_descriptor) CASE(stopped_groups) CASE(trapping_filter) CASE(beside_thread)
  CASE(own_stack_in_place_of_one)
}
"""
CASES = """robust_mutex inheriting_mutex detached_threads first_thread_ends_first cancelling
    child_with_own_stack many_children static_array by_descriptor
    stopped_groups own_stack_in_place_of_one""".split()


def holder(work, kind):
    program = work / kind.replace(" ", "_")
    if kind == "Go":
        places = {"GOCACHE": work / "cache", "GOPATH": work / "go", "CGO_ENABLED": "0"}
        command = ["go", "build", "-o", program, f"{HOLDER}.go"]
        run(command, env={**os.environ, **places}, check=True)
    else:
        run([*COMPILERS[kind], "-O2", f"{HOLDER}.c", "-o", program], check=True)
    return program


def corners(work, kind="pie", array_bytes=1):
    options = ["-D_GNU_SOURCE", f"-DARRAY={array_bytes}", "-w", "-o", work / "corners"]
    run([*COMPILERS[kind], "-", *options], input=CORNERS, check=True)
    return work / "corners"


@pytest.mark.parametrize("kind", [*COMPILERS, "Go", "busybox"])
def test_four_times_the_node_outlasts_a_lender_and_a_daemon(
    start_cluster, work, ordinary_user, monkeypatch, kind
):
    monkeypatch.setenv("PAGELEND_LANES", "8")
    options = {"disk": "none", "net_delay": 0, "always_borrow": True, "restart_wait": "5m"}
    cluster = start_cluster(6, memory=f"{NODE_MIB}M", **options)
    command = ["busybox", "sh", "-c", AWK]
    if kind != "busybox":
        command = [holder(work, kind), 4 * NODE_MIB, holder(work, "musl"), 2 * NODE_MIB]
    how = {"stderr": subprocess.PIPE, **ordinary_user}
    with heap_job(cluster.job(0, command, work / "report"), **how) as job:
        job.check()
        cluster.kill(max(cluster.nodes()[1:], key=lambda node: node["hosted_bytes"])["id"])
        job.check()
        cluster.kill_daemon(0)
        cluster.restart(0)
        job.check()
        output, errors = job.process.communicate(timeout=TIMEOUT)
    report = json.loads((work / "report").read_text())
    assert (job.process.returncode, errors) == (0, "")
    assert report["notes"] == ["the node's daemon was replaced while it ran"]
    assert output.split().count("right") == (1 if kind == "busybox" else 2)
    assert was_paged(report) and report["peak_resident_bytes"] <= NODE_MIB * MIB
    assert report["peak_unpaged_bytes"] < 8 * MIB
    # The break is not in the arena.
    assert kind == "busybox" or report["by_shards"] > 0


@pytest.mark.parametrize("kind", ["pie", "musl"])
@pytest.mark.parametrize("case", CASES)
def test_a_corner(start_cluster, work, ordinary_user, kind, case):
    cluster = start_cluster(1, memory="16M", disk="none")
    program = corners(work, kind, 48 * MIB if case == "static_array" else 1)
    done, report = run_job(cluster, work, [program, case], **ordinary_user)
    assert (done.returncode, done.stdout, done.stderr) == (0, "", "")
    assert report["evictions"]["dirty"] > 2000 and report["peak_unpaged_bytes"] < 8 * MIB


def test_one_that_fits_is_not_paged_for_a_thread(start_cluster, work):
    done, report = run_job(start_cluster(1, memory="64M"), work, [corners(work), "beside_thread"])
    assert (done.returncode, report["processes"], report["faults"]["local"]) == (0, 1, 0)


# Its waits end at once, so many a signal comes just before the `syscall`.
CANCELLED = """
#include <pthread.h>
#include <semaphore.h>
#include <unistd.h>
#include <atomic>
std::atomic<int> begun, ended;
struct Counted { Counted() { ++begun; } ~Counted() { ++ended; } };
void* wait(void*) {
  const Counted counted;
  const timespec past{1, 0};
  sem_t never;
  for (sem_init(&never, 0, 0);;) sem_timedwait(&never, &past);
}
int main() {
  for (pthread_t thread; begun < 2000 && begun == ended; pthread_join(thread, 0)) {
    for (pthread_create(&thread, 0, wait, 0); begun == ended;) usleep(20);
    pthread_cancel(thread);
  }
  return begun != ended;
}
"""


# Most signals come during a hook. The others meet the stub of a call that has none.
CANCELLED_ANYWHERE = """
#include <pthread.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <atomic>
std::atomic<int> begun, ended;
struct Counted { ~Counted() { ++ended; } };
extern "C" long call(long, long, long, long) noexcept(false) asm("syscall");
[[gnu::noipa]] void repeat(long number) {
  pthread_setcanceltype(PTHREAD_CANCEL_ASYNCHRONOUS, 0);
  for (++begun;;) call(number, 0, 0, MADV_NORMAL);
}
void* work(void* number) {
  const Counted counted;
  return repeat((long)number), nullptr;
}
int main() {
  const long numbers[] = {SYS_madvise, SYS_getppid};
  for (pthread_t thread; begun < 400 && begun == ended; pthread_join(thread, 0)) {
    for (pthread_create(&thread, 0, work, (void*)numbers[begun % 2]); begun == ended;) usleep(20);
    pthread_cancel(thread);
  }
  return begun != ended;
}
"""


@pytest.mark.parametrize("source", [CANCELLED, CANCELLED_ANYWHERE], ids=["waiting", "anywhere"])
def test_a_cancelled_thread_runs_its_destructors(cluster, work, source):
    run([*COMPILERS["C++"], "-O1", "-", "-o", work / "job"], input=source, check=True)
    done, report = run_job(cluster, work, [work / "job"])
    assert (done.returncode, done.stderr, report["processes"]) == (0, "", 1)


# Each copy of another program's code lies where control could seem to get.
WITH_DATA = r"""
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#define DATA(name) ".rept 400; nop; .endr;" #name ": mov $11, %eax; syscall; ret;"
extern const char apart[], behind[], skipped[], passed[];
asm(".text; ret;" DATA(apart));
asm(".text; fail: .cfi_startproc; call abort; .cfi_endproc;" DATA(behind));
int main(void) {
  asm volatile("jmp 1f;" DATA(skipped) "1:");
  asm volatile("sub $128, %rsp; call 1f;" DATA(passed) "1: pop %r11; add $128, %rsp");
  const char* all[] = {apart, behind, skipped, passed};
  for (int i = 0; i < 4; ++i) printf("%d", !memcmp(all[i], "\xb8\x0b\0\0\0\x0f\x05", 7));
  // Only a hook puts it into the arena.
  const void* large = mmap(0, 1 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  printf(" %lx", (long)large >> 44);
}
"""


@pytest.mark.parametrize("kind", ["pie", "one segment", "musl"])
@pytest.mark.parametrize("options", [[], ["-s"]], ids=["with symbols", "stripped"])
def test_data_that_looks_like_a_call_is_not_changed(cluster, work, kind, options):
    run([*COMPILERS[kind], *options, "-", "-o", work / "job"], input=WITH_DATA, check=True)
    done, _ = run_job(cluster, work, [work / "job"])
    assert (done.returncode, done.stdout, done.stderr) == (0, "1111 4", "")


def test_one_whose_calls_may_all_be_data_is_named(cluster, work):
    bare = ["-s", "-fno-asynchronous-unwind-tables", "-", "-o", work / "job"]
    run([*COMPILERS["musl"], *bare], input=WITH_DATA, check=True)
    done, report = run_job(cluster, work, [work / "job"])
    assert (done.returncode, done.stdout) == (0, "1111 7")
    assert "no table for unwinding shows to be code" in report["notes"][0]


# It forks only in one case of a switch.
BEHIND_A_SWITCH = r"""
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
int main(int count, char** words) {
  switch (count) {
    case 2: return fork();
    case 3: return dup(1);
    case 4: return puts(*words);
    case 5: return getpid();
    case 6: return sleep(1);
  }
  const void* large = mmap(0, 1 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  printf("%lx", (long)large >> 44);
}
"""
MUSL = "/usr/lib/x86_64-linux-musl"
MUSL_PIE = (
    f"gcc -I/usr/include/x86_64-linux-musl -static-pie -nostdlib {MUSL}/rcrt1.o {MUSL}/crti.o"
)
# As Rust has its calls.
THROUGH_SLOTS = "-fPIC -fno-plt -Wa,-mrelax-relocations=no"


@pytest.mark.parametrize(
    "build",
    [
        "musl-gcc -static job.c",
        f"musl-gcc -static {THROUGH_SLOTS} job.c",
        f"{MUSL_PIE} {THROUGH_SLOTS} job.c {MUSL}/libc.a {MUSL}/crtn.o",
    ],
    ids=["direct", "slots", "pie"],
)
def test_a_stripped_one_with_musl_is_entered(cluster, work, build):
    (work / "job.c").write_text(BEHIND_A_SWITCH)
    run([*build.split(), "-O2", "-s", "-o", "job"], cwd=work, check=True)
    done, _ = run_job(cluster, work, [work / "job"])
    assert (done.returncode, done.stdout, done.stderr) == (0, "4", "")


def test_so_is_a_stripped_pie_with_go(cluster, work):
    options = ["-buildmode=pie", "-ldflags=-s -linkmode=external -extldflags=-static-pie"]
    source = "package main; var heap = make([]byte, 64<<20); func main() { print(len(heap)) }"
    (work / "job.go").write_text(source)
    places = {"GOCACHE": work / "cache", "GOPATH": work / "go", "CGO_ENABLED": "1"}
    run(["go", "build", *options, "job.go"], env={**os.environ, **places}, cwd=work, check=True)
    done, report = run_job(cluster, work, [work / "job"])
    assert (done.returncode, done.stderr, report["processes"]) == (0, str(64 * MIB), 1)


def test_its_own_filter_can_trap_a_hooked_call(cluster, work):
    done, _ = run_job(cluster, work, [corners(work), "trapping_filter"])
    assert (done.returncode, done.stderr) == (7, "")


def test_a_mapped_index_is_paged(cluster, work):
    (work / "index").write_bytes(b"\7" * 48 * MIB)
    cluster.indexes = [work / "index"]
    done, report = run_job(cluster, work, [corners(work), "mapped_index"])
    assert (done.returncode, done.stdout, done.stderr) == (0, "", "")
    assert was_paged(report) and report["peak_unpaged_bytes"] < 8 * MIB


def test_it_gets_scouts(start_cluster, work, monkeypatch):
    """Its own `syscall` instruction for mmap is hooked too."""
    monkeypatch.setenv("PAGELEND_SCOUTS", "always")
    source = Path(__file__).parents[1] / "ahead_job.cc"
    build = ["g++", "-std=c++20", "-O2", "-static", "-DRAW_CALLS", source, "-o", work / "job"]
    run(build, check=True)
    command = [work / "job", "independent", 48, 30_000, 2]
    done, report = run_job(start_cluster(4, memory="32M", disk="none"), work, command)
    assert (done.returncode, done.stdout) == (0, run(command, cwd=work).stdout)
    assert report["run_ahead"]["prefetched"] > 0


@pytest.mark.parametrize("kind", ["pie", "dynamic musl"])
@pytest.mark.parametrize("start", [[], ["env"], ["env", "--block-signal=CHLD,USR1"]], ids=str)
def test_it_starts_and_ends_as_in_a_plain_run(cluster, work, ordinary_user, kind, start):
    command = [*start, f"./{corners(work, kind).name}", "describe"]
    plain = run(command, **ordinary_user)
    done, report = run_job(cluster, work, command, **ordinary_user)
    assert (done.returncode, done.stdout, done.stderr) == (7, plain.stdout, "")
    assert report["processes"] == 0, "it is too small to be attached"
    done, _ = run_job(cluster, work, [*command, int(signal.SIGTERM)], **ordinary_user)
    assert done.returncode == -signal.SIGTERM


FAILS_TO_START = """
import errno, os, sys
try: os.execv(sys.argv[1], ["corners", "x" * (1 << 20)])
except OSError as error: print(errno.errorcode[error.errno])
try: os.waitpid(-1, 0x40000000)
except ChildProcessError: print(open("/proc/self/status").read().count("TracerPid:\\t0\\n"))
"""


def test_an_exec_that_fails_leaves_no_tracer(cluster, work):
    done, _ = run_job(cluster, work, [sys.executable, "-c", FAILS_TO_START, corners(work)])
    assert (done.returncode, done.stdout, done.stderr) == (0, "E2BIG\n1\n", "")


@pytest.mark.parametrize("kind", ["pie", "dynamic musl"])
def test_one_that_cannot_be_traced_is_refused_or_named(cluster, work, kind):
    command, strace = [corners(work, kind), "nothing"], ["strace", "-f", "-o", "/dev/null"]
    done, _ = run_job(cluster, work, command, prefix=strace)
    assert done.returncode == 126 and "ptrace is forbidden or in use" in done.stderr
    done, report = run_job(cluster, work, [*strace, *command])
    assert done.returncode == 0 and done.stderr.count("outside the node's memory limit") == 1
    assert "ptrace is forbidden or in use" in report["notes"][0]


def test_so_is_one_without_sections(cluster, work):
    with open(program := corners(work), "r+b") as file:
        os.pwrite(file.fileno(), bytes(4), 60)
    done, _ = run_job(cluster, work, [program, "nothing"])
    assert done.returncode == 126 and "packed or without sections" in done.stderr
