"""What the agent's seccomp filters refuse, and that the programs which inherit them still work."""

import errno
import shutil
import sys

import pytest
from pager_kit import UNPAGED, run, run_job

# Each argument is a step, and each step that makes a call prints its errno.
STEPS = """
#define _GNU_SOURCE
#include <assert.h>
#include <errno.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>
#define STEP(name) if (strcmp(*step, name) == 0)
enum { kPage = 4096, kMiB = 1 << 20, kFlags = MAP_PRIVATE | MAP_ANONYMOUS };
static const int kAdvice[] = {MADV_DONTFORK, MADV_DOFORK, MADV_WIPEONFORK, MADV_KEEPONFORK};
/* The agent's search of a program does not see through this. */
static long raw(volatile long number, void* a, long b, long c, long d, void* e) {
  register long r10 asm("r10") = d, r8 asm("r8") = (long)e, r9 asm("r9") = 0;
  long result = number;
  asm volatile("syscall" : "+a"(result) : "D"(a), "S"(b), "d"(c), "r"(r10), "r"(r8), "r"(r9)
               : "rcx", "r11", "memory");
  return result;
}
static char* filled(long bytes, int flags) {
  return memset(mmap(0, bytes, PROT_READ | PROT_WRITE, kFlags | flags, -1, 0), 7, bytes);
}
static void say(long result) { printf("%ld\\n", result < 0 ? -result : 0); }
static void* rest(void* unused) { return pause(), unused; }
int main(int count, char** step) {
  while (*++step) {
    char* page = filled(2 * kPage, MAP_32BIT);
    STEP("overflow") assert(munmap(filled(32 * kMiB, 0), 32 * kMiB) == 0);
    STEP("thread") assert(pthread_create(&(pthread_t){0}, 0, rest, 0) == 0);
    STEP("child") assert(system("true") == 0);
    STEP("exec") fflush(0), execvp(step[1], step + 1), abort();
    STEP("raw_exec") fflush(0), raw(SYS_execve, step[1], (long)(step + 1), 0, 0, 0), abort();
    for (int i = 0; i < 4; ++i) {
      STEP("advise") say(madvise(page, kPage, kAdvice[i]) ? -errno : 0);
      STEP("raw_advise") say(raw(SYS_madvise, page, kPage, kAdvice[i], 0, 0));
      STEP("x32_advise") say(raw(SYS_madvise | 1 << 30, page, kPage, kAdvice[i], 0, 0));
      STEP("process_advise")
        say(syscall(440, syscall(434, getpid(), 0), &(struct iovec){page, kPage}, 1, kAdvice[i], 0)
            < 0 ? -errno : 0);
      STEP("i386_advise") {
        int result = 219;
        asm volatile("int $0x80" : "+a"(result) : "b"(page), "c"(kPage), "d"(kAdvice[i])
                     : "memory");
        say(result);
      }
      STEP("advise_with_stale_registers") {
        volatile long number = SYS_madvise;
        assert(madvise(page, kPage, MADV_NORMAL) == 0);
        long result = number;
        asm volatile("syscall" : "+a"(result) : "D"(page), "S"(kPage), "d"(kAdvice[i])
                     : "rcx", "r11", "memory");
        say(result);
      }
    }
    STEP("grow") say(mremap(page, 2 * kPage, kMiB, MREMAP_MAYMOVE) == MAP_FAILED ? -errno : 0);
    STEP("raw_grow") say(raw(SYS_mremap, page, 2 * kPage, kMiB, MREMAP_MAYMOVE, 0));
    STEP("raw_grow_far") say(raw(SYS_mremap, page, 2 * kPage, (1L << 32) + kPage, 1, 0));
    STEP("raw_shrink") say(raw(SYS_mremap, page, 2 * kPage, kPage, 0, 0));
    STEP("raw_move") say(raw(SYS_mremap, page, kPage, kPage, 3, filled(kPage, 0)));
    STEP("realloc") {
      char* block = 0;
      for (long bytes = kMiB; bytes <= 4 * kMiB; bytes += kMiB) {
        memset((block = realloc(block, bytes)) + bytes - kMiB, bytes / kMiB, kMiB);
        for (long at = 0; at < bytes; at += 512) assert(block[at] == at / kMiB + 1);
      }
      say(0);
    }
    STEP("measure_stack") {
      pthread_attr_t attributes;
      size_t bytes;
      assert(pthread_getattr_np(pthread_self(), &attributes) == 0);
      assert(pthread_attr_getstacksize(&attributes, &bytes) == 0 && bytes > 0);
      say(0);
    }
  }
}
"""
REFUSED = [errno.EINVAL] * 4
GIVEN = [0] * 4


@pytest.fixture
def build(work):
    def steps(name, compiler="gcc", *options):
        if not shutil.which(compiler):
            pytest.skip(f"needs {compiler}")
        done = run([compiler, "-xc", "-", "-o", work / name, "-pthread", *options], input=STEPS)
        assert done.returncode == 0, done.stderr
        return f"./{name}"

    return steps


@pytest.fixture
def errors_of(start_cluster, work, build):
    cluster = start_cluster(1, memory="16M", disk="none")
    build("steps")

    def run_steps(*command, **options):
        done, report = run_job(cluster, work, command, **options)
        assert done.returncode == 0, done.stderr
        assert report["evictions"]["dirty"] > 0 or "overflow" not in " ".join(command)
        return [int(word) for word in done.stdout.split()]

    return run_steps


@pytest.fixture(params=["root", "ordinary"])
def user(request, ordinary_user, work):
    return {"cwd": work} if request.param == "root" else ordinary_user


def test_only_the_c_library_gives_fork_advice(errors_of, user):
    ways = ["raw_advise", "x32_advise", "process_advise", "advise_with_stale_registers"]
    assert errors_of("./steps", "thread", *ways, "advise", **user) == REFUSED * 4 + GIVEN


def test_nor_does_a_32_bit_call(errors_of, work):
    if run(["./steps", "i386_advise"], cwd=work).stdout.split() != ["0"] * 4:
        pytest.skip("the kernel takes no 32-bit calls")
    assert errors_of("./steps", "overflow", "i386_advise") == REFUSED


def test_a_paged_process_grows_its_mappings_only_through_the_c_library(errors_of, user):
    steps = ["raw_grow", "overflow", "raw_grow", "raw_grow_far", "raw_shrink", "raw_move", "grow"]
    assert errors_of("./steps", *steps, **user) == [0, errno.ENOMEM, errno.ENOMEM, 0, 0, 0]


def test_a_static_child_of_a_script_is_refused_nothing(errors_of, build, user):
    script = f"./steps overflow; {build('static', 'gcc', *UNPAGED)} grow advise; true"
    assert errors_of("sh", "-c", script, **user) == [0, *GIVEN]


@pytest.mark.parametrize("first", ["child", "thread"])
def test_a_driver_passes_no_filter_against_growth_on(errors_of, build, first):
    """Its last child has lost the agent, and calls the C library's mremap."""
    static = build("static", "gcc", *UNPAGED)
    steps = [first, "overflow", "exec", static, "grow", "raw_exec", "./steps", "grow"]
    assert errors_of("./steps", *steps) == [0, 0]


# Each holds twice the node's memory before it starts its first child.
SCRIPTS = {
    "python": [
        sys.executable,
        "-c",
        "import os, sys; table = b'.' * (32 << 20); del table; os.system(sys.argv[1])",
    ],
    "perl": ["perl", "-e", "$table .= '.' x 4096 for 1 .. 8192; undef $table; system $ARGV[0]"],
}


@pytest.mark.parametrize("language", SCRIPTS)
def test_nor_does_a_script_that_overflows_first(errors_of, build, language):
    """With the filter, the child's realloc would copy the whole block for each page."""
    child = f"{build('static', 'gcc', *UNPAGED)} grow # after an overflow"
    assert errors_of(*SCRIPTS[language], child) == [0]


@pytest.mark.parametrize("compiler", ["gcc", "musl-gcc"])
def test_a_child_without_the_agent_lives_with_that_filter(errors_of, build, compiler):
    child = build("child", compiler, *UNPAGED)
    steps = ["overflow", "exec", child, "grow", "realloc", "measure_stack"]
    assert errors_of("./steps", *steps) == [errno.ENOMEM, 0, 0]


@pytest.mark.parametrize(
    "how", [("gcc", "-static"), ("musl-gcc", "-static"), ("musl-gcc",)], ids="".join
)
def test_a_static_child_passes_it(errors_of, build, how):
    steps = ["overflow", "exec", build("child", *how), "grow", "realloc", "measure_stack"]
    assert errors_of("./steps", *steps) == [0, 0, 0]


def test_a_child_with_the_agent_passes_it_even_if_it_is_not_paged(errors_of, build):
    sanitized = build("sanitized", "gcc", "-fsanitize=leak")
    steps = ["overflow", "exec", "./steps", "grow", "exec", sanitized, "raw_grow", "grow"]
    steps += ["raw_advise", "advise", "exec", "true"]
    assert errors_of("./steps", *steps) == [0, errno.ENOMEM, 0, *REFUSED, *GIVEN]


def test_a_chain_of_programs_gets_each_filter_once(errors_of):
    count = "print(open('/proc/self/status').read().split('Seccomp_filters:')[1].split()[0])"
    before = int(run([sys.executable, "-c", count]).stdout)
    chain = ["./steps", "overflow", "exec"] * 3
    assert errors_of(*chain, sys.executable, "-c", count) == [before + 3]
