"""Reads that no search of a program's code finds, and that only the kernel's count shows."""

import sys

import pytest
import test_unchecked_reads as unchecked
from pager_kit import TIMEOUT, run, start_job
from reads_kit import damage, overwrite
from test_missed_bounds import compiled
from test_unchecked_reads import PLACE
from test_unseen_reads import PREAD, RIGHT, WRAPPER, library

pytestmark, cluster, index = unchecked.pytestmark, unchecked.cluster, unchecked.index

READER = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
typedef long Call(long, void*, long, long, long);
Call by_number, own_pread;
asm("by_number: mov %rcx, %r10; mov %r8, %rax; syscall; ret");
unsigned char room[9];
long fd, at = 5 << 20;
Call* generated(void) {
  static const char code[] = "\x49\x89\xca\xb8\x11\0\0\0\x0f\x05\xc3";
  return memcpy(mmap(0, 99, 7, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), code, sizeof code);
}
void* read_it(void* none) { by_number(fd, room, 9, at, 17); }
void* idle(void* none) { pause(); }
int main(int count, char** words) {
  pthread_t thread;
  OPEN;
  printf("ready %d\n", getpid()), fflush(stdout), getchar();
  READ;
  for (int i = 0; i < 9; ++i) printf("%02x", room[i]);
}
"""
OPEN = "fd = open(words[1], 0)"
THREADED = f"pthread_create(&thread, 0, idle, 0); {OPEN}"
# How each gets its descriptor, and how it reads.
WAYS = {
    "variable": (OPEN, "read_it(0)"),
    "generated": (OPEN, "generated()(fd, room, 9, at, 0)"),
    "library": (OPEN, "own_pread(fd, room, 9, at, 0)"),
    "preloaded": (OPEN, "pread(fd, room, 9, at)"),
    "looked-up": (OPEN, '((Call*)dlsym(dlopen("libc.so.6", 1), "pread"))(fd, room, 9, at, 0)'),
    "closed": (THREADED, "read_it(0); close(fd)"),
    "closed-with-all": (OPEN, "read_it(0); closefrom(3)"),
    "inherited": ("fd = 9", "read_it(0); close(fd)"),
    "duplicated": (OPEN + "; dup2(fd, 8); close(fd); fd = 8", "read_it(0); close(fd)"),
    "ended-thread": (OPEN, "pthread_create(&thread, 0, read_it, 0); pthread_join(thread, 0)"),
    "before-a-child": (THREADED, "read_it(0); if (!fork()) _exit(0); wait(0)"),
    "before-system": (THREADED, 'read_it(0); system("true")'),
    "in-a-child": (OPEN, "if (fork()) return wait(0) < 0; read_it(0)"),
}


def reader(work, way, path, ways=WAYS):
    source = READER.replace("OPEN;", ways[way][0] + ";").replace("READ;", ways[way][1] + ";")
    shared = {"library": PREAD, "preloaded": WRAPPER}.get(way)
    words = [library(work / "libown.so", shared)] if shared else []
    before = f"LD_PRELOAD=$LD_PRELOAD:{words.pop()}" if way == "preloaded" else ""
    after = '9<"$1"' if way == "inherited" else ""
    return ["sh", "-c", f'{before} "$0" "$1" {after}', compiled(work, source, *words), path]


@pytest.mark.parametrize("way", WAYS)
def test_a_damaged_index_ends_the_job(cluster, index, work, way):
    command = cluster.job(0, reader(work, way, index))
    done = run(command, input="\n")
    assert (done.returncode, done.stdout.split()[-1]) == (0, RIGHT), done.stderr
    damage(cluster, index, PLACE)
    done = run(command, input="\n")
    assert done.returncode == 125 and "index could not be read" in done.stderr


@pytest.mark.parametrize("way", ["variable", "generated", "closed"])
def test_so_does_a_write(cluster, index, work, way):
    job, _ = start_job(cluster, reader(work, way, index))
    overwrite(index, PLACE)
    errors = job.communicate("\n", TIMEOUT)[1]
    assert job.returncode == 125 and "index could not be read: the file has changed" in errors


def test_a_named_index_is_checked_though_it_is_opened_unseen_too(cluster, index, work):
    ways = {
        "raw": (
            "fd = by_number((long)words[1], 0, 0, 0, 2)",
            "read_it(0); by_number(fd, 0, 0, 0, 3)",
        )
    }
    cluster.indexes = [index]
    command = cluster.job(0, reader(work, "raw", index, ways))
    assert run(command, input="\n").returncode == 0
    damage(cluster, index, PLACE)
    done = run(command, input="\n")
    assert done.returncode == 125 and "differs from its seal" in done.stderr


@pytest.mark.open_bug("reads-pass-the-seal", "it has mapped a damaged index")
def test_so_is_one_that_is_mapped_unseen(cluster, index, work):
    maps = "memcpy(room, ((char* (*)())by_number)(0, 9, PROT_READ, MAP_PRIVATE, fd, at, 9), 9)"
    source = READER.replace("mov %r8, %rax", "mov 8(%rsp), %eax").replace("OPEN;", OPEN + ";")
    command = cluster.job(0, [compiled(work, source.replace("READ;", maps + ";")), index])
    assert run(command, input="\n").stdout.split()[-1] == RIGHT
    damage(cluster, index, PLACE)
    assert run(command, input="\n").returncode == 125, "it has mapped a damaged index"


ORDINARY = """
import os, sys
index = open(sys.argv[1], "rb")
index.read(9)
import concurrent.futures, locale, mmap, multiprocessing, pwd, shutil, sqlite3, ssl, subprocess
os.system("cat /etc/passwd >/dev/null")
locale.setlocale(locale.LC_ALL, "C.UTF-8"), pwd.getpwuid(0), os.cpu_count(), os.getloadavg()
shutil.copy(sys.executable, "copy")
os.readv(os.open("copy", 0), [bytearray(99)])
with concurrent.futures.ThreadPoolExecutor(4) as threads:
    list(threads.map(lambda _: len(open("copy", "rb").read()), range(20)))
    child = ["sh", "-c", "cat copy | cksum; cp copy another"]
    list(threads.map(lambda _: subprocess.run(child, capture_output=True), range(8)))
    heap = [bytes(range(256)) * 4096 for _ in range(120)]
mmap.mmap(index.fileno(), 0, prot=mmap.PROT_READ)[0]
os.utime(sys.argv[1])
"""


# `touch` ends a job that is taken to have read unseen.
@pytest.mark.parametrize("is_named", [False, True])
def test_an_ordinary_job_pays_for_no_such_check(cluster, index, work, is_named):
    cluster.indexes = [index] * is_named
    script = 'exec 9<"$2"; cat /etc/passwd | wc -l; "$0" -c "$1" "$2"; echo $(date)'
    done = run(cluster.job(0, ["bash", "-c", script, sys.executable, ORDINARY, index]), cwd=work)
    assert (done.returncode, "Traceback" in done.stderr) == (0, False), done.stderr


INNOCENT = r"""
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/eventfd.h>
#include <sys/time.h>
#include <unistd.h>
char room[4096];
void* idle(void* none) { pause(); }
void* keep_reading(void* none) {
  for (int zeros = open("/dev/zero", 0);;) read(zeros, room, sizeof room);
}
int main(int count, char** words) {
  pthread_t thread;
  eventfd_t value;
  read(open(words[1], 0), room, 9);
  DEED;
  return utimes(words[1], 0);
}
"""
BESIDE = "pthread_create(&thread, 0, idle, 0); "
DEEDS = {
    "system": BESIDE + 'system("cat /etc/passwd >/dev/null")',
    "pclose": BESIDE + 'pclose(popen("cat /etc/passwd >/dev/null", "r"))',
    "eventfd": "eventfd_read(eventfd(1, 0), &value)",
    "no-program": 'write(creat("s", 0700), "true", 4); closefrom(4); execl("./s", "s", NULL)',
    "readers": "for (int i = 0; i < 8; ++i) pthread_create(&thread, 0, keep_reading, 0); sleep(1)",
}


@pytest.mark.parametrize("deed", DEEDS)
def test_nor_does_one_whose_count_is_hard_to_follow(cluster, index, work, deed):
    program = compiled(work, INNOCENT.replace("DEED", DEEDS[deed]))
    done = run(cluster.job(0, [program, index]), cwd=work)
    assert (done.returncode, done.stderr) == (0, "")
