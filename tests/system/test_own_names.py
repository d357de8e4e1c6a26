"""A program may have functions of its own that are named like the C library's."""

import pytest
from pager_kit import run, run_job, was_paged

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


@pytest.mark.xfail(strict=True, reason="the agent's wrapper comes first, and cuts the result")
def test_a_librarys_own_close_gives_its_result(cluster, work):
    library = "long close(long handle) { return handle + 1; }"
    program = 'long close(long); int main() { __builtin_printf("%lx", close(1L << 40)); }'
    build = ["gcc", "-xc", "-", "-xnone", f"-Wl,-rpath,{work}"]
    assert run([*build, "-shared", "-o", work / "libown.so"], input=library).returncode == 0
    assert run([*build, work / "libown.so", "-o", work / "own"], input=program).returncode == 0
    assert run([work / "own"]).stdout == "10000000001"
    assert run_job(cluster, work, [work / "own"])[0].stdout == "10000000001"
