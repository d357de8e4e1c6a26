"""Reads of an index leave the program's descriptors and positions as the kernel's would."""

import os
import signal
import subprocess
from pathlib import Path

import pytest
import test_index_reads as reads
from pager_kit import TIMEOUT, run, run_job, start_job
from reads_kit import served
from test_threaded_hooks import build
from test_unchecked_reads import name_on_a_server
from tracer import Tracer

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
cluster, index, mirror = reads.cluster, reads.index, reads.mirror
bug = pytest.mark.open_bug

REDIRECTS = """
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
static int file, ends[2];
static void* read_anew(void* unused) {
  for (int i = 0; i < 300; ++i) {
    char byte;
    if (pread(fcntl(file, F_DUPFD, 100), &byte, 1, i) != 1 || close(100)) exit(1);
  }
  is_done = 1;
  return 0;
}
int main(int count, char** words) {
  int misses = 0, first = open("index", O_RDONLY);
  file = fcntl(first, F_DUPFD, 50);
  close(first), close(0);
  pthread_create(&thread, 0, read_anew, 0);
  while (!is_done) {
    const int got = %s;
    misses += got != 0;
    close(got);
  }
  printf("%%d", misses);
}
"""
TAKEN = bug("malloc-takes-a-descriptor", "a read had the number", race=True)
CALLS = {
    "open": 'open("/dev/null", O_RDONLY)',
    "dup": "dup(1)",
    "socket": "socket(AF_UNIX, SOCK_STREAM, 0)",
    "eventfd": "eventfd(0, 0)",
    "fcntl": "fcntl(1, F_DUPFD, 0)",
    "epoll": "epoll_create1(0)",
    "timerfd": "timerfd_create(CLOCK_MONOTONIC, 0)",
    "socketpair": "(socketpair(AF_UNIX, SOCK_STREAM, 0, ends), close(ends[1]), ends[0])",
}


@pytest.mark.parametrize("call", [*CALLS, pytest.param("raw", marks=TAKEN)])
def test_a_thread_gets_the_lowest_number_beside_first_reads(cluster, index, work, call):
    source = REDIRECTS % CALLS.get(call, "syscall(SYS_dup, 1)")
    done, _ = run_job(cluster, work, [build(work, source)])
    assert done.returncode == 0 and served(cluster) > 0, done.stderr
    assert done.stdout == "0", "a read had the number"


SHARES_THE_POSITION = """
#include <signal.h>
#include <sys/stat.h>
int main(int count, char** words) {
  struct stat file;
  if (count > 1) dup2(open("index", O_RDONLY), 9);
  fstat(9, &file);
  char buffer[4096];
  pread(9, buffer, 1, 0);
  const int seeker = count > 1 ? fork() : 0;
  if (seeker == 0 && count > 1 && *words[1] == 'e') execl(*words, *words, NULL);
  while (seeker == 0) {
    lseek(9, file.st_size - 8, SEEK_SET);
    lseek(9, file.st_size - 4096, SEEK_SET);
  }
  long last, wrong = 0;
  pread(9, &last, 8, file.st_size - 8);
  for (long got, reads = 0; reads < 2000; reads += got > 0) {
    got = read(9, buffer, sizeof buffer);
    wrong += got == 8 ? *(long*)buffer != last : got != 0 && got != 4096;
  }
  kill(seeker, SIGKILL), wait(0);
  printf("%ld", wrong);
}
"""
RACES = bug("read-at-the-end-moves-anothers-seek", "a read was short", race=True)


@pytest.mark.parametrize("seeker", ["forked", pytest.param("executed", marks=RACES)])
def test_a_read_is_whole_beside_the_seeks_of_a_process_that_was(cluster, index, work, seeker):
    done, _ = run_job(cluster, work, [build(work, SHARES_THE_POSITION), seeker])
    assert done.returncode == 0 and served(cluster) > 0, done.stderr
    assert done.stdout == "0", "a read was short"


REPLACES_THE_STREAM = """
#include <signal.h>
#include <sys/socket.h>
#include <sys/syscall.h>
static _Atomic long reader;
static void* read_on(void* file) {
  char byte;
  reader = gettid();
  return (void*)pread((long)file, &byte, 1, 5 << 20);
}
int main(int count, char** words) {
  const long file = open(words[1], O_RDONLY), held = creat(words[2], 0600);
  flock(held, LOCK_EX);
  int ends[2];
  long stream = 896, call = -1, number = 0;
  while (fcntl(stream, F_GETFD) < 0) ++stream;
  socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends);
  write(ends[1], "its own", 7);
  pthread_create(&thread, 0, read_on, (void*)file);
  char text[99] = "", name[99];
  while (call != SYS_recvfrom || number != stream) {
    sprintf(name, "/proc/self/task/%ld/syscall", reader);
    FILE* state = fopen(name, "r");
    if (state) fscanf(state, "%ld %lx", &call, &number), fclose(state);
  }
  call = SYS_dup2;
  asm volatile("syscall" : "+a"(call) : "D"((long)ends[0]), "S"(stream) : "rcx", "r11", "memory");
  sleep(1);  // The reader's call lasts a tenth of that.
  read(stream, text, 98);
  flock(held, LOCK_UN);
  void* got;
  pthread_join(thread, &got);
  printf("%ld %s", (long)got, text);
}
"""


def test_a_raw_call_puts_a_socket_on_a_waiting_streams_number(cluster, mirror, work):
    seen = name_on_a_server(cluster, mirror, work)
    done = run(cluster.job(0, [build(work, REPLACES_THE_STREAM), seen, work / "index.reads"]))
    assert (done.returncode, done.stdout) == (0, "1 its own"), done.stderr


REPLACES_IT_WHEN_TOLD = """
#include <sys/socket.h>
#include <sys/syscall.h>
static void* read_on(void* file) {
  char byte;
  pread((long)file, &byte, 1, 0);
  dprintf(1, "ready %d\\n", gettid());
  while (!is_done) usleep(1000);
  return (void*)pread((long)file, &byte, 1, 5 << 20);
}
int main(int count, char** words) {
  int ends[2];
  long stream, call = SYS_dup2;
  socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends);
  write(ends[1], "its own", 7);
  pthread_create(&thread, 0, read_on, (void*)(long)open(words[1], O_RDONLY));
  getchar();
  is_done = 1;
  scanf("%ld", &stream);
  asm volatile("syscall" : "+a"(call) : "D"((long)ends[0]), "S"(stream) : "rcx", "r11", "memory");
  dprintf(1, "replaced\\n");
  void* got;
  pthread_join(thread, &got);
  char text[99] = "";
  read(ends[0], text, 98);
  printf("%ld %s", (long)got, text);
}
"""
RECVFROM = 45


@bug("two-streams-one-number", "the socket has lost its bytes", race=True)
def test_or_does_so_just_before_the_readers_call(cluster, index, work):
    job, thread = start_job(cluster, [build(work, REPLACES_IT_WHEN_TOLD), index])
    reader = Tracer(thread)
    try:
        print(file=job.stdin, flush=True)
        assert reader.run_to(lambda number, _: number == RECVFROM)
        stream = int(Path(f"/proc/{thread}/syscall").read_text().split()[1], 16)
        print(stream, file=job.stdin, flush=True)
        assert job.stdout.readline() == "replaced\n"
    finally:
        reader.let_go()
    output, errors = job.communicate(timeout=TIMEOUT)
    assert job.returncode == 0 and output.startswith("1 "), errors
    assert output == "1 its own", "the socket has lost its bytes"


OPENS_BESIDE_A_HUNG_READ = """
#include <signal.h>
static _Atomic int hangs;
static void* read_anew(void* file) {
  while (!hangs) usleep(1000);
  for (char byte; !is_done; close(100)) pread(fcntl((long)file, F_DUPFD, 100), &byte, 1, 0);
  return 0;
}
int main(int count, char** words) {
  const long file = open(words[1], O_RDONLY);
  pthread_create(&thread, 0, read_anew, (void*)file);
  kill(atoi(words[2]), SIGSTOP);
  sleep(2);  // Cached names expire.
  hangs = 1;
  for (int i = 0; i < 100; ++i) close(open("/dev/null", O_RDONLY)), usleep(10000);
  is_done = 1;
  kill(atoi(words[2]), SIGCONT);
  pthread_join(thread, 0);
}
"""


def test_a_read_from_a_hung_server_holds_up_only_one_open(cluster, mirror, work):
    server, _ = mirror()
    seen = name_on_a_server(cluster, lambda: (server, None), work)
    try:
        done = run(cluster.job(0, [build(work, OPENS_BESIDE_A_HUNG_READ), seen, server.pid]))
    finally:
        server.send_signal(signal.SIGCONT)
    assert done.returncode == 0, done.stderr


STARTS_A_THREAD = """
#include <signal.h>
static void* end(void* unused) { return 0; }
int main(int count, char** words) {
  if (open(words[1], O_RDONLY) < 0) return 1;
  kill(atoi(words[2]), SIGSTOP), sleep(1);
  pthread_create(&thread, 0, end, 0);
  return kill(atoi(words[2]), SIGCONT);
}
"""
WAITS = bug("first-thread-waits-for-a-server", "it waits for the server", race=True)


@pytest.mark.parametrize("is_job", [False, pytest.param(True, marks=WAITS)])
def test_a_thread_starts_beside_a_hung_servers_file(cluster, index, mirror, work, is_job):
    server, seen = mirror()
    command = [build(work, STARTS_A_THREAD), seen, str(server.pid)]
    with subprocess.Popen(cluster.job(0, command) if is_job else command) as program:
        try:
            assert program.wait(10 if is_job else TIMEOUT) == 0
        except subprocess.TimeoutExpired:
            raise AssertionError("it waits for the server") from None
        finally:
            server.send_signal(signal.SIGCONT)
