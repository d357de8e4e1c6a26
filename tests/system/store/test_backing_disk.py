"""A backing disk that freezes, and volumes beside jobs on one disk and in one memory."""

import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import time

import nbd
import pytest
from harness import proc
from pager_kit import TIMEOUT, start_job
from test_volumes import MIB, PAGE, connect, listing


HEAP = """
import random, sys
rng = random.Random(1)
blocks = [rng.randbytes(1 << 20) for _ in range(int(sys.argv[1]))]
rng.seed(1)
assert all(block == rng.randbytes(1 << 20) for block in blocks)
"""


def heap_job(cluster, megabytes, report=None):
    return cluster.job(0, [sys.executable, "-c", HEAP, megabytes], report)


@pytest.fixture
def own_disk(work):
    """An ext4 of 600 MB, which nothing else uses."""
    folder, image = work / "disk", work / "disk.img"
    folder.mkdir()
    subprocess.run(["mkfs.ext4", "-q", "-m0", image, "600M"], check=True, stdout=subprocess.DEVNULL)
    if subprocess.run(["mount", "-o", "loop", image, folder]).returncode != 0:
        pytest.skip("this machine has no loop devices")
    yield folder
    subprocess.run(["umount", "--lazy", folder], check=True)


@contextlib.contextmanager
def frozen(folder):
    assert os.path.ismount(folder)
    subprocess.run(["fsfreeze", "--freeze", folder], check=True)
    try:
        yield
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", folder], check=True)


@pytest.mark.parametrize("work_for_disk", ["job", "create", "delete"])
def test_a_frozen_disk_holds_up_only_those_who_need_it(
    own_disk, start_cluster, program, work_for_disk
):
    cluster = start_cluster(1, folder=own_disk / "cluster", memory="32M", disk="none")
    cluster.create_volume(0, "old", "1M")
    command = {
        "job": heap_job(cluster, 64),
        "create": [program, "volume", "create", *cluster.target(0), "new", "1M"],
        "delete": [program, "volume", "delete", *cluster.target(0), "old"],
    }[work_for_disk]
    with frozen(own_disk):
        waiting = subprocess.Popen(command)
        until = time.monotonic() + 2
        while time.monotonic() < until:
            assert cluster.nodes()[0]["up"]
            listing(cluster)
        assert waiting.poll() is None
    assert waiting.wait(TIMEOUT) == 0


def real_node_on(disk, make_site):
    site = make_site(1, started=False)
    site.configure(0, store_dir=str(disk / "store"))
    site.start(0)
    site.wait_until_joined()
    return site


READS_ITS_INDEX = """
import mmap, os, random, threading, time
index = mmap.mmap(os.open("index", os.O_RDONLY), 0, prot=mmap.PROT_READ)
direct = os.open("index", os.O_RDONLY | os.O_DIRECT)
heap = memoryview(mmap.mmap(-1, 48 << 20, mmap.MAP_PRIVATE))
for at in range(48):
    heap[at << 20 : at + 1 << 20] = os.urandom(1 << 20)
def look_up():
    sink = os.memfd_create("sink")
    while time.monotonic() < end:
        os.pwrite(sink, memoryview(index)[random.randrange(len(index)) :][:1], 0)
end = time.monotonic() + 3
for _ in range(48):
    threading.Thread(target=look_up).start()
print("ready", os.getpid(), flush=True)
while time.monotonic() < end:
    os.preadv(direct, [heap[random.randrange(12) << 22 :][: 4 << 20]], 0)
"""


@pytest.mark.parametrize("restarts", [0, 3])
def test_a_job_that_holds_its_files_lock_gets_its_pages(own_disk, make_site, restarts):
    """A read holds it while it faults. `chmod` waits for that, and the node's reads for `chmod`."""
    site = real_node_on(own_disk, make_site)
    (own_disk / "index").write_bytes(random.Random(1).randbytes(64 * MIB))
    subprocess.run([site.program, "seal", own_disk / "index"], check=True)
    job, _ = start_job(site, [sys.executable, "-c", READS_ITS_INDEX], cwd=own_disk)
    changes = subprocess.Popen(["sh", "-c", "while chmod 644 index; do :; done"], cwd=own_disk)
    try:
        for _ in range(restarts):
            time.sleep(0.3)
            site.daemons[0].terminate()
            site.daemons[0].wait(TIMEOUT / 4)
            site.start(0)
            site.wait_until_joined()
        assert job.wait(TIMEOUT / 4) == 0
    finally:
        changes.kill()
        job.kill()
        changes.wait()


@pytest.mark.open_bug("file-lock-hangs-node", "TimeoutExpired: .*'node'", race=True)
def test_a_daemon_that_crashes_beside_such_a_job_goes_away(own_disk, make_site):
    """A service manager starts the next one only then. Killing the job frees the lock."""
    site = real_node_on(own_disk, make_site)
    (own_disk / "index").write_bytes(random.Random(1).randbytes(64 * MIB))
    subprocess.run([site.program, "seal", own_disk / "index"], check=True)
    script = READS_ITS_INDEX.replace("monotonic() + 3", "monotonic() + 1000")
    job, pid = start_job(site, [sys.executable, "-c", script], cwd=own_disk)
    changes = subprocess.Popen(["sh", "-c", "while chmod 644 index; do :; done"], cwd=own_disk)
    try:
        for _ in range(8):
            time.sleep(0.3)
            site.daemons[0].kill()
            site.daemons[0].wait(3)
            site.start(0)
            site.wait_until_joined()
    finally:
        changes.kill()
        job.kill()
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
        changes.wait()
        job.communicate()


WRITES_ITS_HEAP = """
import ctypes, mmap, os, struct, sys, threading
def submit(fd, data):
    call, context = ctypes.CDLL(None).syscall, ctypes.c_ulong()
    assert call(206, 1, ctypes.byref(context)) == 0  # io_setup
    address = ctypes.cast(data, ctypes.c_void_p).value
    request = ctypes.c_char_p(struct.pack("16xHhIQQ24x", 1, 0, fd, address, len(data)))
    assert call(209, context, ctypes.c_long(1), ctypes.byref(request)) == 1  # io_submit
heap, result = os.urandom(48 << 20), os.open("result", os.O_WRONLY | os.O_CREAT)
more = memoryview(mmap.mmap(-1, 64 << 20, mmap.MAP_PRIVATE))
threading.Thread(target=os.readv, args=(os.open("/dev/urandom", os.O_RDONLY), [more])).start()
print("ready", os.getpid(), flush=True)
(submit if sys.argv[1] == "io_submit" else os.write)(result, heap)
with open("result", "rb") as written:
    assert all(written.read(1 << 20) == heap[at << 20 : at + 1 << 20] for at in range(48))
"""
IN_OVERLAY = """
mkdir l u w m; mount -t overlay -o lowerdir=l,upperdir=u,workdir=w none m; cd m; exec "$0" "$@"
"""


@pytest.mark.parametrize("call", ["write", "io_submit", "overlay"])
def test_a_freeze_of_the_store_ends_though_a_job_is_writing_there(own_disk, make_site, call):
    """The freeze waits for the job's write, that for memory, and the node for the freeze."""
    site = real_node_on(own_disk, make_site)
    command, result = [sys.executable, "-c", WRITES_ITS_HEAP, call], own_disk / "result"
    if call == "overlay":
        command, result = [
            "unshare",
            "-m",
            "sh",
            "-ec",
            IN_OVERLAY,
            *command,
        ], own_disk / "u/result"
    job, _ = start_job(site, command, cwd=own_disk)
    while not result.stat().st_size and job.poll() is None:
        pass
    site.daemons[0].send_signal(signal.SIGSTOP)
    freeze = subprocess.Popen(["fsfreeze", "--freeze", own_disk])
    try:
        time.sleep(0.5)
        has_met_the_write = freeze.poll() is None
        site.daemons[0].send_signal(signal.SIGCONT)
        assert freeze.wait(TIMEOUT / 2) == 0
    except subprocess.TimeoutExpired:
        job.kill()
        raise
    finally:
        freeze.wait()
        subprocess.run(["fsfreeze", "--unfreeze", own_disk], check=True)
    assert job.wait(TIMEOUT) == 0
    if not has_met_the_write:
        pytest.skip("this machine was too busy to stop the node before the write had ended")


LONE_CHILD_WRITES = """
import os, resource
heap, result = os.urandom(48 << 20), os.open("result", os.O_WRONLY | os.O_CREAT)
more, usual = os.urandom(48 << 20), resource.getrlimit(resource.RLIMIT_NOFILE)
resource.setrlimit(resource.RLIMIT_NOFILE, (4, usual[1]))
if os.fork() == 0:
    print("ready", os.getpid(), flush=True)
    os.read(0, 1)
    os._exit(os.write(result, memoryview(heap)[: 12 << 20]) != 12 << 20)
resource.setrlimit(resource.RLIMIT_NOFILE, usual)
while os.waitpid(-1, os.WNOHANG)[0] == 0:
    more = os.urandom(48 << 20)
"""


@pytest.mark.open_bug("freeze-never-returns", "the freeze hangs", race=True)
def test_so_it_does_if_the_writer_is_a_child_without_an_agent(own_disk, make_site):
    site = real_node_on(own_disk, make_site)
    job, child = start_job(site, [sys.executable, "-c", LONE_CHILD_WRITES], cwd=own_disk)
    print(file=job.stdin, flush=True)
    while not (own_disk / "result").stat().st_size and job.poll() is None:
        pass
    site.daemons[0].send_signal(signal.SIGSTOP)
    freeze = subprocess.Popen(["fsfreeze", "--freeze", own_disk])
    try:
        time.sleep(0.5)
        site.daemons[0].send_signal(signal.SIGCONT)
        assert freeze.wait(10) == 0
    except subprocess.TimeoutExpired:
        raise AssertionError("the freeze hangs") from None
    finally:
        job.kill()
        proc.signal_all([child], signal.SIGKILL)
        freeze.wait()
        subprocess.run(["fsfreeze", "--unfreeze", own_disk], check=True)
        job.communicate(timeout=TIMEOUT)


def test_a_volume_leaves_a_job_its_share_of_the_disk(own_disk, start_cluster):
    cluster = start_cluster(1, folder=own_disk / "cluster", memory="64M", disk="none")
    block = random.Random(1).randbytes(MIB)
    with connect(cluster.create_volume(0, "v", "1G")) as client:
        with pytest.raises(nbd.Error, match="ENOSPC"):
            for written in range(1024):
                client.pwrite(block, written * MIB)
        assert written > 250
        for at in random.Random(2).choices(range(written * 16), k=written * 8):
            with contextlib.suppress(nbd.Error):
                client.pwrite(block[: MIB // 16], at * MIB // 16)
        client.flush()
        subprocess.run(heap_job(cluster, 200), check=True, timeout=TIMEOUT)


def test_an_idle_volume_leaves_memory_to_a_job(start_cluster, work):
    cluster = start_cluster(1, memory="64M", disk="none")
    rng = random.Random(3)
    with connect(cluster.create_volume(0, "v", "80M")) as client:
        for at in range(80):
            client.pwrite(rng.randbytes(MIB), at * MIB)
        for _ in range(40_000):
            client.pread(1, rng.randrange(80 * MIB // PAGE) * PAGE)
        time.sleep(2.5)
        subprocess.run(heap_job(cluster, 40, work / "report"), check=True, timeout=TIMEOUT)
    assert json.loads((work / "report").read_text())["faults"]["disk"] < 100


FILLER = """
import os, shutil, sys
blocks = []
while shutil.disk_usage(sys.argv[1]).free > 24 << 20:
    blocks.append(os.urandom(1 << 20))
print("ready", os.getpid(), flush=True)
sys.stdin.read()
"""


def test_a_full_disk_ends_the_job_that_has_most_of_it(own_disk, start_cluster):
    options = {"memory": "16M", "disk": "none", "full_disk_wait": "1s"}
    cluster = start_cluster(1, folder=own_disk / "cluster", **options)
    large, _ = start_job(cluster, [sys.executable, "-c", FILLER, own_disk])
    try:
        subprocess.run(heap_job(cluster, 80), check=True, timeout=TIMEOUT)
    finally:
        errors = large.communicate(timeout=TIMEOUT)[1]
    assert large.returncode == 125 and "backing store is full" in errors
