"""Named indexes that a process reads where no hook sees it, and other corners of the check."""

import sys

import pytest
import test_unchecked_reads as unchecked
from pager_kit import TIMEOUT, UNPAGED, run, start_job
from reads_kit import CONTENT, damage, overwrite, overwrite_behind_old_mtime
from test_missed_bounds import compiled
from test_unchecked_reads import PLACE

pytestmark, cluster, index = unchecked.pytestmark, unchecked.cluster, unchecked.index

READER = r"""
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stdio.h>
#include <string.h>
#include <sys/prctl.h>
#include <unistd.h>
int own_open(const char* path, int flags);
long own_pread(int fd, void* room, long bytes, long at);
char* own_mmap(void* place, long bytes, int protection, int flags, int fd, long at);
struct sock_filter allow = BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW);
struct sock_fprog filter = {1, &allow};
int main(int count, char** words) {
  unsigned char room[9];
  long at = 5 << 20;
  printf("ready %d\n", getpid()), fflush(stdout), getchar();
  READ;
  for (int i = 0; i < 9; ++i) printf("%02x", room[i]);
}
"""
STUB = 'asm(".globl own_{0}; own_{0}: mov %rcx, %r10; mov ${1}, %eax; syscall; ret");\n'
OPEN, PREAD, MMAP = STUB.format("open", 2), STUB.format("pread", 17), STUB.format("mmap", 9)
PLAIN = "pread(open(words[1], 0), room, 9, at)"
RAW = "own_pread(own_open(words[1], 0), room, 9, at)"
FILTER = "prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); prctl(PR_SET_SECCOMP, 2, &filter); "
WRAPPER = r"""
#include <dlfcn.h>
long pread(int fd, void* room, long bytes, long at) {
  long (*next)(int, void*, long, long) = dlsym(RTLD_NEXT, "pread");
  return next(fd, room, bytes, at);
}
"""
# How each reads, its own code, and that of its library.
WAYS = {
    "instructions": (RAW, OPEN + PREAD, ""),
    "mapping": (
        "memcpy(room, own_mmap(0, 9, 1, 2, own_open(words[1], 0), at), 9)",
        OPEN + MMAP,
        "",
    ),
    "library": (RAW, "", OPEN + PREAD),
    "wrapper": (PLAIN, "", WRAPPER),
    "filter": (FILTER + PLAIN, "", ""),
    "static": (PLAIN, "", ""),
    "unpaged": (PLAIN, "", ""),
}
RIGHT = CONTENT[PLACE : PLACE + 9].hex()


def library(path, source):
    run(
        ["gcc", "-D_GNU_SOURCE", "-shared", "-fPIC", "-xc", "-", "-o", path],
        input=source,
        check=True,
    )
    return path


def reader(work, way, path):
    """The shell has the agent, whatever its child is."""
    read, own, shared = WAYS[way]
    linking = {"static": ["-static"], "unpaged": UNPAGED}.get(way, [])
    words = [library(work / "libown.so", shared)] if shared else linking
    preload = f"LD_PRELOAD=$LD_PRELOAD:{words.pop()}" if way == "wrapper" else ""
    program = compiled(work, READER.replace("READ;", read + ";") + own, *words)
    return ["sh", "-c", preload + ' "$0" "$1"; exit', program, path]


@pytest.mark.parametrize("way", WAYS)
def test_a_damaged_index_ends_the_job(cluster, index, work, way):
    cluster.indexes = [index]
    command = cluster.job(0, reader(work, way, index))
    done = run(command, input="\n")
    assert (done.returncode, done.stdout.split()[-1]) == (0, RIGHT), done.stderr
    damage(cluster, index, PLACE)
    done = run(command, input="\n")
    # Beside a wrapper, the agent's own check comes first.
    reason = "index could not be read" if way == "wrapper" else "differs from its seal"
    assert done.returncode == 125 and reason in done.stderr


@pytest.mark.parametrize("way", WAYS)
def test_so_does_a_write_even_beside_a_restart(cluster, work, way):
    (work / "folder/below").mkdir(parents=True)
    (path := work / "folder/below/index").write_bytes(CONTENT)
    cluster.indexes = [work / "folder"]
    job, _ = start_job(cluster, reader(work, way, path))
    cluster.kill_daemon(0)
    cluster.restart(0)
    overwrite_behind_old_mtime(path, PLACE)
    errors = job.communicate("\n", TIMEOUT)[1]
    assert job.returncode == 125 and "index past the agent, and that file has changed" in errors


def test_a_job_whose_reads_are_all_seen_may_open_the_new_content(cluster, index, work):
    cluster.indexes = [index]
    program = compiled(work, READER.replace("READ;", PLAIN + ";"))
    job, _ = start_job(cluster, [program, index])
    overwrite(index, PLACE)
    assert (*job.communicate("\n", TIMEOUT), job.returncode) == (b"new bytes".hex(), "", 0)


@pytest.mark.parametrize("way", ["instructions", "library", "static"])
def test_limit_nothing_shows_that_a_job_has_read_an_unnamed_one(cluster, index, work, way):
    damage(cluster, index, PLACE)
    done = run(cluster.job(0, reader(work, way, index)), input="\n")
    assert (done.returncode, done.stdout.split()[-1]) == (0, RIGHT), "it is the file's own content"


SPAWNS = """
import subprocess, sys, threading, time
threading.Thread(target=time.sleep, args=[99], daemon=True).start()
sys.exit(subprocess.call(sys.argv[1:]))
"""


@pytest.mark.parametrize("way", ["static", "unpaged"])
def test_a_process_with_threads_tells_of_its_static_child(cluster, index, work, way):
    cluster.indexes = [index]
    command = cluster.job(0, [sys.executable, "-c", SPAWNS, *reader(work, way, index)[-2:]])
    assert run(command, input="\n").returncode == 0
    damage(cluster, index, PLACE)
    done = run(command, input="\n")
    assert done.returncode == 125 and "differs from its seal" in done.stderr


def test_a_named_library_is_checked(cluster, work):
    path = library(work / "libtable.so", "char table[9000] = {1};")
    cluster.indexes = [path]
    script = f"import ctypes; ctypes.CDLL('{path}'); print('ready', 1, flush=True); input()"
    job, _ = start_job(cluster, [sys.executable, "-c", script])
    path.touch()
    errors = job.communicate("\n", TIMEOUT)[1]
    assert job.returncode == 125 and "libtable.so past the agent" in errors


@pytest.mark.parametrize(
    "read",
    [
        "fd = open(words[1], 0); memcpy(room, own_mmap(0, 9, 1, 2, fd, at), 9)",
        f"fd = open(words[1], 0); {FILTER} pread(fd, room, 9, at)",
    ],
    ids=["mapping", "filter"],
)
def test_an_index_that_the_agent_saw_opened_needs_no_name(cluster, index, work, read):
    source = READER.replace("READ;", f"int {read};") + MMAP * ("own_mmap" in read)
    command = cluster.job(0, [compiled(work, source), index])
    assert run(command, input="\n").stdout.split()[-1] == RIGHT
    damage(cluster, index, PLACE)
    done = run(command, input="\n")
    assert done.returncode == 125 and RIGHT not in done.stdout


FIXED = """
import ctypes, mmap, os, sys, threading, time
threading.Thread(target=time.sleep, args=[99], daemon=True).start()
room = mmap.mmap(-1, 8192)
place = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(room)))
ctypes.CDLL(None).mmap(place, 8192, 1, 0x12, os.open(sys.argv[1], 0), 5 << 20)  # MAP_FIXED
"""


def test_a_fixed_mapping_is_checked_before_another_thread_can_see_it(cluster, index):
    command = cluster.job(0, [sys.executable, "-c", FIXED, index])
    assert run(command).returncode == 0
    damage(cluster, index, PLACE)
    done = run(command)
    assert done.returncode == 125 and "index could not be read" in done.stderr


HIGH = """
import os, resource, sys
resource.setrlimit(resource.RLIMIT_NOFILE, (70001, 70001))
print(len(os.pread(os.dup2(os.open(sys.argv[1], 0), 70000), 9, 0)))
"""


def test_an_index_on_a_high_descriptor_ends_the_job(cluster, index):
    if run([sys.executable, "-c", HIGH, index]).returncode != 0:
        pytest.skip("needs a hard limit of over 70,000 descriptors")
    assert run(cluster.job(0, [sys.executable, "-c", HIGH, sys.executable])).stdout == "9\n"
    done = run(cluster.job(0, [sys.executable, "-c", HIGH, index]))
    assert (done.returncode, done.stdout) == (125, "") and "over 65,535" in done.stderr
