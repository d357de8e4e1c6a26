"""The kernel clears a thread's id at the top of its stack, and cannot wait for that page."""

import pytest
from pager_kit import run, run_job

SOURCE = """
#include <assert.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
enum { kStacks = 200, kBytes = 1 << 16 };
static void* rest(void* none) { return pause(), none; }
static int is_present(char* page) {
  unsigned char answer;
  return mincore(page, 4096, &answer) == 0 && answer & 1;
}
int main(int count, char** words) {
  char* stacks = mmap(0, kStacks * kBytes, 3, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  pthread_attr_t one, all[kStacks];
  pthread_t thread;
  pthread_attr_init(&one);
  for (int i = 0; i < kStacks; ++i) {
    pthread_attr_t* set = strcmp(words[1], "copied") == 0 ? &one : &all[i];
    pthread_attr_init(set);
    pthread_attr_setstack(set, stacks + i * kBytes, kBytes);
    all[i] = *set;
    if (set == &one) pthread_attr_destroy(set);
  }
  memset(stacks, 1, kStacks * kBytes);
  assert(pthread_create(&thread, &all[0], rest, 0) == 0);
  char* top = stacks + kBytes - 4096;
  for (int more = 20; more > 0; more -= !is_present(stacks), usleep(10000)) {
    madvise(stacks, kBytes, 21);  // MADV_PAGEOUT
    if (!is_present(top)) return puts("its id has left"), 0;
  }
}
"""

LOSES_PIN = pytest.mark.open_bug("copied-attributes-lose-a-pin", "its id has left", race=True)


@pytest.mark.parametrize("attributes", ["own", pytest.param("copied", marks=LOSES_PIN)])
def test_a_running_threads_id_stays(cluster, work, attributes):
    assert run(["cc", "-pthread", "-xc", "-", "-o", work / "job"], input=SOURCE).returncode == 0
    done, _ = run_job(cluster, work, [work / "job", attributes])
    assert (done.returncode, done.stdout) == (0, ""), done.stdout + done.stderr


NEVER_DESTROYS = """
#include <pthread.h>
#include <sys/mman.h>
static void* nothing(void* unused) { return unused; }
int main(void) {
  char* stacks = mmap(0, 4000L << 16, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  for (long i = 0; i < 4000; i++) {
    pthread_attr_t attributes;
    pthread_t thread;
    pthread_attr_init(&attributes);
    pthread_attr_setstack(&attributes, stacks + (i << 16), 1 << 16);
    if (pthread_create(&thread, &attributes, nothing, 0) || pthread_join(thread, 0)) return 2;
  }
}
"""


def test_attributes_that_are_never_destroyed_do_not_pin_every_stack(cluster, work):
    run(["cc", "-pthread", "-xc", "-", "-o", work / "stacks"], input=NEVER_DESTROYS, check=True)
    done, report = run_job(cluster, work, [work / "stacks"])
    assert (done.returncode, done.stderr) == (0, "") and report["evictions"]["dirty"] > 0
