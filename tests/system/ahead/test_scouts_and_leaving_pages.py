"""A library's pages come and go while scouts read them. That is an open bug."""

import shutil
import subprocess
from select import select

import pytest
import test_file_servers as servers
from pager_kit import TIMEOUT
from test_long_reads import beside
from test_missed_bounds import compiled

from pagelend.cluster import wait_for

pytestmark, cluster, mirror = servers.pytestmark, servers.cluster, servers.mirror

# On FUSE, each `open` drops the file's cached pages. The server answers the job, but no scout.
PROBER = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <link.h>
#include <pthread.h>
#include <stdlib.h>
#include <unistd.h>
static void* use_and_drop(void* handle) {
  for (const struct link_map* library = handle;; close(open(library->l_name, 0)))
    *(volatile char*)library->l_addr, *(volatile char*)library->l_ld;
}
int main(int count, char** arguments) {
  enum { kWords = 6 << 20 };
  volatile unsigned long *table = malloc(8 * kWords), key = 1;
  pthread_t thread;
  while (*++arguments) pthread_create(&thread, 0, use_and_drop, dlopen(*arguments, RTLD_NOW));
  for (long i = 0; i < kWords; ++i) table[i] = i * i * 0x9e3779b97f4a7c15;
  for (int i = 0; i < 5000; ++i) table[((key = key * 6364136223846793005 + 1) >> 32) % kWords];
  _exit(0);
}
"""


@pytest.mark.open_bug("scout-waits-for-library", "a scout waits for the server", race=True)
def test_no_scout_waits_for_a_page_that_has_just_left(
    cluster, mirror, built_program, work, monkeypatch
):
    monkeypatch.setenv("PAGELEND_SCOUTS", "always")
    libraries = [work / "mount" / name for name in "abcdefgh"]
    for library in libraries:
        shutil.copy(built_program.parent / "job_plain_calls_library", work / library.name)
    server, _ = mirror(*(f"read-{library.name}" for library in libraries))
    command = cluster.job(0, beside(server, compiled(work, PROBER), *libraries))

    def has_hung():
        return select([server.stdout], [], [], 0)[0]

    for _ in range(15):
        job = subprocess.Popen(command)
        wait_for(lambda: has_hung() or job.poll() is not None, "the job", TIMEOUT)
        if has_hung():
            server.kill()
            job.kill()
            job.wait(TIMEOUT)
            pytest.fail("a scout waits for the server")
        assert job.returncode == 0
