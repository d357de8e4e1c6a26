"""A call that does not block must not wait for far more of an index than it sends."""

import os
import sys

import pytest
import test_unchecked_reads as unchecked
from pager_kit import MIB, run
from reads_kit import served, uncache

cluster, index, mirror = unchecked.cluster, unchecked.index, unchecked.mirror

SENDS = """
import os, socket, sys
ours, theirs = socket.socketpair()
ours.setblocking(False)
print(os.sendfile(ours.fileno(), os.open(sys.argv[1], os.O_RDONLY), 0, int(sys.argv[2])))
"""


@pytest.mark.parametrize("asked", [MIB, 1024 * MIB])
def test_a_socket_takes_only_the_start_of_an_index(cluster, work, asked):
    file = work / "index"
    file.write_bytes(b"x" * 128 * MIB)
    uncache(file)
    job = [cluster.program, "run", "--index", file, *cluster.target(0), "--"]
    done = run([*job, sys.executable, "-c", SENDS, file, asked])
    assert done.returncode == 0 and int(done.stdout) > 0, done.stderr
    assert served(cluster) < 128 * MIB, "it has read it all"


COPIES_ALL = """
import os, socket, sys, threading
fd = os.open(sys.argv[1], os.O_RDONLY)
content = os.pread(fd, 8 << 20, 0)
r, w = os.pipe()
got = b""
while count := os.splice(fd, w, 1 << 30):
    got += os.read(r, count)
assert got == content
ours, theirs = socket.socketpair()
taken = []
taker = threading.Thread(target=lambda: taken.append(theirs.makefile("rb").read()))
taker.start()
assert os.sendfile(ours.fileno(), fd, 7, 1 << 30) == len(content) - 7
ours.close(), taker.join()
assert taken == [content[7:]] and os.lseek(fd, 0, os.SEEK_CUR) == len(content)
copy = os.open(sys.argv[1] + ".copy", os.O_RDWR | os.O_CREAT)
assert os.sendfile(copy, fd, 7, 1 << 30) == len(content) - 7
assert os.pread(copy, len(content), 0) == content[7:]
"""


def test_calls_copy_as_much_as_the_kernel_would(cluster, index):
    done = run(cluster.job(0, [sys.executable, "-c", COPIES_ALL, index]))
    assert (done.returncode, done.stderr) == (0, "")


GIVES_UP = """
import fcntl, os, re, signal, socket, sys, threading, time
fd, held = os.open(sys.argv[1], os.O_RDONLY), open(sys.argv[2], "w")
fcntl.flock(held, fcntl.LOCK_EX)
signal.signal(signal.SIGUSR1, lambda *_: None)
ours, theirs = socket.socketpair()
def interrupt():
    waits_in_its_lane = re.compile("202 0x4a7e").match
    while not waits_in_its_lane(open(f"/proc/self/task/{os.getpid()}/syscall").read()):
        time.sleep(0.01)
    signal.pthread_kill(threading.main_thread().ident, signal.Signals[sys.argv[3]])
    held.close()
    while theirs.recv(1 << 20):
        pass
threading.Thread(target=interrupt).start()
print(os.sendfile(ours.fileno(), fd, 0, 6 << 20) == 6 << 20)
ours.close()
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
@pytest.mark.parametrize("name, is_whole", [("SIGUSR1", False), ("SIGCHLD", True)])
def test_only_a_handled_signal_ends_a_copy(cluster, mirror, work, name, is_whole):
    """It comes while the first part waits for its server."""
    seen = unchecked.name_on_a_server(cluster, mirror, work)
    done = run(cluster.job(0, [sys.executable, "-c", GIVES_UP, seen, work / "index.reads", name]))
    assert (done.returncode, done.stdout) == (0, f"{is_whole}\n"), done.stderr


LISTS_DESCRIPTORS = """
import os, socket, sys, threading
(ours, theirs), fd = socket.socketpair(), os.open(sys.argv[1], os.O_RDONLY)
ours.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
sender = threading.Thread(target=os.sendfile, args=(ours.fileno(), fd, 0, 1 << 20))
sender.start()
theirs.recv(1, socket.MSG_PEEK)
print([n for n in range(1024) if os.path.exists(f"/proc/self/fd/{n}")][-1] == fd)
theirs.makefile("rb").read(1 << 20), sender.join()
"""


def test_a_waiting_copy_has_no_descriptor_of_its_own(cluster, index):
    done = run(cluster.job(0, [sys.executable, "-c", LISTS_DESCRIPTORS, index]))
    assert (done.returncode, done.stdout) == (0, "True\n"), done.stderr
