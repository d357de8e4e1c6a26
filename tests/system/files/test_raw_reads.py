"""Reads of an index that no wrapper of `read` sees, and indexes of any size."""

import sys

import pytest
from pager_kit import TIMEOUT, run, start_job
from reads_kit import CONTENT, damage, overwrite
from test_missed_bounds import compiled
from test_unchecked_reads import PLACE, cluster, index  # noqa: F401

READER = r"""
#define _GNU_SOURCE
#include <aio.h>
#include <assert.h>
#include <fcntl.h>
#include <liburing.h>
#include <linux/aio_abi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
unsigned char room[9];
struct iovec whole = {room, 9};
struct io_uring ring;
aio_context_t context;
int fd, ends[2];
long at = 5 << 20;
long own_pread(int fd, void* room, long bytes, long at);
void read_it(void) { READ; }
int main(int count, char** words) {
  fd = count > 1 ? open(words[1], O_RDONLY) : 9;
  PREPARE;
  printf("ready %d\n", getpid()), fflush(stdout), getchar();
  read_it();
  for (int i = 0; i < 9; ++i) printf("%02x", room[i]);
}
"""
OWN_PREAD = r"""
asm(".globl own_pread; own_pread: mov %rcx, %r10; mov $17, %eax; syscall; ret");
"""
# What each does before it is ready, and how it reads.
HOOKED = {
    "pread": ("", "syscall(SYS_pread64, fd, room, 9, at)"),
    "read": ("lseek(fd, at, SEEK_SET)", "syscall(SYS_read, fd, room, 9)"),
    "preadv2": ("", "syscall(SYS_preadv2, fd, &whole, 1, at, 0, 0)"),
}
UNSEEN = {
    "instruction": ("", "own_pread(fd, room, 9, at)"),
    "sendfile": ("pipe(ends)", "syscall(SYS_sendfile, ends[1], fd, &at, 9); read(*ends, room, 9)"),
    "aio_read": (
        "",
        """struct aiocb block = {.aio_fildes = fd, .aio_buf = room, .aio_nbytes = 9};
        block.aio_offset = at; assert(!aio_read(&block)); while (aio_error(&block)) usleep(1)""",
    ),
    "io_submit": (
        "assert(syscall(SYS_io_setup, 1, &context) == 0)",
        """struct iocb block = {.aio_fildes = fd, .aio_buf = (long)room, .aio_nbytes = 9};
        struct io_event event; block.aio_offset = at; void* blocks = &block;
        syscall(SYS_io_submit, context, 1, &blocks);
        syscall(SYS_io_getevents, context, 1, 1, &event, 0)""",
    ),
    "io_uring": (
        "assert(io_uring_queue_init(1, &ring, 0) == 0)",
        """struct io_uring_cqe* done; io_uring_prep_read(io_uring_get_sqe(&ring), fd, room, 9, at);
        io_uring_submit(&ring); io_uring_wait_cqe(&ring, &done)""",
    ),
}
WAYS = HOOKED | UNSEEN
RIGHT = CONTENT[PLACE : PLACE + 9].hex()


def reader(work, way):
    prepare, read = WAYS[way]
    source = READER.replace("PREPARE", prepare).replace("READ;", read + ";")
    return compiled(work, source + (way == "instruction") * OWN_PREAD, "-luring")


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("is_inherited", [False, True])
def test_a_damaged_index_ends_the_job(cluster, index, work, way, is_inherited):  # noqa: F811
    script = '"$0" 9<"$1"' if is_inherited else '"$0" "$1"'
    command = cluster.job(0, ["sh", "-c", script, reader(work, way), index])
    done = run(command, input="\n")
    assert (done.returncode, done.stdout.split()[-1]) == (0, RIGHT), done.stderr
    damage(cluster, index, PLACE)
    done = run(command, input="\n")
    assert done.returncode == 125 and "index could not be read" in done.stderr
    assert RIGHT not in done.stdout


@pytest.mark.parametrize("way", ["instruction", "io_submit", "io_uring"])
def test_so_does_a_write_after_the_check(cluster, index, work, way):  # noqa: F811
    job, _ = start_job(cluster, [reader(work, way), index])
    overwrite(index, PLACE)
    errors = job.communicate("\n", TIMEOUT)[1]
    assert job.returncode == 125 and "index has changed" in errors


def test_but_not_a_replacement(cluster, index, work):  # noqa: F811
    job, _ = start_job(cluster, [reader(work, "io_uring"), index])
    run(["sh", "-c", "date >new; mv new index"], cwd=work, check=True)
    assert (*job.communicate("\n", TIMEOUT), job.returncode) == (RIGHT, "", 0)


@pytest.mark.parametrize("size", [1, 15, 5000, 200_000])
def test_a_small_index_is_checked(cluster, work, size):  # noqa: F811
    (work / "folder").mkdir()
    small, other = work / "folder/small", work / "folder/other"
    small.write_bytes(b"a" * size)
    other.write_bytes(b"b" * size)
    cluster.call("seal", work / "folder")
    command = cluster.job(0, [sys.executable, "-c", f"print(open('{small}').read())"])
    assert run(command).stdout == "a" * size + "\n"
    seal, others = (path.with_name(f".{path.name}.pagelend-seal") for path in (small, other))
    seal.write_bytes(seal.read_bytes()[:48] + others.read_bytes()[48:])
    done = run(command)
    assert (done.returncode, done.stdout) == (125, "")
