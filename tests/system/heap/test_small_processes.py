"""A job whose memory is in many processes, each too small to be attached."""

import os
import subprocess
from pathlib import Path

import pytest
from pager_kit import TIMEOUT, run
from promises.memory import cgroup, own_cgroups

pytestmark = pytest.mark.skipif(
    os.geteuid() != 0 or "memory" not in own_cgroups(), reason="needs root and cgroup v1"
)

POOL = """
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
enum { kCount = 150, kBytes = 2 << 20, kReady = 20, kGo = 21 };
// `malloc` would raise the break too, by up to 1 MiB at random, and so get some attached.
static int hold(void) {
  char* heap = mmap(NULL, kBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  memset(heap, getpid() | 1, kBytes);
  char word;
  if (write(kReady, "", 1) != 1 || read(kGo, &word, 1) != 1) return 1;
  return heap[0] != (char)(getpid() | 1) || memcmp(heap, heap + 1, kBytes - 1) != 0;
}
int main(int count, char** words) {
  if (count == 1) return hold();
  int ready[2], go[2], right = 0, status;
  char word;
  pipe2(ready, O_NONBLOCK), pipe(go), dup2(ready[1], kReady), dup2(go[0], kGo);
  for (int i = 0; i < kCount; ++i) {
    if (fork() == 0) {
      close(go[1]);
      if (strcmp(words[1], "exec") == 0) execl(words[0], words[0], NULL);
      _exit(hold());
    }
    do {
      usleep(50000);
      if (waitpid(-1, NULL, WNOHANG) > 0) return puts("one was killed"), 1;
    } while (read(ready[0], &word, 1) != 1);
  }
  for (int i = 0; i < kCount; ++i) right += write(go[1], "", 1) && wait(&status) && status == 0;
  printf("%d\\n", right);
}
"""

KILLED = pytest.mark.open_bug("small-processes-get-borrower-killed", "the kernel killed")


@pytest.mark.parametrize("way", ["exec", pytest.param("fork", marks=KILLED)])
def test_many_small_processes_may_pass_their_cgroups_limit(start_cluster, work, way):
    assert run(["cc", "-w", "-xc", "-", "-o", work / "pool"], input=POOL).returncode == 0
    cluster = start_cluster(1, memory="256M", disk="none")
    with cgroup(work.name, 256) as prefix:
        command = [*prefix, *cluster.job(0, [work / "pool", way])]
        done = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT)
        counts = Path(f"/sys/fs/cgroup/memory{own_cgroups()['memory']}/{work.name}")
        is_spared = "oom_kill 0" in (counts / "memory.oom_control").read_text()
        assert is_spared or done.returncode != 0, "it passed for a success"
        assert is_spared, "the kernel killed"
    assert (done.returncode, done.stdout) == (0, "150\n"), done.stderr


# It fills a file in memory, and waits until new programs are attached at once.
CROWDS = """
import os, sys
os.posix_fallocate(os.dup2(os.memfd_create("filler"), 50), 0, 100 << 20)
wait = "until grep -q 'Threads:.2' /proc/self/status; do sleep 0.1; done; "
os.execlp("bash", "bash", "-c", wait + sys.argv[1])
"""


@pytest.mark.parametrize(
    "is_root, script",
    [
        (True, "ulimit -n 4; /bin/echo done"),
        (True, "for n in $(seq 20000 -100 12000); do (ulimit -v $n; /bin/true); done; echo done"),
        (False, "ulimit -u 60; seq 40 | xargs -P40 -I{} sleep 3 && echo done"),
    ],
    ids=["descriptors", "addresses", "tasks"],
)
def test_a_crowded_jobs_small_programs_keep_to_their_ulimit(start_cluster, work, is_root, script):
    cluster = start_cluster(1, memory="256M", disk="none")
    # The limit counts all of a user's threads, so no other test may have this user.
    own_user = str(0 if is_root else 1_000_000 + os.getpid())
    user = ["setpriv", "--reuid", own_user, "--regid", own_user, "--clear-groups"]
    job = cluster.job(0, [*user, "/usr/bin/python3", "-c", CROWDS, script])
    with cgroup(work.name, 256) as prefix:
        done = run([*prefix, "prlimit", f"--stack={8 << 20}", *job], cwd="/")
    assert (done.returncode, done.stdout) == (0, "done\n"), done.stderr
