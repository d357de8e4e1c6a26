"""A long read is the one system call that it is without a job, although the node serves it."""

import os
import select
import signal
import subprocess
import sys
import time
from contextlib import contextmanager

import pytest
import test_file_servers as servers
from pager_kit import MIB, copy_job_program, run_briefly
from reads_kit import served, uncache
from test_file_servers import OPEN, SUM, WAYS

mirror, needs_fuse = servers.mirror, servers.pytestmark

READY = "print('ready', flush=True); input()\n"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(2, memory="32M", disk="none")


def make_sealed(cluster, path, content):
    path.write_bytes(content)
    cluster.call("seal", path)


def beside(server, *command):
    return ["nsenter", "--mount", f"--target={server.pid}", *command]


def next_line(process):
    assert select.select([process.stdout], [], [], 60)[0], "it says nothing"
    return process.stdout.readline()


@contextmanager
def started(command, server):
    """The server ends first, since a job that waits for it may not be able to."""
    job = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    try:
        yield job
    finally:
        server.kill()
        job.kill()
        job.wait(60)


@pytest.mark.parametrize(
    "scenario",
    "undisturbed closed_meanwhile closed_by_a_process handler_jumps_out beside_dup2 "
    "under_a_write_lease before_a_write_lease without_sockets".split(),
)
def test_a_long_read_is_one_call(cluster, built_program, work, scenario):
    make_sealed(cluster, work / "index", b"i" * 64 * MIB)
    (work / "other").write_bytes(b"o" * 64 * MIB)
    command = [copy_job_program(built_program, work, "long_reads"), scenario]
    assert run_briefly(command, cwd=work) == (0, "0 wrong\n")
    uncache(work / "index")
    assert run_briefly(cluster.job(0, command), 120, cwd=work) == (0, "0 wrong\n")
    assert cluster.nodes()[0]["disk"]["written_bytes"] > 0
    is_served = scenario not in ("under_a_write_lease", "without_sockets")
    assert served(cluster) >= 64 * MIB if is_served else served(cluster) == 0


SMALL_STACK = """
#include <fcntl.h>
#include <sys/mman.h>
#include <ucontext.h>
#include <unistd.h>
static int file;
static char* buffer;
static long bytes = 64 << 20;
static void work(void) { bytes = read(file, buffer, bytes); }
int main() {
  file = open("index", O_RDONLY);
  buffer = mmap(0, 64 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  char* guard = mmap(0, 8192, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  mprotect(guard, 4096, PROT_NONE);
  ucontext_t back, small;
  getcontext(&small);
  small.uc_stack = (stack_t){.ss_sp = guard + 4096, .ss_size = STACK};
  small.uc_link = &back;
  makecontext(&small, work, 0);
  swapcontext(&back, &small);
  return bytes != 64 << 20 || buffer[bytes - 1] != 'i';
}
"""


OVERFLOWS = pytest.mark.open_bug("import-leftovers", r"assert \((-11|139), ")


@pytest.mark.parametrize(
    ("stack", "is_served"), [(1024, False), (1024, True), pytest.param(512, True, marks=OVERFLOWS)]
)
def test_a_long_read_works_on_a_tiny_stack(cluster, work, stack, is_served):
    make_sealed(cluster, work / "index", b"i" * 64 * MIB)
    build = ["gcc", "-Wl,-z,now", f"-DSTACK={stack}", "-xc", "-", "-o", work / "reader"]
    subprocess.run(build, input=SMALL_STACK, text=True, check=True)
    command = ["prlimit", "--core=0", work / "reader"]
    subprocess.run(command, cwd=work, check=True)
    if is_served:
        uncache(work / "index")
    assert run_briefly(cluster.job(0, command), 60, cwd=work) == (0, "")
    assert served(cluster) >= 64 * MIB * is_served


@pytest.mark.parametrize("fault", ["disk_full", "fail_writes"])
def test_a_reader_that_fits_needs_no_backing_store(cluster, work, fault):
    make_sealed(cluster, work / "index", b"i" * 18 * MIB)
    (work / "unsealed").write_bytes(b"i" * 18 * MIB)
    uncache(work / "index")
    cluster.fault(0, **{fault: True})
    for name in ("unsealed", "index"):
        command = ["dd", f"if={work / name}", f"of={work / 'out'}", "bs=18M", "status=none"]
        assert run_briefly(cluster.job(0, command), 60) == (0, ""), name
        assert (work / "out").read_bytes() == b"i" * 18 * MIB
    assert served(cluster) >= 18 * MIB


@pytest.fixture
def bound(work):
    """Put before a command, it shows that command `work` as the file system `mount`."""
    (work / "mount").mkdir()
    prefix = ["unshare", "--mount", "sh", "-c", 'mount --bind . mount && exec "$@"', "sh"]
    if run_briefly([*prefix, "true"], cwd=work)[0] != 0:
        pytest.skip("this machine lets nobody mount")
    return prefix


def test_unmounting_waits_for_a_node_that_is_late_to_close_an_index(cluster, bound, work):
    make_sealed(cluster, work / "index", b"i" * MIB)
    script = OPEN + "import ctypes; umount = ctypes.CDLL(None).umount; file.read();" + READY
    script += "file.close(); print('closed', flush=True); print(umount(b'mount'))"
    command = cluster.job(0, [*bound, sys.executable, "-c", script, "mount/index"])
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(command, cwd=work, text=True, **pipes) as job:
        assert next_line(job) == "ready\n"
        os.kill(daemon := cluster.daemon(0), signal.SIGSTOP)
        try:
            print(file=job.stdin, flush=True)
            select.select([job.stdout], [], [], 0.2)
            time.sleep(0.1)
        finally:
            os.kill(daemon, signal.SIGCONT)
        assert (job.stdout.read(), job.wait(60)) == ("closed\n0\n", 0)


def test_a_disk_can_be_unmounted_while_a_heap_has_its_file(cluster, bound, work):
    make_sealed(cluster, work / "index", b"i" * 40 * MIB)
    script = OPEN + "import ctypes; data = file.read(); file.close();"
    script += "print(ctypes.CDLL(None).umount(b'mount'), data.count(b'i') >> 20)"
    command = [*bound, sys.executable, "-c", script, "mount/index"]
    uncache(work / "index")
    assert run_briefly(cluster.job(0, command), 120, cwd=work) == (0, "0 40\n")
    assert cluster.nodes()[0]["disk"]["written_bytes"] > 0 and served(cluster) >= 40 * MIB


@needs_fuse
def test_a_file_system_can_be_unmounted_once_its_reader_has_exited(cluster, mirror, work):
    make_sealed(cluster, work / "index", b"i" * 40 * MIB)
    server, _ = mirror()
    reader = [sys.executable, "-c", OPEN + "file.read()", work / "mount/index"]
    command = beside(server, "sh", "-c", '"$@" && umount "$0"', work / "mount", *reader)
    assert run_briefly(cluster.job(0, command), 60) == (0, "")


@needs_fuse
def test_a_file_that_replaces_an_imported_one_gets_none_of_its_bytes(start_cluster, mirror, work):
    cluster = start_cluster(1, memory="32M", disk="hdd")
    make_sealed(cluster, work / "index", b"o" * 40 * MIB)
    (work / "new").write_bytes(b"n" * 40 * MIB)
    server, index = mirror()
    script = OPEN + "data = file.read(); file.close();" + READY + "while b'n' not in data: pass"
    command = beside(server, sys.executable, "-c", script, work / "mount/index")
    with started(cluster.job(0, command), server) as job:
        assert next_line(job) == "ready\n"
        (work / "index").rename(work / "old")
        (work / "new").rename(work / "index")
        time.sleep(1.5)  # The kernel forgets the old file's attributes.
        with open(index, "rb", 0) as new:
            print(file=job.stdin, flush=True)
            time.sleep(1)
            old_bytes = os.pread(new.fileno(), 40 * MIB, 0).count(b"o")
        assert old_bytes == 0 and job.poll() is None


@needs_fuse
def test_a_read_from_a_silent_server_holds_up_no_other_threads_mmap(cluster, mirror, work):
    make_sealed(cluster, work / "big", b"i" * 40 * MIB)
    server, _ = mirror()
    script = OPEN + (
        "import os, threading, time; heap = b'x' * (32 << 20);"
        + READY
        + "reader = threading.Thread(target=os.pread, args=(file.fileno(), 40 << 20, 0));"
        "reader.start(); time.sleep(0.5); mmap.mmap(-1, 2**20, flags=mmap.MAP_PRIVATE);"
        "print('still waits:', reader.is_alive(), flush=True)"
    )
    command = beside(server, sys.executable, "-c", script, work / "mount/big")
    with started(cluster.job(0, command), server) as job:
        assert next_line(job) == "ready\n"
        server.send_signal(signal.SIGSTOP)
        print(file=job.stdin, flush=True)
        assert next_line(job) == "still waits: True\n"


@needs_fuse
def test_readers_of_a_silent_server_leave_memory_to_others(cluster, mirror, work, ordinary_user):
    with open(work / "big", "wb") as file:
        file.truncate(512 * MIB)
    cluster.call("seal", work / "big")
    server, _ = mirror("read-big")
    script = """
import os, sys
for part in range(24):
    if os.fork() == 0:
        open("/proc/self/comm", "wb", 0).write(b"pagelend-reader")  # The server hangs for these.
        os.pread(os.open(sys.argv[1], os.O_RDONLY), 40 << 20, part << 24)
        os._exit(0)
os.wait()
"""
    command = beside(server, sys.executable, "-c", script, work / "mount/big")
    with started(cluster.job(0, command), server):
        assert next_line(server).startswith("hung")
        time.sleep(3)  # The others begin to wait too.
        other = cluster.job(0, [sys.executable, "-c", "print(len(b'x' * (24 << 20)) >> 20)"])
        assert run_briefly(other, 60, **ordinary_user) == (0, "24\n")


@needs_fuse
def test_files_of_a_silent_server_that_were_read_hold_up_no_later_job(cluster, mirror, work):
    make_sealed(cluster, work / "local", servers.CONTENT)
    names = [f"part{number}" for number in range(30)]
    for name in names:
        make_sealed(cluster, work / name, os.urandom(2 * MIB))
    server, _ = mirror()
    script = "import pathlib, sys; heap = b'x' * (32 << 20);"
    script += "parts = [pathlib.Path(path).read_bytes() for path in sys.argv[1:]];" + READY
    command = beside(server, sys.executable, "-c", script, *(work / "mount" / n for n in names))
    with started(cluster.job(0, command), server) as job:
        assert next_line(job) == "ready\n"
        server.send_signal(signal.SIGSTOP)
        job.communicate("\n", 60)
        time.sleep(3)  # The node closes the files.
        later = cluster.job(0, [sys.executable, "-c", WAYS["read"], work / "local"])
        assert run_briefly(later, 60) == (0, SUM)
