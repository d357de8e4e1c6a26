"""Reads of an index leave the program's descriptors and positions as the kernel's would."""

import hashlib
import os
import signal
import subprocess

import pytest
import test_index_reads as reads
from pager_kit import TIMEOUT, run, run_job
from reads_kit import CONTENT, damage, served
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
CALLS = {
    "open": 'open("/dev/null", O_RDONLY)',
    "dup": "dup(1)",
    "socket": "socket(AF_UNIX, SOCK_STREAM, 0)",
    "eventfd": "eventfd(0, 0)",
    "fcntl": "fcntl(1, F_DUPFD, 0)",
    "epoll": "epoll_create1(0)",
    "timerfd": "timerfd_create(CLOCK_MONOTONIC, 0)",
    "socketpair": "(socketpair(AF_UNIX, SOCK_STREAM, 0, ends), close(ends[1]), ends[0])",
    "raw": "syscall(SYS_dup, 1)",
}


# As most containers do, it forbids the call that copies a descriptor.
FILTERS = """
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
int main(int count, char** words) {
  struct sock_filter rules[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_pidfd_getfd, 0, 1),
      BPF_STMT(BPF_RET, SECCOMP_RET_KILL_PROCESS), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
  return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) ||
         prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, rules}) ||
         execv(words[1], words + 1);
}
"""


@pytest.mark.parametrize("call, is_filtered", [*((call, False) for call in CALLS), ("raw", True)])
def test_a_thread_gets_the_lowest_number_beside_first_reads(
    cluster, index, work, call, is_filtered
):
    command = [(work / build(work, FILTERS)).rename(work / "filters")] if is_filtered else []
    done, _ = run_job(cluster, work, [*command, build(work, REDIRECTS % CALLS[call])])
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


@pytest.mark.parametrize("seeker", ["forked", "executed"])
def test_a_read_is_whole_beside_the_seeks_of_a_process_that_was(cluster, index, work, seeker):
    done, _ = run_job(cluster, work, [build(work, SHARES_THE_POSITION), seeker])
    assert done.returncode == 0 and served(cluster) > 0, done.stderr
    assert done.stdout == "0", "a read was short"


READS_WHEN_TOLD = """
#include <signal.h>
int main(int count, char** words) {
  char buffer[4096];
  const int file = atoi(words[1]);
  pread(file, buffer, 1, 0);
  dprintf(1, "ready %d\\n", getpid());
  getchar();
  printf("%ld", read(file, buffer, sizeof buffer));
}
"""
LSEEK = 8


ENDED = bug("stranger-at-a-position-ends-a-reader", "ended: .*had its position moved")


@pytest.mark.parametrize("left", [5000, pytest.param(8, marks=ENDED)])
def test_a_stranger_moves_the_position_in_a_read(cluster, index, work, left):
    """It does so between the look and the step, which then passes the end if little is left."""
    with open(index, "rb", 0) as file:
        command = cluster.job(0, [build(work, READS_WHEN_TOLD), str(file.fileno())])
        pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
        job = subprocess.Popen(command, pass_fds=[file.fileno()], text=True, cwd=work, **pipes)
        reader = Tracer(int(job.stdout.readline().split()[1]))
        try:
            print(file=job.stdin, flush=True)
            for _ in ("the look's start", "its end"):
                assert reader.run_to(lambda number, _: number == LSEEK)
            file.seek(-left, os.SEEK_END)
        finally:
            reader.let_go()
        output, errors = job.communicate(timeout=TIMEOUT)
        # The look and the step count as one read, before the stranger's seek or after it.
        position = file.tell() - len(CONTENT)
    assert job.returncode == 0, errors
    taken = min(left, 4096)
    assert (output, position) in [(str(taken), taken - left), ("4096", -left)]


AT_ITS_LIMIT = """
static void* rest(void* unused) { return (void*)(long)pause(); }
int main() {
  char byte;
  pthread_create(&thread, 0, rest, 0);
  setrlimit(RLIMIT_NPROC, &(struct rlimit){1, 1});
  return read(dup(open("index", O_RDONLY)), &byte, 1) != 1;
}
"""


@bug("no-thread-for-the-agents-files", "ended: .*none can be started")
def test_a_reader_at_its_limit_of_threads_goes_on(cluster, index, work, ordinary_user):
    done = run(cluster.job(0, [build(work, AT_ITS_LIMIT)]), **ordinary_user)
    assert done.returncode == 0, done.stderr


def test_a_jobs_programs_share_their_turns_through_a_restart(cluster, index):
    page = "[line.split()[4] for line in open('/proc/self/maps') if 'pagelend-job' in line]"
    tells = reads.START + f"print({page})"
    then = f"print({page}, flush=True); subprocess.run([sys.executable, '-c', {tells!r}, path])"
    job, _ = reads.paused_reader(cluster, index, then)
    cluster.kill_daemon(0)
    cluster.restart(0)
    before, after = reads.finish(job).splitlines()
    assert before == after != "[]"


REPLACES_ALL = """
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
  long call = -1, futex = 0;
  socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends);
  write(ends[1], "its own", 7);
  pthread_create(&thread, 0, read_on, (void*)file);
  char text[99] = "", name[99];
  while (call != SYS_futex || futex >> 32 != 0x4a7e) {  // Its lanes lie there.
    sprintf(name, "/proc/self/task/%ld/syscall", reader);
    FILE* state = fopen(name, "r");
    if (state) fscanf(state, "%ld %lx", &call, &futex), fclose(state);
  }
  for (long number = ends[1] + 1; number < 1024; ++number) {
    call = SYS_dup2;
    asm volatile("syscall" : "+a"(call) : "D"((long)ends[0]), "S"(number) : "rcx", "r11", "memory");
  }
  flock(held, LOCK_UN);
  void* got;
  pthread_join(thread, &got);
  read(ends[0], text, 98);
  printf("%ld %s", (long)got, text);
}
"""


def test_raw_calls_put_a_socket_on_every_number_while_a_read_waits(cluster, mirror, work):
    seen = name_on_a_server(cluster, mirror, work)
    done = run(cluster.job(0, [build(work, REPLACES_ALL), seen, work / "index.reads"]))
    assert (done.returncode, done.stdout) == (0, "1 its own"), done.stderr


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


BESIDE_A_CALL = """
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
static int file;
static void filter() {
  struct sock_filter rule = BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW);
  if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){1, &rule})) exit(1);
}
static void map() { munmap(mmap(0, 6 << 20, PROT_READ, MAP_PRIVATE, file, 0), 6 << 20); }
static void limit_data() { setrlimit(RLIMIT_DATA, &(struct rlimit){1 << 20, RLIM_INFINITY}); }
static void* call(void* unused) {
  %s;
  for (int i = 0; i < 300; ++i) %s;
  is_done = 1;
  return 0;
}
int main() {
  int misses = 0;
  file = open("index", O_RDONLY);
  close(0);
  pthread_create(&thread, 0, call, 0);
  while (!is_done) {
    const int got = dup(1);
    misses += got != 0;
    close(got);
  }
  dprintf(1, "%%d", misses);
}
"""
OTHER_CALLS = {
    "failed_exec": ("", 'execl("/etc", "", NULL)'),
    "chroot": ("", 'chroot("/"), dup2(1, 1000)'),
    "unshare": ("", "unshare(CLONE_NEWNS), dup2(1, 1000)"),
    "note_under_a_filter": ("filter()", "unshare(CLONE_NEWUSER)"),
    "mapping_under_a_filter": ("filter()", "map()"),
    "data_limit": ("mmap(0, 6 << 20, PROT_READ, MAP_PRIVATE, file, 0)", "limit_data()"),
}


@pytest.mark.parametrize("call", OTHER_CALLS)
def test_a_thread_gets_the_lowest_number_beside_anothers(cluster, index, work, call):
    done, _ = run_job(cluster, work, [build(work, BESIDE_A_CALL % OTHER_CALLS[call])])
    assert (done.returncode, done.stdout) == (0, "0"), done.stderr


HAS_A_SMALL_THREAD = """
static void* rest(void* unused) { return (void*)(long)pause(); }
int main() {
  pthread_attr_t small;
  pthread_attr_init(&small);
  pthread_attr_setguardsize(&small, 0);
  pthread_attr_setstacksize(&small, 32 << 10);
  char byte;
  return pthread_create(&thread, &small, rest, 0) ||
         read(dup(open("index", O_RDONLY)), &byte, 1) != 1;
}
"""


def test_a_reader_goes_on_whose_thread_was_too_small_to_attach_it(cluster, index, work):
    done, _ = run_job(cluster, work, [build(work, HAS_A_SMALL_THREAD)])
    assert done.returncode == 0 and served(cluster) > 0, done.stderr


SHARES_MEMORY = """
#include <sched.h>
#include <signal.h>
static int file;
static char byte, stack[1 << 16];
static int look(void* unused) { return pread(file, &byte, 1, 5 << 20) != 1; }
static int open_and_look(void* unused) {
  close(file);
  file = open("index", O_RDONLY);
  while (!is_done) sched_yield();
  return look(0);
}
static int start(int (*child)(void*)) {
  return clone(child, stack + sizeof stack, CLONE_VM | SIGCHLD, 0);
}
int main() {
  int status = 0;
  file = dup(open("index", O_RDONLY));
  %s;
  wait(&status);
  return status != 0;
}
"""
SHARERS = {
    "clone": "start(look)",
    "vfork": "if (!vfork()) _exit(look(0))",
    "parents_plain_file": 'dup2(open("/dev/null", O_RDONLY), file), start(open_and_look);'
    "usleep(100000), read(file, &byte, 1), is_done = 1",
    "childs_plain_file": 'if (!vfork()) close(file), open("/dev/null", 0), _exit(0); look(0)',
    "childs_seek": "if (!vfork()) lseek(file, 0, SEEK_SET), _exit(0); look(0)",
}


@pytest.mark.parametrize("case", SHARERS)
def test_a_child_that_shares_memory_lets_no_damage_pass(cluster, index, work, case):
    damage(cluster, index, 5 << 20)
    done = run(cluster.job(0, [build(work, SHARES_MEMORY % SHARERS[case])]), cwd=work)
    assert done.returncode == 125 and f"ended: {index} " in done.stderr, done.stderr


def test_such_a_child_may_open_an_index_for_its_next_program(cluster, index, work):
    redirects = """if (!vfork()) {
    dup2(open("index", O_RDONLY), 0), lseek(0, 0, SEEK_SET);
    _exit(execlp("md5sum", "md5sum", NULL));
  }"""
    done, _ = run_job(cluster, work, [build(work, SHARES_MEMORY % redirects)])
    assert done.returncode == 0 and served(cluster) > 0, done.stderr
    assert done.stdout.split()[0] == hashlib.md5(CONTENT).hexdigest()


@bug("child-of-vfork-reads-unchecked", "ended: .*cannot be checked in a child")
def test_such_a_child_reads_an_index(cluster, index, work):
    done = run(cluster.job(0, [build(work, SHARES_MEMORY % SHARERS["clone"])]), cwd=work)
    assert done.returncode == 0, done.stderr
