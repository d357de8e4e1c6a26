"""A thread that a debugger steps through the agent's hooks."""

import pytest
from pager_kit import run_briefly
from test_threaded_hooks import build

STEPPED = """
#include <signal.h>
#include <sys/ptrace.h>
static void* rest(void* unused) { for (;;) pause(); }
int main(int count, char** words) {
  int status = 0, child = fork();
  if (child == 0) {
    if (*words[1] == '2') pthread_create(&thread, 0, rest, 0);
    if (mlockall(MCL_CURRENT) || ptrace(PTRACE_TRACEME, 0, 0, 0) || raise(SIGTRAP)) return 1;
    for (long end = time(0) + 5; time(0) < end;) status |= munlockall() || mlockall(MCL_CURRENT);
    _exit(status);
  }
  while (waitpid(child, &status, 0) > 0 && WIFSTOPPED(status))
    ptrace(PTRACE_SINGLESTEP, child, 0, 0);
  return status != 0;
}
"""


@pytest.mark.parametrize("threads", [1, 2])
def test_a_stepped_thread_locks_all_memory(cluster, work, threads):
    status, output = run_briefly(cluster.job(0, [build(work, STEPPED), threads]), 120)
    assert status == 0, output
