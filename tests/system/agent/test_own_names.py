"""A program may have functions of its own that are named like the C library's."""

import pytest
from pager_kit import run, run_job, was_paged

from harness.containers import TOOLS

EMULATOR = """
#include <stdio.h>
#include <stdlib.h>
int unshare(int flags);
static int calls;
void syscall(void) { ++calls; }
void memchr(void) { ++calls; }
void memrchr(void) { ++calls; }
void strpbrk(void) { ++calls; }
int main() {
  volatile char* heap = malloc(32 << 20);
  for (int at = 0; at < 64 << 20; at += 4096) ++heap[at % (32 << 20)];
  FILE* stream = fopen("/dev/stdout", "wc");
  fprintf(stream, "%d %d\\n", unshare(0), calls);
}
"""


def test_the_agent_calls_none_of_them(cluster, work):
    assert run(["gcc", "-w", "-xc", "-", "-o", work / "own"], input=EMULATOR).returncode == 0
    assert run([work / "own"]).stdout == "0 0\n"
    done, report = run_job(cluster, work, ["timeout", "60", work / "own"])
    assert (done.returncode, done.stdout, done.stderr) == (0, "0 0\n", "")
    assert was_paged(report)


def compile_with(work, library, program, *, both=(), shared=(), linked=(), compiler="gcc"):
    """Builds `own`, which has libown.so beside it, and gives what that prints without a job."""
    build = [compiler, "-w", "-fno-builtin", "-xc", "-", "-xnone", "-Wl,-rpath,$ORIGIN", *both]
    made = run([*build, "-shared", "-fPIC", *shared, "-o", work / "libown.so"], input=library)
    assert made.returncode == 0, made.stderr
    made = run([*build, f"-L{work}", "-lown", *linked, "-o", work / "own"], input=program)
    assert made.returncode == 0, made.stderr
    return run([work / "own"]).stdout


# Whole words, floating point, the stack, a pointer, and the library's own call.
LIBRARY = """
long close(long handle) { return handle + 1; }
double open(double a, long b) { return a * b; }
long clone(long a, long b, long c, long d, long e, long f, long g, long h) { return a + h; }
long write(long a, long b, long c, long d) { return close(a + d); }
"""
PROGRAM = """
long close(long), clone(long, long, long, long, long, long, long, long);
long write(long, long, long, long);
double open(double, long);
long (*const volatile pointer)(long) = close;
int main() {
  printf("%lx %lx %.1f ", close(1L << 40), pointer(1L << 41), open(0.5, 3));
  printf("%lx %lx", clone(1, 2, 3, 4, 5, 6, 7, 1L << 42), write(1L << 43, 0, 0, 1));
}
"""
RESULTS = "10000000001 20000000001 1.5 40000000001 80000000002"


@pytest.mark.parametrize(
    "options",
    [
        {"both": ["-Wl,-z,lazy"]},
        {"both": ["-Wl,-z,now", "-fno-plt"]},
        {"linked": ["-no-pie", "-fno-pie"]},
        {"shared": ["-Wl,--default-symver"]},
        {"compiler": "musl-gcc"},
    ],
    ids=["lazy", "bound", "fixed", "versioned", "musl"],
)
def test_a_librarys_own_functions_get_their_arguments_and_give_their_results(
    cluster, work, options
):
    assert compile_with(work, LIBRARY, PROGRAM, **options) == RESULTS
    done, _ = run_job(cluster, work, ["env", work / "own"])
    assert (done.returncode, done.stdout) == (0, RESULTS), done.stderr


@pytest.mark.parametrize("way", ["-fPIC", "-fPIE"])
def test_a_librarys_own_variable_keeps_its_value(cluster, work, way):
    """The second program has a copy of it."""
    library = "double signal[64] = {1.5}; void add(void) { signal[1] += signal[0]; }"
    program = 'extern double signal[64]; int main() { add(); printf("%.1f", signal[1]); }'
    assert compile_with(work, library, program, linked=[way]) == "1.5"
    done, _ = run_job(cluster, work, [work / "own"])
    assert (done.returncode, done.stdout, done.stderr) == (0, "1.5", "")


def test_a_plugins_function_with_a_version_of_its_own_is_called(cluster, work):
    library = "long close(long a) { return a + 1; } long run(void) { return close(1L << 40); }"
    program = """
void *dlopen(const char*, int), *dlsym(void*, const char*);
int main() { printf("%lx", ((long (*)(void))dlsym(dlopen("libown.so", 2), "run"))()); }"""
    options = {"shared": ["-Wl,--default-symver"], "both": ["-Wl,--as-needed"]}
    assert compile_with(work, library, program, **options) == "10000000001"
    assert run_job(cluster, work, [work / "own"])[0].stdout == "10000000001"


PROFILER = """
void* dlsym(void*, const char*);
int opens;
int open(const char* path, int flags) {
  ++opens;
  return ((int (*)(const char*, int))dlsym((void*)-1, "open"))(path, flags);
}
"""
PROFILED = """
extern int opens;
int main() {
  char link[32], target[64] = "";
  sprintf(link, "/proc/self/fd/%d", open("/proc/self/clear_refs", 1));
  readlink(link, target, sizeof target - 1);
  printf("%d %d", opens, strcmp(target, "/dev/null") == 0);
}
"""


def test_the_agent_sees_the_calls_that_a_linked_library_passes_on(cluster, work):
    """Its hook leads that file to /dev/null."""
    assert compile_with(work, PROFILER, PROFILED) == "1 0"
    done, _ = run_job(cluster, work, [work / "own"])
    assert (done.returncode, done.stdout, done.stderr) == (0, "1 1", "")


def test_a_hook_calls_no_wrapper_from_inside_another(cluster, work):
    library = """
void* dlsym(void*, const char*);
int calls;
int fileno(void* stream) { return ++calls; }
void* fopen(char* path, char* mode) {
  return ((void* (*)(char*, char*))dlsym((void*)-1, "fopen"))(path, mode);
}"""
    program = 'extern int calls; int main() { fopen("/dev/null", "r"); printf("%d", calls); }'
    assert compile_with(work, library, program) == "0"
    assert run_job(cluster, work, [work / "own"])[0].stdout == "0"


def test_a_preloaded_wrapper_finds_the_c_librarys_function_by_its_version(cluster, work):
    library = """
void* dlvsym(void*, const char*, const char*);
long write(int fd, char* data, long bytes) {
  return ((long (*)(int, char*, long))dlvsym(0, "write", "GLIBC_2.2.5"))(fd, "wrapped", 7);
}"""
    compile_with(work, library, "int main() {}")
    build = ["gcc", "-w", "-xc", "-", "-o", work / "writer"]
    assert run(build, input='int main() { write(1, "", 0); }').returncode == 0
    command = ["env", f"LD_PRELOAD={work}/libown.so", work / "writer"]
    assert run(command).stdout == "wrapped"
    assert run_job(cluster, work, command)[0].stdout == "wrapped"


@pytest.mark.parametrize("glibc", ["2.17", "2.28"])
def test_they_do_both_with_an_old_c_library(cluster, work, glibc):
    """Its libpthread has some of the functions too."""
    root = TOOLS / f"glibc-{glibc}/x86_64-conda-linux-gnu/sysroot"
    if not root.exists():
        pytest.skip("the old C libraries are not installed")
    folder = root / "lib64"
    both = [f"--sysroot={root}", f"-B{root}/usr/lib64", f"-L{folder}", "-Wl,--disable-new-dtags"]
    linked = [f"-Wl,-rpath,{folder},-I{folder}/ld-linux-x86-64.so.2,--no-as-needed", "-lpthread"]
    for library, program, expected in ((LIBRARY, PROGRAM, RESULTS), (PROFILER, PROFILED, "1 1")):
        compile_with(work, library, program, both=both, linked=[*linked, "-ldl"])
        done, _ = run_job(cluster, work, [work / "own"])
        assert (done.returncode, done.stdout, done.stderr) == (0, expected, "")


RESOLVER = """
#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>
static int one(void) { return 1; }
static void* pick(void) {
  static pthread_mutex_t mutex;
  char letter;
  const int file = open("/proc/cpuinfo", O_RDONLY);
  if (pthread_mutex_lock(&mutex) != 0 || pthread_mutex_unlock(&mutex) != 0) return 0;
  return read(file, &letter, 1) == 1 && close(file) == 0 ? one : 0;
}
int kernel(void) __attribute__((ifunc("pick")));
int work(void) { return kernel(); }
"""


def test_a_librarys_resolver_calls_a_function_that_has_a_hook(cluster, work):
    program = 'int main() { printf("%d", work()); }'
    assert compile_with(work, RESOLVER, program, shared=["-Wl,-z,now", "-fno-plt"]) == "1"
    done, _ = run_job(cluster, work, ["prlimit", "--core=0", work / "own"])
    assert (done.returncode, done.stdout, done.stderr) == (0, "1", "")
