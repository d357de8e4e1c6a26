"""A job's reads of an index come from the cluster, and the program notices nothing."""

import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import pytest
import test_file_servers as servers
from pager_kit import TIMEOUT, copy_job_program, open_files, run_job, start_job
from reads_kit import CONTENT, damage, overwrite, overwrite_behind_old_mtime, served, uncache
from test_threaded_hooks import build

from pagelend.cluster import wait_for

mirror = servers.mirror

WAYS = "whole pieces inherited direct threads out_of_order vectors fortified stdio ifstream forked"
START = f"""
import ctypes, errno, fcntl, mmap, os, random, signal, subprocess, sys, threading
content = random.Random(7).randbytes({len(CONTENT)})
path = sys.argv[1]
fd = os.open(path, os.O_RDONLY)
assert os.read(fd, 5000) == content[:5000]
def rest():
    try:
        return os.read(fd, len(content)) == content[5000:]
    except OSError as error:
        return errno.errorcode[error.errno]
"""
PAUSE = "print('ready', os.getpid(), flush=True); input()\n"
UNNOTICED = {
    "status": """
assert os.fstat(fd)[:7] == os.stat(path)[:7] and os.readlink(f"/proc/self/fd/{fd}") == path
assert [os.dup(0) for _ in range(3)] == [fd + 1, fd + 2, fd + 3]
assert mmap.mmap(fd, 0, prot=mmap.PROT_READ)[:] == content
""",
    "record_lock": """
fcntl.lockf(fd, fcntl.LOCK_SH)
assert os.pread(os.open(path, os.O_RDONLY), 9, 0) == content[:9]
locks = "import fcntl, sys; fcntl.lockf(open(sys.argv[1], 'r+'), fcntl.LOCK_EX | fcntl.LOCK_NB)"
assert b"Blocking" in subprocess.run([sys.executable, "-c", locks, path], stderr=-1).stderr
""",
    "flock": """
locked = os.open(path, os.O_RDONLY)
fcntl.flock(locked, fcntl.LOCK_EX)
assert os.read(locked, 9) == content[:9]
os.close(locked)
fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
""",
    "write_lease": "fcntl.fcntl(fd, fcntl.F_SETLEASE, fcntl.F_WRLCK)\n",
    "bad_buffer": """
libc = ctypes.CDLL(None, use_errno=True)
assert (libc.read(fd, 8, 100), ctypes.get_errno()) == (-1, errno.EFAULT)
assert (libc.readv(fd, 8, 1), ctypes.get_errno()) == (-1, errno.EFAULT)
""",
    "its_numbers_reused": """
inlet, outlet = os.pipe()
os.write(outlet, b"the program's")
for number in range(outlet + 1, 1000):
    os.dup2(inlet, number)
assert os.pread(fd, 1 << 20, 77) == content[77 : 77 + (1 << 20)]
assert os.read(999, 99) == b"the program's"
""",
    "another_file_under_its_number": """
kept = os.dup(fd)
ctypes.CDLL(None).syscall(33, os.open(sys.executable, os.O_RDONLY), fd)  # dup2, unseen
assert os.read(fd, 4) == b"\\x7fELF"
os.dup2(kept, fd)
""",
    "threads_share_the_position": """
got = []
def take():
    while piece := os.read(fd, 5000):
        got.append(piece)
threads = [threading.Thread(target=take) for _ in range(8)]
[thread.start() for thread in threads], [thread.join() for thread in threads]
assert sorted(got) == sorted(content[at : at + 5000] for at in range(5000, len(content), 5000))
assert os.lseek(fd, 0, os.SEEK_CUR) == len(content)
os.lseek(fd, 5000, os.SEEK_SET)
""",
    "signals": """
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
buffer = ctypes.create_string_buffer(len(content))
assert ctypes.CDLL(None).pread(fd, buffer, len(content), ctypes.c_long(0)) == len(content)
signal.setitimer(signal.ITIMER_REAL, 0)
assert buffer.raw == content
""",
}


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3, memory="96M", disk="none", net_delay=0, restart_wait="5m")


@pytest.fixture
def index(cluster, work):
    path = work / "index"
    path.write_bytes(CONTENT)
    cluster.call("seal", path)
    uncache(path)
    return path


def another_index(cluster, work):
    other = work / "other"
    other.write_bytes(CONTENT[1:])
    cluster.call("seal", other)
    uncache(other)
    return other


def paused_reader(cluster, index, then="print(rest())"):
    job, pid = start_job(cluster, [sys.executable, "-c", START + PAUSE + then, index])
    assert served(cluster) >= 5000
    return job, pid


def finish(job):
    out, errors = job.communicate("\n", TIMEOUT)
    assert (job.returncode, errors) == (0, "")
    return out.strip()


def ended(job):
    """What it had printed. No program gets an error that it could take for the file's end."""
    out, errors = job.communicate("\n", TIMEOUT)
    assert job.returncode == 125, (out, errors)
    assert re.search(r"the job was ended: .*/index .*has changed", errors)
    return out.strip()


def test_every_way_of_reading_comes_from_the_node(
    cluster, index, built_program, work, ordinary_user
):
    reader = copy_job_program(built_program, work, "index_reader")
    for way in WAYS.split():
        uncache(index)
        before = served(cluster)
        with index.open("rb") as file:
            command = cluster.job(0, [reader, way, index])
            got = subprocess.check_output(command, stdin=file, timeout=TIMEOUT, **ordinary_user)
        assert (way, got == CONTENT, served(cluster) - before >= len(CONTENT)) == (way, True, True)


@pytest.mark.parametrize("case", UNNOTICED)
def test_the_program_notices_nothing(cluster, index, work, case):
    script = START + UNNOTICED[case] + "print(rest())"
    done, _ = run_job(cluster, work, [sys.executable, "-c", script, index])
    assert (done.returncode, done.stdout, done.stderr) == (0, "True\n", "")
    assert served(cluster) >= 5000


@pytest.mark.parametrize("case", ["unsealed", "in_the_page_cache"])
def test_other_files_are_the_kernels_to_read(cluster, index, work, case):
    (work / ".index.pagelend-seal").unlink() if case == "unsealed" else index.read_bytes()
    done, _ = run_job(cluster, work, [sys.executable, "-c", START + "print(rest())", index])
    assert (done.stdout, served(cluster)) == ("True\n", 0)


def test_a_changed_index_ends_its_job_and_a_new_open_gets_its_new_bytes(cluster, index):
    then = "print(open(path, 'rb').read(9), flush=True); print(rest())"
    job, _ = paused_reader(cluster, index, then)
    overwrite(index)
    overwrite(index, len(CONTENT) - 100)
    assert ended(job) == "b'new bytes'"


def test_a_range_that_is_read_often_is_the_kernels_but_is_still_checked(cluster, index):
    often = "assert all(os.pread(fd, 4096, 5000) == content[5000:9096] for _ in range(1000))\n"
    once = "try: print(os.pread(fd, 4096, 5000))\nexcept OSError as error: print(error.strerror)"
    job, _ = start_job(cluster, [sys.executable, "-c", START + often + PAUSE + once, index])
    assert 5000 + 2 * 4096 <= served(cluster) < 5000 + 4 * 4096
    overwrite(index, 6000)
    assert ended(job) == ""


def test_an_open_index_that_has_grown_ends_its_job(cluster, index):
    job, _ = paused_reader(cluster, index)
    overwrite(index, len(CONTENT))
    assert ended(job) == ""


def test_so_does_one_that_no_daemon_can_vouch_for_any_more(cluster, index):
    job, _ = paused_reader(cluster, index)
    overwrite(index, 6000)
    cluster.kill_daemon(0)
    cluster.restart(0)
    assert ended(job) == ""


def test_a_change_behind_the_old_mtime_ends_it_too(cluster, index):
    job, _ = paused_reader(cluster, index)
    overwrite_behind_old_mtime(index, 6000)
    assert ended(job) == ""


def test_a_read_gives_no_byte_that_differs_from_a_good_seal(cluster, index):
    damage(cluster, index, len(CONTENT) - 9)
    then = "os.lseek(fd, -9, os.SEEK_END); print(rest())"
    assert ended(paused_reader(cluster, index, then)[0]) == ""


def test_a_process_reads_what_it_has_written_itself(cluster, index):
    writes = "os.write(os.open(path, os.O_WRONLY), b'new'); print(os.pread(fd, 3, 0))"
    assert finish(paused_reader(cluster, index, writes)[0]) == "b'new'"


def test_that_holds_if_it_has_opened_the_file_for_writing_first(cluster, index, work):
    script = (
        "import os, sys; writer, fd = (os.open(sys.argv[1], how) for how in (os.O_WRONLY, 0));"
        "os.write(writer, b'new'); print(os.read(fd, 3))"
    )
    done, _ = run_job(cluster, work, [sys.executable, "-c", script, index])
    assert (done.stdout, done.stderr) == ("b'new'\n", "")


@pytest.mark.parametrize("change", ["mv new index", "chmod 600 index", "touch index"])
def test_a_reader_goes_on_if_the_content_stays(cluster, index, work, change):
    job, _ = paused_reader(cluster, index)
    (work / "new").write_bytes(CONTENT[::-1])
    subprocess.run(change.split(), cwd=work, check=True)
    assert finish(job) == "True"


def test_a_forked_child_does_not_close_its_parents_index(cluster, index, work):
    forks = """
if not os.fork():
    kept = os.open(sys.argv[2], os.O_RDONLY)
    os.close(fd)
    os._exit(os.read(kept, 9) != content[1:10])
assert os.wait()[1] == 0
"""
    script = START + forks + PAUSE + "print(rest())"
    job, _ = start_job(cluster, [sys.executable, "-c", script, index, another_index(cluster, work)])
    overwrite_behind_old_mtime(index, 6000)
    assert ended(job) == ""


def test_a_reader_goes_on_with_the_next_daemon(cluster, index):
    job, _ = paused_reader(cluster, index)
    cluster.kill_daemon(0)
    cluster.restart(0)
    assert finish(job) == "True"
    assert served(cluster) == len(CONTENT) - 5000


# The first thread stays in the middle of an answer until its buffer's userfaultfd is closed.
HELD_READ = """
import struct
buffer = mmap.mmap(-1, len(content))
start = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
gate = ctypes.CDLL(None).syscall(323, 0)
fcntl.ioctl(gate, 0xC018AA3F, struct.pack("3Q", 0xAA, 0, 0))
fcntl.ioctl(gate, 0xC020AA00, struct.pack("4Q", start + 65536, 4096, 1, 0))
first = threading.Thread(target=os.preadv, args=(fd, [buffer], 0))
first.start()
os.read(gate, 32)
"""
holds_the_kernel = pytest.mark.skipif(os.geteuid() != 0, reason="needs root's userfaultfd")


@holds_the_kernel
def test_a_read_that_is_under_way_has_no_descriptor_of_its_own(cluster, index):
    """So no call of the program's can close one, or put a socket in its place."""
    script = """
print([n for n in range(1024) if os.path.exists(f"/proc/self/fd/{n}")][3:] == [fd, gate])
os.close(gate)
first.join()
print(buffer[:] == content)
"""
    assert finish(paused_reader(cluster, index, HELD_READ + script)[0]) == "True\nTrue"


def test_a_read_goes_on_after_its_unread_bytes_have_been_freed(cluster, index):
    def has_ring():
        smaps = Path(f"/proc/{pid}/smaps").read_text()
        return int(re.search(r"pagelend-lanes.*?\nRss: +(\d+)", smaps, re.S)[1]) >= 128

    script = START + "assert os.read(fd, 1 << 20); os.read(fd, 9)\n" + PAUSE
    script += "print(os.read(fd, 1 << 30) == content[5009 + (1 << 20) :])"
    job, pid = start_job(cluster, [sys.executable, "-c", script, index])
    assert "pagelend-lanes" in Path(f"/proc/{pid}/maps").read_text()
    wait_for(lambda: not has_ring(), "the node to free the ring")
    assert finish(job) == "True"


def test_a_reader_can_still_enter_a_user_namespace(cluster, index, work):
    """That takes a process with one thread. Python would have the agent's in any case."""
    source = """
#include <sched.h>
int main() { return read(open("index", O_RDONLY), (char[1]){}, 1) != 1 || unshare(CLONE_NEWUSER); }
"""
    done, _ = run_job(cluster, work, [build(work, source)])
    assert (done.returncode, done.stderr, served(cluster)) == (0, "", 1)


@servers.pytestmark
def test_a_read_from_a_hung_server_holds_up_no_other_and_a_signal_ends_it(
    cluster, index, mirror, work
):
    server, _ = mirror("read-index")
    reads = "import os, sys; fd = os.open(sys.argv[1], 0); " + PAUSE + "os.read(fd, 9)"
    enter = ["nsenter", "--mount", f"--target={server.pid}"]
    job, pid = start_job(cluster, [*enter, sys.executable, "-c", reads, work / "mount/index"])
    job.stdin.write("\n")
    job.stdin.flush()
    assert server.stdout.readline() == "hung\n"
    other = another_index(cluster, work)
    assert subprocess.check_output(cluster.job(0, ["cat", other]), timeout=TIMEOUT) == CONTENT[1:]
    assert served(cluster) == len(CONTENT) - 1
    os.kill(pid, signal.SIGTERM)
    assert job.wait(TIMEOUT) == -signal.SIGTERM


@pytest.mark.parametrize(
    "closes", ["os.close(fd); input()", "os.execlp('sh', 'sh', '-c', 'read x')"]
)
def test_the_node_closes_the_index_when_the_program_does(cluster, index, closes):
    def is_open():
        return any(name == str(index) for _, name, _ in open_files(f"/proc/{cluster.daemon(0)}"))

    job, _ = paused_reader(cluster, index, closes)
    assert is_open()
    job.stdin.write("\n")
    job.stdin.flush()
    wait_for(lambda: not is_open(), "the node to close it")
    assert finish(job) == ""
